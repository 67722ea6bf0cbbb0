package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.language.SmallConsortium.ARGS;
import static org.larkspur.language.SmallConsortium.CATALOG;
import static org.larkspur.language.SmallConsortium.run;
import static org.larkspur.language.SmallConsortium.start;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.machine.Script;

/** What the planner and the driver rely on, beyond right results. */
class ExecutionTest {
    private static final RowExpr X = RowExpr.source(new DatasetName("X"), 6);
    private final LarkspurException refusal = Refusal.NARROW_FILTER.by(new SiteId("lender-1"));
    private static final String HALVING = """
            X = read($X); limit = 8
            while (sum(X[, 1] > limit) == 0) limit = limit / 2
            write(limit, $B)
            """;

    @Test
    void fragmentsAreAsTheScriptWroteThemAndColumnsStayFlat() {
        List<Demand> demands = run(start("""
                X = read($X)
                for (j in 1:6) X[, j] = X[, j]
                A = cbind(X[, 2:5], matrix(1, nrow(X), 1))[, 2:5]
                write(t(X) %*% (A %*% seq(1, 4)), $B)
                """)).trips().getFirst();

        RowExpr columns = RowExpr.concat(List.of(X.select(2, 3, 4), RowExpr.ONE));
        Fragment expected =
                new Fragment.Cross(Cohort.allOf(new DatasetName("X")), X, columns.times(Matrix.column(1, 2, 3, 4)));
        assertThat(demands).extracting(Demand::fragment).containsExactly(expected);
        assertThat(demands).extracting(Demand::line).containsExactly(4);
    }

    @Test
    void demandsBeyondAGuessAreMarkedAndTheirRefusalIsHarmlessIfTheGuessIsWrong() {
        Set<Lineage> needed =
                run(Script.compile(HALVING).start(ARGS, CATALOG, Rounding.NONE, Speculation.OFF)).trips().stream()
                        .flatMap(List::stream)
                        .map(demand -> demand.fragment().lineage())
                        .collect(Collectors.toSet());
        List<Demand> refused = new ArrayList<>();

        SmallConsortium.Outcome outcome = run(start(HALVING), demand -> {
            if (needed.contains(demand.fragment().lineage())) {
                SmallConsortium.answer(demand);
            } else {
                refused.add(demand);
                demand.refuse(refusal);
            }
        });

        assertThat(refused).isNotEmpty().allMatch(Demand::speculative);
        assertThat(outcome.trips()).hasSize(1);
        assertThat(outcome.result().outputs().getFirst().value()).isEqualTo(Matrix.scalar(2));
    }

