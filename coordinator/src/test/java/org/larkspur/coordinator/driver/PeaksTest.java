package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** Beside its peak, a cosine is 1 in one library and the next double in another. */
class PeaksTest {
    private final Random random = new Random(0);
    private final Scripts scripts = new Scripts(
            new MemoryConsortium().atLenders("X", table(1, (_, _) -> random.nextDouble())), "x = read('X')\n");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = cos(1e-8) - cos(0)",
                "B = 1 + sin(-pi / 2 + 1e-8)",
                "B = cos(2e-8 * mean(x)) == 1",
                "B = sum((cos(x * 1e-8) - cos(0)) / 1e-8)",
                "B = sum(1 - sin(pi / 2 + x * 1e-8))"
            })
    void aDistanceFromThePeakThatIsRoundedAwayIsRefused(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"B = cos(2 * pi) == 1", "B = sin(pi / 2) == 1", "B = mean(cos(pi * round(x)) ^ 2)"})
    void thePeakItselfIsExact(String script) throws InterruptedException {
        assertThat(scripts.run(script).get(0, 0)).isEqualTo(1);
    }
}
