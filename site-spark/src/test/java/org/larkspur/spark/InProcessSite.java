package org.larkspur.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;
import org.larkspur.spark.gateway.Cluster;
import org.larkspur.spark.gateway.ShardedScan;
import org.larkspur.spark.wire.GatewayEndpoint;
import org.larkspur.spark.wire.ObjectCodec;
import org.larkspur.spark.wire.ShardOutcome;
import org.larkspur.spark.wire.WorkerIncarnation;
import org.larkspur.spark.worker.ShardScanner;

/**
 * A site with its workers in one process, and beside it the same site without workers. In place of Spark it runs each
 * task at its first location, and after a failure at its second. Everything still travels as bytes.
 */
final class InProcessSite implements Cluster {
    private static final AnalystId ANALYST = new AnalystId("ada");
    private static final long MEMORY = 8 << 20;

    final SiteStore store;
    final Evaluator sharded;
    final Evaluator embedded;

    /** Whether each task also runs at its second location, as a speculative copy that finishes too. */
    volatile boolean speculating;

    /** Passes are said to take a second, and twenty on this shard. */
    volatile int slowShard = -1;

    /** In the last pass. */
    volatile long rowsInSlowShard;

    /** Completed once a job has been given to a paused worker. */
    final CompletableFuture<Void> stalled = new CompletableFuture<>();

    final AtomicInteger jobs = new AtomicInteger();

    private final Map<Integer, DiskWatch> disks = new ConcurrentHashMap<>();
    private final Path root;
    private final AtomicLong nanos = new AtomicLong();
    private final Map<String, ShardScanner> scanners = new ConcurrentHashMap<>();
    private final Set<String> paused = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private GatewayEndpoint endpoint;
    private int executors;

    InProcessSite(Path root, int workers) throws IOException {
        this.root = root;
        Secret secret = new Secret(Files.writeString(root.resolve("secret"), "known to this test alone"));
        store = SiteStore.open(
                new StoreSettings(
                        new SiteId("bank"),
                        root.resolve("store"),
                        root.resolve("marks"),
                        secret,
                        secret,
                        () -> 50,
                        Duration.ZERO),
                Map.of(Loans.NAME, new Loans(1)));
        List<String> names =
                IntStream.range(0, workers).mapToObj(InProcessSite::name).toList();
        embedded = new Evaluator(2, MEMORY, root.resolve("embedded"));
        sharded = new Evaluator(
                2,
                new RowMemory(MEMORY, RowMemory.spillFor(MEMORY), root.resolve("gateway")),
                own -> new ShardedScan(store, own, names, this::answeredBy, nanos::get));
        for (int worker = 0; worker < workers; worker++) {
            start(worker);
        }
    }

    private Cluster answeredBy(GatewayEndpoint gateway) {
        endpoint = gateway;
        return this;
    }

    private static String name(int worker) {
        return "worker-" + worker;
    }

    void start(int worker) throws IOException {
        WorkerIncarnation incarnation = new WorkerIncarnation(name(worker), String.valueOf(executors++), name(worker));
        scanners.put(
                name(worker),
                new ShardScanner(incarnation, root.resolve(name(worker)), 2, MEMORY, endpoint, diskOf(worker)));
        pass(Duration.ZERO);
    }

    DiskWatch diskOf(int worker) {
        return disks.computeIfAbsent(worker, _ -> new DiskWatch(nanos::get));
    }

    /** Every write to its copies fails from now on, as on a full disk. */
    void fillDiskOf(int worker) throws IOException {
        for (Path copy : copiesAt(worker)) {
            Files.delete(copy);
        }
        Path folder = root.resolve(name(worker)).resolve("tables");
        Files.delete(folder);
        Files.createFile(folder);
    }

    void makeRoomAt(int worker) throws IOException {
        Files.delete(root.resolve(name(worker)).resolve("tables"));
    }

    /** As {@link #pass}, where a refill may fail. */
    void refillOrFail() throws IOException {
        for (ShardScanner scanner : scanners.values()) {
            var _ = catchThrowable(scanner::refill);
            scanner.heartbeat();
        }
    }

    void warmUpForever(int worker) {
        scanners.get(name(worker)).warmUp(_ -> stopped.join());
    }

    void kill(int worker) {
        scanners.remove(name(worker)).close();
    }

    /** Its tasks never end, and it sends no heartbeat. */
    void pause(int worker) {
        paused.add(name(worker));
    }

    /** The clock moves on, and then every live worker is heard and brings its disk up to date. */
    void pass(Duration time) throws IOException {
        nanos.addAndGet(time.toNanos());
        for (Map.Entry<String, ShardScanner> worker : scanners.entrySet()) {
            if (!paused.contains(worker.getKey())) {
                worker.getValue().heartbeat();
                worker.getValue().dropOldCopies();
                worker.getValue().refill();
                worker.getValue().heartbeat();
            }
        }
    }

