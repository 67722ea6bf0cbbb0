package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** All the runs of a job use one X'X at each site, and a solver that needs the sites asks them at most once in each iteration. */
class OneTableTest {
    private static final int COLUMNS = 24;
    private static final int RUNS_OF_A_SOLVER = 5;
    private static final int TRIPS_BESIDE_THE_LOOP = 14;
    private static final RunOptions AT_THE_CENTRE = new RunOptions(1e-9, Map.of("gram", "centre"));
    private static final RunOptions FROM_THE_ROWS = new RunOptions(1e-9, Map.of("gram", "scan"));

    /** Two for the fills, and two for the deviations. */
    private static final int SUMS_OF_A_SCRIPT = 4;

    private static final String USUAL =
            "q = t(X) %*% (X %*% p) + penalty * p; alpha = rr / sum(p * q); B = B + alpha * p; r = r - alpha * q";
    private static final String CARRIED = """
            q = X %*% p; alpha = rr / (sum(q ^ 2) + penalty * sum(p ^ 2))
            B = B + alpha * p; residual = residual - alpha * q; r = t(X) %*% residual - penalty * B""";

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("D", loans());
    private final Scripts scripts = new Scripts(consortium, """
            D = read('D'); A = D[, 1:24]; y = D[, 25]; flag = D[, 26]; rare = D[, 27:28]; n = nrow(D)
            gaps = is.nan(A); known = replace(target = A, pattern = NaN, replacement = 0)
            means = colSums(known) / (n - colSums(gaps))
            """);

    static Stream<String> preparations() {
        return Stream.of(
                "X = min(known, 60) + gaps * means",
                "X = ifelse(gaps, means, A)",
                "X = log(1 + known)",
                "X = log(1 + known + gaps * means)",
                "X = log(1 + A); X = ifelse(is.nan(X), log(1 + means), X)",
                "X = known + gaps * means; X = min(X, 2 * means)");
    }

    @ParameterizedTest
    @MethodSource("preparations")
    void componentsNeedOneTable(String preparation) throws InterruptedException {
        assertRight(preparation + "; X = (X - colMeans(X)) / colSds(X); [B, vectors] = eigen(t(X) %*% X / n)");

        assertThat(wideColumns(Fragment.Moments.class)).hasSize(1);
    }

    @ParameterizedTest
    @MethodSource("preparations")
    void soDoesASolverOfWhichACellIsWithheld(String preparation) throws InterruptedException {
        assertRight(solver(withRareColumns(preparation), USUAL));

        assertThat(wideColumns(Fragment.Moments.class)).hasSize(1);
        assertThat(wideColumns(Fragment.KeptGramProduct.class)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {USUAL, CARRIED})
    void itAsksTheSitesAtMostOnceInEachIterationForAllItsRuns(String step) throws InterruptedException {
        String script = solver(withRareColumns("X = log(1 + known)"), step);
        double turns = scripts.pooled(script + "; B = as.matrix(i)").get(0, 0);

        assertRight(script);

        assertThat((double) consortium.roundTrips).isLessThan(turns);
        assertThat(consortium.roundTrips
                        - received(Fragment.KeptGramProduct.class).count())
                .isBetween(1L, (long) TRIPS_BESIDE_THE_LOOP);
        assertThat(received(Fragment.KeptGramProduct.class)
                        .mapToInt(Fragment::resultCols)
                        .max())
                .hasValue(RUNS_OF_A_SOLVER);
    }

    @Test
    void sitesThatRefuseTheRunsTogetherAreAskedForThemApartFromThenOn() throws InterruptedException {
        String script = solver(withRareColumns("X = log(1 + known)"), USUAL);
        consortium.refuses = fragment -> fragment instanceof Fragment.KeptGramProduct && fragment.resultCols() > 1;

        assertRight(script);

        assertThat(received(Fragment.KeptGramProduct.class).filter(consortium.refuses))
                .hasSize(1);
        assertThat(received(Fragment.Cross.class).count()).isLessThan(TRIPS_BESIDE_THE_LOOP);
    }

    /** The table is of two values, whose errors are the same in every row and so do not average out. */
    @ParameterizedTest
    @ValueSource(strings = {"G[25, 25]", "G[25, 26]"})
    void theRoundingOfALogarithmStillCounts(String cell) {
        String script = """
                X = log(cbind(known + 1, 1000 + flag, 1000 + flag)); X = X - colMeans(X); G = t(X) %*% X
                B = CELL""".replace("CELL", cell);
        double value = scripts.pooled(script).get(0, 0);

        scripts.assertFails(script + " - " + value * (1 - 1e-3), ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aJobThatTheSharedErrorsWouldRefuseGetsTablesOfItsOwn() throws InterruptedException {
        assertRight("""
                X = log(1 + cbind(known, flag, 1 - flag)); G = t(X) %*% X
                B = solve(G[1:2, 1:2], G[1:2, 3]) * (G[25, 26] == 0)""");

        assertThat(wideColumns(Fragment.Moments.class)).hasSizeGreaterThan(1);
    }

    @Test
    void soDoesOneWithAColumnThatIsMostlyRounding() throws InterruptedException {
        assertRight("X = log(cbind(1 + known, 1e9 + flag)); B = t(X) %*% X");

        assertThat(wideColumns(Fragment.Moments.class)).hasSizeGreaterThan(1);
    }

    @ParameterizedTest
    @MethodSource("preparations")
    void meansAndDeviationsAreSummedOnce(String preparation) throws InterruptedException {
        String script = preparation + "; B = colMeans(X) / colSds(X)";

        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script, FROM_THE_ROWS)))
                .isLessThan(1e-9);

        assertThat(received(Fragment.Sums.class)
                        .filter(sums -> sums.resultCols() == COLUMNS)
                        .distinct())
                .hasSizeLessThanOrEqualTo(SUMS_OF_A_SCRIPT);
    }

