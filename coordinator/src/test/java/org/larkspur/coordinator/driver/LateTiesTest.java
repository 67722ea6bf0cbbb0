package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** Ties that show only late in a loop, on many other arms at once, in the sign of a zero, or in a product that came out whole. */
class LateTiesTest {
    /** The value {@code d} is zero but for rounding, and no perturbed run is likely to make it {@code tie}. */
    private static final String OPENING = """
            X = read('X'); x = X[, 1]; p = exp(X[, 2]); tiny = X[, 3]
            d = mean(p * 7) / mean(p) / 7 - 1; tie = 11 * 2 ^ (-52)
            """;

    private final Random random = new Random(5);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders(
                    "X",
                    table(3, (row, col) -> col < 2 ? random.nextGaussian() : row % 50 == 20 ? Math.nextUp(0.5) : 0.5));
    private final Scripts scripts = new Scripts(consortium, OPENING);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "e = 1; B = 1; for (i in 1:4) { e = e - (d + 1) / 4; if (e == 5 * tie) B = 2 }",
                "e = 1; B = 1; for (i in 1:9) { if (e == 5 * tie) B = 2; e = e - (d + 1) / 4 }",
                "e = 1; B = 1; while (e != 5 * tie & B < 9) { e = e - (d + 1) / 4; B = B + 1 }",
                "e = 1; B = 1; for (i in 1:9) { e = e - (d + 1) / 4; if (e > 4 * tie & e < 5 * tie) B = 2 }",
                "e = 1; B = 1; done = FALSE; while (!done) { e = e - (d + 1) / 4; B = B + 1; done = B > 8 | e == 5 * tie }",
                "e = 1; B = 1; for (i in 1:200) { e = e * (d + 1) / e; if (e == 1 + tie) B = i }"
            })
    void aTieInACarriedBranchIsRefused(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 1; for (i in 1:9) B = B + mean(p * (B * (d + i - 9) * p / p != B * tie))",
                "B = 1; for (i in 1:30) { z = B * (d + (i - 17)) * p / p; B = B + mean(p * (z > B * tie & z < 2 * B * tie)) + 1 }",
                "B = 0; for (i in 1:520) B = B + mean(p * (d + (i - 520) * p / p != tie))"
            })
    void aTieInTheRowsOfOneLateTurnIsRefused(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k = 0; for (i in 1:12) if (d == tie) k = k + 1; B = 1 + (k == 12)",
                "k = 0; for (i in 1:12) if (d == tie) k = k + 1; k = k == 7; B = 1 + k",
                "k = 0; for (i in 1:12) if (d == tie) k = k + 1; B = 1 + mean(p * k * (k - 1) * (k - 2) * (k - 3))",
                "k = 0; B = 1; for (i in 1:12) if (d == tie) { k = k + 1; if (k == 12) B = 2 }"
            })
    void aResultThatNeedsManyOtherArmsIsRefused(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 2 + atan(1 / (0 * (d - tie)))",
                "B = 2 + atan(1 / (3 * round(d - tie)))",
                "v = matrix('0 1', 2, 1) * (d - tie); B = 2 + atan(as.scalar(v[1, 1]) ^ (-1))"
            })
    void theSignOfAZeroThatAllTheRunsAgreeOnIsRefused(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 1; for (i in 1:9) B = B + mean(p + 0 / (B * (d - tie + (i - 9)) * p))",
                "B = 1; for (i in 1:9) B = B + mean(p + 0 / (B * (p * (d + (i - 3)) / p - tie)))",
                "B = 1; for (i in 1:9) B = B + mean(p + 0 * log(abs(B * p * (d + (i - 9)) / p - B * tie)))"
            })
    void aPoleInTheRowsOfOneLateTurnIsRefused(String script) {
        assertRefused(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 2 + mean(atan(1 / (0 * (p * (d - tie)))))",
                "B = 2 + mean(atan(1 / (3 * round(p * (d - tie)))))"
            })
    void theSignOfAZeroInTheRowsIsRefused(String script) {
        assertRefused(script);
    }

    @Test
    void aPoleThatNoRowCanMeetIsCheckedInOneTurn() throws InterruptedException {
        scripts.assertRight("""
                B = 0.1
                for (i in 1:9) { q = 1 / (1 + exp(-B * x)); B = B + 1 + mean(log(1 - q) / (1 + (x - B) ^ 2)) / 10 }
                """);

        assertThat(consortium.rangeChecks).as("one at each lender").isEqualTo(4);
    }

    @Test
    void aTieThatPicksAnIndexInALoopIsRefused() {
        assertRefused("""
                v = matrix('1 2 3', 3, 1); e = 1; B = 1
                for (i in 1:4) { e = e - (d + 1) / 4; B = B + as.scalar(v[1 + (e == 5 * tie), 1]) }
                """);
    }

    @Test
    void aWholeTableThatIsMagnifiedIsRefused() {
        assertRefused(
                "G = t(cbind(tiny, 2 * tiny)) %*% cbind(tiny > 0, tiny > 1); B = 2 + 1e7 * (G[1, 1] - nrow(X) / 2)");
    }

    @ParameterizedTest
    @ValueSource(ints = {299, 2099})
    void aLargeWholeTableThatIsMagnifiedIsRefused(int zeros) {
        assertRefused("""
                G = t(cbind(tiny, matrix(0, nrow(X), %d))) %%*%% cbind(tiny > 0, tiny > 1)
                B = 2 + 1e7 * (G[1, 1] - nrow(X) / 2)
                """.formatted(zeros));
    }

    @Test
    void aLargeTableOfTenthsIsNotTakenForExact() {
        consortium.atLenders("T", table(70, (_, col) -> col == 5 ? 0.25 : col == 6 ? 0.2 : 1));

        assertRefused("T = read('T'); G = t(T) %*% T; B = 1 + (G[7, 1] >= nrow(T) / 5)");
    }

    @Test
    void aTieWithACountInALargeTableIsConfirmedByItsColumns() throws InterruptedException {
        consortium.atLenders("F", table(70, (row, col) -> col == 0 ? random.nextGaussian() : (row + col) % 2));

        scripts.assertRight("F = read('F'); G = t(F) %*% F; B = sum(G >= nrow(F) / 2) + 1e7 * (G[2, 2] - 600)");

        assertThat(consortium.received.get(MemoryConsortium.lender(3)).getLast().resultRows())
                .isEqualTo(1);
    }

    @Test
    void aWholeProductThatIsMagnifiedIsRefused() {
        assertRefused("B = 2 + 1e7 * (t(tiny) %*% (tiny > 0) - nrow(X) / 2)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = t(colMeans(abs(X))); for (i in 1:300) { B = B / sum(B); if (sum(B) != 1) B = B / sum(B) }",
                "B = mean(p); gap = 1; while (gap > 1e-13) { old = B; B = (B + sd(p) / B) / 2; gap = abs(B - old) }",
                "B = 1; gap = 1; while (gap > 1e-13) { old = B; B = mean(atan(B + x)) + 1; gap = abs(B - old) }",
                "B = matrix(0.1, 3, 1); y = sign(x + p - 1.5)"
                        + "; for (i in 1:40) B = 0.9 * B + t(X) %*% (y * (y * (X %*% B) < 1)) / nrow(X) / i",
                "k = 0; for (i in 1:4) if (d == tie) k = k + 1; B = 1 + (k == 5)",
                "B = colMeans(X); for (i in 1:30) { w = 1 / sqrt(rowSums((X - B) ^ 2)); B = colSums(X * w) / sum(w) }",
                "B = 2 + mean(min(1 / max(x - mean(p), 0), 5)) + mean(atan(1 / abs(0 * (p * (d - tie)))))",
                "B = 2 + atan(1 / abs(0 * (d - tie))) + atan(1 / (0 * mean(p)))",
                "B = 2 + 1e7 * (t(round(x)) %*% (x > 0) - sum(round(x) * (x > 0)))"
            })
    void whatRoundingDoesNotDecideIsReturned(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    @Test
    void aRecipeThatTheSitesDoNotCheckGetsTheThoroughCheck() throws InterruptedException {
        String script = "B = mean(log(p + mean(p)))";
        scripts.assertRight(script);
        int trips = consortium.roundTrips;

        consortium.admitsRangeChecks = false;
        scripts.assertRight(script);

        assertThat(consortium.roundTrips).isGreaterThan(trips);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1 + ceil(abs(e - 5 * tie))", "2 - abs(e - 5 * tie) + tie / 11", "round(1.5 + e - 5 * tie)"})
    void aCarriedIndexThatIsRoundedAtATieIsRefused(String index) {
        assertRefused("""
                v = matrix('1 2 3', 3, 1); e = 1; B = 1
                for (i in 1:4) { e = e - (d + 1) / 4; B = B + as.scalar(v[%s, 1]) }
                """.formatted(index));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "v = seq(1, 50); e = 1; B = 0; for (i in 1:60) { e = e / 2 + mean(p); B = B + v[ceil(3 * e), 1] + v[e, 1] }",
                "G = t(X) %*% X; c = t(X) %*% p; B = 0 * c; for (i in 1:80) { g = c - G %*% B"
                        + "; j = as.integer(as.scalar(rowIndexMax(t(abs(g))))); B[j, 1] = B[j, 1] + g[j, 1] / G[j, j] }"
            })
    void aCarriedIndexThatIsClearOrConvergesIsReturned(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    @Test
    void aCountThatOnlyTheOtherArmsKeepIsFollowed() {
        assertRefused(
                "k = 0; B = 1; for (i in 1:12) if (d == tie) { k = k + 1; if (k == 7) B = 2; if (k == 8) B = 1 }");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1e12 * mean(max(B * p * (d - 2 * tie + (i - 9)), 0)) + mean(p)",
                "mean(p + 1e12 * max(B * p * (d - 2 * tie + (i - 9)), 0))",
                "mean(p + 0 / (exp(B * (d + (i - 9)) / 100 * p / p) - exp(B * tie / 10)))"
            })
    void aLateTurnThatBroadcastsOnlyRoundingIsCheckedInFull(String term) {
        assertRefused("B = 1; for (i in 1:9) B = B + " + term);
    }

    @Test
    void roundingThatEveryTurnBroadcastsIsNotCheckedInEach() throws InterruptedException {
        scripts.assertRight("B = 0.1; for (i in 1:20) B = B + mean(max(min(p - d - B, 1), -1)) / 10");

        assertThat(consortium.rangeChecks).as("five turns at each lender").isLessThanOrEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "z = round(d - 2 * tie); B = 2 + mean(p * (x / z > 0))",
                "z = 0 * (abs(d - tie) - tie / 20); B = 2 + mean(p * (1 / (x * z) > 0))",
                "z = round(d - 2 * tie); B = 2 + mean(p * ((x * z) ^ (-1) > 0))"
            })
    void theSignOfABroadcastZeroIsRefused(String script) {
        assertRefused(script);
    }

    @Test
    void aBroadcastZeroWhoseSignDoesNotShowIsReturned() throws InterruptedException {
        scripts.assertRight("""
                z = 0 * (d - 2 * tie)
                B = mean(p * z == 0) + mean(1 / (p + z)) + mean(atan(p / abs(z))) + mean(ifelse(z == 0, 1, p / z))
                """);
    }

    private void assertRefused(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
