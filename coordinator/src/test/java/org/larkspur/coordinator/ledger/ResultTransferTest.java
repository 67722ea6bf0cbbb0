package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;

class ResultTransferTest {
    /** Or the transfer would begin again for ever, and the outvoted ledger would go on serving. */
    @Test
    void aLargePieceGetsTheTimeThatASlowLinkNeeds() throws Exception {
        CompletableFuture<Long> afterTwelveSeconds = new CompletableFuture<>() {
            @Override
            public Long get(long timeout, TimeUnit unit) throws TimeoutException {
                if (unit.toSeconds(timeout) < 12) {
                    throw new TimeoutException();
                }
                return 1L;
            }
        };
        ResultTransfer leader = new ResultTransfer(null, List.of(), _ -> afterTwelveSeconds);
        Job job = new Job(new JobId("job"), new AnalystId("ada"), null, 1, 1, 2, Job.Outcome.COMPLETED, 3);
        LedgerEntry piece = new LedgerEntry(
                0, new Command.Restore(job, Document.OUTPUTS, 0), Map.of(Document.OUTPUTS, new byte[1_500_000]));

        assertThat(leader.answerRestore(piece.encode().toByteArray())).isNotEmpty();
    }
}
