package org.larkspur.spark.worker;

import java.io.IOException;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.scan.SharedScan;
import org.larkspur.spark.wire.Call;
import org.larkspur.spark.wire.Desk;
import org.larkspur.spark.wire.Orders;
import org.larkspur.spark.wire.Outcome;
import org.larkspur.spark.wire.Parcels;
import org.larkspur.spark.wire.Post;
import org.larkspur.spark.wire.Ticket;
import org.larkspur.spark.wire.Vigil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the laps of whatever shards it is given. All tasks put their riders on the one shared scan, so a batch that comes
 * late boards the circle that is already turning. It judges nothing: sums and evidence go back as they are.
 */
public final class Station implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Station.class);
    private static final Duration PULSE = Duration.ofMillis(250);

    private final Post post;
    private final Desk gateway;
    private final Path spill;
    private final RowMemory memory;
    private final SharedScan scan;
    private final Copies copies;
    private final Map<Long, KeptValues> guests = new ConcurrentHashMap<>();
    private volatile Optional<Orders> orders = Optional.empty();
    private volatile boolean stocked;
    private volatile boolean warming;
    private volatile boolean closed;

    private interface Chore {
        void run() throws IOException;
    }

    public Station(Post post, Path stateDir, int threads, long memoryBytes, Desk gateway) {
        this.post = post;
        this.gateway = gateway;
        this.spill = stateDir.resolve("spill");
        this.memory = new RowMemory(memoryBytes, RowMemory.spillFor(memoryBytes), spill);
        this.scan = new SharedScan(threads, memory);
        this.copies = new Copies(stateDir.resolve("tables"), gateway);
    }

    public String name() {
        return post.worker();
    }

    /**
     * Runs that on a thread of its own. The worker is ready once it has ended, or once real laps have been taken: those
     * warm the same code, and on a busy site they would keep it from ever ending.
     *
     * @param exercise given whether there are real laps, for which it is to stand still
     */
    public void warmUp(Consumer<BooleanSupplier> exercise) {
        warming = true;
        Thread.ofPlatform().daemon().name("warm-up").start(() -> {
            try {
                exercise.accept(() -> scan.gauges(memory).riders() > 0);
            } finally {
                warming = false;
            }
        });
    }

    /** Calls {@link #pulse} and {@link #restock} from now on, on two threads: a restock may take hours. */
    public void keepInTouch() {
        Thread.ofPlatform().daemon().name("pulse").start(() -> repeat(this::pulse));
        Thread.ofPlatform().daemon().name("restock").start(() -> repeat(this::restock));
    }

    /** Tells the gateway how things stand, and frees the values of attempts that are over. */
    public void pulse() throws IOException {
        Call call = new Call.Pulse(
                post, stocked && !warming, Panel.LANES, scan.gauges(memory), Set.copyOf(guests.keySet()));
        Orders latest = Parcels.unpack(gateway.answer(Parcels.pack(call)), Orders.class);
        latest.departed().stream().map(guests::remove).filter(Objects::nonNull).forEach(KeptValues::close);
        orders = Optional.of(latest);
    }

    /** Brings the disk in line with the last orders. */
    public void restock() throws IOException {
        Optional<Orders> latest = orders;
        if (latest.isEmpty()) {
            return;
        }
        try {
            Files.createDirectories(spill);
            copies.keepOnly(latest.get().digests());
            for (Shard shard : latest.get().shards()) {
                copies.stock(latest.get().current(), shard, () -> closed);
            }
            stocked = true;
        } catch (IOException e) {
            stocked = false;
            throw e;
        }
    }

    /**
     * Takes a packed batch round one shard, and returns the packed report.
     *
     * @param abandoned whether the report is no longer wanted
     * @throws IOException if this worker cannot do it, but another might
     */
    public byte[] scan(int shard, byte[] parcel, BooleanSupplier abandoned) throws IOException {
        Ticket.Batch batch = Parcels.unpackTight(parcel, Ticket.Batch.class);
        if (batch.lanes() != Panel.LANES) {
            throw new IOException("this worker's vectors are narrower than the gateway's");
        }
        CompletableFuture<List<Outcome>> laps = ride(batch, shard, stockFor(batch, shard, abandoned), abandoned);
        warming = false;
        return reportOn(shard, laps);
    }

    private Map<DataVersion, List<TableCopy>> stockFor(Ticket.Batch batch, int index, BooleanSupplier abandoned)
            throws IOException {
        record Need(DataVersion version, Shard shard) {}
        List<Need> needs = batch.tickets().stream()
                .map(ticket -> new Need(ticket.version(), ticket.cut().shard(index)))
                .distinct()
                .toList();
        Map<DataVersion, List<TableCopy>> tables = new HashMap<>();
        for (Need need : needs) {
            List<TableCopy> stock = copies.stock(need.version(), need.shard(), abandoned);
            stock.forEach(table -> table.file().expectLapsOf(need.shard()));
            tables.put(need.version(), stock);
        }
        return tables;
    }

    /** Returns once the laps are over, well or badly. */
    private CompletableFuture<List<Outcome>> ride(
            Ticket.Batch batch, int shard, Map<DataVersion, List<TableCopy>> tables, BooleanSupplier abandoned) {
        List<Deputy> deputies = batch.tickets().parallelStream()
                .map(ticket -> new Deputy(
                        ticket,
                        ticket.cut().shard(shard),
                        tables.get(ticket.version()),
                        guests.computeIfAbsent(ticket.guest(), _ -> new KeptValues(memory))))
                .toList();
        if (abandoned.getAsBoolean()) {
            deputies.forEach(Deputy::abandon);
        }
        // All are made before any boards, so that they go round together.
        List<CompletableFuture<Outcome>> laps =
                deputies.stream().map(deputy -> deputy.ride(scan)).toList();
        CompletableFuture<Void> all = CompletableFuture.allOf(laps.toArray(CompletableFuture[]::new));
        if (!Vigil.keep(all, () -> !abandoned.getAsBoolean())) {
            deputies.forEach(Deputy::abandon);
            throw new CancellationException();
        }
        return all.thenApply(_ -> laps.stream().map(CompletableFuture::join).toList());
    }

    private static byte[] reportOn(int shard, CompletableFuture<List<Outcome>> laps) throws IOException {
        if (laps.isCompletedExceptionally()) {
            throw new IOException("a block could not be read", laps.exceptionNow());
        }
        return Parcels.packTight(new Outcome.Report(shard, laps.join()));
    }

    /** A failure is logged when it begins, and not four times a second. */
    private void repeat(Chore chore) {
        boolean failing = false;
        while (!closed) {
            try {
                chore.run();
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
            LockSupport.parkNanos(PULSE.toNanos());
        }
    }

    @Override
    public void close() {
        closed = true;
        scan.close();
        copies.close();
        guests.values().forEach(KeptValues::close);
    }
}
