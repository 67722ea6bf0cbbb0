package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;

/**
 * A target of {@code bin/fuzz}: under any plan, a script fails by name or gives what its pooled run gives. An input's
 * first character picks the plan, and the rest is a script that leaves its result in {@code B}.
 */
public class PlanFuzzTest {
    private static final List<Map<String, String>> PLANS = List.of(
            Map.of(), Map.of("gram", "scan", "rows", "keep"), Map.of("gram", "sites"), Map.of("gram", "centre"));
    private static final String OPENING =
            "X = read('X'); y = read('y'); Z = read('Z'); m = X[, 4] > 0; w = t(colMeans(X))\n";
    private static final List<String> SEEDS = List.of(
            "B = t(X * m) %*% (X %*% w - y)",
            "for (i in 1:4) { w = w - t(X) %*% (m * (X %*% w - y)) / 9000 }\nB = w",
            "s = y * 0\nfor (i in 1:3) { s = s + X %*% w; w = t(X) %*% (1 / (1 + exp(-s))) / 999 }\nB = w",
            "A = cbind(X, Z); C = A - colMeans(A); B = t(C) %*% C / (nrow(A) - 1)",
            "B = t(Z) %*% (abs(y) * (X %*% w + Z[, 1])) + sum(Z ^ 2)",
            "A = removeEmpty(target=scale(X[, 1:3]), margin='rows', select=m); B = cor(A) + colSds(A)",
            "B = colSums(ifelse(m, X, 0) / 3 + max(y, 1) * (1 - m)) - colMaxs(X > 1)",
            "B = aggregate(target=y, groups=X[, 5], fn='mean') + table(X[, 5], m + 1, 3, 2)",
            "B = solve(t(X) %*% X + diag(w * 0 + 1), t(X) %*% y) * sum(rowSums(X) * y)");

    public static void fuzzerInitialize(String[] folders) throws IOException {
        for (int seed = 0; seed < SEEDS.size() * PLANS.size(); seed++) {
            Files.writeString(
                    Path.of(folders[0], "seed-" + seed), seed % PLANS.size() + SEEDS.get(seed / PLANS.size()));
        }
    }

    public static void fuzzerTestOneInput(byte[] bytes) throws InterruptedException {
        String input = new String(bytes, StandardCharsets.UTF_8);
        // Long loops only slow the search, and the first output must be B.
        if (input.length() > 1 && !input.matches("(?s).*(while|write|\\d{5}|\\de).*")) {
            completes(input.substring(1), PLANS.get(input.charAt(0) % PLANS.size()));
        }
    }

    @Test
    void seedsAndPastFindingsAgreeWithThePooledRun() throws Exception {
        for (String seed : SEEDS) {
            assertThat(completes(seed, Map.of())).as(seed).isTrue();
        }
        try (Stream<Path> findings = Files.list(Path.of("src/test/resources/fuzz/plan"))) {
            for (Path finding : findings.toList()) {
                fuzzerTestOneInput(Files.readAllBytes(finding));
            }
        }
    }

    private static boolean completes(String script, Map<String, String> plan) throws InterruptedException {
        Scripts scripts = new Scripts(consortium(), OPENING);
        Matrix result;
        try {
            result = scripts.run(script, new RunOptions(RunOptions.DEFAULT_TOLERANCE, plan));
        } catch (LarkspurException named) {
            assertThat(named.code()).as(named.getMessage()).isNotEqualTo(ErrorCode.INTERNAL);
            return false;
        }
        try {
            assertThat(RelativeError.of(scripts.pooled(script), result)).isLessThan(RunOptions.DEFAULT_TOLERANCE);
        } catch (LarkspurException named) {
            // The pooled run computes everything at once, so it alone may trip over a value that is never used.
            assertThat(named.code())
                    .as(named.getMessage())
                    .isIn(ErrorCode.NUMERICALLY_UNSTABLE, ErrorCode.LIMIT_EXCEEDED);
        }
        return true;
    }

    private static MemoryConsortium consortium() {
        Random random = new Random(3);
        return new MemoryConsortium()
                .atLenders(
                        "X", Scripts.table(5, (row, col) -> col == 4 ? 1 + row % 3 : random.nextGaussian() + col / 8.0))
                .atLenders("y", Scripts.table(1, (_, _) -> random.nextGaussian()))
                .atPartner("Z", Scripts.table(2, (_, _) -> 5 + random.nextGaussian()))
                .optingIn();
    }
}
