package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.larkspur.coordinator.driver.MemoryConsortium.ROWS;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.testing.KnownIssue;

/** Scripts whose value depends on the order of their steps. Each must get the pooled answer or a named refusal. */
class ReorderedArithmeticTest {
    private static final List<Map<String, String>> PLANS = List.of(
            Map.of(), Map.of("gram", "centre"), Map.of("gram", "sites"), Map.of("gram", "scan", "rows", "fuse"));

    private final Random random = new Random(7);
    private final MemoryConsortium consortium =
            new MemoryConsortium().atLenders("X", table(8, (_, _) -> random.nextGaussian()));
    private final Scripts scripts = new Scripts(consortium, "X = read('X')\n");

    @Test
    void zeroTimesAMissingCellIsMissing() throws InterruptedException {
        consortium.atLenders("sparse", table(1, (row, _) -> row % 4 == 0 ? Double.NaN : random.nextGaussian()));

        assertRightOrRefused("""
                left = cbind(X, read('sparse')); B = 1
                for (i in 1:40) B = sum(left * cbind(X / (2 + abs(B)), matrix(0, nrow(X), 1))) / 1000
                """);
    }

    @Test
    void aWeightedMatrixThatUnderflowsStaysZero() throws InterruptedException {
        assertRightOrRefused("""
                tiny = exp(X / 8 - 400); huge = exp(X %*% matrix(0.02, 8, 1) + 680)
                B = t(tiny * exp(X[, 2] / 8 - 400)) %*% huge
                """);
    }

    @Test
    void aRunningProductThatUnderflowsStaysZero() throws InterruptedException {
        consortium.atLenders(
                "odds", table(1, (row, _) -> Math.exp((row < ROWS / 2 ? -3 : 3) + random.nextGaussian() / 50)));

        assertRightOrRefused("B = prod(read('odds'))");
    }

    @Test
    void aLargeColumnRoundsThePartnersEvenIfItIsTakenOffAgain() throws InterruptedException {
        consortium
                .atLenders("opened", table(1, (_, _) -> 1.6e12 + random.nextInt(20)))
                .atPartner("lag", table(1, (_, _) -> 1 + random.nextDouble()))
                .optingIn();

        assertRightOrRefused("opened = read('opened'); closed = opened + read('lag'); B = var(closed - opened)");
    }

