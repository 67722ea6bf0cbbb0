package org.larkspur.accuracy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.larkspur.accuracy.ranges.AggregateHistory;
import org.larkspur.accuracy.ranges.Assumptions;
import org.larkspur.accuracy.ranges.ClaimedRanges;
import org.larkspur.accuracy.ranges.MeasuredRanges;
import org.larkspur.accuracy.ranges.MeasuredRanges.Finding;
import org.larkspur.accuracy.ranges.WantedCheck;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Fork;
import org.larkspur.language.Operands;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;
import org.larkspur.language.Rounding;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;

/**
 * Refuses a result on which the perturbed runs have agreed by luck. It replays the script from its own aggregates, with a
 * range beside every value, and then has the sites check in one round trip the recipes that may have a kink. A
 * result that the runs have refused by bad luck is returned, if the ranges prove it.
 */
final class RangeVerification {
    private static final int TRIES_AT_A_PROOF = 6;
    private static final long MOST_CELLS_IN_A_STEP = 1 << 20;

    private final Function<Rounding, PlannedRun> start;
    private final ReplySource source;
    private final AggregateHistory history = new AggregateHistory();
    private PlannedRun own;
    private Rounding ofOwn = Rounding.NONE;

    /** Of the last replay, as far as it got. */
    private List<Fork> forks = List.of();

    private Operands operands = new Operands();
    private boolean leftAHazardUnchecked;

    /** Leaves every value as it is. */
    private record Ranged(Optional<RangeObserver> ranges, Rounding replayed) implements Rounding {
        @Override
        public <T> T decompose(Class<T> kind, Function<Matrix, T> decomposition, Matrix input) {
            return replayed.decompose(kind, decomposition, input);
        }

        @Override
        public double disturb(double value, double magnitude) {
            return value;
        }

        @Override
        public boolean isExact() {
            return true;
        }
    }

    /** What came of a replay and its checks. */
    private record Outcome(
            Optional<LarkspurException> refusal,
            List<Fork> forks,
            boolean ended,
            List<WantedCheck> wholeSums,
            Set<Lineage> confirmed,
            Set<Lineage> refuted) {
        boolean isInDoubt() {
            return refusal.isPresent() || !forks.isEmpty();
        }

        Outcome after(Outcome narrower) {
            return narrower.ended && (refusal.isPresent() || narrower.refusal.isEmpty()) ? narrower : this;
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
            ofOwn = rounding;
            return run.through(history.ofOwnRun());
        }
        if (rounding instanceof CentralRounding centre && centre.followsTheScript()) {
            history.add(centre.loopResults());
            return run.through(history.ofPerturbedRun(centre.amplification()));
        }
        return run;
    }

    /** The source, by way of which the noted aggregates count as the job's memory. */
    List<Combined> answer(Round round) throws InterruptedException {
        MemoryAccount.current().hold(this, history.cells());
        return source.answer(round);
    }

    /** The verdict on the runs that were started last, unless the ranges refute it, or prove the result after all. */
    BothArms.Path review(AccuracyVerdict verdict, double tolerance) throws InterruptedException {
        leftAHazardUnchecked = false;
        AccuracyVerdict reviewed = verdict instanceof AccuracyVerdict.Vouched
                ? refutation(tolerance).orElse(verdict)
                : verdict;
        Optional<AccuracyVerdict> proof =
                reviewed instanceof AccuracyVerdict.Unstable ? proof(tolerance) : Optional.empty();
        MemoryAccount.current().hold(this, 0);
        return new BothArms.Path(proof.orElse(reviewed), forks, operands, own.reordered(), proof.isPresent());
    }

    AggregateHistory history() {
        return history;
    }

    /** For a replay that takes the sites' confirmation for granted, until it {@link #confirms} that. */
    MeasuredRanges hopefulRanges(double tolerance) {
        return measured(tolerance, Assumptions.FIRST, _ -> Finding.CONFIRMED);
    }

