package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.AccuracyCheck;
import org.larkspur.accuracy.AccuracyVerdict;
import org.larkspur.accuracy.ranges.AnswerStore;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.language.Rounding;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.Forcing;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Planner;

/** What other suites must refuse is refused in a job that is too long or too large to be checked in the usual way. */
class BehindLimitsTest {
    /** Adds the limits that are slow to reach, which takes about half an hour. */
    private static final boolean ALL = Boolean.getBoolean("all");

    enum Limit {
        MILLIONS_OF_CELLS("""
                wide = read('pad') %*% matrix(1, 1, 400)
                for (turn in 1:27) padding = padding + as.scalar((t(wide) %*% (wide + turn / 29))[1, 1])
                """),
        MANY_WHOLE_SUMS("for (turn in 1:1100) padding = padding + sum(max(read('pad'), turn))"),
        LONG_RECIPES("for (turn in 1:300) { x = x * 2 / 2; p = p * 2 / 2 }"),
        RECIPES_THAT_NO_SITE_READS("for (turn in 1:4200) { x = x * 2 / 2; p = p * 2 / 2 }"),
        MANY_COMPARISONS("for (turn in 1:33000) padding = padding + (turn / 7 > 0.5)"),
        MANY_BROADCAST_CELLS(
                "for (turn in 1:45) padding = padding + sum(read('pad') %*% exp(t(seq(1, 400)) / (400 + turn)))"),
        MANY_CELLS_IN_A_LOOP(
                "large = matrix(0.1, 1500, 1500); for (turn in 1:22) large = large + 0.1; padding = max(large)"),
        SITES_REFUSE_CHECKS("");

        private final String lines;

        Limit(String lines) {
            this.lines = lines;
        }

        /** One takes seconds to reach, and so is put before only some scripts. */
        int stride() {
            return this == MILLIONS_OF_CELLS && !ALL ? 4 : 1;
        }

        Scripts before(Scripts scripts) {
            scripts.consortium().at(new SiteId("padder"), "pad", Matrix.column(1, 2, 3));
            scripts.consortium().admitsRangeChecks = this != SITES_REFUSE_CHECKS;
            return new Scripts(
                    scripts.consortium(),
                    "p = 0; padding = 0; " + scripts.opening() + lines + "\nif (padding < 0) stop('negative')\n");
        }
    }

    static Stream<Limit> limits() {
        Set<Limit> slow = Set.of(Limit.RECIPES_THAT_NO_SITE_READS, Limit.MANY_COMPARISONS, Limit.MANY_CELLS_IN_A_LOOP);
        return Stream.of(Limit.values()).filter(limit -> ALL || !slow.contains(limit));
    }

    static Stream<Arguments> refusedElsewhere() throws NoSuchMethodException {
        return Stream.of(
                        scriptsOf(RangesTest.class, "whatRoundingDecidesIsRefused", () -> RangesTest.on(0)),
                        scriptsOf(
                                ReachOfRangesTest.class,
                                "oneParticularRoundingIsRefused",
                                () -> new ReachOfRangesTest().scripts),
                        scriptsOf(
                                ReachOfRangesTest.class,
                                "soIsAWindowOfAFewRoundingsInTheRows",
                                () -> new ReachOfRangesTest().scripts),
                        scriptsOf(
                                CancelledSumsTest.class,
                                "aZeroOfFractionsIsNotTakenForExact",
                                BehindLimitsTest::balanced))
                .flatMap(suite -> suite);
    }

    private static Scripts balanced() {
        CancelledSumsTest suite = new CancelledSumsTest();
        suite.tellSizesAsTheGateDoes();
        return suite.scripts;
    }

    private static Stream<Arguments> scriptsOf(Class<?> suite, String test, Supplier<Scripts> data)
            throws NoSuchMethodException {
        String[] scripts = suite.getDeclaredMethod(test, String.class)
                .getAnnotation(ValueSource.class)
                .strings();
        return limits().flatMap(limit -> IntStream.iterate(0, at -> at < scripts.length, at -> at + limit.stride())
                .mapToObj(at -> Arguments.of(limit, scripts[at], Named.of(suite.getSimpleName(), data))));
    }

