package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressWatchTest {
    private final ProgressWatch watch = new ProgressWatch();
    private boolean due;
    private long done;

    @Test
    void onlyWorkThatIsDueAndStandsStillIsAStall() {
        watch.expect("work", 3, () -> due, () -> done);
        for (int i = 0; i < 10; i++) {
            watch.check();
        }
        due = true;
        for (int i = 0; i < 10; i++) {
            done++;
            watch.check();
            watch.check();
            watch.check();
        }
        assertThat(watch.hasStalled()).isFalse();

        watch.check();
        assertThat(watch.hasStalled()).isTrue();
    }
}
