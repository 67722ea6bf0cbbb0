package org.larkspur.coordinator.ledger;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.ledger.JobTable.Row;

/**
 * The jobs that have ended, in that order, and which of them the {@link Retention} lets go. Not thread-safe.
 *
 * <p>An analyst's share is as much as is still free. So one analyst can fill half of the space, and the next a quarter.
 */
final class EndedJobs {
    /** However little is free, each analyst has this part of the whole. */
    private static final int LEAST_SHARE = 256;

    private static final class Share {
        final Deque<Row> rows = new ArrayDeque<>();
        long bytes;
    }

    private final Retention retention;
    private final Consumer<Job> forgotten;
    private final LinkedHashMap<JobId, Row> rows = new LinkedHashMap<>();
    private final Map<AnalystId, Share> shares = new HashMap<>();
    private long bytes;

    EndedJobs(Retention retention, Consumer<Job> forgotten) {
        this.retention = retention;
        this.forgotten = forgotten;
    }

    /** Null if there is none. */
    Row get(JobId id) {
        return rows.get(id);
    }

    Stream<Row> stream() {
        return rows.values().stream();
    }

    int size() {
        return rows.size();
    }

    void add(Row row) {
        Share share = shares.computeIfAbsent(row.job().analyst(), _ -> new Share());
        rows.put(row.job().id(), row);
        share.rows.addLast(row);
        share.bytes += row.bytes();
        bytes += row.bytes();
    }

    /** To make way for a later row of the same job. */
    void remove(Row row) {
        Share share = shares.get(row.job().analyst());
        share.rows.removeLastOccurrence(row);
        rows.remove(row.job().id());
        share.bytes -= row.bytes();
        bytes -= row.bytes();
    }

    void expire(long clock) {
        while (!rows.isEmpty() && retention.hasExpired(oldest().endedOnClock(), clock)) {
            forgetOldestOf(oldest().job().analyst());
        }
    }

    /** Whether the analyst's results overfill their share, or so many more jobs would. */
    boolean isFull(AnalystId analyst, int more) {
        Share share = shares.get(analyst);
        return share != null
                && ((more > 0 && exceeds(share.rows.size() + more, rows.size() + more, retention.jobs()))
                        || exceeds(share.bytes, bytes, retention.bytes()));
    }

    /**
     * The rule of the releases that had no {@link Command.Age}. Their entries must add up to the state that they gave
     * then, or a job that reused a forgotten request id would be taken for a repeat, and lost.
     */
    void forgetAsOfOld(long wallTime) {
        while (rows.size() > 1
                && (rows.size() > retention.jobs()
                        || bytes > retention.bytes()
                        || wallTime - oldest().job().endedAt() > retention.age().toMillis())) {
            forgetOldestOf(oldest().job().analyst());
        }
    }

    private static boolean exceeds(long held, long heldByAll, long limit) {
        return held > Math.max(limit - heldByAll, limit / LEAST_SHARE);
    }

    private Row oldest() {
        return rows.firstEntry().getValue();
    }

    private void forgetOldestOf(AnalystId analyst) {
        Share share = shares.get(analyst);
        Row row = share.rows.removeFirst();
        rows.remove(row.job().id());
        share.bytes -= row.bytes();
        bytes -= row.bytes();
        if (share.rows.isEmpty()) {
            shares.remove(analyst);
        }
        forgotten.accept(row.job());
    }
}