    List<Path> copiesAt(int worker) throws IOException {
        try (Stream<Path> files = Files.list(root.resolve(name(worker)).resolve("tables"))) {
            return files.toList();
        }
    }

    static AttemptId attempt(String job) {
        return new AttemptId(new JobId(job), 1);
    }

    CompletableFuture<Answer> start(Evaluator evaluator, String job, Fragment fragment, RowExpr... retained) {
        Work work = new Work(
                List.of(fragment), Stream.of(retained).map(RowExpr::lineage).collect(Collectors.toSet()));
        return evaluator
                .evaluate(attempt(job), ANALYST, store.current(), 50, work)
                .thenApply(verdicts -> verdicts.getFirst().answer());
    }

    /** The workers' answer, after checking that it is the embedded scan's. */
    Answer agreed(Fragment fragment) {
        Answer answer = start(sharded, "job", fragment).join();
        assertSame(answer, start(embedded, "job", fragment).join());
        return answer;
    }

    Answer agreed(RangeCheck check) {
        Work work = new Work(List.of(check.fragment()), Set.of(), List.of(check));
        List<Answer> answers = Stream.of(sharded, embedded)
                .map(evaluator -> evaluator.evaluate(attempt("job"), ANALYST, store.current(), 50, work))
                .map(verdicts -> verdicts.join().getFirst().answer())
                .toList();
        assertSame(answers.getFirst(), answers.getLast());
        return answers.getFirst();
    }

    static void assertSame(Answer actual, Answer expected) {
        if (expected instanceof Cells wanted && actual instanceof Cells given) {
            Matrix values = wanted.values();
            Matrix found = given.values();
            assertClose(found, values);
        } else if (expected instanceof MomentTable table && actual instanceof MomentTable found) {
            assertClose(found.leftPivot(), table.leftPivot());
            assertClose(found.cells(), table.cells());
        } else {
            assertThat(actual).isEqualTo(expected);
        }
    }

    /** A withheld cell is NaN, and must be withheld in both. */
    private static void assertClose(Matrix actual, Matrix expected) {
        assertThat(actual.values()).hasSameSizeAs(expected.values());
        for (int i = 0; i < expected.values().length; i++) {
            double cell = expected.values()[i];
            if (Double.isFinite(cell)) {
                assertThat(actual.values()[i]).as("cell %d", i).isCloseTo(cell, within(1e-10 * (1 + Math.abs(cell))));
            } else {
                assertThat(Double.valueOf(actual.values()[i])).as("cell %d", i).isEqualTo(Double.valueOf(cell));
            }
        }
    }

    @Override
    public boolean isUp() {
        return true;
    }

    @Override
    public CompletableFuture<List<byte[]>> run(byte[] batch, List<Location> locations) {
        jobs.incrementAndGet();
        if (locations.stream()
                .anyMatch(location -> paused.contains(location.first().worker()))) {
            stalled.complete(null);
            return new CompletableFuture<>();
        }
        return CompletableFuture.supplyAsync(
                () -> IntStream.range(0, locations.size())
                        .mapToObj(i -> retimed(run(batch, i, locations.get(i))))
                        .toList(),
                Thread::startVirtualThread);
    }

    private byte[] retimed(byte[] payload) {
        ShardOutcome.Report report = ObjectCodec.unpackTight(payload, ShardOutcome.Report.class);
        List<ShardOutcome> outcomes = new ArrayList<>(report.outcomes());
        boolean slow = report.shard() == slowShard;
        long pass = Duration.ofSeconds(slow ? 20 : 1).toNanos();
        for (int i = 0; i < outcomes.size(); i++) {
            if (outcomes.get(i) instanceof ShardOutcome.Found found) {
                outcomes.set(i, new ShardOutcome.Found(found.filterCounts(), found.findings(), pass));
                if (slow) {
                    rowsInSlowShard = found.filterCounts().rows();
                }
            }
        }
        return ObjectCodec.packTight(new ShardOutcome.Report(report.shard(), outcomes));
    }

    private byte[] run(byte[] batch, int shard, Location location) {
        Optional<byte[]> first = run(batch, shard, location.first());
        if (first.isPresent() && !speculating) {
            return first.get();
        }
        return location.second()
                .flatMap(standby -> run(batch, shard, standby))
                .or(() -> first)
                .orElseThrow();
    }

    private Optional<byte[]> run(byte[] batch, int shard, WorkerIncarnation incarnation) {
        try {
            ShardScanner scanner = scanners.get(incarnation.worker());
            return scanner == null ? Optional.empty() : Optional.of(scanner.scan(shard, batch, () -> false));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** The sharded scan closes its cluster. */
    @Override
    public void close() {
        scanners.values().forEach(ShardScanner::close);
    }

    void shutDown() {
        stopped.complete(null);
        sharded.close();
        embedded.close();
        store.close();
    }
}
