package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class BuildQueueTest {
    @Test
    void buildsBeyondTheBudgetWaitAndTheMostWantedGoesFirst() throws InterruptedException {
        BuildQueue queue = new BuildQueue(10);
        List<String> order = new CopyOnWriteArrayList<>();
        List<Thread> builders = new ArrayList<>();

        queue.run(20, () -> 1, () -> {
            for (var build : List.of(Map.entry("lone", 1), Map.entry("popular", 5), Map.entry("late", 1))) {
                builders.add(Thread.startVirtualThread(
                        () -> queue.run(6, build::getValue, () -> order.add(build.getKey()))));
                while (queue.waiting() < builders.size()) {
                    Thread.onSpinWait();
                }
            }
            return order.add("oversized");
        });
        for (Thread builder : builders) {
            builder.join();
        }

        assertThat(order).containsExactly("oversized", "popular", "lone", "late");
    }
}
