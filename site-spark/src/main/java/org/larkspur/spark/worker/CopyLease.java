package org.larkspur.spark.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import org.larkspur.site.store.OrphanedFiles;

/**
 * A worker keeps rows only while its gateway goes on confirming them, since it would not hear of an erasure otherwise. The process
 * that scans renews the lease. The worker's daemon, which outlives it, deletes the rows once the lease has run out.
 */
public final class CopyLease {
    /** With the time between two looks, it stays within the three minutes that an erasure may take. */
    static final Duration TERM = Duration.ofSeconds(150);

    public static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);

    private final Path stateDir;
    private String lastSeen = "";
    private long sinceNanos;

    /** A worker that starts gets a whole term in which to find its gateway. */
    public CopyLease(Path stateDir, long nowNanos) {
        this.stateDir = stateDir;
        this.sinceNanos = nowNanos;
    }

    static Path tablesIn(Path stateDir) {
        return stateDir.resolve("tables");
    }

    static Path spillIn(Path stateDir) {
        return stateDir.resolve("spill");
    }

    /** The daemon looks only for a change, so the two need no common clock. */
    static void renew(Path stateDir) throws IOException {
        Files.writeString(fileIn(stateDir), UUID.randomUUID().toString());
    }

    public void deleteIfExpired(long nowNanos) throws IOException {
        String seen = lastRenewal();
        if (!seen.equals(lastSeen)) {
            lastSeen = seen;
            sinceNanos = nowNanos;
        } else if (nowNanos - sinceNanos >= TERM.toNanos()) {
            OrphanedFiles.delete(tablesIn(stateDir), Set.of());
            OrphanedFiles.delete(spillIn(stateDir), Set.of());
        }
    }

    private String lastRenewal() throws IOException {
        try {
            return Files.readString(fileIn(stateDir));
        } catch (NoSuchFileException _) {
            return lastSeen;
        }
    }

    private static Path fileIn(Path stateDir) {
        return stateDir.resolve("lease");
    }
}
