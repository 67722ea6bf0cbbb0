package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskWatchTest {
    private static final Duration LIMIT = Duration.ofSeconds(30);

    private final AtomicLong nanos = new AtomicLong();
    private final DiskWatch disk = new DiskWatch(nanos::get);

    @Test
    void theWaitBeginsAnewWhenTheOldestCallReturns() {
        DiskWatch.Call oldest = disk.begin();
        pass(1);
        try (var _ = disk.begin()) {
            pass(28);
            oldest.close();

            pass(29);
            assertThat(disk.hasWaited(LIMIT)).isFalse();
            pass(1);
            assertThat(disk.hasWaited(LIMIT)).isTrue();
        }
        assertThat(disk.hasWaited(LIMIT)).isFalse();
    }

    @Test
    void laterCallsThatReturnDoNotHideOneThatIsStuck() {
        try (var _ = disk.begin()) {
            for (int call = 0; call < 10; call++) {
                pass(1);
                try (var _ = disk.begin()) {
                    pass(2);
                }
            }

            assertThat(disk.hasWaited(LIMIT)).isTrue();
        }
    }

    private void pass(int seconds) {
        nanos.addAndGet(Duration.ofSeconds(seconds).toNanos());
    }
}
