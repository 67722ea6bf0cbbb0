package org.larkspur.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.larkspur.coordinator.recovery.AttemptTimer.Phase;

class AttemptTimerTest {
    private long seconds;
    private final AttemptTimer timer = new AttemptTimer(() -> seconds * 1_000_000_000);

    @Test
    void everySecondIsCountedOnceHoweverOftenTheTimerIsRead() {
        seconds += 3;
        timer.begin(Phase.SCANNING, 2);
        seconds += 1;
        assertThat(timer.read(7)).isEqualTo(new TimeSpent(7, 3, 1, 0, 0, 0));
        seconds += 9;
        timer.begin(Phase.COMPUTING);
        seconds += 5;
        timer.begin(Phase.CHECKING, 2);
        seconds += 8;

        assertThat(timer.read(7)).isEqualTo(new TimeSpent(7, 3, 4, 8, 6, 5));
    }
}
