package org.larkspur.site.warmup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.codec.WorkEncoder;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.gateway.DryLink;
import org.larkspur.site.store.ScratchTable;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Vector code is a hundred times slower until it is compiled, and a site's first jobs may all come at once. This runs
 * bursts of made-up jobs through an evaluator of its own, so the site's caches, log and metrics see nothing. It stands
 * still while there are real jobs, which warm the same code and have a better use for the cores.
 */
public final class SiteWarmUp {
    private static final int THREADS = 2;
    private static final int JOBS = 36;
    private static final long MEMORY_BYTES = 1 << 20;
    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final SiteId SITE = new SiteId("nobody");
    private static final DatasetName FEATURES = new DatasetName("features");
    private static final DatasetName LABELS = new DatasetName("labels");
    private static final Logger LOG = LoggerFactory.getLogger(SiteWarmUp.class);

    /** Each burst has a version of its own, so that nothing comes from a cache. */
    record Plan(int bursts, int iterations, int rows, int cols, boolean compressible) {}

    /**
     * The first is for the loops over rows. The second is for what runs once a step, which takes thousands of them. The third
     * is for the decoders of compressed columns.
     */
    static final List<Plan> PLANS = List.of(
            new Plan(6, 8, 3 * Table.BLOCK_ROWS - 100, 5 * SyntheticRows.RUN, false),
            new Plan(3, 60, Table.BLOCK_ROWS - 100, SyntheticRows.RUN, false),
            new Plan(1, 8, 3 * Table.BLOCK_ROWS - 100, 5 * SyntheticRows.RUN, true));

    private final DryLink link;
    private final Path folder;
    private final BooleanSupplier busy;
    private int versions;

    SiteWarmUp(Evaluator evaluator, Path folder, BooleanSupplier busy) {
        this.folder = folder;
        this.link = new DryLink(evaluator);
        this.busy = busy;
    }

    /** Takes some processor seconds, most of them the compiler's. */
    public static void run(Path spillFolder, BooleanSupplier busy) {
        try (Evaluator evaluator = new Evaluator(THREADS, MEMORY_BYTES, spillFolder)) {
            SiteWarmUp warmUp = new SiteWarmUp(evaluator, spillFolder, busy);
            for (Plan plan : PLANS) {
                warmUp.follow(plan, _ -> {});
            }
        } catch (IOException e) {
            LOG.info("Warming up stopped early, which costs only time: {}", e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    void follow(Plan plan, Consumer<Verdict> verdicts) throws IOException, InterruptedException {
        // Of the store's own classes: code that was compiled for others would be thrown away at the first job.
        try (ScratchTable x = new ScratchTable(
                        FEATURES, new SyntheticRows(plan.rows(), plan.cols(), plan.compressible()), folder);
                ScratchTable y = new ScratchTable(LABELS, new SyntheticRows(plan.rows(), 1, true), folder)) {
            for (int burst = 0; burst < plan.bursts(); burst++) {
                DataVersion version = new DataVersion("v" + versions++);
                burst(plan, new Snapshot(version, Map.of(FEATURES, x.table(), LABELS, y.table())), verdicts);
            }
        }
    }

    private void burst(Plan plan, Snapshot snapshot, Consumer<Verdict> verdicts) throws InterruptedException {
        RowExpr x = RowExpr.source(FEATURES, plan.cols());
        RowExpr y = RowExpr.source(LABELS, 1);
        List<Caller> callers = IntStream.range(0, JOBS)
                .mapToObj(number -> new Caller(number, new SyntheticJob(number, x, y)))
                .toList();
        for (int step = 0; step <= plan.iterations(); step++) {
            while (busy.getAsBoolean()) {
                Thread.sleep(PAUSE);
            }
            // Short stacks have kernels of their own.
            int count = step % 4 == 3 ? 1 + (versions + step / 4) % 7 : JOBS;
            round(callers.subList(0, count), snapshot, step).forEach(verdicts);
        }
    }

    private List<Verdict> round(List<Caller> callers, Snapshot snapshot, int step) {
        List<CompletableFuture<List<Verdict>>> replies = new ArrayList<>();
        for (Caller caller : callers) {
            Work work = new Work(step == 0 ? caller.job.opening() : caller.job.iteration(), Set.of());
            replies.add(link.step(
                    new Stamp(caller.attempt, step, 1),
                    snapshot,
                    caller.encoder.encode(Map.of(SITE, work)).get(SITE)));
        }
        return replies.stream().flatMap(reply -> reply.join().stream()).toList();
    }

    private record Caller(AttemptId attempt, SyntheticJob job, WorkEncoder encoder) {
        Caller(int number, SyntheticJob job) {
            this(new AttemptId(new JobId("job-" + number), 1), job, new WorkEncoder());
        }
    }
}
