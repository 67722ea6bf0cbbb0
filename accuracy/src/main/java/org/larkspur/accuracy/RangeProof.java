package org.larkspur.accuracy;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import org.larkspur.accuracy.ranges.AggregateHistory;
import org.larkspur.accuracy.ranges.ClaimedRanges;
import org.larkspur.accuracy.ranges.MeasuredRanges.Finding;
import org.larkspur.accuracy.ranges.WantedCheck;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;
import org.larkspur.planner.Reply;

/** Proves a result by ranges alone: it claims a range for each aggregate, replays the script, and has the sites confirm the claims. */
final class RangeProof {
    private static final int TRIES_AT_A_PROOF = 6;

    private final AggregateHistory history;
    private final Replay replay;
    private final SiteChecks sites;

    /** Runs the script again from its own aggregates. */
    interface Replay {
        Progress.Finished with(RangeObserver ranges) throws InterruptedException, UnfinishedReplay;
    }

    RangeProof(AggregateHistory history, Replay replay, SiteChecks sites) {
        this.history = history;
        this.replay = replay;
        this.sites = sites;
    }

    /** @param serves whether the ranges of a replay are narrow enough that the sites should be asked to confirm them */
    Optional<AccuracyVerdict.Vouched> tried(double tolerance, BiPredicate<ClaimedRanges, Progress.Finished> serves)
            throws InterruptedException {
        Map<Lineage, Integer> levels = new HashMap<>();
        for (int tries = 0; tries < TRIES_AT_A_PROOF; tries++) {
            ClaimedRanges claims = new ClaimedRanges(history, tolerance, Map.copyOf(levels));
            Progress.Finished result;
            try {
                result = replay.with(claims);
            } catch (UnfinishedReplay _) {
                return Optional.empty();
            } catch (LarkspurException failure) {
                LarkspurException _ = RangeVerification.ifRounding(failure);
                return Optional.empty();
            }
            if (claims.mayHaveLostARange() || !serves.test(claims, result)) {
                return Optional.empty();
            }
            Optional<Set<Lineage>> refused = refusedAmong(claims);
            if (refused.isEmpty()) {
                return Optional.empty();
            }
            Set<Lineage> failed = refused.get();
            if (failed.isEmpty()) {
                return Optional.of(new AccuracyVerdict.Vouched(result, claims.errors()));
            }
            failed.forEach(aggregate -> levels.merge(aggregate, 1, Integer::sum));
            if (Collections.max(levels.values()) > ClaimedRanges.WIDEST_LEVEL) {
                break;
            }
        }
        return Optional.empty();
    }

    /** The aggregates whose claims the sites do not confirm. Empty if they could not be asked of one. */
    Optional<Set<Lineage>> refusedAmong(ClaimedRanges claims) throws InterruptedException {
        Map<Lineage, Reply> replies = sites.ask(claims.wanted());
        Set<Lineage> failed = new HashSet<>();
        for (WantedCheck one : claims.wanted()) {
            Reply reply = replies.get(one.check().lineage());
            if (SiteChecks.findingOf(reply) == Finding.UNKNOWN) {
                return Optional.empty();
            } else if (!(reply instanceof Reply.Value(Matrix cells, Optional<Matrix> _)
                    && claims.agrees(one.check(), cells))) {
                failed.add(one.check().fragment().lineage());
            }
        }
        return Optional.of(failed);
    }
}
