package org.larkspur.accuracy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.larkspur.accuracy.ranges.AggregateHistory;
import org.larkspur.accuracy.ranges.AnswerStore;
import org.larkspur.accuracy.ranges.Assumptions;
import org.larkspur.accuracy.ranges.MeasuredRanges;
import org.larkspur.accuracy.ranges.MeasuredRanges.Finding;
import org.larkspur.accuracy.ranges.RoundedCells;
import org.larkspur.accuracy.ranges.WantedCheck;
import org.larkspur.accuracy.ranges.WholeSum;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Fork;
import org.larkspur.language.Operands;
import org.larkspur.language.Progress;
import org.larkspur.language.RangeObserver;
import org.larkspur.language.Rounding;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Reply;

/**
 * Refuses a result on which the perturbed runs have agreed by luck. It replays the script from its own aggregates, with a
 * range beside every value, and then has the sites check in one round trip the recipes that may have a kink. A
 * result that the runs have refused by bad luck is returned, if the ranges prove it.
 */
final class RangeVerification {
    private final Function<Rounding, PlannedRun> start;
    private final ReplySource source;
    private final AggregateHistory history;
    private PlannedRun own;
    private Rounding ofOwn = Rounding.NONE;

    /** Of the last replay, as far as it got. */
    private List<Fork> forks = List.of();

    private Operands operands = new Operands();

    /** The result that is under review, as the perturbed runs have measured it. */
    private Progress.Finished reviewed = new Progress.Finished(List.of(), List.of());

    private boolean leftAHazardUnchecked;
    private List<WholeSum> wholeSums = List.of();

    /** Whether the runs that were started last include an amplified pair. */
    private boolean hasAmplifiedRuns;

    /** The whole cells that amplified runs move. Null until such runs have to stand in for the sites. */
    private Map<AggregateHistory.Kind, BitSet> movedWholeCells;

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

    /**
     * What came of a replay and its checks.
     *
     * @param result empty if there is a refusal
     */
    private record Outcome(
            Optional<LarkspurException> refusal,
            Optional<Progress.Finished> result,
            List<Fork> forks,
            List<WholeSum> wholeSums,
            Set<Lineage> confirmed,
            Set<Lineage> refuted) {
        Outcome after(Outcome narrower) {
            return refusal.isPresent() || narrower.refusal.isEmpty() ? narrower : this;
        }
    }

    RangeVerification(Function<Rounding, PlannedRun> start, ReplySource source, AnswerStore store) {
        this.history = new AggregateHistory(store);
        this.start = start;
        this.source = source;
    }

