package org.larkspur.coordinator.driver;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;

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

    @Test
    void aCapThatHidesAnEarlyIterateFromTheFirstFewRunsIsRefused() {
        Random random = new Random(11);
        Scripts.Cell cell =
                (_, col) -> random.nextGaussian() * Math.sqrt(col < 10 ? 3000 / Math.pow(1.7, col) : (col - 8) / 20.0);
        Scripts scripts = new Scripts(new MemoryConsortium().atLenders("X", Scripts.table(40, cell)), SHARE_AT_TURN_16);
        double cap = scripts.pooled("B = share").get(0, 0) * (1 + 1e-6);
        scripts.assertFails("B = min(" + cap + ", share)", ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
