package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.testing.KnownIssue;

/** One script for each thing that docs/accuracy.md says the check can miss. Rounding decides each, and none is refused. */
class KnownRoundingMissesTest {
    /** The value {@code d} is zero but for rounding, and no perturbed run is likely to make it {@code tie}. */
    private static final String OPENING = """
            X = read('X'); x = X[, 1]; p = exp(X[, 2]); tiny = X[, 3]
            d = mean(p * 7) / mean(p) / 7 - 1; tie = 11 * 2 ^ (-52)
            """;

    private final Random random = new Random(5);
    private final Scripts scripts = new Scripts(
            new MemoryConsortium()
                    .atLenders(
                            "X",
                            table(
                                    3,
                                    (row, col) ->
                                            col < 2 ? random.nextGaussian() : row % 50 == 20 ? Math.nextUp(0.5) : 0.5)),
            OPENING);

    /** Adding from left to right moves the sum by 1.9e-12 of itself, and the result by 1.9e-9. */
    @Test
    @KnownIssue("R7: an engine that adds many equal terms one by one errs by more than any perturbed run")
    void aLongSumOfEqualTermsMayBeFarOff() {
        assertRefused("B = 1 + 1000 * (sum(matrix(0.1, 100000, 1)) / 10000 - 1) + 0 * d");
    }

    /** The map spends about one turn in 500 so near to its top. */
    @Test
    @KnownIssue("R7: where chaos seldom picks the other result, all the runs agree")
    void aResultThatChaosNearlyAlwaysPicksIsRefused() {
        assertRefused("""
                z = 0.3 + mean(x); for (i in 1:200) z = 3.99 * z * (1 - z)
                B = 0.99749 - z; for (i in 1:60) B = tanh(3 * B)
                """);
    }

    @Test
    @KnownIssue("R7: a tie on which a loop converges is left to the perturbed runs")
    void aTieThatALoopClosesInOnIsRefused() {
        assertRefused("B = 1; e = 0; for (i in 1:70) { e = (e + d + 1) / 2; if (e - 1 == 3 * tie) B = 2 }");
    }

    @Test
    @KnownIssue("R7: the place of an extreme that a loop carries is left to the perturbed runs")
    void aTieInACarriedIndexIsRefused() {
        assertRefused("""
                v = matrix('1 2 3', 3, 1); e = 1; B = 1
                for (i in 1:4) {
                  e = e - (d + 1) / 4; j = rowIndexMin(cbind(as.matrix(abs(e - 5 * tie)), as.matrix(tie / 20)))
                  B = B + as.scalar(v[as.scalar(j), 1])
                }
                """);
    }

    @Test
    @KnownIssue("R7: the other arm is followed in only eight of the turns that tie")
    void oneTiedTurnAmongManyIsRefused() {
        assertRefused("""
                e = 1; B = 1; for (i in 1:20) { e = e * (d + 1) / e; if (e - 1 == 5 * tie) B = B + (i == 3) }
                """);
    }

    @Test
    @KnownIssue("R7: what the other arms change only inside themselves is not compared")
    void aValueThatOnlyTheOtherArmsUseIsFollowed() {
        assertRefused("""
                k = 0; B = 1; for (i in 1:12) if (d == tie) { k = k + 2 ^ i; B = 1 + (k == 2 ^ 3 + 2 ^ 7 + 2 ^ 9) }
                """);
    }

    @Test
    @KnownIssue("R7: the sites do not check the clamps of a loop's late turns")
    void aClampInTheRowsOfOneLateTurnIsRefused() {
        assertRefused("""
                B = 1; for (i in 1:9) B = B + 1e12 * mean(max(B * p * (d - 2 * tie + i - 8) - B * p, 0)) + mean(p)
                """);
    }

    @Test
    @KnownIssue("R7: in a late turn, a difference from an exponential is not taken to cancel")
    void aPoleBehindAnExponentialInOneLateTurnIsRefused() {
        assertRefused("""
                B = 1
                for (i in 1:9) B = B + mean(p + 0 / (exp(B * (d + i - 8) / 100 * p / p) - exp(B * (1 + 10 * tie) / 100 * p / p)))
                """);
    }

    @Test
    @KnownIssue("R7: a cell of a large product of two matrices that is whole at every site is taken for exact")
    void aLargeWholeTableThatIsMagnifiedIsRefused() {
        assertRefused("""
                G = t(cbind(tiny, matrix(0, nrow(X), 2099))) %*% cbind(tiny > 0, tiny > 1)
                B = 2 + 1e7 * (G[1, 1] - nrow(X) / 2)
                """);
    }

    @Test
    @KnownIssue("R7: an error is relative to the whole output")
    void aSmallCellThatIsOnlyRoundingIsRefused() {
        assertRefused("B = rbind(as.matrix(1), as.matrix(d))");
    }

    @Test
    @KnownIssue("R7: printed text is not checked")
    void aPrintedValueThatRoundingDecidesIsRefused() {
        assertRefused("print(sign(d)); B = mean(p)");
    }

    private void assertRefused(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
