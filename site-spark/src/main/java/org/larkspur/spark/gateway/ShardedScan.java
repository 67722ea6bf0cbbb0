package org.larkspur.spark.gateway;

import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scan.PassResult;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.scan.ScanGauges;
import org.larkspur.site.scan.Shardable;
import org.larkspur.site.scan.WorkerGauges;
import org.larkspur.site.scheduler.ServiceLevel;
import org.larkspur.site.scheduler.SharingPolicy;
import org.larkspur.site.store.SiteStore;
import org.larkspur.spark.wire.CancellableWait;
import org.larkspur.spark.wire.GatewayEndpoint;
import org.larkspur.spark.wire.ObjectCodec;
import org.larkspur.spark.wire.PassRequest;
import org.larkspur.spark.wire.ShardOutcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's scan on its workers. A pass is one task for each shard, and its consumer absorbs exactly one report from each, so
 * no block counts twice however often a task was run. Whatever the workers cannot do, the gateway's own scan does: that
 * costs time, and never an answer.
 */
public final class ShardedScan implements Scan {
    private static final Logger LOG = LoggerFactory.getLogger(ShardedScan.class);
    private static final int MOST_JOBS_PER_BATCH = 3;

    private static final int MOST_CONSUMERS_IN_BATCH = 512;
    private static final long MOST_FLOPS_BATCHED = 1 << 17;
    private static final Duration FIRST_GAP = Duration.ofMillis(3);
    private static final long BYTES_PER_SHARD = 32L << 20;

    /** The evidence that a shard sends back for a stacked sum is about three times its accumulator. */
    private static final long STACKED_BYTES_PER_SHARD = BYTES_PER_SHARD / 4;

    private final Scan own;
    private final WorkerRegistry registry;
    private final RemoteAttempts registrations = new RemoteAttempts();
    private final ShardBalancer balance;
    private final BlockServer blockServer;
    private final Cluster cluster;

    /** A Spark job ends with its last consumer, so only consumers of one level share one. */
    private final Map<ServiceLevel, BatchDispatcher> dispatchers = new EnumMap<>(ServiceLevel.class);

    /** For a consumer that may leave early, or is so heavy that it may wait for memory. */
    private final BatchDispatcher singly = new BatchDispatcher(1, Duration.ZERO, BYTES_PER_SHARD, this::runBatch);

    private final SharingPolicy<KeptValues> policy = new SharingPolicy<>(System::nanoTime, KeptValues::closed);
    private final AtomicLong passesAtWorkers = new AtomicLong();
    private final AtomicLong passesInGateway = new AtomicLong();
    private volatile boolean closed;

    /**
     * @param workers their names, one for each shard
     * @param cluster given what answers the workers' calls
     */
    public ShardedScan(
            SiteStore store,
            Scan own,
            List<String> workers,
            Function<GatewayEndpoint, Cluster> cluster,
            LongSupplier nanos) {
        this.own = own;
        this.registry = new WorkerRegistry(workers, nanos);
        this.balance = new ShardBalancer(workers.size(), nanos, registrations::keepOnlyIn);
        this.blockServer = new BlockServer(store, registry, registrations);
        for (ServiceLevel level : ServiceLevel.values()) {
            // Descents that run ahead are wide, and one whole path fills a batch (journal/1900).
            long bytes = level == ServiceLevel.WIDE ? BYTES_PER_SHARD : STACKED_BYTES_PER_SHARD;
            dispatchers.put(level, new BatchDispatcher(MOST_CONSUMERS_IN_BATCH, FIRST_GAP, bytes, this::runBatch));
        }
        this.cluster = cluster.apply(blockServer);
    }

    @Override
    public CompletableFuture<PassResult> submit(Request request, Cohort cohort, ScanConsumer consumer) {
        if (!(consumer instanceof Shardable<?> shardable)) {
            return submitInGateway(request, cohort, consumer);
        }
        CompletableFuture<PassResult> done = new CompletableFuture<>();
        try {
            ServiceLevel level = charge(request, cohort, consumer);
            BatchDispatcher dispatcher =
                    shardable.brief() || consumer.flopsPerRow() > MOST_FLOPS_BATCHED ? singly : dispatchers.get(level);
            RemoteAttempts.Registration registration = registrations.admit(request.kept(), balance.cut());
            dispatcher.add(new WaitingConsumer<>(registration, request, cohort, shardable, done));
        } catch (RuntimeException | Error e) {
            done.completeExceptionally(e);
        }
        return done;
    }

    /** The gateway needs only the level. Each worker shares out its own threads. */
    private synchronized ServiceLevel charge(Request request, Cohort cohort, ScanConsumer consumer) {
        var place = policy.enter(request.chargedTo(), cohort.base(), consumer.flopsPerRow());
        policy.leave(place);
        return place.lane().level();
    }

    private Stream<BatchDispatcher> allDispatchers() {
        return Stream.concat(Stream.of(singly), dispatchers.values().stream());
    }

    @Override
    public boolean isSharded() {
        return true;
    }

