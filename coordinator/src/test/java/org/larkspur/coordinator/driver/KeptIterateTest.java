package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.AccuracyCheck;
import org.larkspur.accuracy.AccuracyVerdict;
import org.larkspur.accuracy.ranges.AnswerStore;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.Forcing;
import org.larkspur.planner.Plan;
import org.larkspur.planner.Planner;

/** Conjugate gradient has one place to end, but rounding decides the way there. */
class KeptIterateTest {
    private static final String SHARE_AT_TURN_16 = """
            X = read('X'); A = t(X) %*% X / nrow(X); b = 2 + cos(seq(1, 40))
            u = b
            w = 0 * b; r = b; p = r; rr = sum(r * r); k = 0
            while (k < 150 & rr > 1e-26) {
              q = A %*% p
              a = rr / sum(p * q)
              w = w + a * p
              r = r - a * q
              r2 = sum(r * r)
              p = r + r2 / rr * p
              rr = r2; k = k + 1
              if (k == 16) u = w
            }
            share = sum(u * b) / sum(w * b)
            """;

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("X", book(11));

    private static Matrix book(int seed) {
        Random random = new Random(seed);
        Scripts.Cell cell =
                (_, col) -> random.nextGaussian() * Math.sqrt(col < 10 ? 3000 / Math.pow(1.7, col) : (col - 8) / 20.0);
        return Scripts.table(40, cell);
    }

    @Test
    void aLoopThatHandsOnOnlyItsSolutionTakesFewerRuns() throws InterruptedException {
        String plain = SHARE_AT_TURN_16.replace("if (k == 16) u = w", "");

        assertThat(perturbedRunsOf(plain)).isBetween(8, 15);
        assertThat(perturbedRunsOf(SHARE_AT_TURN_16)).isGreaterThanOrEqualTo(32);
        assertThat(perturbedRunsOf(plain + "w = min(w, 100)\n")).isGreaterThanOrEqualTo(32);
    }

    private int perturbedRunsOf(String loop) throws InterruptedException {
        Submission job = new Scripts(consortium, loop).submission("B = w");
        Planner planner = new Planner(Script.compile(job.script()), job.args(), consortium.catalog(), consortium);
        Plan plan = planner.plan(Forcing.parse(Map.of()));
        AtomicInteger runs = new AtomicInteger();
        try (Federation sites =
                consortium.open(new AttemptId(new JobId("job"), 1), job, Set.of(new DatasetName("X")))) {
            AccuracyCheck check = new AccuracyCheck(
                    rounding -> {
                        runs.addAndGet(rounding.isExact() ? 0 : 1);
                        return planner.start(plan, rounding);
                    },
                    new SiteReplies(sites, new Combine()),
                    AnswerStore.NONE);
            assertThat(check.run(1e-9, 2)).isInstanceOf(AccuracyVerdict.Vouched.class);
        }
        return runs.get();
    }

