package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** A branch that rounding decides matters only if its arms end apart. */
class BothArmsTest {
    private static final int TABLES = 3;

    /** Both tests are false in every run, and true for one rounding each. */
    private static final String OPENING = """
            X = read('X'); x = X[, 1]; p = exp(X[, 2]); flag = read('flags')
            one = mean(p / mean(p)) - 1 == 9 * 2 ^ (-52); other = mean(x ^ 2 / mean(x ^ 2)) - 1 == 9 * 2 ^ (-52)
            """;

    private static final String OTHER_ARM_ASKS = "B = mean(p); if (one) B = mean(3 * p) / 3";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "w = t(colMeans(abs(X))); w = w / sum(w); if (sum(w) != 1) w = w / sum(w); B = mean((X %*% w) ^ 2)",
                "B = as.scalar(cor(x)); if (B > 1) B = 1",
                "R = cor(cbind(X, 2 * X)); B = R; for (i in 1:6) for (j in 1:6) { r = as.scalar(R[i, j]); if (r > 1) r = 1; B[i, j] = r }",
                "B = sd(x); if (one & sd(p) > 0) print('rounded')",
                "B = sum(flag); if (sum(flag) + sum(1 - flag) != nrow(X)) stop('not flags')",
                OTHER_ARM_ASKS
            })
    void armsThatEndAlikeAreReturned(String script) throws InterruptedException {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertRight(script);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = mean(p); if (one) B = mean(p + 1e-8)",
                "B = 1; if (one) stop('unlucky')",
                "B = 1; if (one) write(B, 'more')",
                "B = 1; if (one) { if (other) B = 2 }",
                "k = 0; if (one) k = k + 1; if (other) k = k + 1; B = 1 + (k == 2)",
                "B = 1; if (one) B = 1 + (mean(x - mean(x)) == 2 ^ (-56))",
                "B = 1; for (i in 1:40) if (one) B = B + (i == 37)",
                "B = 1; if (one & mean(p * B * sd(x) * sd(p * sd(x))) > 0) B = 2"
            })
    void armsThatEndApartAreRefused(String script) {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    /** The job is then tried again, which a refusal would prevent. */
    @Test
    void aSiteThatIsLostOnTheOtherArmIsNotTakenForRounding() throws InterruptedException {
        Scripts scripts = on(0);
        scripts.run(OTHER_ARM_ASKS);
        int trips = scripts.consortium().roundTrips;
        scripts.consortium().beforeEachTrip = () -> {
            if (scripts.consortium().roundTrips == trips - 1) {
                throw new LarkspurException(ErrorCode.SITE_UNREACHABLE, "a site was lost", "Try again.");
            }
        };
        scripts.assertFails(OTHER_ARM_ASKS, ErrorCode.SITE_UNREACHABLE);
    }

    private static Scripts on(int seed) {
        Random random = new Random(seed);
        return new Scripts(
                new MemoryConsortium()
                        .atLenders("X", table(3, (_, _) -> random.nextGaussian()))
                        .atLenders("flags", table(1, (_, _) -> random.nextInt(2))),
                OPENING);
    }
}
