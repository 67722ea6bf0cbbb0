package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.Forcing;
import org.larkspur.planner.Planner;
import org.larkspur.planner.cost.Conditions;

class PlannerCacheTest {
    private static final Script SCRIPT = Script.compile("""
            X = read('X'); B = matrix(0, ncol(X), 1)
            for (i in 1:5) { B = B + t(X) %*% tanh(1 - X %*% B) }
            write(B, 'B')
            """);

    private static final Conditions CONDITIONS = new Conditions() {
        @Override
        public SiteRates rates(SiteId site) {
            return SiteRates.ASSUMED;
        }

        @Override
        public boolean shares(Fragment.Moments moments) {
            return false;
        }
    };

    @Test
    void aRehearsalIsTakenOverOnceAndGivesTheSamePlan() {
        Submission submission = new Submission(new AnalystId("a"), "", new TreeMap<>());
        PlannerCache rehearsed = new PlannerCache();
        rehearsed.keep(submission, admitted(4));
        Planner planner = plannerFor(4);
        planner.learnFrom(rehearsed.take(submission).orElseThrow());
        assertThat(planner.weight()).isPositive();
        assertThat(planner.plan(Forcing.NONE).estimate())
                .isEqualTo(plannerFor(4).plan(Forcing.NONE).estimate());
        assertThat(rehearsed.take(submission)).isEmpty();
    }

    @Test
    void aRehearsalOnAnotherVersionOfTheDataIsNot() {
        Planner planner = plannerFor(9);
        planner.learnFrom(admitted(4));
        assertThat(planner.plan(Forcing.NONE).estimate())
                .isEqualTo(plannerFor(9).plan(Forcing.NONE).estimate());
    }

    private static Planner admitted(int cols) {
        Planner planner = plannerFor(cols);
        planner.explain(Forcing.NONE);
        return planner;
    }

    private static Planner plannerFor(int cols) {
        Matrix data = Matrix.filled(MemoryConsortium.ROWS, cols, 1);
        return new Planner(
                SCRIPT, Map.of(), new MemoryConsortium().atLenders("X", data).catalog(), CONDITIONS);
    }
}
