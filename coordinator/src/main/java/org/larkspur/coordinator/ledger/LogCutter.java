package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the database durable, and then deletes the segments of the log that it has made needless. */
final class LogCutter {
    private static final Logger LOG = LoggerFactory.getLogger(LogCutter.class);
    static final Duration BETWEEN_CUTS = Duration.ofSeconds(2);

    /** With less room than this, no entry is kept for a follower's sake. */
    static final long LEAST_ROOM_BYTES = 256 << 20;

    /** Of the latest entries, which are kept in case a follower turns out to lack them. */
    private static final long MOST_BYTES_OF_TAIL = 32 << 20;

    /** A follower that lacks this much more of the log than the database holds is better served by a snapshot. */
    private static final long MOST_BYTES_BEYOND_DATABASE = 1 << 30;

    private final LedgerMachine machine;
    private final RaftServer.Division raft;
    private final int tail;
    private final SpareDatabase spare;
    private final LongSupplier neededByFollowers;

    LogCutter(
            LedgerMachine machine,
            SpareDatabase spare,
            RaftServer.Division raft,
            LedgerConfig config,
            LongSupplier neededByFollowers) {
        this.machine = machine;
        this.raft = raft;
        this.spare = spare;
        this.neededByFollowers = neededByFollowers;
        tail = config.retention().logEntries();
    }

    synchronized void cut() {
        try {
            long firstKept = machine.takeSnapshot();
            if (isAlone()) {
                spare.follow(raft.getRaftLog(), firstKept);
            }
            LedgerFolder folder = machine.folder();
            if (folder.usableBytes() >= LEAST_ROOM_BYTES) {
                long mostBytes = Files.size(folder.database()) + MOST_BYTES_BEYOND_DATABASE;
                long forAny = Math.max(firstKept - tail, LogSegment.firstWithin(folder.log(), tailBytes()));
                long forKnown =
                        Math.max(neededByFollowers.getAsLong(), LogSegment.firstWithin(folder.log(), mostBytes));
                firstKept = Math.min(firstKept, Math.min(forAny, forKnown));
            }
            // Ratis logs every call, even one that deletes nothing.
            if (LogSegment.anyEndsBefore(folder.log(), firstKept)) {
                var _ = raft.getRaftLog().purge(firstKept - 1);
            }
        } catch (IOException e) {
            LOG.warn("the log cannot be cut just now: {}", e.toString());
        }
    }

    private long tailBytes() {
        return isAlone() ? 0 : MOST_BYTES_OF_TAIL;
    }

    private boolean isAlone() {
        return raft.getGroup().getPeers().size() == 1;
    }
}
