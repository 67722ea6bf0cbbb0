package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** A rounded value ties with a copy of itself in every engine, and with a value that only has its bits in some. */
class SameValuesTest {
    private static final int TABLES = 3;

    /** The two totals are equal but for rounding, and mostly have the same bits. */
    private static final String OPENING = """
            X = read('X'); x = X[, 1]; code = read('codes'); H = toOneHot(code, 5); s = t(H) %*% exp(x)
            totals = colSums(cbind(exp(x) / 10 * 3, exp(x) * 0.3))
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = floor((s - min(s)) / (max(s) - min(s)) * 4) + (s == max(s))",
                "B = (s > median(s)) + (s >= quantile(s, 0.3)) + (s == as.scalar(s[2, 1]))",
                "B = rowSums(outer(s, t(s), '>=')) + (cummax(s) == s) + (rev(s) == s)",
                "sorted = order(target = s); B = sum(s > as.scalar(sorted[4, 1])) + rowIndexMax(t(rbind(s, s)))",
                "B = order(target = cbind(rbind(s, s), seq(10, 1)), by = matrix('1 2', 2, 1))",
                "v = s - mean(s); B = (max(abs(v)) == max(v)) + 2 * (max(abs(v)) == -min(v))",
                "G = t(X) %*% X; B = 1 + (G != t(G)) + (t(G) %*% G == t(t(G) %*% G))",
                "B = 1 + (diag(matrix(1, 5, 1)) %*% s == s) + (ifelse(s > mean(s), s, 0) == s)",
                "v = log(code + 1); B = mean(sqrt(v - min(v))) + mean(v == max(v))",
                "V = log(cbind(code + 1, 8 - code)); N = V / colMaxs(V); B = mean(N[, 2] == 1) + sum(V == max(V))",
                "[N, lo, hi] = normalize(cbind(min(max(exp(x), 0.6), 1.3), code / 10)); B = colMeans(N >= 1) + colMeans(sqrt(N))",
                "v = H %*% s; B = mean(v >= median(s)) + mean(v == max(s))",
                "top = mean(x) + sd(x); B = mean(min(x, top) == top)",
                "m = colMeans(X); K = X > 0; Z = X * K + m * (1 - K); B = colMeans(sign(Z - m)) + mean(Z[, 2] > as.scalar(m[1, 2]))",
                "E = X %*% (t(X) %*% X); B = colSums(E <= rowMins(E))",
                "B = sum(cbind(code / 10, (6 - code) / 10, x) %*% matrix('1 -1 0', 3, 1) == 0)"
            })
    void aValueThatIsSelectedOrCopiedIsTheSame(String script) throws InterruptedException {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertRight(script);
        }
    }

    /** Each looks for one rounding that no perturbed run makes. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 2 + (max(totals) - min(totals) == 7 * 2 ^ (-44))",
                "B = 2 + (totals %*% matrix('1 -1', 2, 1) == 7 * 2 ^ (-44))",
                "B = 2 + (median(rbind(t(totals), as.matrix(0))) - totals[1, 1] == -7 * 2 ^ (-44))",
                "T = 0 * x + totals; B = mean(exp(x) * (2 + (T[, 1] - T[, 2] == 7 * 2 ^ (-44))))",
                "v = log(code + 1); w = log(exp(v)); B = mean(exp(x) * (2 + (w - max(v) == 3 * 2 ^ (-52))))"
            })
    void twoValuesWithTheSameBitsAreNot(String script) {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    private static Scripts on(int seed) {
        Random random = new Random(seed);
        return new Scripts(
                new MemoryConsortium()
                        .atLenders("X", table(3, (_, _) -> random.nextGaussian()))
                        .atLenders("codes", table(1, (_, _) -> 1 + random.nextInt(5))),
                OPENING);
    }
}