    /** Starts a run whose aggregates are noted. The script's own must be started before its perturbed runs. */
    PlannedRun start(Rounding rounding) {
        PlannedRun run = start.apply(rounding);
        if (rounding.isExact()) {
            own = run;
            ofOwn = rounding;
            hasAmplifiedRuns = false;
            return run.through(history.ofOwnRun());
        }
        if (rounding instanceof CentralRounding centre && centre.followsTheScript()) {
            history.add(centre.loopResults());
            hasAmplifiedRuns |= centre.isAmplified();
            boolean movesWholeCells = centre.isAmplified() && movedWholeCells != null;
            return run.through(history.ofPerturbedRun(
                    centre.amplification(), movesWholeCells ? movedWholeCells : Map.of(), centre));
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
        AccuracyVerdict checked =
                verdict instanceof AccuracyVerdict.Vouched measured ? replayed(measured, tolerance) : verdict;
        Optional<AccuracyVerdict.Vouched> proof = Optional.empty();
        if (checked instanceof AccuracyVerdict.Unstable(LarkspurException refusal, boolean _)) {
            proof = proof().tried(
                            tolerance, (claims, _) -> !OutputCounts.isRefusal(refusal) || claims.hasExactWholeCells());
        } else if (checked instanceof AccuracyVerdict.Vouched vouched && forks.isEmpty()) {
            checked = withProvenCounts(vouched, tolerance);
        }
        MemoryAccount.current().hold(this, 0);
        return new BothArms.Path(
                proof.isPresent() ? proof.get() : checked, forks, operands, own.reordered(), proof.isPresent());
    }

    /** The runs also disagree on a printed count that is exact, if it is of the rows that lie on an exact mean. */
    private AccuracyVerdict withProvenCounts(AccuracyVerdict.Vouched measured, double tolerance)
            throws InterruptedException {
        long open = PrintedRadii.openCounts(measured.result());
        if (open == 0) {
            return measured;
        }
        Operands ofMeasured = operands;
        Optional<AccuracyVerdict.Vouched> proof =
                proof().tried(tolerance, (_, result) -> forks.isEmpty() && PrintedRadii.openCounts(result) < open);
        forks = List.of();
        operands = ofMeasured;
        return proof.map(proven -> new AccuracyVerdict.Vouched(proven.result(), measured.estimatedErrors()))
                .orElse(measured);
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
        Map<Lineage, Reply> replies = sites().ask(wanted);
        return !hopeful.leftAHazardUnchecked()
                && wanted.stream()
                        .allMatch(one ->
                                SiteChecks.findingOf(replies.get(one.check().lineage())) == Finding.CONFIRMED);
    }

    /**
     * No run moves a sum that came out whole, so none has measured what that does to later aggregates. Returns false if it may
     * matter to one, and the sites do not confirm that such a sum is exact.
     *
     * @param adapter fits the ranges to the script that is replayed
     */
    boolean confirmsWholeSums(double tolerance, UnaryOperator<RangeObserver> adapter) throws InterruptedException {
        MeasuredRanges kinked = withKinkedWholeSums(tolerance);
        try {
            replay(adapter.apply(kinked));
        } catch (UnfinishedReplay _) {
            return false;
        }
        return !kinked.passedOnAKink()
                || new WholeSumChecks(sites()).bySum(kinked.wholeSums()).isEmpty();
    }

    private SiteChecks sites() {
        return new SiteChecks(own, source);
    }

    private MeasuredRanges withKinkedWholeSums(double tolerance) {
        return measured(tolerance, Assumptions.FIRST.withKinksIn(RoundedCells.ALL), _ -> Finding.NOT_YET_ASKED);
    }

    private AccuracyVerdict replayed(AccuracyVerdict.Vouched measured, double tolerance) throws InterruptedException {
        reviewed = measured.result();
        try {
            Outcome outcome = narrowest(tolerance);
            if (outcome.refusal().isPresent()) {
                return new AccuracyVerdict.Unstable(outcome.refusal().get(), own.reordered());
            }
            return leftAHazardUnchecked && !runsStoodInForTheSites()
                    ? new AccuracyVerdict.Unchecked(uncheckedRecipe(LarkspurException.NO_LINE))
                    : new AccuracyVerdict.Vouched(
                            PrintedRadii.withKinks(reviewed, outcome.result().orElseThrow()),
                            measured.estimatedErrors());
        } catch (UnfinishedReplay unfinished) {
            return new AccuracyVerdict.Unchecked(unfinished.reason());
        }
    }

    private boolean isInDoubt(Outcome outcome) {
        return !outcome.forks().isEmpty()
                || outcome.result()
                        .map(replay -> PrintedRadii.losesDigitsTo(reviewed, replay))
                        .orElse(true);
    }

    /** Amplified runs do, if they move each whole sum that the sites do not confirm. Those that start from now on will. */
    private boolean runsStoodInForTheSites() throws InterruptedException {
        if (movedWholeCells != null) {
            return hasAmplifiedRuns;
        }
        RoundedCells rounded = new WholeSumChecks(sites()).byCell(wholeSums);
        movedWholeCells = new HashMap<>();
        for (WholeSum sum : wholeSums) {
            movedWholeCells
                    .computeIfAbsent(AggregateHistory.Kind.of(sum.line(), sum.aggregate()), _ -> new BitSet())
                    .or(rounded.of(sum));
        }
        return hasAmplifiedRuns && rounded.isEmpty();
    }

    private static LarkspurException uncheckedRecipe(int line) {
        return new LarkspurException(
                ErrorCode.NUMERICALLY_UNSTABLE,
                "rounding may decide this aggregate, and the sites could not check it",
                "They check row expressions of up to " + RangeCheck.MOST_STEPS
                        + " operators. Use a shorter one, or have the script's approval drafted again.",
                line);
    }

    /** A refusal, a fork or a printed kink stands unless a replay with narrower ranges gets to the end without one. */
    private Outcome narrowest(double tolerance) throws InterruptedException, UnfinishedReplay {
        Outcome outcome = tried(tolerance, Assumptions.FIRST);
        if (!isInDoubt(outcome) && !outcome.wholeSums().isEmpty() && magnifiesWholeSums(tolerance)) {
            RoundedCells inexact = new WholeSumChecks(sites()).bySum(outcome.wholeSums());
            if (!inexact.isEmpty()) {
                outcome = tried(tolerance, Assumptions.FIRST.withKinksIn(inexact));
            }
        }
        if (isInDoubt(outcome)) {
            RoundedCells inexact = outcome.wholeSums().isEmpty() ? RoundedCells.ALL : roundedWholeSums(tolerance);
            Assumptions narrower = Assumptions.FIRST.withKinksIn(inexact).relatingErrors();
            outcome = outcome.after(tried(tolerance, narrower.after(outcome.confirmed(), outcome.refuted())));
            if (isInDoubt(outcome) && !outcome.refuted().isEmpty()) {
                outcome = outcome.after(
                        tried(tolerance, narrower.allowingSmallKinks().after(outcome.confirmed(), outcome.refuted())));
            }
        }
        forks = outcome.forks();
        wholeSums = outcome.wholeSums();
        return outcome;
    }

    /** Whether it would matter if the sums that came out whole were not exact. No site is asked. */
    private boolean magnifiesWholeSums(double tolerance) throws InterruptedException, UnfinishedReplay {
        try {
            Progress.Finished kinked = replay(withKinkedWholeSums(tolerance));
            return !forks.isEmpty() || PrintedRadii.losesDigitsTo(reviewed, kinked);
        } catch (LarkspurException failure) {
            LarkspurException _ = ifRounding(failure);
            return true;
        }
    }

    /** If a kink that the sites have found reaches no output, its like in a later turn of the same loop still may. */
    private Outcome tried(double tolerance, Assumptions assumptions) throws InterruptedException, UnfinishedReplay {
        Outcome outcome = triedOnce(tolerance, assumptions);
        return isInDoubt(outcome) || assumptions.refuted().containsAll(outcome.refuted())
                ? outcome
                : triedOnce(tolerance, assumptions.after(outcome.confirmed(), outcome.refuted()));
    }

    private Outcome triedOnce(double tolerance, Assumptions assumptions) throws InterruptedException, UnfinishedReplay {
        MeasuredRanges hopeful = measured(tolerance, assumptions, _ -> Finding.CONFIRMED);
        Set<Lineage> confirmed = new HashSet<>(assumptions.confirmed());
        Set<Lineage> refuted = Set.of();
        MeasuredRanges last = hopeful;
        try {
            Progress.Finished result = replay(hopeful);
            List<WantedCheck> wanted = hopeful.wanted();
            Map<Lineage, Reply> replies = sites().ask(wanted);
            refuted = withFinding(Finding.REFUTED, wanted, replies);
            Set<Lineage> unknown = withFinding(Finding.UNKNOWN, wanted, replies);
            confirmed.addAll(withFinding(Finding.CONFIRMED, wanted, replies));
            confirmed.removeAll(refuted);
            confirmed.removeAll(unknown);
            if (!refuted.isEmpty() || !unknown.isEmpty()) {
                last = measured(tolerance, assumptions, check -> SiteChecks.findingOf(replies.get(check)));
                result = replay(last);
            }
            leftAHazardUnchecked |= last.leftAHazardUnchecked();
            return new Outcome(Optional.empty(), Optional.of(result), forks, hopeful.wholeSums(), confirmed, refuted);
        } catch (LarkspurException failure) {
            LarkspurException decided = ifRounding(failure);
            LarkspurException reason = last.uncheckedLine().isPresent()
                    ? uncheckedRecipe(last.uncheckedLine().getAsInt())
                    : decided;
            return new Outcome(
                    Optional.of(reason), Optional.empty(), List.of(), hopeful.wholeSums(), confirmed, refuted);
        }
    }

    /** Asks the sites of all sums that came out whole. */
    private RoundedCells roundedWholeSums(double tolerance) throws InterruptedException, UnfinishedReplay {
        MeasuredRanges trusting = measured(
                tolerance, Assumptions.FIRST.withKinksIn(RoundedCells.NONE).relatingErrors(), _ -> Finding.CONFIRMED);
        try {
            replay(trusting);
        } catch (LarkspurException failure) {
            LarkspurException _ = ifRounding(failure);
            return RoundedCells.ALL;
        }
        return new WholeSumChecks(sites()).byCell(trusting.wholeSums());
    }

    private MeasuredRanges measured(double tolerance, Assumptions assumptions, Function<Lineage, Finding> findings) {
        return new MeasuredRanges(history, tolerance, assumptions, own::sumsOfParts, findings);
    }

    /** The aggregates of those checks. */
    private static Set<Lineage> withFinding(Finding finding, List<WantedCheck> wanted, Map<Lineage, Reply> replies) {
        return wanted.stream()
                .map(WantedCheck::check)
                .filter(check -> SiteChecks.findingOf(replies.get(check.lineage())) == finding)
                .map(check -> check.fragment().lineage())
                .collect(Collectors.toSet());
    }

    RangeProof proof() {
        return new RangeProof(history, this::replay, sites());
    }

    static LarkspurException ifRounding(LarkspurException failure) {
        if (failure.code() != ErrorCode.NUMERICALLY_UNSTABLE) {
            throw failure;
        }
        return failure;
    }

    private Progress.Finished replay(RangeObserver ranges) throws InterruptedException, UnfinishedReplay {
        Execution execution =
                start.apply(new Ranged(Optional.of(ranges), ofOwn)).unplanned();
        try {
            while (true) {
                switch (execution.advance()) {
                    case Progress.Finished finished -> {
                        return finished;
                    }
                    case Progress.Waiting(List<Demand> demands) -> {
                        // It may run further ahead than the script did, and ask for a value that is then never used.
                        for (Demand demand : demands) {
                            if (!history.settle(demand)) {
                                demand.refuse(UnfinishedReplay.unknownAggregate(demand.line()));
                            }
                        }
                        if (ranges instanceof MeasuredRanges measured) {
                            MemoryAccount.current().hold(this, history.cells() + measured.cells());
                        }
                    }
                }
            }
        } catch (LarkspurException failure) {
            throw UnfinishedReplay.after(failure).orElseThrow(() -> failure);
        } finally {
            forks = execution.forks();
            operands = execution.operands();
            execution.release();
        }
    }
}