    boolean confirms(MeasuredRanges hopeful) throws InterruptedException {
        List<WantedCheck> wanted = hopeful.wanted();
        Map<Lineage, Reply> replies = ask(wanted);
        return !hopeful.leftAHazardUnchecked()
                && wanted.stream()
                        .allMatch(one -> findingOf(replies.get(one.check().lineage())) == Finding.CONFIRMED);
    }

    /**
     * No run moves a sum that came out whole, so none has measured what that does to later aggregates. Returns false if it may
     * matter to one, and the sites say that such a sum is rounded.
     *
     * @param adapter fits the ranges to the script that is replayed
     */
    boolean confirmsWholeSums(double tolerance, UnaryOperator<RangeObserver> adapter) throws InterruptedException {
        MeasuredRanges kinked = withKinkedWholeSums(tolerance);
        if (replay(adapter.apply(kinked)).isEmpty()) {
            return false;
        }
        List<WantedCheck> sums = kinked.passedOnAKink() ? kinked.wholeSums() : List.of();
        return withFinding(Finding.REFUTED, sums, ask(sums)).isEmpty();
    }

    private MeasuredRanges withKinkedWholeSums(double tolerance) {
        return measured(tolerance, Assumptions.FIRST.withKinksIn(_ -> true), _ -> Finding.UNKNOWN);
    }

    /** Whether the last review has trusted a recipe that may have a kink, and that the sites have not checked. */
    boolean leftAHazardUnchecked() {
        return leftAHazardUnchecked;
    }

    /** A refusal or a fork stands unless a replay with narrower ranges gets to the end without one. */
    private Optional<AccuracyVerdict> refutation(double tolerance) throws InterruptedException {
        Outcome outcome = tried(tolerance, Assumptions.FIRST);
        if (!outcome.isInDoubt() && !outcome.wholeSums().isEmpty() && magnifiesWholeSums(tolerance)) {
            Set<Lineage> inexact = withFinding(Finding.REFUTED, outcome.wholeSums(), ask(outcome.wholeSums()));
            if (!inexact.isEmpty()) {
                outcome = tried(tolerance, Assumptions.FIRST.withKinksIn(inexact::contains));
            }
        }
        if (outcome.isInDoubt()) {
            Predicate<Lineage> isExact = outcome.wholeSums().isEmpty() ? _ -> false : exactWholeSums(tolerance);
            Assumptions narrower =
                    Assumptions.FIRST.withKinksIn(isExact.negate()).relatingErrors();
            outcome = outcome.after(tried(tolerance, narrower.after(outcome.confirmed(), outcome.refuted())));
            if (outcome.isInDoubt() && !outcome.refuted().isEmpty()) {
                outcome = outcome.after(
                        tried(tolerance, narrower.allowingSmallKinks().after(outcome.confirmed(), outcome.refuted())));
            }
        }
        forks = outcome.forks();
        return outcome.refusal().map(failure -> new AccuracyVerdict.Unstable(failure, own.reordered()));
    }

    /** Whether it would matter if the sums that came out whole were not exact. No site is asked. */
    private boolean magnifiesWholeSums(double tolerance) {
        try {
            Optional<Progress.Finished> _ = replay(withKinkedWholeSums(tolerance));
            return !forks.isEmpty();
        } catch (LarkspurException failure) {
            LarkspurException _ = ifRounding(failure);
            return true;
        }
    }

    /** If a kink that the sites have found reaches no output, its like in a later turn of the same loop still may. */
    private Outcome tried(double tolerance, Assumptions assumptions) throws InterruptedException {
        Outcome outcome = triedOnce(tolerance, assumptions);
        return outcome.isInDoubt() || assumptions.refuted().containsAll(outcome.refuted())
                ? outcome
                : triedOnce(tolerance, assumptions.after(outcome.confirmed(), outcome.refuted()));
    }