    @ParameterizedTest
    @MethodSource("preparations")
    void oneRunsProductWithTheLabelServesTheOthers(String preparation) throws InterruptedException {
        assertRight(solver(withRareColumns(preparation), USUAL));

        assertThat(received(Fragment.Cross.class)
                        .filter(cross -> cross.operands().getLast().op() instanceof RowOp.Select)
                        .distinct())
                .hasSize(2);
    }

    /** The label's large mean multiplies the rounding of the columns' means. */
    @Test
    void theOthersStillMeetTheLabelsSize() {
        String script = "X = log(1 + known); X = (X - colMeans(X)) / colSds(X); B = t(X) %*% (y + 1e7)";

        assertThatThrownBy(() -> scripts.run(script, FROM_THE_ROWS)).hasMessageContaining("rounding alone");
    }

    /** Each is magnified until only the errors of the cells, and not those of adding them, can reach the tolerance. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            X = log(cbind(known + 1, 1000 + flag))                        | colSds(X)[1, 25]   | 1e-3
            X = log(cbind(known + 1, 0.5001 + 3.5 * flag))                | colMeans(X)[1, 25] | 1e-2
            X = known + gaps * (means + 1e4 * (means - (means > 0) * M))  | colMeans(X)[1, 1]  | 1e-3
            """)
    void theErrorsOfTheirCellsStillCount(String preparation, String cell, double share) {
        String means = Double.toString(scripts.pooled("B = means").get(0, 0));
        String script = preparation.replace("M", means) + "; B = 0 * sum(colSds(X)) + " + cell;
        double value = scripts.pooled(script).get(0, 0);

        assertThatThrownBy(() -> scripts.run(script + " - " + value * (1 - share), FROM_THE_ROWS))
                .isInstanceOfSatisfying(
                        LarkspurException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE));
    }

    private void assertRight(String script) throws InterruptedException {
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script, AT_THE_CENTRE)))
                .isLessThan(1e-9);
    }

    private static String withRareColumns(String preparation) {
        return """
                A = cbind(A, rare); gaps = is.nan(A); known = replace(target = A, pattern = NaN, replacement = 0)
                means = colSums(known) / (n - colSums(gaps))
                """ + preparation;
    }

    private static String solver(String preparation, String step) {
        return preparation + """

                X = (X - colMeans(X)) / colSds(X); B = matrix(0, ncol(X), 1); penalty = 0.01 * n
                residual = y; r = t(X) %*% y; p = r; rr = sum(r * r); target = rr * 1e-30; i = 0
                while (i < 1000 & rr > target) {
                  STEP
                  previous = rr; rr = sum(r * r)
                  p = r + (rr / previous) * p
                  i = i + 1
                }
                n = n""".replace("STEP", step);
    }

    private List<RowExpr> wideColumns(Class<? extends Fragment> kind) {
        return received(kind)
                .map(fragment -> fragment.operands().get(1))
                .filter(columns -> columns.cols() >= COLUMNS)
                .distinct()
                .toList();
    }

    private Stream<Fragment> received(Class<? extends Fragment> kind) {
        return consortium.received.get(MemoryConsortium.lender(3)).stream().filter(kind::isInstance);
    }

    /** Related amounts, some with gaps, and then a margin, a flag, and two columns that share one row. */
    private static Matrix loans() {
        Random random = new Random(6301);
        Matrix factors = table(1, (_, _) -> random.nextGaussian());
        return table(COLUMNS + 4, (row, col) -> {
            double noise = Math.pow(10, -1.5 * col / COLUMNS) * random.nextGaussian();
            return switch (col - COLUMNS) {
                case 0 -> factors.get(row, 0) + random.nextGaussian();
                case 1 -> row % 3 == 0 ? 1 : 0;
                case 2 -> row % 4 == 0 ? 1 + random.nextDouble() : 0;
                case 3 -> row % 4 == 1 || row == 1000 ? 1 + random.nextDouble() : 0;
                default -> col < 4 && row % 5 == col ? Double.NaN : 30 * Math.exp((factors.get(row, 0) + noise) / 2);
            };
        });
    }
}
