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
        for (Job job : ledger.unfinished()) {
            var _ = term.submit(new Command.Start(
                    new AttemptId(job.id(), startAfter(job.attempt(), term.term())), System.currentTimeMillis()));
        }
        term.commit(new Command.Put(BEGUN_AFTER, loss), Map.of());
    }

    /**
     * The number from which a job's attempts go on. It must be above the last. So if the clock has wrapped since the job's series
     * began, the second chooses among the lower half of the series that are left.
     */
    static int startAfter(int attempt, long term) {
        int second = (int) (term / 1000 % COUNT) + 1;
        int next = attempt / LENGTH + 1;
        int left = Integer.MAX_VALUE / LENGTH - next;
        return LENGTH * (second >= next ? second : next + second % (left / 2 + 1));
    }

    /** How many attempts of its series the job has made, with this one. */
    static int placeOf(AttemptId attempt) {
        return attempt.number() % LENGTH;
    }
}
