package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.language.Rounding;
import org.larkspur.planner.Deoptimization;
import org.larkspur.planner.Forcing;
import org.larkspur.planner.Plan;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Planner;
import org.larkspur.planner.Question;
import org.larkspur.planner.Reply;
import org.larkspur.planner.rewrite.KeepCarried;

/**
 * A script run side by side with its twins: the same script, with every sum disturbed as another order of summing might
 * have. They share round trips, but each takes its own branches. How far the twins end from the script's own result is
 * how far any other correct computation might.
 */
final class CheckedRun {
    /** A twin of a loop at the centre costs next to nothing, while one of a loop that scans costs passes. */
    private static final int TWINS_OF_A_SHORT_PLAN = 2;

    private static final int PASSES_OF_A_SHORT_PLAN = 20;
    private static final int LOUD_TWINS = 2;
    private static final int TRIPS_OF_GRACE = 20;
    private static final int MOST_ROUND_TRIPS = 20_000;

    private final Function<Rounding, PlannedRun> start;
    private final PerturbationSettings own = new PerturbationSettings(Rounding.NONE, 0);
    private final DiscontinuityProbe scouts;
    private final PlannedRun primary;
    private final List<PerturbedRun> twins = new ArrayList<>();
    private final List<CancellationProbe> doubts = new ArrayList<>();
    private final Federation federation;
    private final Combine combine;
    private final KeepCarried keeping;
    private final SampleSites sample;
    private int tripsForTwinsAlone;

    CheckedRun(Planner planner, Forcing forcing, Federation federation, Combine combine) {
        Plan plan = planner.plan(forcing);
        this.federation = federation;
        this.combine = combine;
        this.keeping = new KeepCarried(plan.residence());
        this.start = rounding -> planner.start(plan, rounding);
        this.sample = new SampleSites(
                start, federation.catalog(), !forcing.deoptimizations().contains(Deoptimization.FULL_TWIN));
        this.primary = start.apply(own);
        this.scouts = new DiscontinuityProbe(forcing.deoptimizations());
        boolean leaning = forcing.deoptimizations().contains(Deoptimization.LEANING_TWINS);
        boolean loud = forcing.deoptimizations().contains(Deoptimization.LOUD_TWINS);
        int count = leaning || plan.estimate().passes() <= PASSES_OF_A_SHORT_PLAN ? TWINS_OF_A_SHORT_PLAN : 1;
        for (int number = 0; number < count; number++) {
            Noise noise = Noise.soft(number);
            CancellationProbe doubt = new CancellationProbe(noise);
            doubts.add(doubt);
            int lean = leaning ? 1 - 2 * number : 0;
            twins.add(new PerturbedRun(start, noise, new PerturbationSettings(loud ? noise : doubt, lean)));
        }
        for (int number = 0; loud && number < LOUD_TWINS; number++) {
            Noise noise = Noise.loud(TWINS_OF_A_SHORT_PLAN + number);
            twins.add(new PerturbedRun(start, noise, new PerturbationSettings(noise, 0)));
        }
    }

    JobResult result(double tolerance) throws InterruptedException {
        JobResult result = finish(tolerance);
        double used = result.outputs().stream()
                        .mapToDouble(JobResult.Output::estimatedError)
                        .max()
                        .orElse(0)
                / tolerance;
        List<PerturbedRun> soft = twins.subList(0, doubts.size());
        Map<Rounding.Test, RoundingRange> closeCalls = own.comparisons()
                .closeCalls(soft.stream().map(PerturbedRun::comparisons).toList(), used);
        if (closeCalls.isEmpty()) {
            return result;
        }
        twins.addAll(List.of(
                soft.getFirst().deciding(start, closeCalls, -1), soft.getLast().deciding(start, closeCalls, 1)));
        tripsForTwinsAlone = 0;
        return finish(tolerance);
    }

    private JobResult finish(double tolerance) throws InterruptedException {
        for (int trips = 0; roundTrip(); trips++) {
            if (trips == MOST_ROUND_TRIPS) {
                throw new LarkspurException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the script made more than " + MOST_ROUND_TRIPS + " round trips",
                        "Check that its loops end.");
            }
        }
        try {
            return AccuracyVerdict.vouchFor(
                    primary.result(), twins.stream().map(PerturbedRun::result).toList(), tolerance);
        } catch (LarkspurException failure) {
            if (failure.code() == ErrorCode.NUMERICALLY_UNSTABLE) {
                settleDoubts();
            }
            throw failure;
        }
    }

    /** A twin that doubted a zero may have strayed for that alone, or be waiting for a change of exactly zero. */
    private void settleDoubts() {
        if (doubts.stream().anyMatch(CancellationProbe::raised)) {
            throw Deoptimization.LOUD_TWINS.needed();
        }
    }

    boolean reordered() {
        return primary.reordered();
    }

    /** Makes the next round trip, unless every run has ended. */
    private boolean roundTrip() throws InterruptedException {
        List<Question> questions = primary.questions();
        if (questions.isEmpty()) {
            AccuracyVerdict.requireFinite(primary.result());
            if (tripsForTwinsAlone++ > TRIPS_OF_GRACE) {
                settleDoubts();
            }
        }
        RoundTrip trip = new RoundTrip();
        questions.forEach(trip::ask);
        sample.expect(trip, questions);
        twins.forEach(twin -> twin.ask(trip, questions, sample));
        scouts.ask(trip, primary.aggregates(), twins.getFirst().questions());
        if (trip.isEmpty()) {
            return false;
        }
        keeping.follow(primary.residence());
        trip.make(federation, keeping, this::liveRows);
        scouts.report(trip, combine);
        List<Reply> replies = questions.stream()
                .map(question -> combine.of(trip.answersTo(question)).reply())
                .toList();
        primary.answer(replies);
        twins.forEach(twin -> twin.answer(trip, combine));
        sample.observe(trip, combine, replies);
        return true;
    }

    private Collection<RowExpr> liveRows() {
        List<RowExpr> live = new ArrayList<>(primary.liveRows());
        twins.forEach(twin -> live.addAll(twin.liveRows()));
        return live;
    }
}
