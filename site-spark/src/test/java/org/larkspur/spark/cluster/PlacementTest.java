package org.larkspur.spark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.SparkConf;
import org.apache.spark.scheduler.ExecutorCacheTaskLocation;
import org.apache.spark.scheduler.HostTaskLocation;
import org.apache.spark.scheduler.TaskLocation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.site.WorkersConfig;
import org.larkspur.spark.gateway.Cluster.Location;
import org.larkspur.spark.wire.WorkerIncarnation;
import scala.jdk.javaapi.CollectionConverters;

/** A task that strays still gives the right answer, but fetches a whole shard first ({@code journal/0114}). */
class PlacementTest {
    private static final List<WorkerIncarnation> RING = IntStream.range(0, 8)
            .mapToObj(i -> new WorkerIncarnation("worker-" + i, String.valueOf(10 + i), "host-" + i))
            .toList();
    private static final List<Location> SEATS = IntStream.range(0, RING.size())
            .mapToObj(i -> new Location(RING.get(i), Optional.of(RING.get((i + 1) % RING.size()))))
            .toList();

    @Test
    void sparkReadsASeatAsItsExecutorAndThenItsStandbysHost() {
        assertThat(CollectionConverters.asJava(SparkDriver.locations(SEATS.get(7))))
                .map(location -> TaskLocation.apply(location))
                .containsExactly(new ExecutorCacheTaskLocation("host-7", "17"), new HostTaskLocation("host-0"));
    }

    @Test
    void onlyAShardsHoldersTakeItsTaskUntilTheFifthAttempt() {
        for (int shard = 0; shard < SEATS.size(); shard++) {
            for (int attempt = 0; attempt < 4; attempt++) {
                assertThat(takers(shard, attempt))
                        .containsExactlyInAnyOrder(RING.get(shard), RING.get((shard + 1) % RING.size()));
            }
            assertThat(takers(shard, 4)).isEqualTo(RING);
        }
    }

    @Test
    void sparkWaitsForAHolderAndTriesOftenEnoughToReachTheLastResort(@TempDir Path root) throws IOException {
        Path secret = Files.writeString(root.resolve("secret"), "known to this test alone");
        List<WorkersConfig.Worker> workers = List.of(new WorkersConfig.Worker("worker-0", "host-0", root));
        SparkConf conf = SparkSettings.of(
                        new WorkersConfig(secret, "gateway", "master", 7077, "127.0.0.1", workers, 1 << 20, 1, root))
                .driver();

        assertThat(conf.getTimeAsMs("spark.locality.wait")).isPositive();
        assertThat(takers(0, Integer.parseInt(conf.get("spark.task.maxFailures")) - 1))
                .isEqualTo(RING);
    }

    private static List<WorkerIncarnation> takers(int shard, int attempt) {
        ShardTask task = new ShardTask(SEATS);
        return RING.stream()
                .filter(incarnation -> task.mayRun(incarnation.worker(), shard, attempt))
                .toList();
    }
}