    @Test
    void theRefusalOfAGuessedDemandCountsIfTheGuessIsRight() {
        Consumer<Demand> sites = demand -> {
            if (demand.speculative()) {
                demand.refuse(refusal);
            } else {
                SmallConsortium.answer(demand);
            }
        };
        assertThatThrownBy(() -> run(start(HALVING), sites))
                .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_FEW_ROWS)
                .hasFieldOrPropertyWithValue("line", 2);
    }

    @Test
    void aDemandThatIsLeftOpenIsAskedAgain() {
        SmallConsortium.Outcome outcome = run(start(HALVING), demand -> {
            if (!demand.speculative()) {
                SmallConsortium.answer(demand);
            }
        });
        assertThat(outcome.trips()).hasSize(3);
    }

    @Test
    void aRefusalSurfacesBeforeALongLoopRunsOn() {
        Execution execution = start("""
                X = read($X); w = matrix(1, 6, 1)
                top = max(X)
                for (i in 1:300) w = t(X) %*% (X %*% w) / 1000
                write(w * top, $B)
                """);
        for (Demand demand : ((Progress.Waiting) execution.advance()).demands()) {
            if (demand.fragment() instanceof Fragment.Extremes) {
                demand.refuse(refusal);
            } else {
                SmallConsortium.answer(demand);
            }
        }
        assertThatThrownBy(execution::advance).hasFieldOrPropertyWithValue("line", 2);
    }

    @Test
    void aRefusedValueThatOnlyAnUntakenBranchUsesIsHarmless() {
        SmallConsortium.Outcome outcome =
                run(start("y = read('y'); top = max(y); if (mean(y) > 100) print(top); write(1, $B)"), demand -> {
                    if (demand.fragment() instanceof Fragment.Extremes) {
                        demand.refuse(refusal);
                    } else {
                        SmallConsortium.answer(demand);
                    }
                });
        assertThat(outcome.result().outputs().getFirst().value()).isEqualTo(Matrix.scalar(1));
    }

    @Test
    void ifRefusedCatchesTheChecksThatABuiltInMakesOfItsOperands() {
        Execution execution = start("""
                X = read($X); code = X[, 5]; [U, D, V] = svd(X)
                counts = table(code, 1, 3, 1); means = aggregate(target=X, groups=code, fn="mean", ngroups=3)
                write(ifRefused(sum(counts), 1) + ifRefused(sum(means), 2) + ifRefused(sum(D), 4), $B)
                """);
        SmallConsortium.Outcome outcome = run(execution, demand -> demand.refuse(refusal));
        assertThat(outcome.result().outputs().getFirst().value()).isEqualTo(Matrix.scalar(7));
    }

    @Test
    void aPerturbedRunShowsTheAsymmetryThatEigenRemoves() {
        Script script = Script.compile("[values, vectors] = eigen(matrix('1 9e-9 0 1', 2, 2)); write(values, $B)");
        Matrix plain = run(script.start(ARGS, CATALOG, Rounding.NONE))
                .result()
                .outputs()
                .getFirst()
                .value();
        Matrix perturbed = run(script.start(ARGS, CATALOG, (value, _) -> value))
                .result()
                .outputs()
                .getFirst()
                .value();
        assertThat(Math.abs(plain.get(0, 0) - perturbed.get(0, 0))).isGreaterThan(4e-9);
    }

    @Test
    void onlyRowsThatMayBeUsedAgainAreLive() {
        Execution execution = start("""
                X = read($X); spent = exp(X); kept = abs(X)
                if (sum(spent) > 0) write(colSums(kept), $B)
                """);
        execution.advance();
        assertThat(execution.liveRows().keySet()).containsExactly(X.map(UnaryOp.ABS));
    }

    @Test
    void anInterruptCancels() {
        Execution execution = start("while (TRUE) {}");
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(execution::advance).hasFieldOrPropertyWithValue("code", ErrorCode.CANCELLED);
        } finally {
            Thread.interrupted();
        }
    }

    @Test
    void roundingDisturbsInexactResultsOnly() {
        Script script = Script.compile("""
                whole = matrix("1 2 3 4", 2, 2); tenths = whole / 10
                write(cbind(whole %*% whole + sum(whole), diag(tenths[, 1]) %*% tenths, tenths * 3, exp(whole * 0)), "exact")
                write(tenths %*% tenths, "product"); write(sum(tenths), "sum"); write(exp(tenths), "exp")
                write(inv(whole), "inverse")
                [values, vectors] = eigen(whole + t(whole)); write(values, "eigenvalues")
                """);
        Rounding coarse =
                (value, magnitude) -> value + 1e-4 * magnitude * new Random(Double.hashCode(value)).nextGaussian();

        List<Progress.Output> plain =
                run(script.start(ARGS, CATALOG, Rounding.NONE)).result().outputs();
        List<Progress.Output> twin =
                run(script.start(ARGS, CATALOG, coarse)).result().outputs();

        assertThat(twin.getFirst()).isEqualTo(plain.getFirst());
        for (int i = 1; i < plain.size(); i++) {
            assertThat(twin.get(i)).isNotEqualTo(plain.get(i));
            assertThat(twin.get(i).value().values())
                    .containsExactly(plain.get(i).value().values(), within(1e-2));
        }
    }

    @Test
    void aTwinNeverLandsOnTheSameCancelledDifferenceUnlessItIsExact() {
        Script script = Script.compile("""
                large = 1e8 + 0.1
                write((large + 0.3) - large, "cancelled")
                write((large - large) + ((1e9 + 1) - 1e9) + (0.7 - 0.2), "exact")
                """);
        Rounding slight = (value, magnitude) -> value + 1e-19 * magnitude;

        List<Progress.Output> plain =
                run(script.start(ARGS, CATALOG, Rounding.NONE)).result().outputs();
        List<Progress.Output> twin =
                run(script.start(ARGS, CATALOG, slight)).result().outputs();

        double apart =
                twin.getFirst().value().get(0, 0) - plain.getFirst().value().get(0, 0);
        assertThat(Math.abs(apart) / Math.ulp(1e8)).isBetween(0.25, 0.5);
        assertThat(twin.getLast()).isEqualTo(plain.getLast());
    }

    @Test
    void aScriptPinsOnlyTheDatasetsThatItCanName() {
        assertThat(datasets("X = read($X); print(\"Z\"); write(sum(X), \"y\")")).containsExactly("X");
        assertThat(datasets("name = ifdef($X, \"Z\"); A = read(name); B = read(ifdef($Y, \"y\"))"))
                .containsExactly("X", "y");
        assertThat(datasets("f = function(String s) { A = read(s) }\n f(\"labels\")"))
                .containsExactly("labels");
        assertThat(datasets("A = read(\"lab\" + \"els\")")).containsExactly("labels");
        assertThat(datasets("all = list('X', 'y'); for (i in 1:2) { print(sum(read(as.scalar(all[i])))) }"))
                .containsExactly("X", "y");
    }

    private static List<String> datasets(String script) {
        return Script.compile(script).datasets(ARGS, CATALOG).stream()
                .map(DatasetName::name)
                .toList();
    }
}
