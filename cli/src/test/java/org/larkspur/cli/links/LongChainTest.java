package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.coordinator.driver.Driver;
import org.larkspur.coordinator.driver.JobResult;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.language.machine.Script;

/** A site restarts when the recipe of a carried value has grown beyond what one step may weigh. */
@Timeout(300)
class LongChainTest {
    private static final int ITERATIONS = 150;

    /** Each iteration adds a factor of 256 KiB, so that 128 of them fill a step. */
    private static final String SCRIPT = """
            X = read('loans')
            W = sin(X %%*%% cos(seq(1, 3) %%*%% t(seq(1, 2048))))
            F = cos(seq(1, 2048) %%*%% t(seq(1, 16))) / 2000
            V = 1 + W[, 1:16] / 2
            B = matrix(0, 1, 16)
            for (i in 1:%d) {
              V = sqrt(V * V + 0.1 + W %%*%% (F * cos(i + sum(B))) / 20)
              B = B / 2 + colSums(V) / 10000
            }
            write(B, 'B')
            """.formatted(ITERATIONS);

    @Test
    void theChainIsRebuiltInStagesThoughAnotherSiteRestartsMeanwhile(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            RecoveryLog log = new RecoveryLog();
            Submission submission = new Submission(new AnalystId("ada"), SCRIPT, new TreeMap<>());
            Driver driver = new Driver(world.hub());
            Future<JobResult> job =
                    world.begin(() -> driver.run(Questions.attempt("long"), submission, RunOptions.DEFAULT, log));

            int trips = ITERATIONS - 10;
            for (TestSite site : List.of(world.lender1, world.lender2)) {
                int due = trips;
                world.until(() -> job.isDone() || log.traffic().roundTrips() >= due);
                world.restart(site);
                world.advance(0.5);
                trips += 15;
            }

            Matrix result = world.finish(job).outputs().getFirst().value();
            assertThat(result.values()).containsExactly(pooled().values(), within(1e-12));
            assertThat(world.lender1.lines("forgotten")).isNotEmpty();
            assertThat(world.lender2.lines("forgotten")).isNotEmpty();
        }
    }

    @Test
    void aRebuildGoesOnUnderLeadersThatEachLastForOnlyAPartOfIt(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            AttemptId attempt = Questions.attempt("long");
            Submission submission = new Submission(new AnalystId("ada"), SCRIPT, new TreeMap<>());
            List<byte[]> pieces = new CopyOnWriteArrayList<>();
            List<Long> stored = new ArrayList<>();
            for (int leader = 0; leader <= 8 && stored.stream().distinct().count() < 2; leader++) {
                RecoveryLog log =
                        RecoveryLog.resuming(pieces.size(), pieces::get).orElseGet(RecoveryLog::new);
                log.storeIn(() -> log.takePiece(true).ifPresent(pieces::add));
                AtomicInteger repliesLeft = new AtomicInteger(leader == 0 ? 10 : 3);
                world.tamper = (site, message) ->
                        site.equals(world.lender1.id) && message.hasReply() && repliesLeft.decrementAndGet() < 0
                                ? List.of()
                                : List.of(message);
                Future<JobResult> job =
                        world.begin(() -> new Driver(world.hub()).run(attempt, submission, RunOptions.DEFAULT, log));
                world.until(() -> job.isDone() || repliesLeft.get() < 0);
                log.takePiece(true).ifPresent(pieces::add);
                stored.add(log.storedBytes());
                if (leader == 0) {
                    world.restart(world.lender1);
                }
                world.hub().lead(leader + 2, List.of(attempt));
                world.advance(1);
            }

            assertThat(stored).as("bytes of replies, after each leader").hasSizeGreaterThan(2);
            assertThat(stored.getLast()).isGreaterThan(stored.getFirst());
        }
    }

    private static Matrix pooled() {
        double[] cells = new double[2 * TestSite.ROWS * TestSite.COLS];
        Arrays.setAll(cells, i -> TestSite.cell(i / TestSite.COLS % TestSite.ROWS, i % TestSite.COLS, 0));
        return Script.compile(SCRIPT)
                .runPooled(Map.of(), _ -> new Matrix(2 * TestSite.ROWS, TestSite.COLS, cells))
                .outputs()
                .getFirst()
                .value();
    }
}