    @Override
    public ScanGauges including(ScanGauges gauges) {
        return registry.including(
                gauges, allDispatchers().mapToInt(BatchDispatcher::consumers).sum());
    }

    @Override
    public WorkerGauges workerGauges() {
        return new WorkerGauges(
                cluster.isUp() ? registry.ready() : 0,
                passesAtWorkers.get(),
                passesInGateway.get(),
                blockServer.fetchedBytes());
    }

    /** The workers stand idle from their last block to their next, so what lies between is spread over the cores. */
    private void runBatch(List<WaitingConsumer<?>> batch) {
        List<ShardOutcome.Report> reports = reportsOrNone(batch);
        IntStream.range(0, batch.size())
                .parallel()
                .forEach(i -> complete(
                        batch.get(i),
                        reports.stream().map(report -> report.outcomes().get(i)).toList()));
    }

    private void complete(WaitingConsumer<?> waitingConsumer, List<ShardOutcome> outcomes) {
        if (closed || waitingConsumer.request().cancelled()) {
            waitingConsumer.done().completeExceptionally(new CancellationException());
        } else if (outcomes.isEmpty() || outcomes.contains(new ShardOutcome.Unfinished())) {
            waitingConsumer.follow(
                    submitInGateway(waitingConsumer.request(), waitingConsumer.cohort(), waitingConsumer.consumer()));
        } else {
            passesAtWorkers.incrementAndGet();
            time(waitingConsumer, outcomes);
            waitingConsumer.completeWith(outcomes);
        }
    }

    private void time(WaitingConsumer<?> waitingConsumer, List<ShardOutcome> outcomes) {
        long[] nanos = outcomes.stream()
                .filter(ShardOutcome.Found.class::isInstance)
                .mapToLong(outcome -> ((ShardOutcome.Found) outcome).nanos())
                .toArray();
        if (nanos.length == outcomes.size() && !waitingConsumer.consumer().brief()) {
            balance.timed(waitingConsumer.registration().cut(), nanos);
        }
    }

    /** Only the type and the place of a failure are logged, since its message might hold a value. */
    private List<ShardOutcome.Report> reportsOrNone(List<WaitingConsumer<?>> batch) {
        try {
            return reportsOn(batch);
        } catch (RuntimeException | Error e) {
            LOG.error(
                    "A batch could not be sent or read: {} at {}", e.getClass().getName(), List.of(e.getStackTrace()));
            return List.of();
        }
    }

    /** One report for each shard, or none. */
    private List<ShardOutcome.Report> reportsOn(List<WaitingConsumer<?>> batch) {
        byte[] payload = ObjectCodec.packTight(new PassRequest.Batch(
                Panel.LANES,
                batch.parallelStream().map(WaitingConsumer::passRequest).toList()));
        int givenUp = 0;
        for (int jobs = 0; jobs < MOST_JOBS_PER_BATCH && isWanted(batch) && cluster.isUp(); jobs++) {
            List<Cluster.Location> locations = registry.locations();
            if (locations.isEmpty()) {
                break;
            }
            CompletableFuture<List<byte[]>> job = cluster.run(payload, locations);
            Optional<List<byte[]>> results = await(job, batch, locations);
            if (results.isPresent()) {
                return read(results.get());
            }
            if (!job.isCancelled() && ++givenUp == MOST_JOBS_PER_BATCH) {
                registry.rest();
            }
        }
        return List.of();
    }

    private Optional<List<byte[]>> await(
            CompletableFuture<List<byte[]>> job, List<WaitingConsumer<?>> batch, List<Cluster.Location> locations) {
        if (!CancellableWait.keep(job, () -> isWanted(batch) && cluster.isUp() && !registry.lostAny(locations))) {
            job.cancel(false);
            return Optional.empty();
        } else if (job.isCompletedExceptionally()) {
            LOG.warn(
                    "Spark gave a job up: {}",
                    job.exceptionNow().toString().lines().findFirst().orElse(""));
            return Optional.empty();
        }
        return Optional.of(job.join());
    }

    private List<ShardOutcome.Report> read(List<byte[]> results) {
        List<ShardOutcome.Report> reports = results.parallelStream()
                .map(bytes -> ObjectCodec.unpackTight(bytes, ShardOutcome.Report.class))
                .toList();
        List<Integer> expected = IntStream.range(0, registry.shards()).boxed().toList();
        if (!reports.stream().map(ShardOutcome.Report::shard).toList().equals(expected)) {
            throw new IllegalStateException("the reports are not one for each shard");
        }
        return reports;
    }

    private boolean isWanted(List<WaitingConsumer<?>> batch) {
        return !closed
                && batch.stream()
                        .anyMatch(waitingConsumer -> !waitingConsumer.request().cancelled());
    }

    private CompletableFuture<PassResult> submitInGateway(Request request, Cohort cohort, ScanConsumer consumer) {
        passesInGateway.incrementAndGet();
        return own.submit(request, cohort, consumer);
    }

    @Override
    public void close() {
        closed = true;
        allDispatchers().forEach(BatchDispatcher::close);
        cluster.close();
        own.close();
    }
}
