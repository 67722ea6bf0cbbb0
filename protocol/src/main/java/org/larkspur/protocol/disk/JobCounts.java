package org.larkspur.protocol.disk;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.larkspur.algebra.id.JobId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small count for each of some thousands of jobs, in a file that outlives a crash. Not thread-safe. */
public final class JobCounts {
    private static final Logger LOG = LoggerFactory.getLogger(JobCounts.class);
    private static final int MOST_JOBS = 8192;

    private final Path file;
    private final SequencedMap<JobId, Integer> counts = new LinkedHashMap<>();

    public JobCounts(Path file) {
        this.file = file;
        if (Files.exists(file)) {
            try {
                for (String line : Files.readAllLines(file)) {
                    int space = line.indexOf(' ');
                    counts.put(new JobId(line.substring(space + 1)), Integer.parseInt(line, 0, space, 10));
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("{} is damaged, so some jobs that ended this node may be tried again", file);
            }
        }
    }

    public int of(JobId job) {
        return counts.getOrDefault(job, 0);
    }

    /** If there are too many jobs, the one that was counted longest ago is forgotten. */
    public void set(JobId job, int count) {
        counts.putLast(job, count);
        if (counts.size() > MOST_JOBS) {
            counts.pollFirstEntry();
        }
    }

    /** @return whether it had a count */
    public boolean clear(JobId job) {
        return counts.remove(job) != null;
    }

    public Set<JobId> jobs() {
        return Set.copyOf(counts.keySet());
    }

    /** A failure is only logged, since the node may be about to exit. A job's thread may be interrupted meanwhile. */
    public void save() {
        StringBuilder lines = new StringBuilder();
        counts.forEach(
                (job, count) -> lines.append(count).append(' ').append(job).append('\n'));
        try {
            Durable.write(file, lines.toString().getBytes(StandardCharsets.UTF_8));
        } catch (ClosedByInterruptException _) {
            var _ = Thread.interrupted();
            save();
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            LOG.warn("{} could not be written: {}", file, e.toString());
        }
    }
}
