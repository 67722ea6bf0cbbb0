package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;

/**
 * A descent that goes on until its loss no longer falls. The loss is flat to the last bit while the coefficient still
 * moves in its eighth digit. So runs that stop in the same iteration agree perfectly, and rounding picks the iteration.
 */
class NoisyTestsTest {
    private static final int SAMPLES = 10;
    private static final RunOptions AS_WRITTEN = new RunOptions(1e-9, Map.of("gram", "scan"));

    @ParameterizedTest
    @ValueSource(strings = {"old - loss > 0", "loss < old", "abs(old - loss) > 2e-16 * loss", "loss != old"})
    void aResultIsReturnedOnlyIfThePooledRunAgrees(String test) throws InterruptedException {
        String script = descent(test);
        List<Double> errors = new ArrayList<>();
        for (int seed = 0; seed < SAMPLES; seed++) {
            Scripts scripts = on(seed);
            try {
                errors.add(RelativeError.of(scripts.pooled(script), scripts.run(script, AS_WRITTEN)));
            } catch (LarkspurException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
            }
        }
        assertThat(errors).allMatch(error -> error < 1e-9);
    }

    @Test
    void aGoalWellAboveTheNoiseIsMet() throws InterruptedException {
        for (int seed = 0; seed < SAMPLES; seed++) {
            on(seed).assertRight(descent("old - loss > 1e-10 * loss"));
        }
    }

    private static String descent(String test) {
        return """
                B = 0; old = 1e9; loss = 1e8; i = 0
                while (i < 50 & TEST) { i = i + 1; old = loss; loss = mean(cosh(x - B)); B = B + 0.4 * mean(sinh(x - B)) }
                """.replace("TEST", test);
    }

    private static Scripts on(int seed) {
        Random random = new Random(seed);
        Matrix x = table(1, (_, _) -> 0.2 + 0.5 * random.nextGaussian());
        return new Scripts(new MemoryConsortium().atLenders("x", x), "x = read('x')\n");
    }
}
