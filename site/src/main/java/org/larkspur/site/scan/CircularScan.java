package org.larkspur.site.scan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.larkspur.site.memory.CohortName;

/**
 * The consumers of one {@link ServiceClass} on one set of rows, and the block that they will see next. Times are in
 * nanoseconds. It is guarded by the scan's lock.
 *
 * <p>It paces itself. At full speed it would read the whole table for the first few jobs that come back from a round
 * trip, and again for the next few. So it slows down in proportion to the jobs that are away, and those that follow share
 * the pass ({@code journal/0240}). A thread that fills a pause with another scan's block may come back late. It then skips
 * pauses until it has made that up, or a light pass would last as long as the heaviest ({@code journal/0380}).
 */
final class CircularScan {
    /** A job that ends, or stays away, wakes nobody. So a paused thread looks again after this long. */
    static final long LONGEST_PAUSE = Duration.ofMillis(20).toNanos();

    private static final int READS_PER_ABSENT_JOB = 3;

    /** A site at which most jobs are present is the slowest, or nearly. A loop pays for its pauses in every iteration. */
    private static final int MOST_READS_IF_WAITED_FOR = 6;

    private static final int TINY_TIME_PER_OTHERS_TIME = 8;

    /** More than the costliest block usually takes. Delays beyond this are not made up. */
    private static final long MOST_LATENESS = Duration.ofMillis(500).toNanos();

    /** Consumers share a pass while their footprints together are within this, or are little more than the newcomer's own. */
    private static final long MOST_BYTES_SHARED = 32L << 20;

    private final Name name;
    private final List<ScanTask> tasks = new ArrayList<>();
    private final LastTurn[] lastTurns;
    /** Of all the tasks. Null if one has left since it was worked out. */
    private BufferNeeds footprint;

    private int next;
    private long served;
    private int weight;

    /** @param urgent see {@link ServiceClass#isUrgent}. Such consumers have passes of their own */
    record Name(CohortName rows, ServiceClass service, boolean urgent) {}

    /**
     * One block, and a slot of every consumer that is to see it.
     *
     * @param lateness by how much other scans have put the thread behind this one's pace
     */
    record Turn(CircularScan circularScan, int block, List<ScanTask.Slot> slots, long lateness) {}

    /** @param read how much of its time the reading took */
    private record LastTurn(long began, long ended, long read, long lateness) {}

    /** @param served the time that it is taken to have had already */
    CircularScan(Name name, int threads, long served) {
        this.name = name;
        this.served = served;
        this.weight = name.service.weight(name.urgent);
        this.lastTurns = new LastTurn[threads];
    }

    Name name() {
        return name;
    }

    /** The time that all threads together have worked for it, over its weight. */
    long served() {
        return served;
    }

    /** Gives up the time that it left to others while it was paused, and returns what it is then taken to have had. */
    long catchUp(long virtualTime) {
        served = Math.max(served, virtualTime);
        return served;
    }

    /**
     * Tiny passes outweigh all the others together, however many those are. A fixed weight that did so in a burst would let
     * a stream of tiny jobs all but stop a lone long one.
     */
    void weighAgainst(List<CircularScan> all) {
        if (name.service == ServiceClass.TINY) {
            int others = all.stream()
                    .filter(other -> other.name.service != ServiceClass.TINY)
                    .mapToInt(other -> other.weight)
                    .sum();
            weight = Math.max(name.service.weight(name.urgent), TINY_TIME_PER_OTHERS_TIME * others);
        }
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    BufferNeeds footprint() {
        if (footprint == null) {
            footprint = new BufferNeeds();
            tasks.forEach(task -> footprint.addAll(task.footprint));
        }
        return footprint;
    }

    /** @param mostBytes the largest footprint that a thread can hold */
    boolean accepts(ScanTask task, long mostBytes) {
        if (!name.equals(task.circularScan)) {
            return false;
        }
        BufferNeeds together = new BufferNeeds();
        together.addAll(footprint());
        together.addAll(task.footprint);
        return together.bytes() <= Math.min(mostBytes, Math.max(MOST_BYTES_SHARED, task.footprint.bytes() * 5 / 4));
    }

    void add(ScanTask task) {
        footprint().addAll(task.footprint);
        tasks.add(task);
    }

    boolean hasFreeSlots() {
        for (ScanTask task : tasks) {
            if (!task.hasFreeSlot()) {
                return false;
            }
        }
        return true;
    }

    /**
     * Zero or less if the thread may take a block. A block is to take as long as reading it a few times for each absent
     * job, but less as the youngest consumer nears its end, since a newcomer would then share little with it.
     */
    long pauseLeft(int thread, int absentJobs, long now) {
        LastTurn last = lastTurns[thread];
        if (last == null) {
            return 0;
        }
        int mostReads = Math.min(READS_PER_ABSENT_JOB * absentJobs, name.service.mostReadsPerPass(name.urgent));
        if (absentJobs <= tasks.size()) {
            mostReads = Math.min(mostReads, MOST_READS_IF_WAITED_FOR);
        }
        double reads = mostReads * tasks.getLast().shareToGo();
        return Math.min(LONGEST_PAUSE, last.began - last.lateness + (long) (reads * last.read) - now);
    }

    void cancel() {
        tasks.forEach(task -> task.fail(new CancellationException()));
    }

    Turn nextTurn(int thread, int absentJobs, long now) {
        long lateness = lateness(thread, absentJobs, now);
        int blocks = tasks.getFirst().blocks();
        List<ScanTask.Slot> slots = new ArrayList<>(tasks.size());
        for (ScanTask task : tasks) {
            slots.add(task.takeSlot(thread));
        }
        int block = name.rows().shard().firstBlock(name.rows().rows()) + next;
        next = (next + 1) % blocks;
        if (tasks.removeIf(task -> !task.hasBlocksToGo())) {
            footprint = null;
        }
        return new Turn(this, block, slots, lateness);
    }

    /** Only time that the thread spent elsewhere counts. A pass that is slow by itself has nothing to make up. */
    private long lateness(int thread, int absentJobs, long now) {
        LastTurn last = lastTurns[thread];
        if (last == null) {
            return 0;
        }
        long elsewhere = last.lateness + now - last.ended;
        return Math.clamp(Math.min(elsewhere, -pauseLeft(thread, absentJobs, now)), 0, MOST_LATENESS);
    }

    /** The thread has worked on a turn between two times, and spent so long of that on reading. */
    void charge(Turn turn, int thread, long began, long ended, long read) {
        served += (ended - began) / weight;
        lastTurns[thread] = new LastTurn(began, ended, read, turn.lateness);
    }
}
