package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.larkspur.algebra.id.AnalystId;

/**
 * How much each analyst's ended jobs take. An analyst may hold as much as is still free, so one can fill half of the
 * space, and the next a quarter. Not thread-safe.
 */
final class Shares {
    /** However little is free, each analyst has this part of the whole. */
    private static final int LEAST_SHARE = 256;

    record Share(AnalystId analyst, long jobs, long bytes) {}

    private final Database database;
    private final Map<AnalystId, Share> shares = new HashMap<>();
    private final Map<AnalystId, Long> hashes = new HashMap<>();
    private long jobs;
    private long bytes;

    Shares(Database database) throws IOException {
        this.database = database;
        for (Hashed hashed : database.list("SELECT json, hash FROM shares", Hashed::read)) {
            Share share = hashed.as(Share.class);
            shares.put(share.analyst(), share);
            hashes.put(share.analyst(), hashed.hash);
            jobs += share.jobs();
            bytes += share.bytes();
        }
    }

    /**
     * @param sign 1 for a job that has ended, and -1 for one that goes
     * @return what that adds to the sum of the hashes
     */
    long count(JobRow row, int sign) throws IOException {
        AnalystId analyst = row.job().analyst();
        Share before = Objects.requireNonNullElse(shares.remove(analyst), new Share(analyst, 0, 0));
        long hashBefore = Objects.requireNonNullElse(hashes.remove(analyst), 0L);
        Share after = new Share(analyst, before.jobs() + sign, before.bytes() + sign * row.bytes());
        jobs += sign;
        bytes += sign * row.bytes();
        if (after.jobs() == 0) {
            database.run("DELETE FROM shares WHERE key = ?", analyst.name());
            return -hashBefore;
        }
        Hashed hashed = Hashed.of(after);
        database.run("REPLACE INTO shares VALUES (?, ?, ?)", analyst.name(), hashed.json, hashed.hash);
        shares.put(analyst, after);
        hashes.put(analyst, hashed.hash);
        return hashed.hash - hashBefore;
    }

    long jobsOf(AnalystId analyst) {
        Share share = shares.get(analyst);
        return share == null ? 0 : share.jobs();
    }

    /** Whether the analyst's results overfill their share, or so many more jobs would. */
    boolean isFull(AnalystId analyst, int more, Retention retention) {
        Share share = shares.get(analyst);
        return share != null
                && ((more > 0 && exceeds(share.jobs() + more, jobs + more, retention.jobs()))
                        || exceeds(share.bytes(), bytes, retention.bytes()));
    }

    private static boolean exceeds(long held, long heldByAll, long limit) {
        return held > Math.max(limit - heldByAll, limit / LEAST_SHARE);
    }
}
