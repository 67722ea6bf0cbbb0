package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;

/** A checked copy of the database, made for one follower that the log cannot help. Entries are applied meanwhile. */
final class SnapshotCopy implements Closeable {
    static final String PREFIX = "copy-";

    /** A log is cut short on a tight disk, so a follower then needs a snapshot: it must ask for no more room than running does. */
    static final long SLACK_BYTES = LedgerFolder.LEAST_ROOM_BYTES;

    private final Path file;
    private final Set<Piece> files = new LinkedHashSet<>();
    private final TermIndex lastEntry;

    /** @param wanted is asked again and again, and ends the work by saying no */
    SnapshotCopy(LedgerFolder folder, Scrubber scrubber, BooleanSupplier wanted)
            throws IOException, InterruptedException {
        file = folder.snapshot().resolve(PREFIX + UUID.randomUUID());
        folder.requireRoomForACopy(SLACK_BYTES);
        try {
            LedgerDatabase.copy(folder.database(), file, wanted);
            try (JobTable copy = new JobTable(file)) {
                lastEntry = copy.lastEntry();
                copy.forEach((row, contents) -> {
                    if (!wanted.getAsBoolean()) {
                        throw new IOException("the snapshot is no longer wanted");
                    }
                    files.addAll(row.files());
                    for (JobRow.Place place : row.places()) {
                        if (place.inDatabase() && !place.piece().matches(contents.at(place))) {
                            mend(scrubber, copy, place);
                        }
                    }
                });
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            close();
            throw e;
        }
    }

    SnapshotInfo info() {
        return new FileListSnapshotInfo(List.of(new FileInfo(file, null)), lastEntry);
    }

    /** Those that its jobs name. */
    Set<Piece> files() {
        return files;
    }

    @Override
    public void close() throws IOException {
        for (Path part : LedgerFolder.list(file.getParent(), file.getFileName().toString())) {
            Files.deleteIfExists(part);
        }
    }

    /** The follower is asked too, so that the snapshot replaces no sound piece with a damaged one. */
    private static void mend(Scrubber scrubber, JobTable copy, JobRow.Place place) {
        try {
            scrubber.readSmall(copy, place);
        } catch (IOException _) {
            // It goes as it is. No read will accept it, and each will ask the peers again.
        }
    }
}
