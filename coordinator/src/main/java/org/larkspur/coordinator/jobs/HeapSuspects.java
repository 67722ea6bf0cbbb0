package org.larkspur.coordinator.jobs;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.id.JobId;
import org.larkspur.protocol.disk.JobCounts;

/**
 * Finds the job that fills the heap beyond what is counted for it. The error strikes any thread, so the job that meets it need not be
 * the cause. Each full heap counts against all the jobs that are running. Those with two run one at a time, and one with four is to blame.
 * So is one that meets the error alone. The counts are in a file, since the error may end the process.
 */
final class HeapSuspects {
    private static final int SUSPECTED = 2;
    private static final int BLAMED = 4;

    /** One run of a job's script, until it ends or is suspended. */
    private static final class Run {
        final JobMemory.Account account;
        final boolean beganAsSuspect;
        boolean alone;
        boolean hasSeenAFullHeap;

        Run(JobMemory.Account account, boolean beganAsSuspect, boolean alone) {
            this.account = account;
            this.beganAsSuspect = beganAsSuspect;
            this.alone = alone;
        }
    }

    private final JobCounts fullHeaps;
    private final Map<JobId, Run> running = new HashMap<>();
    private Set<JobId> lastCleared = Set.of();
    /** Let go of to write the file with. Null once the process's end is on record. */
    private byte[] reserve = new byte[1 << 20];

    HeapSuspects(Path markFolder) {
        fullHeaps = new JobCounts(markFolder.resolve("suspects"));
    }

    synchronized boolean isSuspect(JobId job) {
        return fullHeaps.of(job) >= SUSPECTED;
    }

    synchronized boolean isToBlame(JobId job) {
        return fullHeaps.of(job) >= BLAMED;
    }

    synchronized void begin(JobId job, JobMemory.Account account) {
        if (running.size() == 1) {
            running.values().forEach(other -> other.alone = false);
        }
        account.setSuspect(isSuspect(job));
        running.put(job, new Run(account, isSuspect(job), running.isEmpty()));
    }

    synchronized void end(JobId job) {
        running.remove(job);
    }

    /**
     * Ends the job's run. One full heap may strike many threads, so it counts only if the run began after the last one.
     *
     * @return whether the job is to blame
     */
    synchronized boolean metAFullHeap(JobId job) {
        Run run = running.get(job);
        if (run == null) {
            return false;
        }
        if (!run.hasSeenAFullHeap) {
            countAFullHeap();
        }
        if (run.alone) {
            blame(job);
        }
        fullHeaps.save();
        end(job);
        return isToBlame(job);
    }

    /** For a process that is about to exit. */
    synchronized void died(Throwable cause) {
        if (reserve != null && cause instanceof OutOfMemoryError) {
            reserve = null;
            countAFullHeap();
            fullHeaps.save();
        }
    }

    /** Jobs that have come since the suspects were found may be the cause too, and must not get one of those blamed. */
    private void countAFullHeap() {
        int least = running.values().stream().anyMatch(run -> run.beganAsSuspect) ? SUSPECTED : 1;
        running.forEach((job, run) -> {
            run.hasSeenAFullHeap = true;
            fullHeaps.set(job, Math.clamp(fullHeaps.of(job) + 1L, least, run.beganAsSuspect ? BLAMED : SUSPECTED));
            if (isSuspect(job)) {
                run.account.suspendAsSuspect();
            }
        });
        running.keySet().stream().filter(this::isToBlame).forEach(this::blame);
    }

    /** The others may run together again, unless this job shows that it was wrong to let them the last time. */
    private void blame(JobId job) {
        fullHeaps.set(job, BLAMED);
        if (!lastCleared.contains(job)) {
            lastCleared = fullHeaps.jobs();
            lastCleared.stream().filter(other -> !isToBlame(other)).forEach(fullHeaps::clear);
        }
    }
}