    @Test
    void twoSitesSumsThatCancelDoNotHideTheRowsDifferences() throws InterruptedException {
        Matrix owed = table(1, (_, _) -> 20_000 + random.nextInt(1_000_000) / 100.0);
        consortium
                .atLenders("owed", owed)
                .atPartner("filed", table(2, (row, col) -> col == 0 ? owed.get(row, 0) * 1.3 / 1.3 : row % 7));

        assertRightOrRefused("B = sum(max(read('filed') %*% matrix('1 0', 2, 1), 0) - read('owed'))");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(cbind(x, gaps) * cbind(z, zeros))",
                "sum(cbind(z, zeros) * cbind(x, gaps))",
                "sum(colSums(cbind(z, gaps) * cbind(x, zeros)))",
                "sum((cbind(zeros, zeros) * gaps + cbind(x, z)) * cbind(z, x))"
            })
    void zeroTimesAMissingCellIsMissingAcrossSites(String sum) throws InterruptedException {
        assertRightOrRefused(withPartner() + "zeros = matrix(0, nrow(X), 1); B = " + sum);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cov(opened + z - opened, x)",
                "cov(opened + z, x)",
                "cov(x, z + opened)",
                "var(opened + z)",
                "cor(cbind(opened + z - opened, x))",
                "sd(cbind(opened, z) %*% matrix('1 0.3', 2, 1) - opened)",
                "cov(cbind(opened, z) %*% matrix('1 0.3', 2, 1) - opened, x)",
                "var(rowSums(cbind(opened, z, -opened)))",
                "cov((x * 1e12 + z) - x * 1e12, X[, 2])",
                "sum(read('signs') * (cbind(opened, z) %*% matrix('1 0.3', 2, 1) - opened))",
                "sum(read('signs') * (opened + z))",
                "sum(read('signs') * (1.6e12 + z))",
                "t(read('signs')) %*% (opened + z)",
                "sum(cbind(opened, z, -opened))",
                "sum(cbind(x * 1e12, z, -x * 1e12))",
                "sum(cbind(opened + 0.1, z - 1.6e12))",
                "sum(cbind(opened, z, -opened) * x)",
                "sum(tanh(X %*% matrix(0.1, 8, 1)) * 1e12 + z - tanh(X %*% matrix(0.1, 8, 1)) * 1e12)",
                "var(cbind(opened, x) %*% matrix('1 0.3', 2, 1) - cbind(opened, x) %*% matrix('1 0.1', 2, 1))",
                "var(cbind(opened, x) %*% matrix('1 0.3', 2, 1) - opened)",
                "var(read('both') %*% matrix('1 0.3', 2, 1) - read('both')[, 1])",
                "var(read('both') %*% matrix('1 0.3', 2, 1) - read('both') %*% matrix('1 0.1', 2, 1))"
            })
    void theRoundingOfALargeTermIsNotLeftOut(String value) throws InterruptedException {
        assertRightOrRefused(withPartner() + "B = " + value);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "var(x + z - x)",
                "cov(x + 2020 + z, x)",
                "cov(x + z - x, X[, 2])",
                "sum(x * z * X[, 2])",
                "sum(read('signs') * (z + x + 2020))",
                "sum(x > 0 & z > 1.5) + sum((tanh(X %*% matrix(1, 8, 1)) < 2) - (z > 0))",
                "prod(1 + x / 100)",
                "prod(x > 0) + prod(sigmoid(x) / 9) + prod(sigmoid(x) * (x > 0)) + 1 / prod(3 + abs(x)) + 1"
            })
    void ordinaryScriptsOfTheseKindsComplete(String value) throws InterruptedException {
        scripts.assertRight(withPartner() + "B = " + value);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(exp(x / 8 - 570) * exp(z - 230) * exp(X[, 2] / 8 + 570))",
                "t(exp(X / 8 - 570) * exp(z - 230)) %*% exp(X[, 2] / 8 + 570)",
                "t(exp(X / 8 - 400) * exp(x / 8 - 400)) %*% exp(X[, 2] / 8 + 680)",
                "t(cbind(exp(X / 8 - 400), z) * exp(x / 8 - 400)) %*% exp(X[, 2] / 8 + 680)",
                "t(cbind(ifelse(x > 0, 1e-170, X[, 2] > 0) * 1e50, zeros)) %*% (ifelse(x > 0, 1e-170, X[, 2] < 0) * 1e50)",
                "t(ifelse(x > 0, 1e-290, X[, 2] > 0) * 1e-50 * 1e50) %*% ifelse(x > 0, 1e150, X[, 2] < 0)",
                "mean(1e300 * (1e9 * (tiny %*% (w * 1e-20) * 1e20 + tiny %*% w)))",
                "prod(exp(x / 50 + ifelse(read('early'), 3, -3)))",
                "prod(ifelse(read('early'), 9 + x, x > 0))"
            })
    void whatLeavesTheRangeInOnlyOneOrderIsNotBroughtBack(String value) throws InterruptedException {
        consortium.atLenders("early", table(1, (row, _) -> row < ROWS / 2 ? 1 : 0));

        assertRightOrRefused(withPartner() + """
                zeros = 0 * x; tiny = exp(X / 8 - 710); w = matrix(0.3, 8, 1)
                for (i in 1:3) B = i * """ + value);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum((x + z) * 1e-200 * 1e-200 * 1e300)", "sum(z * 1e-210 * 1e-190 * 1e300 * x)"})
    void extremeConstantsAreNotRegroupedAcrossSites(String value) {
        scripts.assertFails(withPartner() + "B = " + value, ErrorCode.CROSS_SITE_ROWS);
    }

    @ParameterizedTest
    @CsvSource({"1.6e12, 1", "1e9, 0.9999"})
    void aLargeColumnRoundsAScoreEvenIfItsCoefficientCancels(double level, double takenOff)
            throws InterruptedException {
        consortium.atLenders("W", table(3, (_, col) -> col == 0 ? level + random.nextInt(20) : random.nextGaussian()));

        assertRightOrRefused("W = read('W'); s = W %*% matrix(1, 3, 1) - W %*% matrix('" + takenOff
                + " 0.3 0.2', 3, 1)\n" + "B = max(s) - min(s)");
    }

    @Test
    void aZerothPowerHasNoRounding() throws InterruptedException {
        scripts.assertRight("B = cov(X[, 1], (X[, 2] / 0.3) ^ 0)");
    }

    @Test
    void aCarriedScoreWhoseCoefficientsReturnToZeroCompletes() throws InterruptedException {
        scripts.assertRight("""
                B = matrix(0.1, 8, 1); s = X %*% B; y = X[, 1] + X[, 2] > 0
                for (i in 1:20) {
                  v = B - t(X) %*% (sigmoid(s) - y) / nrow(X); v = sign(v) * max(abs(v) - 0.03, 0)
                  s = s + X %*% (v - B); B = v
                }
                """);
    }

    @Test
    void threeFactorsAcrossSitesOutliveAnotherAggregatesPremise() throws InterruptedException {
        scripts.assertRight(withPartner() + """
                unsound = t(X * (x > 0)) %*% ifelse(x > 0, X[, 2], 0 / 0)
                B = sum(x * z * X[, 2]) + sum(is.na(unsound))
                """);
    }

    /** Under balanced class weights, the intercept's first gradient is zero but for rounding. */
    @Test
    void aFirstGradientThatIsOnlyRoundingDoesNotDoubleTheRoundTrips() throws InterruptedException {
        scripts.assertRight("""
                y = X[, 1] + X[, 2] > 1.5; X = cbind(X[, 2:8], matrix(1, nrow(X), 1)); B = matrix(0, 8, 1)
                weight = ifelse(y == 1, 0.5 / mean(y), 0.5 / (1 - mean(y)))
                for (i in 1:20) B = B - 0.1 * (t(X * weight) %*% (sigmoid(X %*% B) - y)) / sum(weight)
                """);

        assertThat(consortium.roundTrips).isLessThan(26);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(read('signs') * 1e10 + z)",
                "sum(huge + z)",
                "mean(z - huge)",
                "sum(opposed + z)",
                "t(read('once')) %*% (read('uneven') + z)",
                "sum(cbind(huge, z))",
                "sum(huge + sigmoid(cbind(z, z) %*% matrix(0.3, 2, 1)))",
                "sum(cbind(huge, z) %*% matrix('1 0.3', 2, 1))"
            })
    void aBalancedTermOfWholeNumbersRoundsThePartners(String value) throws InterruptedException {
        assertRightOrRefused(withBalancedColumns() + "B = " + value);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(huge) + sum(z)", "sum(read('signs') * 5000 + z)", "sum(huge + z * 1e9)"})
    void aBalanceThatRoundsNothingAwayCompletes(String value) throws InterruptedException {
        scripts.assertRight(withBalancedColumns() + "B = " + value);
    }

    /** Whole terms cannot be told from fractions with a whole sum, which a balance would round. */
    @Test
    void aWholeSumBesideAHugeBalanceIsNeverWrong() throws InterruptedException {
        assertRightOrRefused(withBalancedColumns() + "B = sum(huge + round(z))");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t(P[, 1]) %*% (P[, 2] + z)",
                "t(P[, 1]) %*% (P %*% matrix('0 1 0.3', 3, 1))",
                "t(P[, 1]) %*% (cbind(P, z) %*% matrix('0 1 0 0.3', 4, 1))",
                "t(read('pairs')) %*% (huge + z)",
                "sum(read('pairs') * (huge + z))"
            })
    void twoColumnsWithMeansOfZeroMayBalanceEachOther(String value) throws InterruptedException {
        Matrix columns = table(3, (row, col) -> switch (col) {
            case 0 -> row % 4 < 2 ? 1 : -1;
            case 1 -> row % 2 == 0 ? 1e10 : -1e10;
            default -> random.nextGaussian();
        });
        consortium.atLenders("P", columns).atLenders("pairs", table(1, (row, _) -> columns.get(row, 0)));

        assertRightOrRefused(withBalancedColumns() + "P = read('P'); B = " + value);
    }

    /** The weighted means are below 1, since the large cells have hardly any weight. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = t(A[, 1] * w) %*% A[, 2] * 1e290",
                "G = t(cbind(A[, 1], x) * w) %*% cbind(A[, 2], x); B = G[1, 1] * 1e290",
                "G = t(cbind(A[, 1], z) * w) %*% A[, 2]; B = G[1, 1] * 1e290",
                "G = t(cbind(A[, 2], z)) %*% (A[, 1] * w); B = G[1, 1] * 1e290"
            })
    void aSmallMeanDoesNotHideCellsThatScaleUpAZero(String script) throws InterruptedException {
        consortium
                .atLenders(
                        "A",
                        table(
                                2,
                                (row, col) -> row % 3 == 0 ? (col == 0 ? 1e50 : 1e-170) : row % 3 == col + 1 ? 0.5 : 0))
                .atLenders("w", table(1, (row, _) -> row % 3 == 0 ? 1e-170 : 0.5));

        assertRightOrRefused(withPartner() + "A = read('A'); w = read('w'); " + script);
    }

    /** One balances within each lender, and the other only between them. */
    private String withBalancedColumns() {
        consortium.tellsBalances = true;
        consortium
                .atLenders("huge", table(1, (row, _) -> row % 2 == 0 ? 1e10 : -1e10))
                .atLenders("uneven", table(1, (row, _) -> row % 2 == 0 ? 2e10 : -1e10))
                .atLenders("once", table(1, (row, _) -> 1 + row % 2))
                .atLenders("opposed", table(1, (row, _) -> row < ROWS / 2 ? 1e10 : -1e10));
        return withPartner() + "huge = read('huge'); opposed = read('opposed')\n";
    }

    @Test
    void aModestColumnRoundsAScoreOfTinyOnes() throws InterruptedException {
        assertRightOrRefused("""
                W = cbind(1000 + X[, 1] / 1e6, X[, 2:3] / 1e6)
                s = W %*% matrix(1, 3, 1) - W %*% matrix('0.99998 0.3 0.2', 3, 1)
                B = max(s) - min(s)
                """);
    }

    @Test
    void aMildScaleKeepsTermsFromVanishing() throws InterruptedException {
        assertRightOrRefused(withPartner() + """
                a = ifelse(x > 0, 1e-165, X[, 2] > 0); b = ifelse(x > 0, 1e-165, X[, 2] < 0)
                A = cbind(a, b, z) * 1e10; G = t(A) %*% A; B = G[1, 2] * 1e300
                """);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "A = cbind(a, b) * 1e10; G = t(A) %*% A; B = G[1, 2] * 1e300",
                "B = t(a * 1e10) %*% (b * 1e10) * 1e300"
            })
    void aZeroThatHidesTinyTermsIsTakenFromTheRows(String script) throws InterruptedException {
        String whole =
                "a = ifelse(X[, 1] > 0, 1e-165, X[, 2] > 0); b = ifelse(X[, 1] > 0, 1e-165, X[, 2] < 0)\n" + script;
        for (Map<String, String> plan : PLANS) {
            Matrix federated = scripts.run(whole, new RunOptions(RunOptions.DEFAULT_TOLERANCE, plan));
            assertThat(RelativeError.of(scripts.pooled(whole), federated))
                    .as("%s", plan)
                    .isLessThan(1e-11);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"t(A) %*% A", "solve(t(A) %*% A, t(A) %*% x)"})
    void amountsOfDisjointLevelsCompleteBesideAPartnersColumn(String value) throws InterruptedException {
        scripts.assertRight(withAmounts() + "A = cbind(read('levels') * amount, z); B = " + value);
    }

    @Test
    void aLargeWeightDoesNotHideTinyTermsAcrossSites() {
        scripts.assertFails(withAmounts() + """
                a = ifelse(x > 0, 1e-175, X[, 2] > 0); b = ifelse(x > 0, 1e-175, X[, 2] < 0)
                A = cbind(cbind(a, b) * (amount * 1e10), z); G = t(A) %*% A; B = G[1, 2] * 1e300
                """, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t(D[, 1] * amount) %*% (D[, 2] * amount + z * 1e-3)",
                "t(D[, 1:2] * amount) %*% (D[, 3] * amount + z * 1e-3)",
                "t(D[, 3] * amount - z * 1e-6) %*% (D[, 1:2] * amount)",
                "sum((D[, 1] * amount) * (D[, 2] * amount + z * 1e-3))",
                "t(D[, 1] * amount) %*% (D[, 2] * amount * 1e4 + z - 1)"
            })
    void aTrueZeroDoesNotDisturbASmallTermBesideIt(String value) throws InterruptedException {
        scripts.assertRight(withAmounts() + "D = read('levels'); B = " + value);
    }

    @Test
    void aZeroOfColumnsThatShareRowsStillRoundsASmallTerm() throws InterruptedException {
        assertRightOrRefused(withBalance() + "B = t(read('a')) %*% (read('b') + z)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t(a) %*% (b + grade * 0.1)",
                "t(a) %*% (b * 100 + grade / 3)",
                "t(a) %*% (b * 1e6 + grade)",
                "sum(read('signs') * read('filed') * 1e100)",
                "sum(read('signs') * read('filed') * 1e200)"
            })
    void whatIsLeftOfABalanceIsNotExactForBeingWhole(String value) throws InterruptedException {
        consortium.atPartner("filed", table(1, (row, _) -> 1e11 + row % 17));

        assertRightOrRefused(withBalance() + "B = " + value);
    }

    @Test
    void aTrueZeroOfHugeColumnsDoesNotDisturbAWholeTerm() throws InterruptedException {
        withAmounts();

        scripts.assertRight(withBalance() + """
                D = read('levels') * read('amount'); B = t(D[, 1]) %*% (D[, 2] * 1e9 + grade)
                """);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t(a) %*% (b * 100 + share)", "t(share - b * 7) %*% a", "sum(a * (b * 0.1 + share))"})
    void fractionsWithAWholeSumAreRoundedByABalance(String value) throws InterruptedException {
        double[] shares = {1.3125 + 0x1p-20, 1.5625 + 0x1p-20, 1.125 - 0x1p-19, 2};
        consortium.atPartner("share", table(1, (row, _) -> shares[row % 4]));

        assertRightOrRefused(withBalance() + "share = read('share'); B = " + value);
    }

    /** The products of the first two rows in four round to opposite doubles, and are not opposite. */
    @Test
    void aBalanceThatOnlyRoundingMakesIsRefused() {
        consortium
                .atLenders("a", table(1, (row, _) -> new double[] {0.1, 0.3, 1, 1}[row % 4]))
                .atLenders("b", table(1, (row, _) -> new double[] {3e10, -1e10, 0, 0}[row % 4]))
                .atPartner("share", table(1, (row, _) -> new double[] {0, 0, 1.25, 1.75}[row % 4]));

        scripts.assertFails(
                withPartner() + "B = t(read('a')) %*% (read('b') * 100 + read('share'))",
                ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void largeAmountsAndAPartnersFlagThatShareNoRowGiveZero() throws InterruptedException {
        consortium
                .atLenders("a", table(1, (row, _) -> row % 2 == 0 ? 250_000.25 + row : 0))
                .atPartner("b", table(1, (row, _) -> row % 2));

        scripts.assertRight(withPartner() + "B = t(read('a')) %*% read('b')");
    }

    @Test
    @KnownIssue(
            value = "K49: whole numbers that balance across sites are taken to have rounded",
            symptom = "rounding alone")
    void aSumOfLargeWholeNumbersAcrossSitesIsExact() {
        consortium
                .atLenders("a", table(1, (row, _) -> 1e12 + row))
                .atPartner("b", table(1, (row, _) -> row % 5 + 0.25 - 1e12));

        assertThatCode(() -> scripts.assertRight(withPartner() + "B = sum(read('a') + round(read('b')))"))
                .doesNotThrowAnyException();
    }

    @Test
    void soIsOneThatLeavesExactlyZero() {
        consortium
                .atLenders("a", table(1, (row, _) -> new double[] {0.1, 0.3, 1, 1}[row % 4]))
                .atLenders("b", table(1, (row, _) -> new double[] {3e10, -1e10, 0, 0}[row % 4]))
                .atPartner("share", table(1, (row, _) -> new double[] {0, 0, 1.25, -1.25}[row % 4]));

        scripts.assertFails(
                withPartner() + "B = 1 + t(read('a')) %*% (read('b') * 100 + read('share'))",
                ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t(a) %*% (b * 100 + z - mean(z))", "t(a) %*% (b + z - 1.5)", "t(b + 0.25 + z) %*% a"})
    void aSmallConstantDoesNotHideABalance(String value) throws InterruptedException {
        assertRightOrRefused(withBalance() + "B = " + value);
    }

    /** The two columns have means of their own, and meet in two rows of every four. */
    private String withBalance() {
        consortium
                .atLenders("a", table(1, (row, _) -> row % 4 == 3 ? 0 : 1))
                .atLenders("b", table(1, (row, _) -> new double[] {1e11, -1e11, 0, 1e11}[row % 4]))
                .atPartner("grade", table(1, (row, _) -> 1 + row % 5));
        return withPartner() + "a = read('a'); b = read('b'); grade = read('grade')\n";
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = t(Z) %*% (z * x)",
                "B = t(X) %*% (z * x)",
                "B = matrix(0, 2, 1); for (i in 1:5) B = B + t(Z) %*% (z * (sigmoid(x) - sigmoid(Z %*% B))) / 9000"
            })
    void aWeightMayStandBesideTheOtherSitesLabel(String script) throws InterruptedException {
        scripts.assertRight(withPartner() + "Z = cbind(z, z ^ 2); " + script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t(cbind(z, z) / 1e150) %*% (exp(z + 450) * exp(x + 270))",
                "t(cbind(z, z) * 1e150) %*% (exp(z - 450) * exp(x - 290))",
                "t(cbind(z, z ^ 2)) %*% ((z + 1.6e12) * (read('signs') + x / 1e9))",
                "t(cbind(z, z ^ 2) - 1.5) %*% ((z - mean(z)) * opened)",
                "t(cbind(z, 0 * z)) %*% (z * gaps)",
                "t(exp(z - 680)) %*% (exp(z - 120) * exp(x + 120))",
                "t(z * 1e-290) %*% (exp(z - 120) * exp(x + 120))",
                "t(exp(x - 680)) %*% (exp(z + 120) * exp(x - 120))"
            })
    void suchAWeightIsNotMovedWhereTheOrderMatters(String value) throws InterruptedException {
        assertRightOrRefused(withPartner() + "B = " + value);
    }

    @Test
    void suchAWeightIsNotMovedToAnExtremeConstant() {
        String value = "t(matrix(1e-290, nrow(X), 1)) %*% (exp(z - 120) * exp(x + 120))";

        scripts.assertFails(withPartner() + "B = " + value, ErrorCode.CROSS_SITE_ROWS);
    }

    private String withAmounts() {
        consortium
                .atLenders("levels", table(3, (row, col) -> row % 3 == col ? 1 : 0))
                .atLenders("amount", table(1, (_, _) -> 20_000 + random.nextInt(300_000)));
        return withPartner() + "amount = read('amount')\n";
    }

    @Test
    void aTrueZeroCostsARoundTripOnlyIfItIsScaledUp() throws InterruptedException {
        String script = withPartner() + "A = cbind(max(x, 0), min(x, 0), z) * %s; B = t(A) %%*%% A";
        scripts.assertRight(script.formatted("0.5"));
        int unscaled = consortium.roundTrips;

        scripts.assertRight(script.formatted("3"));

        assertThat(consortium.roundTrips).isEqualTo(unscaled + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(x * z * 1e-100) * 1e100", "sum(1e100 * x * z)", "mean(x * (z * 1e-100)) * 1e100"})
    void oneExtremeConstantAcrossSitesCompletes(String value) throws InterruptedException {
        scripts.assertRight(withPartner() + "B = " + value);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(x * z * 1e-150)",
                "sum(x * z * 1e-200) * 1e200",
                "sum(1e200 * x * z) / 1e200",
                "mean(x * (z * -1e-260))",
                "sum(x * 1e260 * z)",
                "sum(x * 1e120 * z * 1e-130)"
            })
    void aConstantBeyondAMasksFixedPointCompletes(String value) throws InterruptedException {
        scripts.assertRight(withPartner() + "B = " + value);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(exp(x - 120) * 1e-270 * exp(z + 120))",
                "sum(exp(x + 100) * 1e270 * exp(z - 120))",
                "sum(x * z * 1e-260 * exp(X[, 2] - 135)) * 1e300"
            })
    void aColumnThatSuchAConstantTakesOutOfRangeIsNotBroughtBack(String value) throws InterruptedException {
        scripts.assertFails(withPartner() + "B = " + value, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void anExtremeConstantDoesNotMakeATinyFactorVanish() throws InterruptedException {
        assertRightOrRefused(withPartner() + "B = sum(exp(x - 570) * exp(z + 130) * 1e-100) * 1e290");
    }

    private String withPartner() {
        Matrix opened = table(1, (_, _) -> 1.6e12 + random.nextInt(20));
        consortium
                .atLenders("opened", opened)
                .atLenders("both", table(2, (row, col) -> col == 0 ? opened.get(row, 0) : random.nextGaussian()))
                .atLenders("signs", table(1, (row, _) -> row % 2 == 0 ? 1 : -1))
                .atLenders("gaps", table(1, (row, _) -> row % 4 == 0 ? Double.NaN : random.nextGaussian()))
                .atPartner("z", table(1, (_, _) -> 1 + random.nextDouble()))
                .optingIn();
        return "x = X[, 1]; opened = read('opened'); gaps = read('gaps'); z = read('z')\n";
    }

    private void assertRightOrRefused(String script) throws InterruptedException {
        Matrix pooled = scripts.pooled(script);
        for (Map<String, String> plan : PLANS) {
            try {
                Matrix federated = scripts.run(script, new RunOptions(RunOptions.DEFAULT_TOLERANCE, plan));
                assertThat(RelativeError.of(pooled, federated))
                        .as("%s under %s gave %s for %s", script, plan, federated.get(0, 0), pooled.get(0, 0))
                        .isLessThanOrEqualTo(RunOptions.DEFAULT_TOLERANCE);
            } catch (LarkspurException refusal) {
                assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
            }
        }
    }
}
