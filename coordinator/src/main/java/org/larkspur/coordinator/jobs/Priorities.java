package org.larkspur.coordinator.jobs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.LedgerEntry;

/** The priorities that operators have set, kept as one value in the ledger. A job has its own, or else its analyst's, or else 0. */
public final class Priorities {
    public static final int HIGHEST = 9;
    private static final String KEY = "priorities";

    private record Stored(Map<String, Integer> analysts, Map<String, Integer> jobs) {}

    private final Ledger ledger;
    private final LeaderTerm leaderTerm;
    private volatile Stored stored;

    Priorities(Ledger ledger, LeaderTerm leaderTerm) {
        this.ledger = ledger;
        this.leaderTerm = leaderTerm;
        byte[] value = ledger.valuesWithPrefix(KEY).get(KEY);
        try {
            stored = value == null ? new Stored(Map.of(), Map.of()) : LedgerEntry.JSON.readValue(value, Stored.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int of(AnalystId analyst, JobId job) {
        Stored now = stored;
        return now.jobs.getOrDefault(job.name(), now.analysts.getOrDefault(analyst.name(), 0));
    }

    /** Those that are not 0, by name. */
    Map<String, Integer> ofAnalysts() {
        return Map.copyOf(stored.analysts);
    }

    synchronized void set(AnalystId analyst, int priority) throws IOException {
        Map<String, Integer> analysts = new HashMap<>(stored.analysts);
        analysts.compute(analyst.name(), (_, _) -> priority == 0 ? null : priority);
        store(new Stored(analysts, stored.jobs));
    }

    /** Also forgets the priorities of jobs that have ended. */
    synchronized void set(JobId job, int priority) throws IOException {
        Set<String> unfinished =
                ledger.unfinished().stream().map(any -> any.id().name()).collect(Collectors.toSet());
        Map<String, Integer> jobs = new HashMap<>(stored.jobs);
        jobs.put(job.name(), priority);
        jobs.keySet().retainAll(unfinished);
        store(new Stored(stored.analysts, jobs));
    }

    private void store(Stored next) throws IOException {
        leaderTerm.commit(new Command.Put(KEY, LedgerEntry.JSON.writeValueAsBytes(next)), Map.of());
        stored = next;
    }
}
