package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a ledger's folder holds, read before Ratis opens it.
 *
 * @param snapshot the last entry that the database holds
 * @param continuing those of the segments that lead up to that entry, or carry on from it
 */
record StoredLedger(TermIndex snapshot, List<LogSegment> segments, List<LogSegment> continuing) {
    /** Changes no content, but makes the database durable. */
    static StoredLedger read(LedgerFolder folder) throws IOException {
        TermIndex snapshot = TermIndex.INITIAL_VALUE;
        if (Files.exists(folder.database())) {
            try (JobTable table = new JobTable(folder.database())) {
                snapshot = table.flush();
            }
        }
        List<LogSegment> segments = LogSegment.readAll(folder.log());
        return new StoredLedger(snapshot, segments, LogSegment.around(snapshot, segments));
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
}
