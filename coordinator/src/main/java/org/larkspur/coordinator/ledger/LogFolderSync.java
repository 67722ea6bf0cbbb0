package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Ratis syncs a segment's bytes, but never the folder that names it. */
final class LogFolderSync {
    interface Sync {
        void sync(Path folder) throws IOException;
    }

    private final Path folder;
    private final Sync sync;
    private Position covered;
    private List<Path> open = List.of();

    LogFolderSync(Path folder, Sync sync) {
        this.folder = folder;
        this.sync = sync;
    }

    /**
     * Returns the position once the names of all the segments up to it are durable. A new segment begins only when the open
     * one has been renamed, or when another term's entries have replaced it.
     */
    synchronized Position cover(Position flushed) throws IOException {
        if (!flushed.equals(covered) && (changesTerm(flushed) || open.isEmpty() || !Files.exists(open.getFirst()))) {
            List<Path> found = LedgerFolder.list(folder, LogSegment.OPEN_PREFIX);
            sync.sync(folder);
            open = found;
        }
        covered = flushed;
        return flushed;
    }

    private boolean changesTerm(Position flushed) {
        return covered == null
                || flushed.raftTerm() != covered.raftTerm()
                || flushed.lastEntry().getTerm() != covered.lastEntry().getTerm();
    }
}
