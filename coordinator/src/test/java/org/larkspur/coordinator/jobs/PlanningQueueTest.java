package org.larkspur.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.coordinator.jobs.PlanningQueue.Turn;

/** There are two threads, and one more for cheap scripts. */
class PlanningQueueTest {
    private static final String MEAN = "write(mean(read($X)), $M)";
    private static final String FIT = "b = b - g\n".repeat(200);

    private final AtomicLong nanos = new AtomicLong();
    private final PlanningQueue queue = new PlanningQueue(2, nanos::get);
    private int analysts;

    @Test
    void aMeanPassesABurstAndNeedsNoneOfItsThreads() {
        List<Turn> burst = IntStream.range(0, 1000).mapToObj(_ -> join(FIT)).toList();
        Turn mean = join(MEAN);
        Turn second = join(MEAN);

        assertThat(List.of(mean.hasBegun(), second.hasBegun())).containsExactly(true, false);
        burst.getFirst().close();
        assertThat(second.hasBegun()).isTrue();
        assertThat(burst).filteredOn(Turn::hasBegun).hasSize(2);
    }

    @Test
    void aShortScriptThatProvedDearWaitsAndIsPassedOnlyForAWhile() {
        try (Turn first = join(MEAN)) {
            first.took(Duration.ofSeconds(1).toNanos());
        }
        List<Turn> running = List.of(join(FIT), join(FIT));
        Turn dear = join(MEAN);
        Turn soon = join(FIT);
        nanos.addAndGet(Duration.ofMinutes(2).toNanos());
        Turn late = join(FIT);

        running.getFirst().close();
        assertThat(List.of(soon.hasBegun(), dear.hasBegun())).containsExactly(true, false);
        running.getLast().close();
        assertThat(List.of(dear.hasBegun(), late.hasBegun())).containsExactly(true, false);
    }

    @Test
    void aMeanWhoseFirstPlanningMetColdCodeStillPassesABurst() {
        try (Turn first = join(MEAN)) {
            first.took(Duration.ofMillis(300).toNanos());
        }
        IntStream.range(0, 4).forEach(_ -> join(FIT));
        assertThat(queue.hasBacklog()).isFalse();
        join(FIT);

        assertThat(queue.hasBacklog()).isTrue();
        assertThat(join(MEAN).hasBegun()).isTrue();
    }

    @Test
    void oneAnalystTakesHalfTheThreadsAndTheQueueHasALimit() {
        List<Turn> own = IntStream.range(1, PlanningQueue.MOST_WAITING)
                .mapToObj(_ -> queue.join(new AnalystId("ada"), MEAN))
                .toList();

        assertThat(own).filteredOn(Turn::hasBegun).hasSize(1);
        assertThat(join(FIT).hasBegun()).isTrue();
        assertThatThrownBy(() -> join(MEAN)).isInstanceOf(Overloaded.class);
        own.getLast().close();
        assertThat(join(MEAN).hasBegun()).isTrue();
    }

    private Turn join(String script) {
        return queue.join(new AnalystId("analyst-" + analysts++), script);
    }
}
