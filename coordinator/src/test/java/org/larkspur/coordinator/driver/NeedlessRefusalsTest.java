package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.testing.KnownIssue;

/** Ordinary scripts that have one answer, and are refused. */
class NeedlessRefusalsTest {
    private final Random random = new Random(0);
    private final Scripts scripts = new Scripts(
            new MemoryConsortium()
                    .atLenders(
                            "X", table(2, (row, col) -> col == 0 ? 0.05 + random.nextDouble() / 5 : 12 + row % 5 * 12))
                    .atPartner("Z", table(1, (_, _) -> 1 + random.nextDouble()))
                    .optingIn(),
            "X = read('X'); rate = X[, 1]; term = X[, 2]; debt = read('Z')\n");

    @Test
    void aPartnersColumnTimesTheInverseOfALendersIsSummed() throws InterruptedException {
        scripts.assertRight("B = mean(debt * (1 / rate))");
    }

    @Test
    void soIsTheirQuotient() throws InterruptedException {
        scripts.assertRight("B = mean(debt / rate)");
        scripts.assertRight("B = sum(term / debt)");
    }

    @Test
    void manyPartnersColumnsWithGapsAreFilledBeforeOrAfterTheyAreJoined() throws InterruptedException {
        Scripts gaps = new Scripts(
                new MemoryConsortium()
                        .atLenders("X", table(3, (_, _) -> random.nextGaussian()))
                        .atPartner("Z", table(12, (row, _) -> row % 7 == 0 ? Double.NaN : random.nextGaussian()))
                        .optingIn(),
                "X = read('X'); Z = read('Z')\n");

        gaps.assertRight("W = replace(target = cbind(X, Z), pattern = NaN, replacement = 0.5); B = t(W) %*% W");
        gaps.assertRight("J = cbind(Z[, 1:4], X, Z[, 5:12]); B = cor(ifelse(is.nan(J), t(seq(1, 15)) / 8, J))");
        gaps.assertRight("""
                W = X
                for (j in 1:12) { W = cbind(W, replace(target = Z[, j], pattern = NaN, replacement = j)) }
                B = t(W) %*% W
                """);
    }

    @Test
    void theResidualsOfARegressionAcrossAPartnerAreSummed() throws InterruptedException {
        Scripts scores = new Scripts(
                new MemoryConsortium()
                        .atLenders(
                                "X",
                                table(2, (_, col) -> col == 0 ? Math.rint(690 + 50 * random.nextGaussian()) : amount()))
                        .atPartner("Z", table(1, (_, _) -> amount()))
                        .optingIn(),
                "L = read('X'); X = cbind(L[, 1], read('Z')); y = L[, 2]; b = lm(X=X, y=y, icpt=1)\n");

        scores.assertRight("B = sum((y - lmPredict(X=X, B=b, icpt=1)) ^ 2)");
    }

    @Test
    @KnownIssue(value = "E14: an iteration within each row is refused", symptom = "not to raise a throwable")
    void newtonsMethodForEachLoansRateMayRunPastConvergence() {
        assertThatCode(() -> scripts.assertRight("""
                pay = (1 + rate * term / 12) / term; r = rate / 12
                for (i in 1:8) {
                  v = (1 + r) ^ (-term)
                  r = r - (pay * (1 - v) / r - 1) / (pay * (term * v / (1 + r) / r - (1 - v) / r ^ 2))
                }
                B = mean(12 * r)
                """)).doesNotThrowAnyException();
    }

    private double amount() {
        return Math.rint(100 * Math.exp(9 + 0.6 * random.nextGaussian())) / 100;
    }
}