    private Outcome triedOnce(double tolerance, Assumptions assumptions) throws InterruptedException {
        MeasuredRanges hopeful = measured(tolerance, assumptions, _ -> Finding.CONFIRMED);
        Set<Lineage> confirmed = new HashSet<>(assumptions.confirmed());
        Set<Lineage> refuted = Set.of();
        try {
            boolean ended = replay(hopeful).isPresent();
            List<WantedCheck> wanted = ended ? hopeful.wanted() : List.of();
            Map<Lineage, Reply> replies = ask(wanted);
            refuted = withFinding(Finding.REFUTED, wanted, replies);
            Set<Lineage> unknown = withFinding(Finding.UNKNOWN, wanted, replies);
            confirmed.addAll(withFinding(Finding.CONFIRMED, wanted, replies));
            confirmed.removeAll(refuted);
            confirmed.removeAll(unknown);
            MeasuredRanges last = hopeful;
            if (!refuted.isEmpty() || !unknown.isEmpty()) {
                last = measured(tolerance, assumptions, check -> findingOf(replies.get(check)));
                ended = replay(last).isPresent();
            }
            leftAHazardUnchecked |= last.leftAHazardUnchecked();
            return new Outcome(Optional.empty(), forks, ended, hopeful.wholeSums(), confirmed, refuted);
        } catch (LarkspurException failure) {
            return new Outcome(
                    Optional.of(ifRounding(failure)), List.of(), true, hopeful.wholeSums(), confirmed, refuted);
        }
    }

    /** Asks the sites of all sums that came out whole. One that they cannot be asked of is taken for exact. */
    private Predicate<Lineage> exactWholeSums(double tolerance) throws InterruptedException {
        MeasuredRanges trusting =
                measured(tolerance, Assumptions.FIRST.withKinksIn(_ -> false).relatingErrors(), _ -> Finding.CONFIRMED);
        try {
            Optional<Progress.Finished> _ = replay(trusting);
        } catch (LarkspurException failure) {
            LarkspurException _ = ifRounding(failure);
            return _ -> false;
        }
        Set<Lineage> inexact = withFinding(Finding.REFUTED, trusting.wholeSums(), ask(trusting.wholeSums()));
        return sum -> !inexact.contains(sum);
    }

    private MeasuredRanges measured(double tolerance, Assumptions assumptions, Function<Lineage, Finding> findings) {
        return new MeasuredRanges(history, tolerance, assumptions, own::sumsOfParts, findings);
    }

    /** The aggregates of those checks. */
    private static Set<Lineage> withFinding(Finding finding, List<WantedCheck> wanted, Map<Lineage, Reply> replies) {
        return wanted.stream()
                .map(WantedCheck::check)
                .filter(check -> findingOf(replies.get(check.lineage())) == finding)
                .map(check -> check.fragment().lineage())
                .collect(Collectors.toSet());
    }