    @ParameterizedTest
    @MethodSource("refusedElsewhere")
    void isStillRefused(Limit limit, String script, Supplier<Scripts> data) {
        limit.before(data.get()).assertFails(script + " # " + limit, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @MethodSource("limits")
    void anHonestFitGoesOn(Limit limit) throws InterruptedException {
        limit.before(new ReachOfRangesTest().scripts).assertRight("""
                D = cbind(x, p); y = sin(9 * X[, 2]) < X[, 1]; w = matrix(0, 2, 1)
                for (i in 1:8) {
                  q = 1 / (1 + exp(-D %*% w))
                  w = w - solve(t(D) %*% (D * (q * (1 - q))), t(D) %*% (q - y))
                }
                B = rbind(w, mean((D %*% w > 0) == y), mean(round(x) > mean(round(x))))
                """);
    }

    @Test
    void theSitesCheckALongRecipeForWhichNoRunCanStandIn() throws InterruptedException {
        Limit.LONG_RECIPES
                .before(new ReachOfRangesTest().scripts)
                .assertRight("B = mean(p != mean(p)) + mean(1 / (p - mean(p) - 99))");
    }

    @Test
    void aWindowInALongRecipeThatALoopCarriesIsRefused() {
        Limit.LONG_RECIPES
                .before(new ReachOfRangesTest().scripts)
                .assertFails(
                        "B = 1; for (i in 1:3) B = mean(p + 0 / (B * (p * (1 + d + (3 - i)) / p - 1 - tie)))",
                        ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aSumThatIsOnlyRoundingIsMeasuredAfterManyOfItsKind() {
        new ReachOfRangesTest()
                .scripts.assertFails(
                        "S = matrix(0, 50, 1); for (i in 1:50) S[i, 1] = mean((x - mean(x)) * (1 + i / 99) + (50 - i)); B = 2 + (S == 3e-16)",
                        ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aWholeSumOfFractionsIsDoubtedInALateTurn() {
        balanced()
                .assertFails(
                        "m = 1; for (i in 1:9) { m = mean(atan(m + flag)); s = sum(ifelse(flag < m + 5, x + (i < 9) / 7, 0)); print(s) }; B = 2 + sign(s)",
                        ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void soIsOneAfterManyOfItsKind() {
        balanced()
                .assertFails(
                        "S = matrix(0, 50, 1); for (i in 1:50) S[i, 1] = sum(x + (50 - i) * flag); B = 2 + sign(S)",
                        ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** As the room grows, it ends in the script's own run, in a perturbed run, in the replay with ranges, and at last in none. */
    @Test
    void theJobsMemoryLimitIsNeitherInstabilityNorAPass() {
        String large =
                "A = matrix(mean(p), 600, 600) + seq(1, 600); if (sum(A) > 0) A = A * sum(exp(x)); if (max(A) < 0) stop('no'); ";
        Set<String> ofStable = new TreeSet<>();
        Set<String> ofTied = new TreeSet<>();
        for (long bytes = 1 << 20; bytes < 1 << 28; bytes *= 2) {
            ofStable.add(outcomeWithin(bytes, large + "B = sum(A)"));
            ofTied.add(outcomeWithin(bytes, large + "B = sum(A) * (2 + (sum(tiny) == nrow(X) / 2))"));
        }
        assertThat(ofStable).containsExactly("COMPLETED", "LIMIT_EXCEEDED");
        assertThat(ofTied).containsExactly("LIMIT_EXCEEDED", "NUMERICALLY_UNSTABLE");
    }

    private static String outcomeWithin(long bytes, String script) {
        Map<Object, Long> parts = new IdentityHashMap<>();
        MemoryAccount account = (part, cells) -> {
            long more = cells - parts.getOrDefault(part, 0L);
            if (more > 0 && Double.BYTES * parts.values().stream().reduce(more, Long::sum) > bytes) {
                throw MemoryAccount.exhausted(bytes);
            }
            parts.put(part, cells);
        };
        LarkspurException failure = catchThrowableOfType(
                LarkspurException.class,
                () -> ScopedValue.where(MemoryAccount.OF_JOB, account)
                        .call(() -> new ReachOfRangesTest().scripts.run(script)));
        return failure == null ? "COMPLETED" : failure.code().name();
    }

    /** As if the replay's arithmetic gave other last bits than the script's own run had. */
    @Test
    void aReplayThatNeedsAnotherAggregateVouchesForNothing() throws InterruptedException {
        Scripts scripts = new ReachOfRangesTest().scripts;
        MemoryConsortium consortium = scripts.consortium();
        Function<Rounding, PlannedRun> start = rounding -> {
            Submission job =
                    scripts.submission(rounding.ranges().isPresent() ? "B = sum(p ^ 0.3)" : "B = sum(p ^ 0.2)");
            Planner planner = new Planner(Script.compile(job.script()), job.args(), consortium.catalog(), consortium);
            return planner.start(planner.plan(Forcing.parse(Map.of())), rounding);
        };
        try (Federation sites = consortium.open(new AttemptId(new JobId("job"), 1), scripts.submission(""), Set.of())) {
            assertThat(new AccuracyCheck(start, new SiteReplies(sites, new Combine()), AnswerStore.NONE).run(1e-9, 2))
                    .isInstanceOf(AccuracyVerdict.Unchecked.class);
        }
    }
}
