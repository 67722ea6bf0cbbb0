package org.larkspur.spark.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.scan.ScanGauges;
import org.larkspur.spark.wire.GatewayCall;
import org.larkspur.spark.wire.ShardBounds;
import org.larkspur.spark.wire.WorkerIncarnation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers as last heard, and so where each shard goes. They stand in a ring: each holds its own shard and the one
 * before, so losing a worker moves no block, and a shard returns to its kept values for as long as nothing fails.
 */
final class WorkerRegistry {
    /** Spark takes two minutes to give a silent executor up. After this long no new task is meant for it. */
    static final Duration QUIET = Duration.ofSeconds(3);

    /** After this long a job that was meant for it, and that speculation has not saved, is run anew. */
    static final Duration LOST = Duration.ofSeconds(10);

    /**
     * When all the workers start anew, none gets a shard until all are ready, or for this long after the first was heard.
     * Shards would otherwise move as each one joined, and every move loses their kept values.
     */
    static final Duration BARRIER = Duration.ofSeconds(60);

    /** After Spark has given a batch up, unless a worker becomes ready meanwhile. Each try may take it seconds. */
    static final Duration REST = Duration.ofSeconds(60);

    private static final Logger LOG = LoggerFactory.getLogger(WorkerRegistry.class);

    private record Heard(GatewayCall.Heartbeat heartbeat, long atNanos) {}

    private final List<String> names;
    private final LongSupplier nanos;
    private final Map<String, Heard> heard = new HashMap<>();
    private final Set<String> rejected = new HashSet<>();
    private OptionalLong barrierSinceNanos = OptionalLong.empty();
    private OptionalLong restingSinceNanos = OptionalLong.empty();
    private long scannedBytes;
    private double passes;
    private long peakBytes;

    WorkerRegistry(List<String> names, LongSupplier nanos) {
        this.names = names;
        this.nanos = nanos;
    }

    int shards() {
        return names.size();
    }

    /** Returns the shards that the worker is to hold. */
    synchronized List<Shard> hear(GatewayCall.Heartbeat heartbeat) {
        String name = heartbeat.incarnation().worker();
        int index = names.indexOf(name);
        if (index < 0 || heartbeat.lanes() != Panel.LANES) {
            if (rejected.add(name)) {
                LOG.error(
                        "{} is not used: it is not among {}, or its vectors are narrower than this machine's",
                        name,
                        names);
            }
            return List.of();
        }
        boolean alone = answering().findAny().isEmpty();
        Heard before = heard.put(name, new Heard(heartbeat, nanos.getAsLong()));
        boolean same = before != null && before.heartbeat().incarnation().equals(heartbeat.incarnation());
        count(heartbeat.gauges(), same ? Optional.of(before.heartbeat().gauges()) : Optional.empty());
        if (heartbeat.ready() && !(same && before.heartbeat().ready())) {
            restingSinceNanos = OptionalLong.empty();
        }
        if (ready() == shards()) {
            barrierSinceNanos = OptionalLong.empty();
        } else if (alone && !same) {
            barrierSinceNanos = OptionalLong.of(nanos.getAsLong());
        }
        return Stream.of(index, Math.floorMod(index - 1, shards()))
                .distinct()
                .map(shard -> ShardBounds.reach(shard, shards()))
                .toList();
    }

    /** A new executor counts from zero. */
    private void count(ScanGauges now, Optional<ScanGauges> before) {
        scannedBytes += Math.max(
                0, now.scannedBytes() - before.map(ScanGauges::scannedBytes).orElse(0L));
        passes += Math.max(0, now.passes() - before.map(ScanGauges::passes).orElse(0.0)) / shards();
        peakBytes = Math.max(peakBytes, now.rowMemoryPeakBytes());
    }

    /** One location for each shard, or none if no worker answers or can store blocks, or they are still gathering, or rest. */
    synchronized List<Cluster.Location> locations() {
        if (isWithin(BARRIER, barrierSinceNanos) || isWithin(REST, restingSinceNanos)) {
            return List.of();
        }
        List<Cluster.Location> locations = new ArrayList<>();
        for (int shard = 0; shard < shards(); shard++) {
            List<WorkerIncarnation> choices = choicesFor(shard);
            if (choices.isEmpty()) {
                return List.of();
            }
            locations.add(new Cluster.Location(
                    choices.getFirst(), choices.stream().skip(1).findFirst()));
        }
        return locations;
    }

    /** They have failed a batch again and again, and would fail the next too. */
    synchronized void rest() {
        restingSinceNanos = OptionalLong.of(nanos.getAsLong());
    }

    private boolean isWithin(Duration span, OptionalLong sinceNanos) {
        return sinceNanos.isPresent() && nanos.getAsLong() - sinceNanos.getAsLong() < span.toNanos();
    }

    /** The shard's two holders come before the others, who would have to fetch it. Among either, the ready come first. */
    private List<WorkerIncarnation> choicesFor(int shard) {
        record Choice(int steps, GatewayCall.Heartbeat heartbeat) {}
        return IntStream.range(0, shards())
                .boxed()
                .flatMap(steps -> answering(names.get((shard + steps) % shards()))
                        .filter(heartbeat -> !heartbeat.failing())
                        .map(heartbeat -> new Choice(steps, heartbeat))
                        .stream())
                .sorted(Comparator.comparing((Choice choice) -> choice.steps() > 1)
                        .thenComparing(choice -> !choice.heartbeat().ready()))
                .map(choice -> choice.heartbeat().incarnation())
                .toList();
    }

    /** Whether a location's worker has long been silent. One that came back as a new executor is Spark's to retry. */
    synchronized boolean lostAny(List<Cluster.Location> locations) {
        return locations.stream()
                .anyMatch(location -> silentFor(LOST, heard.get(location.first().worker())));
    }

    synchronized int ready() {
        return (int) answering().filter(GatewayCall.Heartbeat::ready).count();
    }

    /** Each process has a budget of its own, so memory is that of the fullest. Work and speed add up. */
    synchronized ScanGauges including(ScanGauges own, int consumers) {
        List<ScanGauges> workers =
                answering().map(GatewayCall.Heartbeat::gauges).toList();
        List<ScanGauges> scanning = workers.isEmpty() ? List.of(own) : workers;
        return new ScanGauges(
                workers.stream().mapToLong(ScanGauges::rowMemoryBytes).reduce(own.rowMemoryBytes(), Math::max),
                Math.max(peakBytes, own.rowMemoryPeakBytes()),
                workers.stream()
                        .mapToLong(ScanGauges::rowMemoryBudgetBytes)
                        .reduce(own.rowMemoryBudgetBytes(), Math::max),
                own.spilledBytes()
                        + workers.stream().mapToLong(ScanGauges::spilledBytes).sum(),
                workers.stream().mapToLong(ScanGauges::intermediates).reduce(own.intermediates(), Math::max),
                own.scannedBytes() + scannedBytes,
                own.passes() + passes,
                own.consumers() + consumers,
                scanning.stream().mapToDouble(ScanGauges::scanBytesPerSecond).sum(),
                scanning.stream().mapToDouble(ScanGauges::flopsPerSecond).sum());
    }

    private Stream<GatewayCall.Heartbeat> answering() {
        return names.stream().flatMap(name -> answering(name).stream());
    }

    private Optional<GatewayCall.Heartbeat> answering(String name) {
        return Optional.ofNullable(heard.get(name))
                .filter(last -> !silentFor(QUIET, last))
                .map(Heard::heartbeat);
    }

    private boolean silentFor(Duration limit, Heard last) {
        return nanos.getAsLong() - last.atNanos() > limit.toNanos();
    }
}
