package org.larkspur.spark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.site.memory.Shard;
import org.larkspur.spark.wire.ShardBounds;

class ShardBalancerTest {
    private long now;
    private boolean alone = true;
    private final ShardBalancer balance = new ShardBalancer(8, () -> now, _ -> alone);

    @Test
    void unevenMachinesEndTheirPassesTogether() {
        double[] speeds = {1, 1.3, 0.8, 1, 0.7, 1.2, 1.1, 0.9};
        assertThat(longestPass(speeds)).isGreaterThan(1.4);
        submit(speeds);
        assertThat(longestPass(speeds)).isLessThan(1.08);
    }

    @Test
    void aWorkerThatStandsInForItsNeighbourIsRelievedByTheOthers() {
        double[] speeds = {1, 1, 1, 0.5, 0.5, 1, 1, 1};
        submit(speeds);
        assertThat(longestPass(speeds)).isLessThan(1.4);
    }

    @Test
    void aSmallGainIsNotWorthANewCut() {
        submit(new double[] {1, 1.02, 0.98, 1, 1, 0.99, 1.01, 1});
        assertThat(balance.cut()).isEqualTo(ShardBounds.even(8));
    }

    @Test
    void noThirdCutIsMadeWhileValuesLieInTheFirst() {
        alone = false;
        submit(new double[] {1, 2, 1, 1, 1, 1, 1, 1});
        assertThat(balance.cut()).isEqualTo(ShardBounds.even(8));
    }

    @Test
    void anyCutGivesEachBlockToOneShardWhoseWorkerHoldsIt() {
        Random random = new Random(1);
        for (int trial = 0; trial < 500; trial++) {
            int shards = 1 + random.nextInt(20);
            long rows = 1L + random.nextInt(1 << (10 + trial % 20));
            ShardBounds cut =
                    ShardBounds.forSpeeds(random.doubles(shards, 0.01, 1).toArray());
            int next = 0;
            for (int index = 0; index < shards; index++) {
                Shard shard = cut.shard(index);
                Shard held = ShardBounds.reach(index, shards);
                assertThat(shard.firstBlock(rows)).isEqualTo(next);
                next = shard.endBlock(rows);
                assertThat(List.of(held.firstBlock(rows), shard.firstBlock(rows), next, held.endBlock(rows)))
                        .isSorted();
            }
            assertThat(next).isEqualTo(Shard.WHOLE.blocks(rows));
        }
    }

    private void submit(double[] speeds) {
        for (int pass = 0; pass < 20; pass++) {
            now += ShardBalancer.WATCH.toNanos();
            balance.timed(
                    balance.cut(),
                    Arrays.stream(seconds(speeds))
                            .mapToLong(s -> (long) (1e9 * s))
                            .toArray());
        }
    }

    private double longestPass(double[] speeds) {
        return Arrays.stream(seconds(speeds)).max().orElseThrow();
    }

    private double[] seconds(double[] speeds) {
        return IntStream.range(0, speeds.length)
                .mapToDouble(shard -> balance.cut().share(shard) / speeds[shard])
                .toArray();
    }
}
