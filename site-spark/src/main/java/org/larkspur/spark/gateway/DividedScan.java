package org.larkspur.spark.gateway;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.scan.Divisible;
import org.larkspur.site.scan.Lap;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Rider;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.ScanGauges;
import org.larkspur.site.scan.Workforce;
import org.larkspur.site.store.SiteStore;
import org.larkspur.spark.wire.Desk;
import org.larkspur.spark.wire.Outcome;
import org.larkspur.spark.wire.Parcels;
import org.larkspur.spark.wire.Ticket;
import org.larkspur.spark.wire.Vigil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's scan on its workers. A lap is one task for each shard, and its rider absorbs exactly one report from each, so
 * no block counts twice however often a task was run. Whatever the workers cannot do, the gateway's own scan does: that
 * costs time, and never an answer.
 */
public final class DividedScan implements Scan {
    private static final Logger LOG = LoggerFactory.getLogger(DividedScan.class);
    private static final int MOST_JOBS_PER_BATCH = 3;

    private static final long LIGHT_FLOPS_PER_ROW = 1 << 14;
    private static final int MOST_RIDERS_IN_BATCH = 512;
    private static final Duration FIRST_GAP = Duration.ofMillis(3);
    private static final long BYTES_PER_SHARD = 32L << 20;

    private final Scan own;
    private final Roster roster;
    private final Guests guests = new Guests();
    private final Balance balance;
    private final Depot depot;
    private final Cluster cluster;

    /** A job ends with its last rider. So one that may wait to board, or may leave early, has a job to itself. */
    private final Departures together = new Departures(MOST_RIDERS_IN_BATCH, FIRST_GAP, BYTES_PER_SHARD, this::travel);

    private final Departures alone = new Departures(1, Duration.ZERO, BYTES_PER_SHARD, this::travel);
    private final AtomicLong lapsAtWorkers = new AtomicLong();
    private final AtomicLong lapsInGateway = new AtomicLong();
    private volatile boolean closed;

    /**
     * @param workers their names, one for each shard
     * @param cluster given what answers the workers' calls
     */
    public DividedScan(
            SiteStore store, Scan own, List<String> workers, Function<Desk, Cluster> cluster, LongSupplier nanos) {
        this.own = own;
        this.roster = new Roster(workers, nanos);
        this.balance = new Balance(workers.size(), nanos, guests::keepOnlyIn);
        this.depot = new Depot(store, roster, guests);
        this.cluster = cluster.apply(depot);
    }

    @Override
    public CompletableFuture<Lap> ride(Request request, Cohort cohort, Rider rider) {
        if (!(rider instanceof Divisible<?> divisible)) {
            return rideInGateway(request, cohort, rider);
        }
        CompletableFuture<Lap> done = new CompletableFuture<>();
        try {
            boolean light = !divisible.brief() && rider.flopsPerRow() <= LIGHT_FLOPS_PER_ROW;
            Guests.Guest guest = guests.admit(request.kept(), balance.cut());
            (light ? together : alone).add(new Passenger<>(guest, request, cohort, divisible, done));
        } catch (RuntimeException e) {
            done.completeExceptionally(e);
        }
        return done;
    }

    @Override
    public boolean divides() {
        return true;
    }

    @Override
    public ScanGauges including(ScanGauges gauges) {
        return roster.including(gauges, together.riders() + alone.riders());
    }

    @Override
    public Workforce workforce() {
        return new Workforce(
                cluster.isUp() ? roster.ready() : 0, lapsAtWorkers.get(), lapsInGateway.get(), depot.fetchedBytes());
    }

    /** The workers stand idle from their last block to their next, so what lies between is spread over the cores. */
    private void travel(List<Passenger<?>> batch) {
        List<Outcome.Report> reports = reportsOrNone(batch);
        IntStream.range(0, batch.size())
                .parallel()
                .forEach(i -> land(
                        batch.get(i),
                        reports.stream().map(report -> report.outcomes().get(i)).toList()));
    }

    private void land(Passenger<?> passenger, List<Outcome> outcomes) {
        if (closed || passenger.request().cancelled()) {
            passenger.done().completeExceptionally(new CancellationException());
        } else if (outcomes.isEmpty() || outcomes.contains(new Outcome.Unfinished())) {
            passenger.follow(rideInGateway(passenger.request(), passenger.cohort(), passenger.rider()));
        } else {
            lapsAtWorkers.incrementAndGet();
            time(passenger, outcomes);
            passenger.arrive(outcomes);
        }
    }

    private void time(Passenger<?> passenger, List<Outcome> outcomes) {
        long[] nanos = outcomes.stream()
                .filter(Outcome.Found.class::isInstance)
                .mapToLong(outcome -> ((Outcome.Found) outcome).nanos())
                .toArray();
        if (nanos.length == outcomes.size() && !passenger.rider().brief()) {
            balance.timed(passenger.guest().cut(), nanos);
        }
    }

    /** Only the type and the place of a failure are logged, since its message might hold a value. */
    private List<Outcome.Report> reportsOrNone(List<Passenger<?>> batch) {
        try {
            return reportsOn(batch);
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error(
                    "A batch could not be sent or read: {} at {}", e.getClass().getName(), List.of(e.getStackTrace()));
            return List.of();
        }
    }

    /** One report for each shard, or none. */
    private List<Outcome.Report> reportsOn(List<Passenger<?>> batch) {
        byte[] parcel = Parcels.packTight(new Ticket.Batch(
                Panel.LANES, batch.parallelStream().map(Passenger::ticket).toList()));
        for (int jobs = 0; jobs < MOST_JOBS_PER_BATCH && isWanted(batch) && cluster.isUp(); jobs++) {
            List<Cluster.Seat> seats = roster.seats();
            Optional<List<byte[]>> results =
                    seats.isEmpty() ? Optional.empty() : await(cluster.run(parcel, seats), batch, seats);
            if (results.isPresent()) {
                return read(results.get());
            }
        }
        return List.of();
    }

    private Optional<List<byte[]>> await(
            CompletableFuture<List<byte[]>> job, List<Passenger<?>> batch, List<Cluster.Seat> seats) {
        if (!Vigil.keep(job, () -> isWanted(batch) && cluster.isUp() && !roster.lostAny(seats))) {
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

    private List<Outcome.Report> read(List<byte[]> results) {
        List<Outcome.Report> reports = results.parallelStream()
                .map(bytes -> Parcels.unpackTight(bytes, Outcome.Report.class))
                .toList();
        List<Integer> expected = IntStream.range(0, roster.shards()).boxed().toList();
        if (!reports.stream().map(Outcome.Report::shard).toList().equals(expected)) {
            throw new IllegalStateException("the reports are not one for each shard");
        }
        return reports;
    }

    private boolean isWanted(List<Passenger<?>> batch) {
        return !closed
                && batch.stream().anyMatch(passenger -> !passenger.request().cancelled());
    }

    private CompletableFuture<Lap> rideInGateway(Request request, Cohort cohort, Rider rider) {
        lapsInGateway.incrementAndGet();
        return own.ride(request, cohort, rider);
    }

    @Override
    public void close() {
        closed = true;
        together.close();
        alone.close();
        cluster.close();
        own.close();
    }
}
