package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.MemoryConsortium.ROWS;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;

class DriverTest {
    private static final int COLS = 8;
    private static final String READ = "X = read('X'); y = read('y'); d = read('d'); Z = read('Z'); n = nrow(X)\n";
    private static final String CG = """
            r = -(t(X) %*% y); p = -r; rr = sum(r * r); goal = rr * 1e-28; B = matrix(0, ncol(X), 1); i = 0
            while (i < 60 & rr > goal) {
              q = PRODUCT + 0.1 * p
              a = rr / sum(p * q); B = B + a * p; r = r + a * q
              old = rr; rr = sum(r * r); p = -r + rr / old * p; i = i + 1
            }
            """;
    private static final String DESCENT = """
            B = matrix(0, ncol(X), 1)
            for (i in 1:40) { B = B - STEP * t(X) %*% (1 / (1 + exp(-X %*% B)) - d) / n }
            """;
    private static final String CARRIED = """
            B = matrix(0, ncol(X), 1); v = y
            for (i in 1:40) { B = B + t(X) %*% v / n; v = tanh(v - X %*% B / 10) }
            """;

    private final Random random = new Random(7);
    private final MemoryConsortium consortium = new MemoryConsortium()
            .atLenders("X", table(COLS, (_, col) -> random.nextGaussian() + col / 4.0))
            .atLenders("y", table(1, (_, _) -> random.nextGaussian()))
            .atLenders("d", table(1, (_, _) -> random.nextInt(3) == 0 ? 1 : 0))
            .atPartner("Z", table(3, (_, _) -> random.nextGaussian() + 2));
    private final Scripts scripts = new Scripts(consortium, READ);

    static Stream<String> scripts() {
        return Stream.of(
                CG.replace("PRODUCT", "t(X) %*% (X %*% p)"),
                "w = abs(y) + 1\n" + CG.replace("PRODUCT", "t(t(w * (X %*% p)) %*% X)"),
                "m = X[,2] > 0; X = X[,3:8] * m; y = y * m\n" + CG.replace("PRODUCT", "t(X) %*% (X %*% p)"),
                "X = cbind((X - colMeans(X)) / colSds(X), matrix(1, n, 1))\n"
                        + CG.replace("PRODUCT", "t(X) %*% (X %*% p)"),
                "m = X[,1] < 1; X = removeEmpty(target=X, margin='rows', select=m); C = X - colMeans(X); B = t(C) %*% C / nrow(X)",
                "B = matrix(0, 8, 1); r = y; for (i in 1:30) { g = t(X) %*% r; q = X %*% g; a = sum(g^2) / sum(q^2); B = B + a * g; r = r - a * q }",
                "w = exp(y / 4); mu = colSums(X * w) / sum(w); C = (X - mu) * sqrt(w); B = rbind(t(C) %*% C, colSums(C ^ 2), colSums(w * X * X))",
                "B = matrix(0, 8, 1); for (i in 1:6) { p = 1 / (1 + exp(-X %*% B)); B = B + solve(t(X) %*% (X * (p * (1 - p))), t(X) %*% (d - p)) }",
                "B = t(X[,1:2] + 3) %*% cbind(y, 2 - X[,5:7]); for (i in 1:3) { B = B + sum((X - i) ^ 2) / n + sum(y * (X %*% matrix(i, 8, 1))) }",
                "J = cbind(X, Z, y); B = rbind(colMeans(J), colSds(J), colMaxs(J > 0), matrix(sum(J ^ 2), 1, 12))",
                "B = matrix(sum(X %*% matrix(2, 8, 1) + Z %*% matrix(3, 3, 1)), 1, 1)",
                "z = y + 1; B = matrix(0, 8, 1); for (i in 1:20) { g = t(X) %*% tanh(z) / n; B = B + g; z = 0.9 * z - X %*% g / 3 }",
                "z = X %*% matrix(0, 8, 1); v = y; for (i in 1:20) { B = t(X) %*% (sin(v) - d) / n; z = -(X %*% B - z) + sum(B) / 9; v = tanh(v + z) }",
                DESCENT.replace("STEP", "0.3"),
                "d = d * (X[,1] > 0); X = X * (X[,1] > 0)\n" + DESCENT.replace("STEP", "0.3"),
                CARRIED);
    }

