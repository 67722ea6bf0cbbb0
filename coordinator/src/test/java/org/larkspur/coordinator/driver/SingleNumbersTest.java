package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.recovery.RecoveryLog;

/** Printed numbers and small cells, which no output's norm vouches for. The value {@code d} is zero but for rounding. */
class SingleNumbersTest {
    private static final int BOOKS = Integer.getInteger("books", 1);

    private static final String OPENING = """
            X = read('X'); x = X[, 1]; p = exp(x); tenths = X[, 2:3]; usd = X[, 4]; year = X[, 5]; halves = X[, 6]
            d = mean(p * 7) / mean(p) / 7 - 1; n = nrow(X); one = x * 0 + 1; y = usd * (1 + x / 9)
            D = cbind(one, x, usd); score = tenths %*% matrix(mean(p) / mean(p * 3) * 3, 2, 1)
            """;

    private static final String NEARLY_SINGULAR =
            "E = cbind(one, x, x + 1e-5 * sin(usd)); b = solve(t(E) %*% E, t(E) %*% p)\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "print(sign(d)); write(mean(p), 'B')",
                "print('above: ' + (sign(d) > 0) + ', below: ' + (sign(d) < 0)); write(mean(p), 'B')",
                "print('approved: ' + sum(score > 0.7)); write(mean(p), 'B')",
                "for (k in 6:8) print('%d: %.1f', k, sum(score > k / 10))",
                "print('approved: ' + mean(score > 0.7))",
                "write(rbind(as.matrix(10 * sum(usd * usd)), as.matrix(sum(score > 0.7))), 'B')",
                "write(rbind(as.matrix(1e12), as.matrix(sign(d))), 'B')",
                NEARLY_SINGULAR + "print(toString(b, decimal = 9))",
                NEARLY_SINGULAR + "for (j in 1:3) print(j + ': ' + as.scalar(b[j, 1]))",
                "t = year + 1e5; print('variance: ' + (mean(t ^ 2) - mean(t) ^ 2))"
            })
    void whatRoundingDecidesIsRefused(String script) throws InterruptedException {
        assertThat(refusedBooks(script, 1e-9)).hasSize(BOOKS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "print(d); print(toString(as.matrix(d))); print('%.3e', d); print(abs(d) < 1e-12)",
                "b = solve(t(D) %*% D, t(D) %*% y); r = y - D %*% b; print(toString(b)); print(mean(r));"
                        + " print('gradient: ' + max(abs(t(D) %*% r))); print(toString(t(D) %*% r))",
                "z = 3 * usd + 1; b = solve(t(D) %*% D, t(D) %*% z); print(toString(b)); print(sqrt(mean((z - D %*% b) ^ 2)))",
                "z = 3 * x + 1; E = cbind(one, x, p); write(solve(t(E) %*% E, t(E) %*% z), 'B')",
                "S = scale(cbind(x, usd)); print(toString(colMeans(S), decimal = 20)); print(sum(usd - mean(usd)))",
                "c = usd * 1e4; print(sum(c ^ 2) - n * mean(c) ^ 2 - (n - 1) * var(c))",
                "print('above the mean: ' + sum(halves > mean(halves)) + ' of ' + n); print(floor(sum(halves)))",
                "print('approved: ' + sum(score > 0.75)); write(rbind(as.matrix(1e12), as.matrix(sum(score > 0.75))), 'B')",
                NEARLY_SINGULAR + "print(toString(b)); write(mean(p), 'B')",
                NEARLY_SINGULAR + "[v, V] = eigen(t(E) %*% E); print('condition: %.2e', max(v) / min(v))",
                """
                r = t(D) %*% y; q = r; b = r * 0; rr = sum(r ^ 2); goal = rr * 1e-30; i = 0.0
                while (rr > goal & i < 30) {
                  Aq = t(D) %*% (D %*% q); a = rr / sum(q * Aq); b = b + a * q; r = r - a * Aq
                  next = sum(r ^ 2); q = r + next / rr * q; rr = next; i = i + 1; print(i + ': ' + rr)
                }
                print('turns: ' + i + ', rows: ' + sum(one)); print('left: ' + rr); print(toString(b))
                """,
                """
                late = x + sin(usd) > 0; w = matrix(0, 3, 1)
                for (i in 1:12) {
                  q = 1 / (1 + exp(-D %*% w)); g = t(D) %*% (q - late); w = w - solve(t(D) %*% (D * (q * (1 - q))), g)
                  print('gradient: ' + sum(g ^ 2))
                }
                print(toString(w)); print(log(max(abs(g))))
                """
            })
    void residualsProgressAndDiagnosticsArePrintedAndWritten(String script) throws InterruptedException {
        assertThat(refusedBooks(script, 1e-9)).isEmpty();
    }

    @Test
    void aToleranceAcceptsFewerDigits() throws InterruptedException {
        assertThat(refusedBooks(NEARLY_SINGULAR + "print(toString(b, decimal = 9))", 1e-3))
                .isEmpty();
    }

    private static List<String> refusedBooks(String script, double tolerance) throws InterruptedException {
        List<String> refused = new ArrayList<>();
        for (int book = 0; book < BOOKS; book++) {
            try (RecoveryLog log = new RecoveryLog()) {
                new Driver(consortium(book))
                        .run(
                                new AttemptId(new JobId("job"), 1),
                                new Submission(new AnalystId("analyst"), OPENING + script, new TreeMap<>()),
                                new RunOptions(tolerance, Map.of()),
                                log);
            } catch (LarkspurException refusal) {
                assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
                refused.add("book " + book + ": " + refusal.getMessage());
            }
        }
        return refused;
    }

    private static MemoryConsortium consortium(int book) {
        Random random = new Random(book);
        return new MemoryConsortium().atLenders("X", table(6, (row, col) -> switch (col) {
            case 0 -> random.nextGaussian();
            case 1, 2 -> random.nextInt(8) / 10.0;
            case 3 -> Math.rint(5e6 * Math.exp(random.nextGaussian() / 2)) / 100;
            case 4 -> 2000 + 20 * random.nextDouble();
            default -> row % 3 / 2.0;
        }));
    }
}
