package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a ledger's folder holds, read before Ratis opens it.
 *
 * @param continuing those of the segments that carry on from the snapshot
 */
record StoredLedger(TermIndex snapshot, List<LogSegment> segments, List<LogSegment> continuing) {
    /**
     * Changes nothing.
     *
     * @param needsWholePacks false where there is no better copy to be had, so that a short pack costs only its end
     */
    static StoredLedger read(LedgerFolder folder, boolean needsWholePacks) throws IOException {
        Optional<TermIndex> newest = Snapshots.newestIn(folder.snapshot());
        if (newest.isPresent()) {
            JobTable.Image image = Snapshots.readImage(folder.snapshot(), newest.get());
            if (needsWholePacks) {
                Snapshots.requireWholePacks(folder.snapshot(), image);
            }
        }
        List<LogSegment> segments = LogSegment.readAll(folder.log());
        TermIndex snapshot = newest.orElse(TermIndex.INITIAL_VALUE);
        StoredLedger stored = new StoredLedger(snapshot, segments, LogSegment.continuing(snapshot, segments));
        if (stored.isEmpty() && !LedgerFolder.list(folder.snapshot(), "pack-").isEmpty()) {
            throw new DamagedLedger("there are results, but neither a snapshot nor a log that names them");
        }
        return stored;
    }

    TermIndex lastEntry() {
        return continuing.isEmpty() ? snapshot : continuing.getLast().last();
    }

    boolean isEmpty() {
        return lastEntry().getIndex() < 0;
    }

    boolean reaches(Position promised) {
        return lastEntry().compareTo(promised.lastEntry()) >= 0;
    }

    boolean holds(TermIndex entry) {
        return snapshot.equals(entry)
                || continuing.stream()
                        .flatMap(segment -> segment.entries().stream())
                        .map(TermIndex::valueOf)
                        .anyMatch(entry::equals);
    }

    /** Those that a crash has torn, or that have been damaged, leaving out any that the snapshot is known to cover. */
    List<LogSegment> broken() {
        long covered = segments.stream()
                .mapToLong(LogSegment::first)
                .filter(first -> first <= snapshot.getIndex() + 1)
                .max()
                .orElse(0);
        return segments.stream()
                .filter(segment -> !segment.whole() && segment.first() >= covered)
                .toList();
    }

    /** The last entry that lists the members, unless a snapshot has cut them all. */
    Optional<LogEntryProto> membership() {
        return continuing.stream()
                .flatMap(segment -> segment.entries().stream())
                .filter(LogEntryProto::hasConfigurationEntry)
                .reduce((_, later) -> later);
    }
}
