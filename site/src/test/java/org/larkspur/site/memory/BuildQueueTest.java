package org.larkspur.site.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.id.AnalystId;

class BuildQueueTest {
    private final BuildQueue queue = new BuildQueue(Quota.of(10));
    private final List<String> order = new CopyOnWriteArrayList<>();
    private final List<Thread> builders = new ArrayList<>();

    @Test
    void theMostWantedGoesFirstAndNoAnalystTakesEveryTurn() throws InterruptedException {
        queue.run(new AnalystId("ann"), 20, () -> 1, () -> {
            enqueue("bob", "bob's first", 1);
            enqueue("bob", "bob's second", 1);
            enqueue("cat", "popular", 5);
            enqueue("dan", "dan's", 1);
            return order.add("oversized");
        });
        for (Thread builder : builders) {
            builder.join();
        }

        assertThat(order).containsExactly("oversized", "popular", "bob's first", "dan's", "bob's second");
    }

    @Test
    void aBuildThatNobodyWaitsForIsDropped() {
        assertThatThrownBy(() -> queue.run(new AnalystId("ann"), 10, () -> 0, () -> order.add("unwanted")))
                .isInstanceOf(CancellationException.class);
        queue.run(new AnalystId("ann"), 10, () -> 1, () -> order.add("wanted"));

        assertThat(order).containsExactly("wanted");
    }

    private void enqueue(String analyst, String name, int jobs) {
        builders.add(Thread.startVirtualThread(
                () -> queue.run(new AnalystId(analyst), 6, () -> jobs, () -> order.add(name))));
        while (queue.waiting() < builders.size()) {
            Thread.onSpinWait();
        }
    }
}