    @ParameterizedTest
    @MethodSource("scripts")
    void everyAlternativeGivesThePooledAnswer(String script) throws InterruptedException {
        for (String forced : List.of(
                "",
                "gram=scan",
                "gram=sites",
                "gram=centre",
                "rows=recompute",
                "rows=keep",
                "rows=fuse",
                "planner=naive")) {
            Map<String, String> force =
                    forced.isEmpty() ? Map.of() : Map.of(forced.split("=")[0], forced.split("=")[1]);
            assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script, new RunOptions(1e-9, force))))
                    .as(forced)
                    .isLessThan(1e-11);
        }
    }

    @Test
    void aLinearLoopRunsAtTheCentre() throws InterruptedException {
        scripts.run(CG.replace("PRODUCT", "t(X) %*% (X %*% p)"));
        assertThat(consortium.roundTrips).isLessThanOrEqualTo(3);
    }

    @Test
    void unprovenDescentTakesOneRoundTripAnIterationWithItsPerturbedRunAtEverySite() throws InterruptedException {
        scripts.run(DESCENT.replace("STEP", "0.3"), new RunOptions(1e-9, Map.of("gram", "scan")));
        assertThat(consortium.roundTrips).isEqualTo(41);
        assertThat(consortium.received.get(MemoryConsortium.lender(0))).hasSizeGreaterThan(70);
        assertThat(consortium.received.get(MemoryConsortium.lender(3))).hasSizeGreaterThan(70);
    }

    @Test
    void chaosAtOneLenderIsNoticedThoughTheSmallestIsCalm() throws InterruptedException {
        consortium.atLenders("W", table(3, (row, _) -> (row < 500 ? 1 : 30) * (random.nextGaussian() + 1)));
        int chaotic = 0;
        for (double step = 0.0002; step < 0.5; step *= 2) {
            String script = "X = read('W')\n"
                    + "B = matrix(0, 3, 1); for (i in 1:100) { B = B / 2 - STEP * t(X) %*% sin(X %*% B + y) / n }";
            String asWritten = script.replace("STEP", Double.toString(step));
            double sensitivity = RelativeError.of(
                    scripts.pooled(asWritten),
                    scripts.pooled(script.replace("STEP", Double.toString(Math.nextUp(step)))));
            if (sensitivity > 1e-9) {
                chaotic++;
                scripts.assertFails(asWritten, ErrorCode.NUMERICALLY_UNSTABLE);
            } else if (sensitivity < 1e-13) {
                assertThat(RelativeError.of(scripts.pooled(asWritten), scripts.run(asWritten)))
                        .isLessThan(1e-9);
            }
        }
        assertThat(chaotic).isBetween(1, 9);
    }

    @Test
    void aCarriedVectorStaysAtTheSitesAndItsRecipeStaysShort() throws InterruptedException {
        scripts.run(CARRIED);
        assertThat(consortium.mostKept).isBetween(1, 4);
        assertThat(consortium.largestRecipe).isLessThan(20);
    }

    @Test
    void aCarriedVectorIsKeptThoughTheScriptHasRunPastIt() throws InterruptedException {
        String script = CARRIED.replace("tanh(v -", "tanh(0.9 * v + y -");
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isLessThan(1e-12);
        assertThat(consortium.mostKept).isBetween(1, 4);
        assertThat(consortium.largestRecipe).isLessThan(30);
    }

    @Test
    void aSiteThatLosesItsKeptValuesCostsOneRoundTrip() throws InterruptedException {
        consortium.beforeEachTrip = () -> {
            if (consortium.roundTrips == 25) {
                consortium.kept.remove(MemoryConsortium.lender(2));
            }
        };
        assertThat(RelativeError.of(scripts.pooled(CARRIED), scripts.run(CARRIED)))
                .isLessThan(1e-12);
        assertThat(consortium.roundTrips).isEqualTo(42);
    }

    @Test
    void aWithheldCellLeavesTheGramAtTheSites() throws InterruptedException {
        consortium.atLenders(
                "H",
                table(3, (row, col) -> col == 0 ? random.nextGaussian() : row == 601 || row % 2 == col - 1 ? 1 : 0));
        String script = "X = read('H')\n" + CG.replace("PRODUCT", "t(X) %*% (X %*% p)");
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isLessThan(1e-11);
        assertThat(consortium.received.get(MemoryConsortium.lender(3)))
                .hasAtLeastOneElementOfType(Fragment.KeptGramProduct.class);
    }

    static Stream<String> loopsThatAreMoreThanAProduct() {
        return Stream.of(
                "for (i in 1:30) { B = B - 0.1 * t(X) %*% (X %*% B - y) / n }",
                "w = abs(y) + 1; for (i in 1:30) { B = B + t(t(w * (y - X %*% B - 0.5)) %*% X) / (20 * n) }",
                "for (i in 1:30) { B = B - t(X) %*% (X %*% B - X[,1]) / (9 * n) + sum((X %*% B - y) ^ 2) / (99 * n) }",
                "r = y; for (i in 1:30) { g = t(X) %*% r; q = X %*% g; a = sum(g ^ 2) / sum(q ^ 2) / 2; B = B + a * g; r = r - a * q }");
    }

    @ParameterizedTest
    @MethodSource("loopsThatAreMoreThanAProduct")
    void aWithheldCellCostsNoPassInEachIteration(String loop) throws InterruptedException {
        consortium.atLenders(
                "H",
                table(3, (row, col) -> col == 0 ? random.nextGaussian() : row == 601 || row % 2 == col - 1 ? 1 : 0));
        String script = "X = read('H'); B = matrix(0, 3, 1)\n" + loop;
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isLessThan(1e-11);
        assertThat(consortium.received.get(MemoryConsortium.lender(3)))
                .filteredOn(fragment -> !(fragment instanceof Fragment.KeptGramProduct))
                .hasSizeLessThan(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log(1 + X)", "min(X, 3)", "min(X, 3) + gaps * (colSums(X) / (n - colSums(gaps)))"})
    void norDoesItOnComputedColumns(String cleaned) throws InterruptedException {
        consortium.atLenders("H", table(20, (row, col) -> {
            double amount = random.nextBoolean() ? Double.NaN : random.nextDouble(4);
            return col > 1 ? amount : row == 601 || row % 2 == col ? 1 : 0;
        }));
        String script = "X = read('H'); gaps = is.nan(X); X = replace(target=X, pattern=NaN, replacement=0)\n" + "X = "
                + cleaned + "\n" + CG.replace("PRODUCT", "t(X) %*% (X %*% p)");
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isLessThan(1e-11);
        assertThat(consortium.received.get(MemoryConsortium.lender(3)))
                .hasAtLeastOneElementOfType(Fragment.KeptGramProduct.class)
                .filteredOn(Fragment.Cross.class::isInstance)
                .hasSizeLessThan(12);
    }

    @Test
    void aSplitThatCancelsIsTakenFromTheRowsFromThenOn() throws InterruptedException {
        Matrix x = consortium.pooled(new DatasetName("X"));
        consortium.atLenders("fit", table(1, (row, _) -> x.get(row, 0) + x.get(row, 1) + 1e-4 * random.nextGaussian()));
        String script =
                "X = X[,1:2]; B = matrix(1, 2, 1); for (i in 1:20) { B = B + sum((X %*% B - read('fit')) ^ 2) / n }";
        assertThat(RelativeError.of(
                        scripts.pooled(script), scripts.run(script, new RunOptions(1e-9, Map.of("gram", "sites")))))
                .isLessThan(1e-12);
        assertThat(consortium.roundTrips).isEqualTo(22);
    }

    @Test
    void aForcedAlternativeThatCannotApplySaysSo() {
        RunOptions force = new RunOptions(1e-9, Map.of("gram", "sites", "rows", "fuse"));
        assertThat(new Driver(consortium)
                        .explain(scripts.submission(CARRIED), force)
                        .warnings())
                .satisfiesExactly(
                        gram -> assertThat(gram).startsWith("gram=sites cannot apply"),
                        rows -> assertThat(rows).startsWith("rows=fuse cannot apply"));
        String linear = "s = 0 * y; for (i in 1:9) { B = t(X) %*% (y - s) / n; s = s + X %*% B / 9 }";
        assertThat(new Driver(consortium)
                        .explain(scripts.submission(linear), force)
                        .warnings())
                .isEmpty();
    }

    @Test
    void aHugeRecipeOverTwoSitesColumnsHitsALimit() {
        String recipe = "V = cbind(y %*% matrix(1, 1, 9000), Z); for (i in 1:2000) { V = sin(V) }; B = colSums(V)";
        scripts.assertFails(recipe, ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void coordinateDescentRunsAtTheCentre() throws InterruptedException {
        String script = """
                B = matrix(0, 8, 1); r = y
                for (i in 1:5) for (j in 1:8) { c = sum(X[,j] * r) / sum(X[,j] ^ 2); B[j,1] = B[j,1] + c; r = r - c * X[,j] }
                """;
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isLessThan(1e-12);
        assertThat(consortium.roundTrips).isLessThanOrEqualTo(5);
    }

    @Test
    void aCloseFitsResidualIsTakenFromTheRows() throws InterruptedException {
        String script =
                "t = X %*% matrix(1, 8, 1) + y * 1e-5; b = solve(t(X) %*% X, t(X) %*% t); B = matrix(sum((t - X %*% b) ^ 2), 1, 1)";
        assertThat(RelativeError.of(
                        scripts.pooled(script), scripts.run(script, new RunOptions(1e-9, Map.of("gram", "centre")))))
                .isLessThan(1e-9);
    }

    @Test
    void aLoopLongerThanItsRehearsalIsReplanned() throws InterruptedException {
        scripts.run(
                "B = matrix(0, 8, 1); k = round(sum(d) / 4); X = X[,1:(8 + 0 * k)]; for (i in 1:k) { B = B + t(X) %*% (y - X %*% B) / (20 * n) }");
        assertThat(consortium.roundTrips).isLessThan(10);
    }

    @Test
    void cancellationIsRefusedUnlessTheAnalystAcceptsIt() throws InterruptedException {
        String script = "v = X[,1] + 1e6; B = matrix(sum(v ^ 2) - n * mean(v) ^ 2, 1, 1)";
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script, new RunOptions(0.5, Map.of()))))
                .isLessThan(0.5);
    }

    @Test
    void twoDatasetsOfDifferentLengthsDoNotShareACountOfRows() throws InterruptedException {
        consortium.atPartner("T", new Matrix(300, 2, random.doubles(600).toArray()));
        everyAlternativeGivesThePooledAnswer(
                "P = X * y + 1; T = read('T'); Q = T * T[,1] + mean(t(P) %*% P) / n; B = t(Q) %*% Q");
    }

    @Test
    void aSmallDifferenceOfLargeColumnsKeepsItsDigits() throws InterruptedException {
        double[] opened = random.doubles(ROWS, 1e9, 2e9).map(Math::rint).toArray();
        consortium.atLenders("T", table(2, (row, col) -> opened[row] + col * random.nextInt(5)));
        consortium.atLenders("closed", table(1, (row, _) -> opened[row] + random.nextInt(5)));
        for (String closed : List.of("T[,2]", "read('closed')")) {
            everyAlternativeGivesThePooledAnswer(
                    "T = read('T'); D = (" + closed + " - T[,1]) / 60; B = t(cbind(d, 1 - d)) %*% cbind(D, 2 * D)");
        }
    }

    @Test
    void digitsLostToTheCoefficientsOfExactTablesAreNoticed() throws InterruptedException {
        double[] opened = random.doubles(ROWS, 1e9, 2e9).map(Math::rint).toArray();
        consortium.atLenders("T", table(2, (row, col) -> opened[row] + col * random.nextInt(5)));
        String script = "T = read('T'); D = T[,2] / 60 - T[,1] / 60; B = t(cbind(d, 1 - d)) %*% cbind(D, 2 * D)";
        assertThatThrownBy(() -> scripts.run(script, new RunOptions(1e-9, Map.of("gram", "centre"))))
                .hasMessageContaining("drift");
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isLessThan(1e-12);
    }

    @Test
    void aTableThatOthersAskForAfterThePlanWasMadeIsUsed() throws InterruptedException {
        consortium.rates = new SiteRates(1e-6, 10, 1e9, 1e9, 1 << 20, 0);
        consortium.atLenders("wide", table(40, (_, _) -> random.nextGaussian()));
        String script = "B = colSds(read('wide'))";
        scripts.run(script);
        assertThat(consortium.received.get(MemoryConsortium.lender(0))).hasOnlyElementsOfType(Fragment.Sums.class);
        consortium.beforeEachTrip = () -> consortium.sharesTables = true;
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isLessThan(1e-12);
        assertThat(consortium.received.get(MemoryConsortium.lender(0)))
                .hasAtLeastOneElementOfType(Fragment.Moments.class);
    }

    @Test
    void aMaskHidesNoMissingValueFromATestForIt() throws InterruptedException {
        consortium.atLenders("N", table(2, (row, _) -> row % 3 == 0 ? Double.NaN : random.nextGaussian()));
        everyAlternativeGivesThePooledAnswer("B = colSums(is.nan(read('N') * (y > 0)))");
        everyAlternativeGivesThePooledAnswer("B = colSums(ifelse(read('N') * (y > 0), 2, 0))");
    }

    @Test
    void aJoinedModelGivesThePooledAnswer() throws InterruptedException {
        consortium.optingIn();
        for (String joined : List.of("X = cbind(X, Z)", "X = cbind(Z - colMeans(Z), X[,2:5]); y = y - Z[,1]")) {
            String script = joined + "\n" + CG.replace("PRODUCT", "t(X) %*% (X %*% p)");
            assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                    .isLessThan(1e-11);
        }
    }

    @Test
    void aJoinedModelThatIsNotFiniteIsRefusedByName() {
        consortium.optingIn();
        scripts.assertFails(
                "J = cbind(X, Z); B = t(J) %*% (J %*% matrix(0 / 0, 11, 1))", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** Were all kept that is known of each step, each of these would take gigabytes. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "V = read('W') %*% matrix(1, 400, 2500); for (i in 1:2000) { V = V * 1.00001 }",
                "u = matrix(1, 1, 10000); R = y * u; V = (rowSums(abs(R)) + rowSums(sin(R)) + rowSums(cos(R))) %*% u"
            })
    void aHugeRecipeIsPlannedInBoundedMemory(String recipe) {
        consortium.atLenders("W", table(400, (_, _) -> 1));
        Submission script = scripts.submission(recipe + "; B = colSums(V)");
        assertThat(new Driver(consortium).explain(script, RunOptions.DEFAULT).operators())
                .isNotEmpty();
    }

    @Test
    void onlySoManyMasksBecomeFilters() throws InterruptedException {
        String script = "for (i in 1:40) { X = X * (y > -i / 20) }; B = colSums(X)";
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isLessThan(1e-12);
        assertThat(consortium.received.get(MemoryConsortium.lender(3)))
                .filteredOn(fragment -> Bound.countedBy(fragment).isEmpty())
                .isNotEmpty()
                .allSatisfy(fragment -> assertThat(fragment.cohort().filters()).hasSizeBetween(1, 32));
    }

    @Test
    void aResultThatIsNotFiniteIsRefused() {
        scripts.assertFails("B = colSums(X) / 0", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void twoSitesValuesInOneRowAreRefusedBeforeAnySiteIsAsked() {
        for (String script :
                List.of("B = t(X) %*% Z", "B = colSums(Z * (X[,1] > 0))", "J = cbind(X, Z); B = t(J) %*% J")) {
            assertThatThrownBy(() -> new Driver(consortium).explain(scripts.submission(script), RunOptions.DEFAULT))
                    .isInstanceOfSatisfying(
                            LarkspurException.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CROSS_SITE_ROWS));
        }
        assertThat(consortium.received).isEmpty();
    }
}
