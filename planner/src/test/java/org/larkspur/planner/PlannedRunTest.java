package org.larkspur.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Rounding;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.rewrite.Stage;

/** Drives runs with made-up replies, to see what they ask when a guard or a premise fails. */
class PlannedRunTest {
    private static final Reply REFUSED =
            new Reply.Refused(new LarkspurException(ErrorCode.TOO_FEW_ROWS, "too few", "Widen it."));
    private static final String LOOP = """
            X = read("loans"); y = read("labels"); w = matrix(0.3, ncol(X), 1); z = X %*% w
            for (i in 1:40) { STEP }
            write(w, "w")
            """;
    private static final String SCALED = "w = w - sum(t(2 * cbind(X, exp(y))) %*% tanh(X %*% w))";
    private static final String SCORED = "move = t(X) %*% tanh(z); w = w - move; z = z - X %*% move";

    private static Planner planner(String step) {
        return new Planner(
                Script.compile(LOOP.replace("STEP", step)),
                Map.of(),
                StandIn.catalog(false),
                new StandIn.Steady(SiteRates.ASSUMED, false));
    }

    private static PlannedRun start(String step) {
        Planner planner = planner(step);
        return planner.start(planner.plan(Forcing.NONE), Rounding.NONE);
    }

    private static Reply plain(Question question) {
        Fragment fragment = question.fragment();
        return new Reply.Value(Matrix.filled(
                fragment.resultRows(),
                fragment.resultCols(),
                Bound.countedBy(fragment).isPresent() ? StandIn.ROWS : -0.01));
    }

    /** The formulas of each round trip's aggregates. The script must end without starting again. */
    private static List<String> finish(PlannedRun run, BiFunction<Integer, Question, Reply> sites) {
        List<String> trips = new ArrayList<>();
        Formulas formulas = new Formulas();
        for (List<Question> questions = run.questions(); !questions.isEmpty(); questions = run.questions()) {
            trips.add(run.aggregates().stream()
                    .map(question -> formulas.of(question.fragment()))
                    .collect(Collectors.joining("; ")));
            assertThat(run.answer(questions.stream()
                            .map(question -> sites.apply(trips.size(), question))
                            .toList()))
                    .isEmpty();
        }
        return trips;
    }

    @Test
    void aRefusedRewriteCostsOneRoundTripAndTheRunGoesOnAsWritten() {
        List<String> trips = finish(start(SCALED), (trip, question) -> trip == 30 ? REFUSED : plain(question));

        assertThat(trips).hasSize(41);
        assertThat(trips.subList(0, 30)).allMatch(trip -> trip.startsWith("t(cbind(2 * loans, 2 * exp(labels))) "));
        assertThat(trips.subList(30, 41)).allMatch(trip -> trip.startsWith("t(2 * cbind(loans, exp(labels))) "));
    }

    @Test
    void aRefusedTableFallsBackOnTheSitesOwnOnce() {
        List<String> trips =
                finish(start("w = w - t(X) %*% (X %*% w)"), (trip, question) -> trip == 1 ? REFUSED : plain(question));

        assertThat(trips).hasSize(41);
        assertThat(trips.getFirst()).startsWith("moments");
        assertThat(trips.subList(1, 41)).allMatch(trip -> trip.startsWith("keptgramproduct"));
    }

    @Test
    void aFailedPremiseAsksForAPlanWithoutItsStage() {
        Planner planner = planner(SCORED);
        PlannedRun run = planner.start(planner.plan(Forcing.NONE), Rounding.NONE);
        Optional<Forcing> restart = Optional.empty();
        while (restart.isEmpty() && !run.questions().isEmpty()) {
            restart = run.answer(run.questions().stream()
                    .map(question -> Bound.countedBy(question.fragment()).isPresent() ? REFUSED : plain(question))
                    .toList());
        }

        assertThat(restart.orElseThrow().stages()).containsExactlyInAnyOrder(Stage.LOGICAL, Stage.SCAN);
        assertThat(planner.plan(restart.get()).roots()).hasAtLeastOneElementOfType(PlanNode.Materialize.class);
    }

    @Test
    void aGuardThatFailsInOneRunLeavesThePlansOtherRunsAlone() {
        Planner planner = planner(SCALED);
        Plan plan = planner.plan(Forcing.NONE);
        List<String> first = finish(planner.start(plan, Rounding.NONE), (_, question) -> plain(question));
        finish(planner.start(plan, Rounding.NONE), (trip, question) -> trip == 3 ? REFUSED : plain(question));

        assertThat(finish(planner.start(plan, Rounding.NONE), (_, question) -> plain(question)))
                .isEqualTo(first);
    }

    @Test
    void aPlanKnowsItsLoopsLineAndLength() {
        Plan plan = planner(SCORED).plan(Forcing.NONE);

        assertThat(plan.roots().stream()
                        .filter(PlanNode.Loop.class::isInstance)
                        .map(PlanNode.Loop.class::cast)
                        .map(loop -> List.of((long) loop.line(), loop.iterations())))
                .containsExactly(List.of(2L, 40L));
    }

    @Test
    void thePerturbedRunCannotBeForced() {
        assertThatThrownBy(() -> Forcing.parse(Map.of("twin", "full"))).hasMessageContaining("not an alternative");
    }

    @Test
    void aLoopIsSteppedWhicheverWayIsAskedFor() {
        String stepped = planner(SCORED).explain(Forcing.NONE).text();
        for (String way : List.of("step", "predict")) {
            assertThat(planner(SCORED)
                            .explain(Forcing.parse(Map.of("loops", way)))
                            .text())
                    .isEqualTo(stepped)
                    .contains("loop: step");
        }
    }

    @Test
    void theOperatorsSharesAddUpToThePlanWithoutItsOpeningAndClosingTrips() {
        Explanation plan = planner("print(sum(abs(X %*% w))); " + SCALED).explain(Forcing.NONE);
        Estimate sum =
                plan.operators().stream().map(Explanation.Operator::estimate).reduce(Estimate.ZERO, Estimate::plus);

        assertThat(sum.bytesFromSites()).isEqualTo(plan.estimate().bytesFromSites());
        assertThat(plan.estimate().seconds() - sum.seconds()).isCloseTo(0.12, within(0.041));
    }
}
