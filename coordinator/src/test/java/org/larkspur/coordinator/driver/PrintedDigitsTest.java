package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.DatasetName;

/** Printed numbers and small counts, which no output's norm vouches for. The value {@code d} is zero but for rounding. */
class PrintedDigitsTest {
    private static final int BOOKS = Integer.getInteger("books", 2);

    private static final Pattern IN_DOUBT = Pattern.compile("\\?\\((.+)\\+-(.+)\\)");

    private static final String OPENING = """
            X = read('X'); x = X[, 1]; p = exp(x); tenths = X[, 2:3]; usd = X[, 4]; year = X[, 5]; halves = X[, 6]
            d = mean(p * 7) / mean(p) / 7 - 1; n = nrow(X); one = x * 0 + 1; y = usd * (1 + x / 9)
            D = cbind(one, x, usd); score = tenths %*% matrix(mean(p) / mean(p * 3) * 3, 2, 1)
            """;

    private static final String NEARLY_SINGULAR =
            "E = cbind(one, x, x + 1e-5 * sin(usd)); b = solve(t(E) %*% E, t(E) %*% p)\n";

    @ParameterizedTest
    @ValueSource(doubles = {0, 1e3, 1e5, 1e7, 1e8, 1e9, 1e11})
    void eachDigitOfAVarianceThatCancelsIsThatOfExactArithmetic(double shift) throws InterruptedException {
        String script = "t = year + " + shift + "; v = mean(t ^ 2) - mean(t) ^ 2\n"
                + "print(v); print('%.3f', v); print('%14.6e', v); print(toString(as.matrix(v), decimal = 12))";
        for (int book = 0; book < BOOKS; book++) {
            Matrix rows = consortium(book).pooled(new DatasetName("X"));
            BigDecimal sum = BigDecimal.ZERO;
            BigDecimal squares = BigDecimal.ZERO;
            for (int row = 0; row < rows.rows(); row++) {
                BigDecimal cell = new BigDecimal(rows.get(row, 4)).add(new BigDecimal(shift));
                sum = sum.add(cell);
                squares = squares.add(cell.pow(2));
            }
            BigDecimal n = BigDecimal.valueOf(rows.rows());
            BigDecimal exact = squares.multiply(n).subtract(sum.pow(2)).divide(n.pow(2), MathContext.DECIMAL128);

            List<String> printed = printed(book, script);
            assertThat(printed).hasSize(4).allSatisfy(shown -> assertAgrees(shown.strip(), exact));
            if (shift <= 1e3) {
                assertThat(new BigDecimal(printed.getFirst()).precision()).isGreaterThanOrEqualTo(6);
            }
        }
    }

    /** The reference solves for the difference of the two close columns, which costs no digits. */
    @Test
    void soIsEachDigitOfANearlySingularSolution() throws InterruptedException {
        Matrix exact = new Scripts(consortium(0), OPENING).pooled("""
                E = cbind(one, x, 1e5 * (x + 1e-5 * sin(usd) - x)); B = solve(t(E) %*% E, t(E) %*% p)
                B[3, 1] = 1e5 * B[3, 1]; B[2, 1] = B[2, 1] - B[3, 1]
                """);
        List<String> printed = printed(0, NEARLY_SINGULAR + "for (j in 1:3) print(as.scalar(b[j, 1]))");
        for (int j = 0; j < 3; j++) {
            assertThat(printed.get(j)).doesNotContain("?");
            assertAgrees(printed.get(j), new BigDecimal(exact.get(j, 0)));
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.65, 0.75})
    void aShareCoversBothSidesOfItsTies(double limit) throws InterruptedException {
        Matrix share = new Scripts(consortium(0), OPENING).pooled("B = mean(score > " + limit + ")");
        assertAgrees(printed(0, "print(mean(score > 0.7))").getFirst(), new BigDecimal(share.get(0, 0)));
    }

