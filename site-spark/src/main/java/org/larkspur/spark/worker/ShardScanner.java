package org.larkspur.spark.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.memory.SpillDisk;
import org.larkspur.site.scheduler.SharedScan;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.spark.wire.CancellableWait;
import org.larkspur.spark.wire.GatewayCall;
import org.larkspur.spark.wire.GatewayEndpoint;
import org.larkspur.spark.wire.ObjectCodec;
import org.larkspur.spark.wire.PassRequest;
import org.larkspur.spark.wire.ShardAssignment;
import org.larkspur.spark.wire.ShardOutcome;
import org.larkspur.spark.wire.WorkerIncarnation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the passes of whatever shards it is given. All tasks put their consumers on the one shared scan, so a batch that comes
 * late joins the pass that is under way. It judges nothing: sums and evidence go back as they are.
 */
public final class ShardScanner implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardScanner.class);
    private static final Duration HEARTBEAT = Duration.ofMillis(250);
    /** Far beyond what an overloaded disk takes for one block, since leaving costs the jobs their kept values. */
    private static final Duration STALL = Duration.ofSeconds(60);
    /** One may fail because the gateway has just let a version go. */
    private static final int REFILLS_BEFORE_FAILING = 3;

    private final WorkerIncarnation incarnation;
    private final GatewayEndpoint gateway;
    private final Path stateDir;
    private final Path spill;
    private final RowMemory memory;
    private final SharedScan scan;
    private final BlockCache copies;
    private final Map<Long, KeptValues> registrations = new ConcurrentHashMap<>();
    private volatile Optional<ShardAssignment> assignment = Optional.empty();
    private final AtomicBoolean confirmed = new AtomicBoolean();
    private final AtomicInteger failedRefills = new AtomicInteger();
    private volatile boolean prefetched;
    private volatile boolean warming;
    private volatile boolean closed;

    private interface Task {
        void run() throws IOException;
    }

    public ShardScanner(
            WorkerIncarnation incarnation, Path stateDir, int threads, long memoryBytes, GatewayEndpoint gateway) {
        this(incarnation, stateDir, threads, memoryBytes, gateway, new DiskWatch());
    }

    public ShardScanner(
            WorkerIncarnation incarnation,
            Path stateDir,
            int threads,
            long memoryBytes,
            GatewayEndpoint gateway,
            DiskWatch disk) {
        this.incarnation = incarnation;
        this.gateway = gateway;
        this.spill = CopyLease.spillIn(stateDir);
        this.stateDir = stateDir;
        this.memory = new RowMemory(memoryBytes, RowMemory.spillFor(memoryBytes), spill, SpillDisk.of(spill, 1), disk);
        this.scan = SharedScan.withoutPauses(threads, memory, System::nanoTime);
        this.copies = new BlockCache(CopyLease.tablesIn(stateDir), gateway, disk);
    }

    public String name() {
        return incarnation.worker();
    }

    /**
     * Runs that on a thread of its own. The worker is ready once it has ended, or once real passes have been taken: those
     * warm the same code, and on a busy site they would keep it from ever ending.
     *
     * @param exercise given whether there are real passes, for which it is to stand still
     */
    public void warmUp(Consumer<BooleanSupplier> exercise) {
        warming = true;
        Thread.ofPlatform().daemon().name("warm-up").start(() -> {
            try {
                exercise.accept(() -> scan.gauges(memory).consumers() > 0);
            } finally {
                warming = false;
            }
        });
    }

    /** Calls {@link #heartbeat}, {@link #dropOldCopies} and {@link #refill} from now on, each on a thread: a refill may take hours. */
    public void startHeartbeats() {
        FatalErrors.essential("heartbeat").start(() -> repeat(this::heartbeat));
        FatalErrors.essential("deletion of old copies").start(() -> repeat(this::dropOldCopies));
        FatalErrors.essential("refill").start(() -> repeat(this::refill));
    }

    /**
     * Tells the gateway how things stand, and frees the values of attempts that are over. A worker whose disk has
     * stalled says nothing, and so is left out like one that hangs.
     */
    public void heartbeat() throws IOException {
        if (memory.diskWatch().hasWaited(STALL)) {
            return;
        }
        GatewayCall call = new GatewayCall.Heartbeat(
                incarnation,
                prefetched && !warming,
                failedRefills.get() >= REFILLS_BEFORE_FAILING,
                Panel.LANES,
                scan.gauges(memory),
                Set.copyOf(registrations.keySet()));
        ShardAssignment latest = ObjectCodec.unpack(gateway.answer(ObjectCodec.pack(call)), ShardAssignment.class);
        latest.ended().stream()
                .map(registrations::remove)
                .filter(Objects::nonNull)
                .forEach(KeptValues::close);
        assignment = Optional.of(latest);
        confirmed.set(true);
    }

    /** Deletes what the gateway has not named in a new answer, and renews the {@link CopyLease} on the rest. */
    public void dropOldCopies() throws IOException {
        if (confirmed.getAndSet(false)) {
            copies.keepOnly(assignment.orElseThrow().digests());
            CopyLease.renew(stateDir);
        }
    }

    /** Fetches what the last orders name. */
    public void refill() throws IOException {
        Optional<ShardAssignment> latest = assignment;
        if (latest.isEmpty()) {
            return;
        }
        try {
            try (var _ = memory.diskWatch().begin()) {
                Files.createDirectories(spill);
            }
            for (Shard shard : latest.get().shards()) {
                copies.prefetch(latest.get().current(), shard, () -> closed);
            }
            prefetched = true;
            failedRefills.set(0);
        } catch (IOException | UncheckedIOException e) {
            failedRefills.updateAndGet(failed -> Math.min(failed + 1, REFILLS_BEFORE_FAILING));
            prefetched = false;
            throw e;
        }
    }

    /**
     * Scans one shard for a packed batch, and returns the packed report.
     *
     * @param abandoned whether the report is no longer wanted
     * @throws IOException if this worker cannot do it, but another might
     */
    public byte[] scan(int shard, byte[] payload, BooleanSupplier abandoned) throws IOException {
        PassRequest.Batch batch = ObjectCodec.unpackTight(payload, PassRequest.Batch.class);
        if (batch.lanes() != Panel.LANES) {
            throw new IOException("this worker's vectors are narrower than the gateway's");
        }
        CompletableFuture<List<ShardOutcome>> passes =
                submit(batch, shard, prefetchFor(batch, shard, abandoned), abandoned);
        warming = false;
        return reportOn(shard, passes);
    }

    private Map<DataVersion, List<TableCopy>> prefetchFor(PassRequest.Batch batch, int index, BooleanSupplier abandoned)
            throws IOException {
        record Need(DataVersion version, Shard shard) {}
        List<Need> needs = batch.passRequests().stream()
                .map(passRequest ->
                        new Need(passRequest.version(), passRequest.cut().shard(index)))
                .distinct()
                .toList();
        Map<DataVersion, List<TableCopy>> tables = new HashMap<>();
        for (Need need : needs) {
            List<TableCopy> prefetch = copies.prefetch(need.version(), need.shard(), abandoned);
            prefetch.forEach(table -> table.expectPassesOf(need.shard()));
            tables.put(need.version(), prefetch);
        }
        return tables;
    }

    /** Returns once the passes are over, well or badly. */
    private CompletableFuture<List<ShardOutcome>> submit(
            PassRequest.Batch batch, int shard, Map<DataVersion, List<TableCopy>> tables, BooleanSupplier abandoned) {
        List<ShardConsumer> shardConsumers = batch.passRequests().parallelStream()
                .map(passRequest -> new ShardConsumer(
                        passRequest,
                        passRequest.cut().shard(shard),
                        tables.get(passRequest.version()),
                        copies.keyHashes(
                                passRequest.version(), passRequest.cut().shard(shard)),
                        registrations.computeIfAbsent(passRequest.registration(), _ -> new KeptValues(memory))))
                .toList();
        if (abandoned.getAsBoolean()) {
            shardConsumers.forEach(ShardConsumer::abandon);
        }
        // All are made before any is submitted, so that they share one pass.
        List<CompletableFuture<ShardOutcome>> passes = shardConsumers.stream()
                .map(shardConsumer -> shardConsumer.submit(scan))
                .toList();
        CompletableFuture<Void> all = CompletableFuture.allOf(passes.toArray(CompletableFuture[]::new));
        if (!CancellableWait.keep(all, () -> !abandoned.getAsBoolean())) {
            shardConsumers.forEach(ShardConsumer::abandon);
            throw new CancellationException();
        }
        return all.thenApply(_ -> passes.stream().map(CompletableFuture::join).toList());
    }

    private static byte[] reportOn(int shard, CompletableFuture<List<ShardOutcome>> passes) throws IOException {
        if (passes.isCompletedExceptionally()) {
            throw new IOException("a block could not be read", passes.exceptionNow());
        }
        return ObjectCodec.packTight(new ShardOutcome.Report(shard, passes.join()));
    }

    /** A failure is logged when it begins, and not four times a second. */
    private void repeat(Task task) {
        boolean failing = false;
        while (!closed) {
            try {
                task.run();
                failing = false;
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                if (!failing) {
                    LOG.warn(
                            "The {} has failed, and will be tried again",
                            Thread.currentThread().getName(),
                            e);
                }
                failing = true;
            }
            LockSupport.parkNanos(HEARTBEAT.toNanos());
        }
    }

    @Override
    public void close() {
        closed = true;
        scan.close();
        copies.close();
        registrations.values().forEach(KeptValues::close);
    }
}
