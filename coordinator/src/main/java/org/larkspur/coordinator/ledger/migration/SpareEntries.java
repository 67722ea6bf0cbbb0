package org.larkspur.coordinator.ledger.migration;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.larkspur.coordinator.ledger.LedgerFolder;
import org.larkspur.coordinator.ledger.LogSegment;

/** A lone coordinator's second copy of its log, which supplies the entries that the first has lost. */
final class SpareEntries {
    private final Deque<Path> files;
    private final Deque<LogEntryProto> entries = new ArrayDeque<>();

    SpareEntries(Path folder) throws IOException {
        files = new ArrayDeque<>(LedgerFolder.list(folder, "spare-entries-"));
    }

    void replayBefore(long index, Replay replay) throws IOException {
        while (true) {
            while (entries.isEmpty() && !files.isEmpty()) {
                entries.addAll(LogSegment.soundEntriesIn(files.pop()));
            }
            if (entries.isEmpty() || entries.peek().getIndex() >= index) {
                return;
            }
            LogEntryProto spare = entries.pop();
            if (spare.getIndex() > replay.last().getIndex()) {
                replay.apply(spare);
            }
        }
    }
}
