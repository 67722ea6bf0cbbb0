package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.protocol.codec.Announcement;

class LeaderTermTest {
    @Test
    void aValueThatIsTooLargeFailsItsWriterAndNotTheTerm(@TempDir Path folder) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Ledger ledger = cluster.leader().ledger;
            LeaderTerm term = new LeaderTerm(ledger.replica(), cluster.terms.getLast(), true, () -> false);

            assertThatThrownBy(term.submit(new Command.Put("large", new byte[4 << 20]))::join)
                    .hasCauseInstanceOf(IllegalArgumentException.class);
            term.submit(new Command.Put("largest", new byte[LeaderTerm.MAX_PUT_BYTES]))
                    .join();

            assertThat(ledger.valuesWithPrefix("large")).containsOnlyKeys("largest");
            assertThat(Announcement.MAX_BYTES).isLessThanOrEqualTo(LeaderTerm.MAX_PUT_BYTES);
        }
    }
}
