package org.larkspur.site.memory;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.AttemptId;

/**
 * Decides whose step goes ahead when a site has no room for all, so that nobody starves. Small steps have a line of their
 * own, and never wait behind large ones.
 */
public final class Admission {
    /** A gradient with its perturbed run's takes about a quarter of this. */
    private static final long LARGEST_SMALL_STEP = 1 << 20;

    /** A coordinator asks again every few seconds, unless it is gone. */
    private static final Duration PLACE_LAPSES = Duration.ofSeconds(30);

    /** An attempt that has had no step for so long probably waits for another site. */
    private static final Duration IDLE = Duration.ofSeconds(15);

    /**
     * What a step needs.
     *
     * @param workBytes of the heap, until its verdicts are there
     * @param valueBytes for all that its attempt keeps meanwhile, in memory or spilled
     * @param recalls whether it goes on from values that earlier steps kept
     * @param tables the bytes of each table of moments among its verdicts. Steps that ask for the same table hold one copy, which is
     *     paid for from when the first of them enters until the last has finished
     */
    public record Need(long workBytes, long valueBytes, boolean recalls, Map<Lineage, Long> tables) {}

    private record HeldTable(Waitlist payer, int steps) {}

    private final Waitlist smallSteps;
    private final Waitlist largeSteps;
    private final MemoryReservations reservations;
    private final Map<AttemptId, Integer> stepsUnderWay = new HashMap<>();
    private final Map<Lineage, HeldTable> tables = new HashMap<>();
    private final Map<AttemptId, Long> activeAt = new HashMap<>();
    private final Map<AttemptId, Long> turnedAwayAt = new HashMap<>();

    /** @param roomForValues the bytes that all kept values together may take at present */
    public Admission(WorkMemory memory, LongSupplier roomForValues) {
        smallSteps = new Waitlist(memory.steps);
        largeSteps = new Waitlist(memory.largeSteps);
        reservations = new MemoryReservations(roomForValues);
    }

    /** If it says no, the attempt has a place in line for as long as it keeps asking. */
    public synchronized boolean tryEnter(AttemptId attempt, Need need, long nanos) {
        if (need.valueBytes() == 0) {
            reservations.leave(attempt);
        }
        long bytes = need.workBytes()
                + need.tables().entrySet().stream()
                        .filter(table -> !tables.containsKey(table.getKey()))
                        .mapToLong(Map.Entry::getValue)
                        .sum();
        Waitlist line = lineFor(bytes);
        if (turnedAwayAt.remove(attempt) != null) {
            (line == smallSteps ? largeSteps : smallSteps).leave(attempt);
        }
        boolean enters =
                (need.valueBytes() == 0 || reservations.tryTake(attempt, need.valueBytes(), need.recalls(), nanos))
                        && line.tryTake(attempt, bytes);
        activeAt.put(attempt, nanos);
        if (enters) {
            stepsUnderWay.merge(attempt, 1, Integer::sum);
            line.handOver(need.workBytes(), lineFor(need.workBytes()));
            need.tables()
                    .keySet()
                    .forEach(name -> tables.merge(
                            name, new HeldTable(line, 1), (held, _) -> new HeldTable(held.payer, held.steps + 1)));
        } else {
            turnedAwayAt.put(attempt, nanos);
        }
        return enters;
    }

    /** Counts as asking again, and says whether {@link #tryEnter} would still find too little of the heap. */
    public synchronized boolean keepPlace(AttemptId attempt, long nanos) {
        turnedAwayAt.replace(attempt, nanos);
        return largeSteps.isShort(attempt);
    }

    /** The step has its verdicts. Its attempt keeps its reservation, unless it stays idle. */
    public synchronized void finish(AttemptId attempt, Need need) {
        stepsUnderWay.computeIfPresent(attempt, (_, steps) -> steps == 1 ? null : steps - 1);
        lineFor(need.workBytes()).giveBack(need.workBytes());
        need.tables().forEach((name, bytes) -> {
            HeldTable held = tables.remove(name);
            if (held.steps > 1) {
                tables.put(name, new HeldTable(held.payer, held.steps - 1));
            } else {
                held.payer.giveBack(bytes);
            }
        });
    }

    /** The attempt's values are gone, and it waits for nothing. */
    public synchronized void leave(AttemptId attempt) {
        turnedAwayAt.remove(attempt);
        reservations.leave(attempt);
        smallSteps.leave(attempt);
        largeSteps.leave(attempt);
    }

    public synchronized void tick(long nanos) {
        turnedAwayAt.keySet().stream()
                .filter(attempt -> nanos - turnedAwayAt.get(attempt) >= PLACE_LAPSES.toNanos())
                .toList()
                .forEach(this::leave);
        stepsUnderWay.keySet().forEach(attempt -> activeAt.put(attempt, nanos));
        activeAt.values().removeIf(at -> nanos - at >= IDLE.toNanos());
        reservations.reclaim(attempt -> !activeAt.containsKey(attempt));
        smallSteps.putAside();
        largeSteps.putAside();
    }

    private Waitlist lineFor(long bytes) {
        return bytes <= LARGEST_SMALL_STEP ? smallSteps : largeSteps;
    }
}
