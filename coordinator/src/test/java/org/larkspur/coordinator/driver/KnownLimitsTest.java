package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** What is certain to pass a limit is refused before a row is read, and nothing else is. */
class KnownLimitsTest {
    private static final String STEP = "B = B - t(X) %*% sin(X %*% B + 1) / 1e4";

    private final Random random = new Random(7);
    private final Scripts scripts = new Scripts(
            new MemoryConsortium().atLenders("X", table(4, (_, _) -> random.nextGaussian())),
            "X = read('X'); B = matrix(0, 4, 1)\n");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (i in 1:20100) { " + STEP + " }",
                "for (j in 1:201) { i = 0; while (i < 100) { " + STEP + "; i = i + 1 } }",
                "for (i in 1:30000) print(i)",
                "write(matrix(sum(X), 3000, 2000), 'one'); write(matrix(1, 3000, 1000), 'two')"
            })
    void isRefused(String script) {
        assertThatThrownBy(() -> admit(script))
                .isInstanceOfSatisfying(
                        LarkspurException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (i in 1:19900) { " + STEP + " }",
                "i = 0; while (i < 30000 & sum(B * B) < 1) { " + STEP + "; i = i + 1 }",
                "for (i in 1:20100) { B = B - t(X) %*% (X %*% B + 1) / 1e4 }",
                "write(matrix(sum(X), 3000, 2000), 'one'); write(matrix(1, 3000, 1000), 'one')"
            })
    void isAdmitted(String script) {
        assertThatCode(() -> admit(script)).doesNotThrowAnyException();
    }

    private void admit(String script) {
        new Driver(scripts.consortium()).explain(scripts.submission(script), RunOptions.DEFAULT);
    }
}