    private Optional<AccuracyVerdict> proof(double tolerance) throws InterruptedException {
        Map<Lineage, Integer> levels = new HashMap<>();
        for (int tries = 0; tries < TRIES_AT_A_PROOF; tries++) {
            ClaimedRanges claims = new ClaimedRanges(history, tolerance, Map.copyOf(levels));
            Optional<Progress.Finished> result;
            try {
                result = replay(claims);
            } catch (LarkspurException failure) {
                LarkspurException _ = ifRounding(failure);
                return Optional.empty();
            }
            Optional<Set<Lineage>> refused = result.isPresent() ? refusedAmong(claims) : Optional.empty();
            if (refused.isEmpty()) {
                return Optional.empty();
            }
            Set<Lineage> failed = refused.get();
            if (failed.isEmpty()) {
                return result.map(finished -> new AccuracyVerdict.Vouched(finished, claims.errors()));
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
        Map<Lineage, Reply> replies = ask(claims.wanted());
        Set<Lineage> failed = new HashSet<>();
        for (WantedCheck one : claims.wanted()) {
            Reply reply = replies.get(one.check().lineage());
            if (findingOf(reply) == Finding.UNKNOWN) {
                return Optional.empty();
            } else if (!(reply instanceof Reply.Value(Matrix cells, Optional<Matrix> _)
                    && claims.agrees(one.check(), cells))) {
                failed.add(one.check().fragment().lineage());
            }
        }
        return Optional.of(failed);
    }

    private static LarkspurException ifRounding(LarkspurException failure) {
        if (failure.code() != ErrorCode.NUMERICALLY_UNSTABLE) {
            throw failure;
        }
        return failure;
    }

    /** Empty if it does not get to the end, since the history is full, or the ranges take it over a run's limits. */
    private Optional<Progress.Finished> replay(RangeObserver ranges) {
        Execution execution =
                start.apply(new Ranged(Optional.of(ranges), ofOwn)).unplanned();
        try {
            while (true) {
                switch (execution.advance()) {
                    case Progress.Finished finished -> {
                        return Optional.of(finished);
                    }
                    case Progress.Waiting(List<Demand> demands) -> {
                        if (!demands.stream().allMatch(history::settle)) {
                            return Optional.empty();
                        }
                    }
                }
            }
        } catch (LarkspurException failure) {
            if (failure.code() != ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
            }
            return Optional.empty();
        } finally {
            forks = execution.forks();
            operands = execution.operands();
        }
    }

    /** The reply to each check, by its lineage. One that spans groups of sites has none. */
    private Map<Lineage, Reply> ask(List<WantedCheck> wanted) throws InterruptedException {
        Map<Lineage, Reply> replies = new HashMap<>();
        for (int from = 0, to = 0; from < wanted.size(); from = to) {
            long cells = 0;
            while (to < wanted.size() && to - from < RangeCheck.MOST_IN_A_STEP && cells < MOST_CELLS_IN_A_STEP) {
                cells += wanted.get(to++).cells();
            }
            replies.putAll(askInOneTrip(wanted.subList(from, to)));
        }
        return replies;
    }

    private Map<Lineage, Reply> askInOneTrip(List<WantedCheck> wanted) throws InterruptedException {
        Map<Lineage, Question> questions = new LinkedHashMap<>();
        Map<Lineage, List<Lineage>> asked = new HashMap<>();
        for (WantedCheck one : wanted) {
            own.asWritten(one.line(), one.check().fragment()).ifPresent(plain -> {
                List<RangeCheck> checks = new ArrayList<>(
                        questions.getOrDefault(plain.lineage(), plain).checks());
                checks.add(one.check().forEachOf(plain.sites().size(), plain.fragment()));
                questions.put(plain.lineage(), new Question(plain.fragment(), plain.sites(), plain.origin(), checks));
                asked.computeIfAbsent(plain.lineage(), _ -> new ArrayList<>())
                        .add(one.check().lineage());
            });
        }
        List<Round.Request> requests = questions.values().stream()
                .map(question -> new Round.Request(question, Asker.PROBE))
                .toList();
        List<Combined> answers = requests.isEmpty() ? List.of() : source.answer(new Round(requests, List::of));
        Map<Lineage, Reply> replies = new HashMap<>();
        for (int i = 0; i < answers.size(); i++) {
            Reply reply = answers.get(i).reply();
            asked.get(requests.get(i).question().fragment().lineage()).forEach(check -> replies.put(check, reply));
        }
        return replies;
    }

    /** @param reply null if the check was not asked */
    private static Finding findingOf(Reply reply) {
        if (reply instanceof Reply.Refused(LarkspurException reason)
                && reason.code() == Refusal.ROUNDING_DECIDES.code()) {
            return Finding.REFUTED;
        }
        return reply instanceof Reply.Value ? Finding.CONFIRMED : Finding.UNKNOWN;
    }
}
