package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DutyCycleTest {
    private static final long TENTH = Duration.ofMillis(100).toNanos();

    private final DutyCycle cycle = new DutyCycle(0);

    @Test
    void workNowAndThenNeverWaits() {
        for (long now = 0; now < 1000 * TENTH; now += 20 * TENTH) {
            for (long from = now; from < now + 3 * TENTH; from += TENTH) {
                assertThat(cycle.restBefore(from)).isZero();
                cycle.worked(from, from + TENTH);
            }
        }
    }

    @Test
    void endlessWorkGetsAFifthOfTheTime() {
        long now = 0;
        for (int turn = 0; turn < 200; turn++) {
            now += cycle.restBefore(now);
            cycle.worked(now, now + TENTH);
            now += TENTH;
        }
        assertThat(now).isBetween(980 * TENTH, 1000 * TENTH);
    }

    @Test
    void aPauseInTheMiddleOfWorkCostsASecond() {
        cycle.worked(0, 900 * TENTH);
        assertThat(cycle.restBefore(900 * TENTH)).isEqualTo(10 * TENTH);
    }
}
