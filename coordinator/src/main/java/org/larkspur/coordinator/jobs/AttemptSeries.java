package org.larkspur.coordinator.jobs;

import java.util.Arrays;
import java.util.Map;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.HistoryLoss;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Ledger;

/**
 * A ledger that was restored has forgotten the attempts that its unfinished jobs made after the backup. So each such job goes on in a
 * new series of attempt numbers, and no site sees a stamp twice. The series comes from the leader's term, which follows the clock,
 * since the same backup may be restored again.
 */
final class AttemptSeries {
    private static final String BEGUN_AFTER = "attempt-series";
    private static final int LENGTH = 100;

    /** One for each second of eight months, so that an attempt's number still fits in an int. */
    private static final int COUNT = 20_000_000;

    private AttemptSeries() {}

    /** Call it before any job is run. It does nothing unless the ledger has had a loss since the last time. */
    static void beginAfterALoss(Ledger ledger, LeaderTerm term) {
        byte[] loss = ledger.valuesWithPrefix(HistoryLoss.KEY).get(HistoryLoss.KEY);
        if (loss == null
                || Arrays.equals(loss, ledger.valuesWithPrefix(BEGUN_AFTER).get(BEGUN_AFTER))) {
            return;
        }
        int ofThisTerm = (int) (term.term() / 1000 % COUNT) + 1;
        for (Job job : ledger.unfinished()) {
            int series = Math.max(ofThisTerm, job.attempt() / LENGTH + 1);
            var _ = term.submit(
                    new Command.Start(new AttemptId(job.id(), series * LENGTH), System.currentTimeMillis()));
        }
        term.commit(new Command.Put(BEGUN_AFTER, loss), Map.of());
    }

    /** How many attempts of its series the job has made, with this one. */
    static int placeOf(AttemptId attempt) {
        return attempt.number() % LENGTH;
    }
}
