package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.store.ScrubPace.MOST_OWED;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScrubPaceTest {
    private final ScrubPace pace = new ScrubPace();

    @Test
    void makesWayForABoundedTimeAndThenCatchesUp() {
        assertThat(periodsChecked(false, 3)).containsOnly(1L);
        assertThat(periodsChecked(true, MOST_OWED)).containsOnly(0L);
        assertThat(periodsChecked(true, 1000)).containsOnly(1L);
        assertThat(periodsChecked(false, MOST_OWED)).containsOnly(2L);
        assertThat(periodsChecked(false, 3)).containsOnly(1L);
    }

    private List<Long> periodsChecked(boolean busy, int calls) {
        return Stream.generate(() -> pace.nextBytes(busy) / ScrubPace.BYTES_PER_PERIOD)
                .limit(calls)
                .toList();
    }
}
