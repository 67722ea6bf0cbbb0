package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.MemoryConsortium.ROWS;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.testing.KnownIssue;

/** Scripts that must get the pooled answer or a named refusal, and get neither. */
class KnownWrongAnswersTest {
    private final Random random = new Random(7);
    private final MemoryConsortium consortium =
            new MemoryConsortium().atLenders("X", table(8, (_, _) -> random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, "X = read('X')\n");

    @Test
    @KnownIssue("R9: HoistGram drops a missing cell that is multiplied by a column of zeros")
    void zeroTimesAMissingCellIsMissing() throws InterruptedException {
        consortium.atLenders("sparse", table(1, (row, _) -> row % 4 == 0 ? Double.NaN : random.nextGaussian()));

        assertRightOrRefused("""
                left = cbind(X, read('sparse')); B = 1
                for (i in 1:40) B = sum(left * cbind(X / (2 + abs(B)), matrix(0, nrow(X), 1))) / 1000
                """);
    }

    @Test
    @KnownIssue("R9: MoveWeights multiplies in an order in which nothing underflows")
    void aWeightedMatrixThatUnderflowsStaysZero() throws InterruptedException {
        assertRightOrRefused("""
                tiny = exp(X / 8 - 400); huge = exp(X %*% matrix(0.02, 8, 1) + 680)
                B = t(tiny * exp(X[, 2] / 8 - 400)) %*% huge
                """);
    }

    @Test
    @KnownIssue("R9: prod over rows adds logarithms, and so does not underflow")
    void aRunningProductThatUnderflowsStaysZero() throws InterruptedException {
        consortium.atLenders(
                "odds", table(1, (row, _) -> Math.exp((row < ROWS / 2 ? -3 : 3) + random.nextGaussian() / 50)));

        assertRightOrRefused("B = prod(read('odds'))");
    }

    @Test
    @KnownIssue("R10: a lender's column that is added to a partner's and taken off again leaves no rounding")
    void aLargeColumnRoundsThePartnersEvenIfItIsTakenOffAgain() throws InterruptedException {
        consortium
                .atLenders("opened", table(1, (_, _) -> 1.6e12 + random.nextInt(20)))
                .atPartner("lag", table(1, (_, _) -> 1 + random.nextDouble()))
                .optingIn();

        assertRightOrRefused("opened = read('opened'); closed = opened + read('lag'); B = var(closed - opened)");
    }

    @Test
    @KnownIssue("R10: a lender's sum and a partner's that round to the same double differ by exactly 0")
    void twoSitesSumsThatCancelDoNotHideTheRowsDifferences() throws InterruptedException {
        Matrix owed = table(1, (_, _) -> 20_000 + random.nextInt(1_000_000) / 100.0);
        consortium
                .atLenders("owed", owed)
                .atPartner("filed", table(2, (row, col) -> col == 0 ? owed.get(row, 0) * 1.3 / 1.3 : row % 7));

        assertRightOrRefused("B = sum(max(read('filed') %*% matrix('1 0', 2, 1), 0) - read('owed'))");
    }

    private void assertRightOrRefused(String script) throws InterruptedException {
        Matrix pooled = scripts.pooled(script);
        try {
            Matrix federated = scripts.run(script, RunOptions.DEFAULT);
            assertThat(RelativeError.of(pooled, federated))
                    .as("the error of %s, where the pooled run has %s", federated.get(0, 0), pooled.get(0, 0))
                    .isLessThanOrEqualTo(RunOptions.DEFAULT_TOLERANCE);
        } catch (LarkspurException refusal) {
            assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }
}
