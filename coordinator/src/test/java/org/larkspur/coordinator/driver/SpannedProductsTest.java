package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;

/** A solver leaves the sites alone once their products span the columns of X'X that they have withheld. */
class SpannedProductsTest {
    private static final int DENSE = 36;
    private static final int RARE = 12;
    private static final int FEW_ROUND_TRIPS = 40;

    private static final String STANDARDIZED = "X = (A - colMeans(A)) / colSds(A)";
    private static final String USUAL = """
            q = t(X) %*% (w * (X %*% p)) + penalty * p; alpha = rr / sum(p * q); B = B + alpha * p; r = r - alpha * q""";
    private static final String CARRIED = """
            q = X %*% p; alpha = rr / (sum(w * q ^ 2) + penalty * sum(p ^ 2))
            B = B + alpha * p; residual = residual - alpha * q; r = t(X) %*% (w * residual) - penalty * B""";

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("D", loans());
    private final Scripts scripts =
            new Scripts(consortium, "D = read('D'); A = D[, 1:48]; y = D[, 49]; w = 1; n = nrow(D)\n");

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "false | " + STANDARDIZED,
                "false | X = A[, 3:48] - 3",
                "false | X = log(1 + abs(A)); X = (X - colMeans(X)) / colSds(X)",
                "true  | X = min(A, 12); X = cbind((X - colMeans(X)) / colSds(X), matrix(1, n, 1))",
                "false | w = D[, 50]; " + STANDARDIZED,
                "true  | w = D[, 50] > 0.6; " + STANDARDIZED
            })
    void itMakesFarFewerRoundTripsThanIterations(boolean carried, String design) throws InterruptedException {
        String script = solver(design, carried ? CARRIED : USUAL);

        assertRight(script);

        assertThat(products()).isNotEmpty();
        assertThat(consortium.roundTrips).isLessThan(FEW_ROUND_TRIPS);
        assertThat(scripts.pooled(script + "B = as.matrix(i)").get(0, 0)).isGreaterThan(2 * FEW_ROUND_TRIPS);
    }

    @Test
    void theSitesAreAskedOnlyForTheScriptsOwnFirstProducts() throws InterruptedException {
        assertRight("""
                B = 0
                for (i in 1:60) { B = B + t(A) %*% (A %*% (sin(seq(1, 48) ^ 2 * i) + 1e-30 * B)) }
                """);

        assertThat(products()).hasSizeLessThan(FEW_ROUND_TRIPS);
        assertThat(products())
                .isNotEmpty()
                .allMatch(product -> IntStream.range(0, product.resultCols())
                        .allMatch(col -> IntStream.range(1, FEW_ROUND_TRIPS)
                                .anyMatch(turn -> isOfTurn(turn, product.factor(), col))));
    }

    private static boolean isOfTurn(int turn, Matrix factor, int col) {
        return IntStream.rangeClosed(1, DENSE + RARE)
                .allMatch(row -> Math.abs(factor.get(row - 1, col) - Math.sin(row * row * turn)) < 1e-12);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t(X) %*% (X %*% e)", "t(X) %*% X"})
    void aWithheldCellIsStillForTheGateToRefuse(String cells) {
        consortium.refuses = fragment -> switch (fragment) {
            case Fragment.KeptGramProduct product ->
                Arrays.stream(product.factor().values())
                                .filter(cell -> cell != 0)
                                .count()
                        < DENSE;
            case Fragment.Cross cross -> !products().isEmpty() && cross.resultRows() > DENSE;
            default -> false;
        };
        String loop = """
                for (k in 1:60) {
                  e = matrix(0, ncol(X), 1); e[37, 1] = 0.5 + rr
                  if (k < 60) { e = sin(seq(1, ncol(X)) ^ 2 * k) } else { B = CELLS }
                  rr = rr + 1e-9 * sum(t(X) %*% (X %*% e))
                }
                """;

        scripts.assertFails(solver(STANDARDIZED, USUAL) + loop.replace("CELLS", cells), ErrorCode.TOO_FEW_ROWS);
    }

    /** The solver's vectors keep the copies equal, so their products never tell the two apart. */
    @Test
    void copiesOfAWithheldColumnAreLeftToTheSites() throws InterruptedException {
        String design = "A = cbind(A[, 37:48], abs(A)); " + STANDARDIZED;

        assertRight(solver(design, USUAL) + "B = t(X) %*% (X %*% (B + sin(seq(1, ncol(X)))))");
    }

    /** The first vectors barely span the rare columns, so a later product has lost digits that the sites would give. */
    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.06})
    void theErrorsThatTheSpanMagnifiesCount(double spread) throws InterruptedException {
        String script = """
                X = (A - colMeans(A)) / colSds(A); k = seq(1, 48); B = 0
                for (i in 1:60) {
                  p = sin(k ^ 2 * i) * ifelse(k > 36 & i < 60, SPREAD, 1)
                  B = t(X) %*% (X %*% (p + 1e-30 * B))
                }
                """.replace("SPREAD", "" + spread);

        JobResult.Output output =
                scripts.result(script, Scripts.STEPPED).outputs().getFirst();

        assertThat(consortium.roundTrips).isLessThan(60);
        assertThat(RelativeError.of(scripts.pooled(script), output.value())).isLessThan(output.estimatedError() / 30);
    }

    private static String solver(String design, String step) {
        return design + """

                B = matrix(0, ncol(X), 1); penalty = 0.001 * n; residual = y
                r = t(X) %*% (w * y); p = r; rr = sum(r * r); target = rr * 1e-26; i = 0
                while (i < 1000 & rr > target) {
                  STEP
                  previous = rr; rr = sum(r * r); p = r + (rr / previous) * p; i = i + 1
                }
                """.replace("STEP", step);
    }

    private void assertRight(String script) throws InterruptedException {
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isLessThan(1e-9);
    }

    private List<Fragment.KeptGramProduct> products() {
        return consortium.received.getOrDefault(MemoryConsortium.lender(0), List.of()).stream()
                .filter(Fragment.KeptGramProduct.class::isInstance)
                .map(Fragment.KeptGramProduct.class::cast)
                .toList();
    }

    /** Related scores, six pairs of amounts that share one row each, a margin and a weight. */
    private static Matrix loans() {
        Random random = new Random(8200);
        Matrix factors = table(6, (_, _) -> random.nextGaussian());
        double[] loadings = random.doubles(6 * DENSE, -1, 1).toArray();
        return table(DENSE + RARE + 2, (row, col) -> {
            if (col >= DENSE + RARE) {
                return col == DENSE + RARE ? factors.get(row, 0) + random.nextGaussian() : 0.5 + random.nextDouble();
            } else if (col >= DENSE) {
                int pair = (col - DENSE) / 2;
                boolean has = row == 600 + pair || ((row + pair) % 2 == col % 2 && random.nextDouble() < 0.5);
                return has ? 1 + random.nextDouble() : 0;
            }
            double score = Math.pow(10, -1.5 * col / DENSE) * random.nextGaussian();
            for (int factor = 0; factor < 6; factor++) {
                score += loadings[6 * col + factor] * factors.get(row, factor);
            }
            return 5 + score;
        });
    }
}
