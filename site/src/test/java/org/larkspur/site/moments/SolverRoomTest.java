package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A solver is asked whether it is cancelled each time before it waits, and the tests act then. */
class SolverRoomTest {
    private final AtomicLong nanos = new AtomicLong();
    private final SolverRoom room = new SolverRoom(10, nanos::get);
    private final List<String> evicted = new ArrayList<>();
    private final SolverRoom.Tenant first = () -> evicted.add("first");
    private final SolverRoom.Tenant second = () -> evicted.add("second");
    private final SolverRoom.Tenant third = () -> evicted.add("third");

    @Test
    void aParkedTableTakesOnlyFreeRoomAndMakesWayAtOnce() {
        room.occupy(first, 5, () -> true);
        assertThat(room.tryPark(second, 5)).isTrue();
        assertThat(room.tryPark(third, 1)).isFalse();

        room.occupy(third, 5, () -> true);

        assertThat(evicted).containsExactly("second");
    }

    @Test
    void aSolverWaitsUntilAnotherEnds() {
        room.occupy(first, 6, () -> true);
        nanos.addAndGet(100 * SolverRoom.IDLE.toNanos());
        assertThatThrownBy(() -> room.occupy(second, 6, () -> true)).isInstanceOf(CancellationException.class);

        room.occupy(second, 6, () -> {
            room.leave(first);
            return false;
        });

        assertThat(evicted).isEmpty();
    }

    @Test
    void oneThatRestsKeepsItsRoomUntilItIsIdle() {
        room.occupy(first, 6, () -> true);
        room.rest(first);

        room.occupy(second, 6, () -> {
            assertThat(evicted).isEmpty();
            nanos.addAndGet(SolverRoom.IDLE.toNanos() / 2);
            return false;
        });

        assertThat(evicted).containsExactly("first");
        assertThat(nanos).hasValue(SolverRoom.IDLE.toNanos());
    }
}