    private static void assertAgrees(String shown, BigDecimal exact) {
        Matcher inDoubt = IN_DOUBT.matcher(shown);
        BigDecimal value = new BigDecimal(inDoubt.matches() ? inDoubt.group(1) : shown);
        assertThat(value.subtract(exact).abs())
                .as("%s for %s", shown, exact)
                .isLessThanOrEqualTo(inDoubt.matches() ? new BigDecimal(inDoubt.group(2)) : value.ulp());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "print(d + 1e-16)",
                "print(sign(d))",
                "print(d > 0)",
                "print(1 + (d == 2 ^ (-51) * 5))",
                "print(sum(score > 0.7))",
                "print(as.integer(sum(score > 0.7))); print(sum(usd ^ 4))",
                "print('%d', as.integer(sum(score > 0.7)))",
                "counts = matrix(0, 1, 3); for (k in 1:3) counts[1, k] = sum(score > (k + 6) / 10); print(toString(counts))",
                "z = 0.3 + mean(x); for (i in 1:200) z = 3.99 * z * (1 - z); print(z)",
                "if (d > 0) print('above') else print('not above')"
            })
    void whatRoundingDecidesIsMarked(String script) throws InterruptedException {
        for (int book = 0; book < BOOKS; book++) {
            assertThat(printed(book, script).getFirst()).startsWith("?");
        }
    }

    @Test
    void aLineThatOnlySomeRunsPrintIsMarked() throws InterruptedException {
        List<String> printed =
                printed(0, "print('before'); if (d > 0) print('up: ' + mean(p)) else print('down: ' + mean(p))");
        assertThat(printed.getFirst()).isEqualTo("before");
        assertThat(printed.getLast()).matches("\\? (up|down): \\?\\(1\\.\\d\\d?\\+-Infinity\\)");
    }

    @Test
    void chaosTakesALoopsDigitsOneByOne() throws InterruptedException {
        List<String> printed =
                printed(0, "z = 0.3 + mean(x); for (i in 1:200) { z = 3.99 * z * (1 - z); print(i + ': ' + z) }");
        assertThat(printed.getFirst()).matches("1: 0\\.\\d{10,15}");
        assertThat(printed.get(29)).matches("30: 0\\.\\d{1,9}");
        assertThat(printed.getLast()).startsWith("200: ?(");
    }

    @Test
    void aCountOfTheRowsAboveAnExactMeanIsExact() throws InterruptedException {
        assertThat(printed(0, "print('above: ' + sum(halves > mean(halves)))")).containsExactly("above: 400.0");
    }

    @Test
    void whatAllRunsShareIsPrintedAsTheScriptFormatsIt() throws InterruptedException {
        String script = """
                print('large: ' + sum(halves > 0.7) + ' of ' + n + ', ' + (abs(d) < 1e-12))
                print('%2$6.2f|%1$-4s|%<s|%%|%3$,d' + n, 'x' + 1, mean(p) / mean(p * 4), n)
                print(toString(cbind(mean(halves), sum(score > 0.75) * 0), sep = ', '))
                """;
        assertThat(printed(0, script))
                .containsExactly("large: 400.0 of 1200, TRUE", "  0.25|x1  |x1|%|1,2001200", "0.500, 0.000\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = rbind(as.matrix(10 * sum(usd * usd)), as.matrix(sum(score > 0.7)))",
                "B = rbind(as.matrix(sum(usd ^ 3) * 100), as.matrix(sum(score > 0.7)))",
                "B = rbind(as.matrix(1e12), as.matrix(sign(d)))",
                "B = rbind(as.matrix(1e12), as.matrix(sign(d))) + 0 * sum(usd ^ 4)"
            })
    void aCountInAnOutputMustAgreeWhateverTheLargestSum(String script) {
        assertThatThrownBy(() -> printed(0, script)).hasMessageContaining("such as a count or a sign");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "print(d); print(toString(as.matrix(d))); print('%.3e', d); print(abs(d) < 1e-12)",
                "b = solve(t(D) %*% D, t(D) %*% y); r = y - D %*% b; print(toString(b)); print(mean(r));"
                        + " print('gradient: ' + max(abs(t(D) %*% r))); print(toString(t(D) %*% r))",
                "z = 3 * usd + 1; b = solve(t(D) %*% D, t(D) %*% z); print(toString(b)); print(sqrt(mean((z - D %*% b) ^ 2)))",
                "z = 3 * x + 1; E = cbind(one, x, p); B = solve(t(E) %*% E, t(E) %*% z); print(toString(B))",
                "S = scale(cbind(x, usd)); print(toString(colMeans(S), decimal = 20)); print(sum(usd - mean(usd)))",
                "c = usd * 1e4; print(sum(c ^ 2) - n * mean(c) ^ 2 - (n - 1) * var(c))",
                "print('above the mean: ' + sum(halves > mean(halves)) + ' of ' + n); print(floor(sum(halves)))",
                "print('approved: ' + sum(score > 0.75)); B = rbind(as.matrix(1e12), as.matrix(sum(score > 0.75)))",
                NEARLY_SINGULAR + "print(toString(b))",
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
    void noJobFailsForItsResidualsProgressAndDiagnostics(String script) throws InterruptedException {
        assertThat(printed(0, script)).isNotEmpty();
    }

    private static List<String> printed(int book, String script) throws InterruptedException {
        return new Scripts(consortium(book), OPENING + "B = mean(p)\n")
                .result(script, Scripts.STEPPED)
                .printed();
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
