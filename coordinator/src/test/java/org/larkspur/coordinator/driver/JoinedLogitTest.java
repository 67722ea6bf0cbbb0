package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.Scripts.table;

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
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.testing.KnownIssue;

/** The planner's and the accuracy check's part in logits on two sites' columns, against sums that have the protocol's noise. */
class JoinedLogitTest {
    private static final String STANDARD_ERRORS = "[B, left, gradients] = fitLogit(W, y, errors = TRUE); B = B[, 2]";
    private static final SiteId DEALER = new SiteId("dealer-1");
    private static final String START = """
            X = read('X'); Z = read('Z'); U = read('U'); y = read('y'); n = nrow(X); W = cbind(X, Z)
            w = matrix(0.1, 5, 1); a = w[1:3, ]; b = w[4:5, ]; c = 0.2
            """;

    private final Random random = new Random(7);
    private final Matrix x = table(3, (_, col) -> col == 2 ? random.nextInt(2) : random.nextGaussian());
    private final Matrix z = table(2, (row, _) -> 0.5 * x.get(row, 0) + random.nextGaussian());
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", x)
            .atLenders("y", table(1, (row, _) -> x.get(row, 1) - z.get(row, 0) + 2 * random.nextGaussian() > 1 ? 1 : 0))
            .atPartner("Z", z)
            .at(new SiteId("second"), "U", table(1, (_, _) -> random.nextGaussian()))
            .optingIn(DEALER);
    private final Scripts scripts = new Scripts(consortium, START);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "w = w - t(W) %*% (1 / (1 + exp(-W %*% w)) - y) / n",
                "w = w + t(t(y - sigmoid(W %*% w)) %*% W) / n",
                "e = exp(W %*% w); w = w - t(colSums(W * (e / (1 + e) - y))) / n",
                "s = 2 * y - 1; w = w + t(W) %*% (s / (1 + exp(s * (W %*% w)))) / n",
                "r = sigmoid(W %*% w + c) - y; w = w - t(W) %*% r / n; c = c - mean(r)",
                "r = sigmoid(X %*% a + Z %*% b) - y; a = a - t(X) %*% r / n; b = b - t(Z) %*% r / n",
                "r = sigmoid(c + Z %*% b - X %*% a) - y; a = a + t(X) %*% r / n; b = b - t(Z) %*% r / n; c = c - mean(r)",
                "V = cbind(Z[, 2], X, Z[, 1]); w = w - t(V) %*% (sigmoid(V %*% w + X[, 1] ^ 2 / 9) - y) / n",
                "V = (W - colMeans(W)) / colSds(W); w = w - t(V) %*% (sigmoid(V %*% w) - y) / n",
                "w = w - t(W) %*% ((X[, 1] > -0.5) * (sigmoid(W %*% w) - y)) / n",
                "w = w - t(W) %*% (X[, 1] ^ 2 * (sigmoid(W %*% w) - y)) / n",
                "w = w - t(W) %*% ((sigmoid(W %*% w) - y) * (1 + 3 * y)) / n",
                "k = X[, 1] > 0; V = removeEmpty(target = Z, margin = 'rows', select = k);"
                        + "b = b - t(V) %*% (sigmoid(V %*% b) - removeEmpty(target = y, margin = 'rows', select = k)) / n"
            })
    void aDescentEqualsThePooledOneHoweverItIsSpelled(String turn) throws InterruptedException {
        scripts.assertRight("for (i in 1:6) {" + turn + "}; B = rbind(w, a, b, as.matrix(c))");
    }

    @Test
    void theSlopesAndTheInterceptShareAPass() throws InterruptedException {
        scripts.run("r = sigmoid(W %*% w + c) - y; B = t(W) %*% r");
        int alone = consortium.joinedSums;

        scripts.assertRight("r = sigmoid(W %*% w + c) - y; B = rbind(t(W) %*% r, as.matrix(sum(r)))");

        assertThat(consortium.joinedSums - alone).isLessThanOrEqualTo(alone);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            B = t(W) %*% (Z[, 1] ^ 2 * (sigmoid(W %*% w) - y))                    | cannot have a weight
            B = t(W) %*% ((Z[, 1] > 0) * (sigmoid(W %*% w) - y))                  | a filter of a partner's
            B = t(W) %*% (sigmoid(W %*% w) - (Z[, 1] > 0))                        | a label or a filter of a partner's
            V = cbind(W, U); B = t(V) %*% (sigmoid(V %*% rbind(w, w[1, ])) - y)   | a second partner's columns
            B = t(W) %*% (sigmoid(min(W %*% w, 30)) - y)                          | a clamp
            V = cbind(W[, 2:5], X[, 1] * Z[, 1]); B = t(V) %*% (sigmoid(V %*% w) - y) | mixes two sites' values
            p = sigmoid(W %*% w); B = t(W) %*% (W * (p * (1 - p)))                | would not help
            B = sum(log(1 + exp(W %*% w)))                                        | would not help
            """)
    void whatIsNotBuiltIsRefusedByNameBeforeARowIsRead(String script, String reason) {
        assertRefused(script, ErrorCode.CROSS_SITE_ROWS, reason);

        assertThat(consortium.received).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"B = t(W) %*% (sigmoid(W %*% w) - y)", "[B, left, gradients] = fitLogit(W, y)"})
    void withoutADealerTheRefusalNamesTheSettingsAndThePrice(String script) {
        consortium.optingIn();

        assertThatThrownBy(() -> scripts.run(script)).isInstanceOfSatisfying(LarkspurException.class, refusal -> {
            assertThat(refusal.code()).isEqualTo(ErrorCode.CROSS_SITE_ROWS);
            assertThat(refusal.getMessage()).contains("named a dealer", "for each further one", "kB");
            assertThat(refusal.hint()).contains("'masked_joins_with'", "'dealers'");
        });
        assertThat(consortium.received).isEmpty();
    }

    @Test
    void aGradientThatIsMostlyNoiseIsNotVouchedFor() {
        consortium.noise = 1e-6;

        scripts.assertFails("B = t(W) %*% (sigmoid(W %*% w) - y)", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fitLogit(W, y)",
                "fitLogit(W, y, 30)",
                "fitLogit(W, y, 1 / 3, errors = TRUE)",
                "fitLogit(W, y, 0, 2 * (1 + X[, 1] ^ 2) * (0.7 * (1 - y) + 3 * y), TRUE)",
                "fitLogit(cbind(Z[, 2], 5 + X, 0 * Z[, 1], sin(9 * X[, 1:2]), cos(7 * X[, 1:2]), abs(X[, 1:2]), Z[, 1]), y, 2, k, TRUE)",
                "fitLogit(cbind(log(Z[, 1] ^ 2 + 1), 1e6 + 1e3 * X, 0 * Z[, 1] + 7, Z[, 2]), y, 0.1)",
                "fitLogit(removeEmpty(target = W, margin = 'rows', select = k), removeEmpty(target = y, margin = 'rows', select = k))",
                "fitLogit(removeEmpty(target = Z, margin = 'rows', select = k), removeEmpty(target = y, margin = 'rows', select = k))"
            })
    void aFitEqualsThePooledOneAndIsMadeOnceForAllRuns(String call) throws InterruptedException {
        scripts.assertRight("k = X[, 1] > -1; [B, left, gradients] = " + call);

        assertThat(consortium.joinedSums).isBetween(8, 32);
    }

    @ParameterizedTest
    @ValueSource(strings = {"X", "Z"})
    void aFitOnOneSidesColumnsNeedsNoDealer(String columns) throws InterruptedException {
        consortium.optingIn();

        scripts.assertRight("[B, left, gradients] = fitLogit(" + columns + ", y, 1)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FALSE", "TRUE"})
    void aLongerStepDoesNotEndTheSearchOnCorrelatedColumns(String errors) throws InterruptedException {
        consortium.noise = 1e-12;

        scripts.assertRight("V = cbind(Z, X, X ^ 3 + X[, 1] ^ 2, abs(X[, 1:2]))\n"
                + "[B, left, gradients] = fitLogit(V, y, 2, X[, 1] > -1, " + errors + ")");
    }

    @Test
    void aHessianOfManyColumnsTakesSeveralPasses() throws InterruptedException {
        consortium.noise = 1e-12;

        scripts.assertRight("V = Z; for (k in 1:13) { V = cbind(V, sin(3 * k * X[, 1:2])) }\n"
                + "[B, left, gradients] = fitLogit(V, y, 50, errors = TRUE)");
    }

    @Test
    void theLendersOwnFitSparesJoinedPassesAndItsRefusalCostsOnlyThose() throws InterruptedException {
        String fit = "[B, left, gradients] = fitLogit(cbind(X, exp(X[, 1:2]), X[, 1:2] ^ 2, Z), y)";
        consortium.noise = 1e-12;
        scripts.assertRight(fit);
        int guided = consortium.joinedSums;
        consortium.refuses = fragment -> consortium.joinedSums == guided
                && LogitGradient.of(fragment)
                        .filter(own -> own.columns().cols() == 8)
                        .isPresent();

        scripts.assertRight(fit);

        assertThat(guided).isLessThan(consortium.joinedSums - guided);
    }

    /** Last month's balance nearly repeats this month's, so noise moves their slopes in opposite ways, and hardly the intercept. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aFitOnLongTailedAmountsThatNearlyRepeatIsWithinItsStatedError(int seed) throws InterruptedException {
        Scripts fits = longTailedBook(seed);
        String fit = "[B, left, gradients] = fitLogit(W, y, errors = " + (seed % 2 == 0 ? "TRUE)" : "FALSE)");

        JobResult.Output found = fits.result(fit, Scripts.STEPPED).outputs().getFirst();

        assertThat(RelativeError.of(fits.pooled(fit), found.value())).isLessThan(found.estimatedError());
        assertThat(fits.consortium().joinedSums).isLessThan(40);
    }

    @Test
    @KnownIssue(value = "J10: the slopes of long-tailed near copies are refused", symptom = "rounding alone")
    void slopesThatAreRightToNineDigitsAreVouchedFor() throws InterruptedException {
        String fit = "[B, left, gradients] = fitLogit(W, y); B = B[1:6, ]";
        Scripts fits = longTailedBook(1);
        Matrix unchecked = fits.run(fit, new RunOptions(1e-6, Map.of("loops", "step")));
        assertThat(RelativeError.of(fits.pooled(fit), unchecked)).isLessThan(1e-9);

        assertThatNoException().isThrownBy(() -> longTailedBook(1).run(fit));
    }

    /** A Hessian's cell has the noise of both its columns' peaks, and the diagonal has no mirror image to show it. */
    @Test
    void theStandardErrorsOfALongTailedColumnAreRightOrRefused() throws InterruptedException {
        assertRightOrRefused(bookWithOutliers(), STANDARD_ERRORS);
    }

    /** The count of sums seeds the noise. Here it makes the mirrored cells agree by chance. */
    @Test
    void alsoWhereTheirMirroredCellsShowLittleNoise() throws InterruptedException {
        MemoryConsortium book = bookWithOutliers();
        book.joinedSums = 27_700;

        assertRightOrRefused(book, STANDARD_ERRORS);
    }

    private static MemoryConsortium bookWithOutliers() {
        Random draws = new Random(27);
        Matrix own = table(1, (row, _) -> draws.nextGaussian() * (row % 100 == 5 ? 50 : 1));
        MemoryConsortium book = new MemoryConsortium()
                .atLenders("X", own)
                .atLenders("y", table(1, (row, _) -> 0.2 * own.get(row, 0) + 2 * draws.nextGaussian() > 3 ? 1 : 0))
                .atPartner("Z", table(1, (_, _) -> draws.nextGaussian()));
        book.coversByPeak = true;
        book.noise = Math.sqrt(8) * 0x1p-35;
        return book;
    }

    /** The count of sums seeds the noise. Here it makes both descents end at nearly the same wrong point. */
    @Test
    void aFitOnNearCopiesIsRightOrRefused() throws InterruptedException {
        Random draws = new Random(1);
        Matrix own = table(1, (_, _) -> draws.nextGaussian());
        MemoryConsortium book = new MemoryConsortium()
                .atLenders("X", own)
                .atLenders("y", table(1, (row, _) -> own.get(row, 0) + 2 * draws.nextGaussian() > 2 ? 1 : 0))
                .atPartner("Z", table(1, (row, _) -> own.get(row, 0) + 0.03 * draws.nextGaussian()));
        book.noise = 5e-10;
        book.joinedSums = 383_912;

        assertRightOrRefused(book, "[B, left, gradients] = fitLogit(W, y)");
    }

    /** The noise is known, so the last steps and the gap between two descents count only as far as it cannot explain them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
    void aWeakSlopeOnAPlainColumnIsVouchedFor(int seed) throws InterruptedException {
        Random draws = new Random(seed);
        Matrix score = table(1, (_, _) -> 680 + 50 * draws.nextGaussian());
        Matrix rate = table(1, (_, _) -> 12 + 3 * draws.nextGaussian());
        MemoryConsortium book = new MemoryConsortium()
                .atLenders("X", rate)
                .atLenders(
                        "y",
                        table(
                                1,
                                (row, _) -> (rate.get(row, 0) - 12) / 10
                                                        - (score.get(row, 0) - 680) / 50
                                                        + 2 * draws.nextGaussian()
                                                > 3
                                        ? 1
                                        : 0))
                .atPartner("Z", score)
                .optingIn(DEALER);
        book.coversByPeak = true;
        book.noise = 0x1p-35;
        book.joinedSums = 1000 * seed;
        Scripts fits = new Scripts(book, "W = cbind(read('X'), read('Z')); y = read('y')\n");
        String fit = "[B, left, gradients] = fitLogit(W, y); B = B[1:2, ]";

        JobResult.Output found = fits.result(fit, Scripts.STEPPED).outputs().getFirst();

        assertThat(RelativeError.of(fits.pooled(fit), found.value())).isLessThan(found.estimatedError());
    }

    @Test
    void noiseThatNoSiteHasStatedStillShows() {
        consortium.noise = 2e-8;
        consortium.shareOfNoiseStated = 1e-3;

        scripts.assertFails("[B, left, gradients] = fitLogit(W, y)", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    private static void assertRightOrRefused(MemoryConsortium book, String fit) throws InterruptedException {
        Scripts fits = new Scripts(book.optingIn(DEALER), "W = cbind(read('X'), read('Z')); y = read('y')\n");
        Matrix pooled = fits.pooled(fit);
        try {
            assertThat(RelativeError.of(pooled, fits.run(fit))).as("true error").isLessThan(1e-9);
        } catch (LarkspurException refusal) {
            assertThat(refusal.code()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    private static Scripts longTailedBook(int seed) {
        Random draws = new Random(seed);
        Matrix logs = table(4, (_, _) -> draws.nextGaussian());
        MemoryConsortium book = new MemoryConsortium()
                .atLenders(
                        "X",
                        table(6, (row, col) -> 9000 * Math.exp(logs.get(row, col / 2) + 0.1 * draws.nextGaussian())))
                .atLenders(
                        "y",
                        table(
                                1,
                                (row, _) -> logs.get(row, 0) - logs.get(row, 3) + 2 * draws.nextGaussian() > 2 ? 1 : 0))
                .atPartner(
                        "Z",
                        table(2, (row, col) -> 700 * Math.exp(logs.get(row, 2 + col) + 0.5 * draws.nextGaussian())))
                .optingIn(DEALER);
        book.noise = 2e-10;
        return new Scripts(book, "W = cbind(read('X'), read('Z')); y = read('y')\n");
    }

    @Test
    void aFitWhoseGradientsAreTooNoisyIsNotVouchedFor() {
        consortium.noise = 2e-8;

        scripts.assertFails("[B, left, gradients] = fitLogit(W, y)", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fitLogit(cbind(W, X[, 1] + 1e-5 * X[, 2] ^ 2), y)",
                "fitLogit(cbind(X, Z[, 1] + 1e-9 * Z[, 2], Z[, 1]), y)",
                "fitLogit(W, X[, 1] > 0)"
            })
    void nearCopiesAndSeparationFailByName(String call) {
        assertThatThrownBy(() -> scripts.run("[B, left, gradients] = " + call))
                .isInstanceOf(LarkspurException.class)
                .hasMessageFindingMatch("do not determine|has not converged|rounding alone");
    }

    @Test
    void aSitesRefusalOfAGradientFailsTheFit() {
        consortium.refuses = fragment -> consortium.joinedSums == 3;

        assertRefused("[B, left, gradients] = fitLogit(W, y)", ErrorCode.TOO_FEW_ROWS, "partner refused");
    }

    @Test
    void aLoopThatCannotEndWithinAJobsTimeIsPointedToTheFit() {
        consortium.rates = new SiteRates(0.08, 100, 1e9, 1e9, 1 << 30, 0);
        String loop = "for (i in 1:300) { w = w - t(W) %*% (sigmoid(W %*% w) - y) / n }; B = w";
        Driver driver = new Driver(consortium);

        assertThatThrownBy(() -> driver.explain(scripts.submission(loop), Scripts.STEPPED))
                .isInstanceOfSatisfying(LarkspurException.class, refusal -> {
                    assertThat(refusal.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
                    assertThat(refusal.hint()).contains("fitLogit");
                });
        assertThat(driver.explain(scripts.submission("[B, left, gradients] = fitLogit(W, y)"), Scripts.STEPPED)
                        .text())
                .contains("joined sum");
    }

    private void assertRefused(String script, ErrorCode code, String reason) {
        assertThatThrownBy(() -> scripts.run(script)).isInstanceOfSatisfying(LarkspurException.class, refusal -> {
            assertThat(refusal.code()).isEqualTo(code);
            assertThat(refusal.getMessage()).contains(reason);
        });
    }
}