    /** A singular system leaves a cell to the way there, and every run may end above the cap. */
    @ParameterizedTest
    @ValueSource(strings = {"B = min(cap, share)", "B = min(1e20 * w[41, ], cap)", "B = mean(min(share + 0 * X, cap))"})
    void aCapOnACellThatTheSystemLeavesOpenIsRefused(String use) {
        withACapAmongThePossibleShares().assertFails(use, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void soIsSuchACapInALaterLoop() {
        withACapAmongThePossibleShares()
                .assertFails("for (j in 40:41) B = min(1e20 * w[j, ], cap)", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = min(w, 1)",
                "B = sum(X %*% w > 0)",
                "B = 1 + (sqrt(rr) < 1e-12)",
                "B = 1 + (max(abs(A %*% w - b)) < 1e-9)"
            })
    void aRegularSystemMayBeCappedAndTested(String use) throws InterruptedException {
        new Scripts(consortium, SHARE_AT_TURN_16).assertRight(use);
    }

    @Test
    void soIsSuchACapInAnOuterLoop() {
        Scripts capped = withACapAmongThePossibleShares();
        new Scripts(capped.consortium(), "for (once in 1:1) {\n" + capped.opening())
                .assertFails("for (j in 40:41) B = min(1e20 * w[j, ], cap) }", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if (turn == 1) B = min(1e20 * w[41, ], cap)",
                "if (turn == 6) B = mean(min(share + 0 * X[, 1], cap))",
                "B = mean(min(share + 0 * X[, 1], cap * turn / 6)); print(B)"
            })
    void soIsOneInASingleTurnOfAnOuterLoop(String use) {
        Scripts capped = withACapAmongThePossibleShares();
        new Scripts(capped.consortium(), "B = 0; for (turn in 1:6) {\n" + capped.opening())
                .assertFails(use + "}", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void soIsOneInTheRowsIfTheOuterLoopFeedsTheResultBack() {
        assertRefusedIfFedBack("B = mean(min(share + 0 * X[, 1], cap))");
    }

    @Test
    void soIsOneThatIsKeptFromAnEarlierTurnOfThatLoop() {
        assertRefusedIfFedBack("if (turn == 1) B = mean(min(share + 0 * X[, 1], cap))");
    }

    private void assertRefusedIfFedBack(String use) {
        Scripts capped = withACapAmongThePossibleShares();
        new Scripts(
                        capped.consortium(),
                        "w = 0; B = 0; for (turn in 1:2) {\n" + capped.opening().replace("w = 0 * b", "w = 0 * b * w"))
                .assertFails(use + "}", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void soIsOneInTheLoopItself() {
        Scripts capped = withACapAmongThePossibleShares();
        String use =
                "k = k + 1; B = min(1e20 * w[41, ], " + capped.pooled("B = cap").get(0, 0) + ")";
        new Scripts(capped.consortium(), capped.opening().replace("k = k + 1", use))
                .assertFails("", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void aScriptMayRepeatTheTestThatEndedItsLoop(int seed) throws InterruptedException {
        new Scripts(new MemoryConsortium().atLenders("X", book(seed)), SHARE_AT_TURN_16)
                .assertRight("B = 1 + (rr <= 1e-26)");
    }

    /** Each inner solution has few digits, but the next step of Newton's method corrects it. */
    @Test
    void anOuterLoopThatGoesOnFromAnInnerOnesResultMayCapIt() throws InterruptedException {
        new Scripts(new MemoryConsortium().atLenders("X", book(1)), "").assertRight("""
                X = read('X'); y = sin(X[, 1] * 9) < tanh(X[, 20] + X[, 30]); B = matrix(0, 40, 1); g = B + 1
                while (sum(g * g) > 1e-18) {
                  q = sigmoid(X %*% B); g = t(X) %*% (q - y) + B; H = t(X) %*% (X * (q * (1 - q))) + diag(1 + 0 * B)
                  s = 0 * B; r = -g; p = r; rr = sum(r * r)
                  while (rr > 1e-4 * sum(g * g)) {
                    h = H %*% p; a = rr / sum(p * h); s = s + a * p; r = r - a * h
                    p = r + sum(r * r) / rr * p; rr = sum(r * r)
                  }
                  B = B + s * min(1, 1 / sqrt(sum(s * s)))
                }
                """);
    }

    private Scripts withACapAmongThePossibleShares() {
        String singular = SHARE_AT_TURN_16
                .replace("u = b", "A = rbind(cbind(A, 0 * b), matrix(0, 1, 41)); b = rbind(b, as.matrix(1e-20))")
                .replace("if (k == 16) u = w", "")
                .replace("sum(u * b) / sum(w * b)", "as.scalar(w[41, 1]) * 1e20");
        Matrix rows = book(1);
        double[] shares = IntStream.range(0, 8)
                .mapToObj(turn -> Scripts.table(40, (row, col) -> rows.get((row + 70 * turn) % rows.rows(), col)))
                .map(reordered -> new Scripts(new MemoryConsortium().atLenders("X", reordered), singular))
                .mapToDouble(pooled -> pooled.pooled("B = share").get(0, 0))
                .sorted()
                .toArray();
        return new Scripts(new MemoryConsortium().atLenders("X", rows), singular + "cap = " + shares[1] + "\n");
    }

    @Test
    void aCapThatHidesAnEarlyIterateFromTheFirstFewRunsIsRefused() {
        Scripts scripts = new Scripts(consortium, SHARE_AT_TURN_16);
        double cap = scripts.pooled("B = share").get(0, 0) * (1 + 1e-6);
        scripts.assertFails("B = min(" + cap + ", share)", ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
