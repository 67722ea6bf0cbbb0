package org.larkspur.site.gateway;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.larkspur.algebra.id.JobId;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs that had a step in hand when the site died for want of memory. Its coordinator sends such a step again, so a
 * job that the account of memory misjudges would kill the site at every start. Suspects run one at a time, until a step
 * of theirs ends. A site that is killed from outside suspects nobody.
 */
final class Suspects {
    private static final Logger LOG = LoggerFactory.getLogger(Suspects.class);

    static final int MOST_DEATHS = 3;
    private static final int MOST_JOBS = 8192;

    private final Path file;
    private final SequencedMap<JobId, Integer> deaths = new LinkedHashMap<>();
    private final Map<JobId, Integer> stepsInHand = new HashMap<>();
    /** Let go of to write the file with, when the heap is full. Null once the death is on record. */
    private byte[] reserve = new byte[1 << 20];

    Suspects(Path markFolder) throws IOException {
        file = Durable.createFolder(markFolder).resolve("suspects");
        if (Files.exists(file)) {
            try {
                for (String line : Files.readAllLines(file)) {
                    int space = line.indexOf(' ');
                    deaths.put(new JobId(line.substring(space + 1)), Integer.parseInt(line, 0, space, 10));
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("{} is damaged, so some jobs that killed the site may be tried again", file);
            }
        }
    }

    synchronized boolean isBarred(JobId job) {
        return deaths.getOrDefault(job, 0) >= MOST_DEATHS;
    }

    /** Whether it is a suspect, and another has a step in hand. */
    synchronized boolean mustWait(JobId job) {
        return deaths.containsKey(job)
                && stepsInHand.keySet().stream().anyMatch(other -> !other.equals(job) && deaths.containsKey(other));
    }

    synchronized void begin(JobId job) {
        stepsInHand.merge(job, 1, Integer::sum);
    }

    synchronized void end(JobId job) {
        stepsInHand.computeIfPresent(job, (_, steps) -> steps == 1 ? null : steps - 1);
    }

    /** A step of the job was evaluated in full. */
    synchronized void acquit(JobId job) {
        if (reserve != null && deaths.remove(job) != null) {
            save();
        }
    }

    /** Several threads may die of one shortage, which counts once. */
    synchronized void died(Throwable cause) {
        if (reserve != null && (cause instanceof OutOfMemoryError || cause instanceof StackOverflowError)) {
            reserve = null;
            stepsInHand.keySet().forEach(job -> deaths.putLast(job, deaths.getOrDefault(job, 0) + 1));
            while (deaths.size() > MOST_JOBS) {
                deaths.pollFirstEntry();
            }
            save();
        }
    }

    private void save() {
        StringBuilder lines = new StringBuilder();
        deaths.forEach(
                (job, count) -> lines.append(count).append(' ').append(job).append('\n'));
        try {
            Durable.write(file, lines.toString().getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.warn("{} could not be written: {}", file, e.toString());
        }
    }
}
