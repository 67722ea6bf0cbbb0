package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.accuracy.ranges.AggregateHistory;
import org.larkspur.accuracy.ranges.AggregateRanges;
import org.larkspur.accuracy.ranges.AggregateRanges.Finding;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;
import org.larkspur.language.Rounding;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/**
 * Refuses a result on which the perturbed runs have agreed by luck. It replays the script from its own aggregates, with a
 * range beside every value, and then has the sites check in one round trip the recipes that may have a kink.
 */
final class RangeVerification {
    private final Function<Rounding, PlannedRun> start;
    private final ReplySource source;
    private final AggregateHistory history = new AggregateHistory();
    private PlannedRun own;

    /** Leaves every value as it is. */
    private record Ranged(Optional<RangeObserver> ranges) implements Rounding {
        @Override
        public double disturb(double value, double magnitude) {
            return value;
        }

        @Override
        public boolean isExact() {
            return true;
        }
    }

    RangeVerification(Function<Rounding, PlannedRun> start, ReplySource source) {
        this.start = start;
        this.source = source;
    }

    /** Starts a run whose aggregates are noted. The script's own must be started before its perturbed runs. */
    PlannedRun start(Rounding rounding) {
        PlannedRun run = start.apply(rounding);
        if (rounding.isExact()) {
            own = run;
            return run.through(history.ofOwnRun());
        }
        return rounding instanceof CentralRounding centre && centre.followsTheScript()
                ? run.through(history.ofPerturbedRun(centre.amplification()))
                : run;
    }

    /** The source, by way of which the noted aggregates count as the job's memory. */
    List<Combined> answer(Round round) throws InterruptedException {
        MemoryAccount.current().hold(this, history.cells());
        return source.answer(round);
    }

    /** The verdict on the runs that were started last, unless the ranges refute it. */
    AccuracyVerdict confirm(AccuracyVerdict verdict, double tolerance) throws InterruptedException {
        try {
            if (verdict instanceof AccuracyVerdict.Vouched) {
                Map<Lineage, Finding> findings = ask(replay(tolerance, _ -> Finding.CONFIRMED));
                if (findings.values().stream().anyMatch(finding -> finding != Finding.CONFIRMED)) {
                    replay(tolerance, check -> findings.getOrDefault(check, Finding.UNKNOWN));
                }
            }
            return verdict;
        } catch (LarkspurException failure) {
            if (failure.code() != ErrorCode.NUMERICALLY_UNSTABLE) {
                throw failure;
            }
            return new AccuracyVerdict.Unstable(failure, own.reordered());
        } finally {
            MemoryAccount.current().hold(this, 0);
        }
    }

    /** It gets only as far as the history and a run's limits allow, since ranges take more of both memory and work. */
    private List<AggregateRanges.Wanted> replay(double tolerance, Function<Lineage, Finding> findings) {
        AggregateRanges ranges = new AggregateRanges(history, tolerance, findings);
        Execution execution = start.apply(new Ranged(Optional.of(ranges))).unplanned();
        try {
            while (execution.advance() instanceof Progress.Waiting(List<Demand> demands)) {
                if (!demands.stream().allMatch(history::settle)) {
                    System.err.println("RANGES gave up: missing");
                    return List.of();
                }
            }
        } catch (LarkspurException failure) {
            if (failure.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
            }
            System.err.println("RANGES gave up: limit");
            return List.of();
        }
        return ranges.wanted();
    }

    private Map<Lineage, Finding> ask(List<AggregateRanges.Wanted> wanted) throws InterruptedException {
        Map<Lineage, Finding> findings = new HashMap<>();
        Map<Lineage, Question> questions = new LinkedHashMap<>();
        Map<Lineage, List<Lineage>> asked = new HashMap<>();
        for (AggregateRanges.Wanted one : wanted) {
            RangeCheck check = one.check();
            findings.put(check.lineage(), Finding.UNKNOWN);
            own.asWritten(one.line(), check.fragment()).ifPresent(plain -> {
                Question earlier = questions.getOrDefault(plain.lineage(), plain);
                List<RangeCheck> checks = new ArrayList<>(earlier.checks());
                checks.add(new RangeCheck(plain.fragment(), check.steps(), check.roots(), check.allowance()));
                questions.put(plain.lineage(), new Question(plain.fragment(), plain.sites(), plain.origin(), checks));
                asked.computeIfAbsent(plain.lineage(), _ -> new ArrayList<>()).add(check.lineage());
            });
        }
        List<Round.Request> requests = questions.values().stream()
                .map(question -> new Round.Request(question, Asker.PROBE))
                .toList();
        List<Combined> replies = requests.isEmpty() ? List.of() : source.answer(new Round(requests, List::of));
        for (int i = 0; i < replies.size(); i++) {
            Finding finding = findingOf(replies.get(i).reply());
            asked.get(requests.get(i).question().fragment().lineage()).forEach(check -> findings.put(check, finding));
        }
        return findings;
    }

    private static Finding findingOf(Reply reply) {
        if (!(reply instanceof Reply.Refused(LarkspurException reason))) {
            return Finding.CONFIRMED;
        }
        return reason.code() == Refusal.ROUNDING_DECIDES.code() ? Finding.REFUTED : Finding.UNKNOWN;
    }
}
