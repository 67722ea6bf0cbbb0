package org.larkspur.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.Coordinators;

class StoppingTest {
    private static final int CALLERS = 8;

    @Test
    void aRequestThatMeetsAStopIsNeverToldOfABug(@TempDir Path folder) throws Exception {
        Set<Integer> statuses = ConcurrentHashMap.newKeySet();
        try (Coordinators cluster = new Coordinators(folder, 1);
                ExecutorService callers = Executors.newCachedThreadPool()) {
            Coordinators.Node node = cluster.leader();
            String id = node.ada().complete(1, 1);
            for (int stop = 0; stop < 10; stop++) {
                Semaphore answers = new Semaphore(0);
                List<Future<?>> calling = new ArrayList<>();
                for (int caller = 0; caller < CALLERS; caller++) {
                    calling.add(callers.submit(() -> {
                        try {
                            while (true) {
                                statuses.add(node.ada().get("/v1/jobs/" + id).status());
                                answers.release();
                            }
                        } catch (UncheckedIOException gone) {
                            answers.release(CALLERS);
                        }
                    }));
                }
                answers.acquire(CALLERS * CALLERS);
                node.stop();
                for (Future<?> caller : calling) {
                    caller.get();
                }
                node.start();
            }
        }
        assertThat(statuses).contains(200).isSubsetOf(200, 503);
    }
}
