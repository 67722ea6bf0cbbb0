package org.larkspur.site.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.larkspur.algebra.id.JobId;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.JobCounts;

/**
 * The jobs that had a step in hand when the site died for want of memory. Its coordinator sends such a step again, so a
 * job that the account of memory misjudges would kill the site at every start. Suspects run one at a time, until a step
 * of theirs ends. A site that is killed from outside suspects nobody.
 */
final class Suspects {

    static final int MOST_DEATHS = 3;

    private final JobCounts deaths;
    private final Map<JobId, Integer> stepsInHand = new HashMap<>();
    /** Let go of to write the file with, when the heap is full. Null once the death is on record. */
    private byte[] reserve = new byte[1 << 20];

    Suspects(Path markFolder) throws IOException {
        deaths = new JobCounts(Durable.createFolder(markFolder).resolve("suspects"));
    }

    synchronized boolean isBarred(JobId job) {
        return deaths.of(job) >= MOST_DEATHS;
    }

    /** Whether it is a suspect, and another has a step in hand. */
    synchronized boolean mustWait(JobId job) {
        return deaths.of(job) > 0
                && stepsInHand.keySet().stream().anyMatch(other -> !other.equals(job) && deaths.of(other) > 0);
    }

    synchronized void begin(JobId job) {
        stepsInHand.merge(job, 1, Integer::sum);
    }

    synchronized void end(JobId job) {
        stepsInHand.computeIfPresent(job, (_, steps) -> steps == 1 ? null : steps - 1);
    }

    /** A step of the job was evaluated in full. */
    synchronized void acquit(JobId job) {
        if (reserve != null && deaths.clear(job)) {
            deaths.save();
        }
    }

    /** Several threads may die of one shortage, which counts once. */
    synchronized void died(Throwable cause) {
        if (reserve != null && (cause instanceof OutOfMemoryError || cause instanceof StackOverflowError)) {
            reserve = null;
            stepsInHand.keySet().forEach(job -> deaths.set(job, deaths.of(job) + 1));
            deaths.save();
        }
    }
}
