package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;

/** Keeps the {@link FileSweeper} from deleting what a {@link Backup}, in another process, has yet to copy. */
record SweepLock(Path file) {
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(20);

    static SweepLock in(Path stateDir) {
        return new SweepLock(stateDir.resolve("backup.lock"));
    }

    /** To be called when the coordinator starts. */
    SweepLock create() throws IOException {
        if (Files.notExists(file)) {
            Files.createFile(file);
        }
        return this;
    }

    /** Waits for a sweep to end. No other begins until the result is closed, or this process dies. */
    Closeable holdForBackup() throws IOException, InterruptedException {
        if (Files.notExists(file)) {
            return () -> {}; // No coordinator has run on this folder.
        }
        while (true) {
            Optional<Closeable> held = tryHold(true);
            if (held.isPresent()) {
                return held.get();
            }
            Thread.sleep(BETWEEN_TRIES);
        }
    }

    /** Empty while a backup is being taken. */
    Optional<Closeable> holdForSweep() throws IOException {
        return tryHold(false);
    }

    private Optional<Closeable> tryHold(boolean shared) throws IOException {
        // Only the coordinator makes the file, so that a backup by root leaves none that it could not open.
        FileChannel channel = shared
                ? FileChannel.open(file, StandardOpenOption.READ)
                : FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        boolean held = false;
        try {
            held = channel.tryLock(0, Long.MAX_VALUE, shared) != null;
        } catch (OverlappingFileLockException _) {
            // Its holder is in this process.
        } finally {
            if (!held) {
                channel.close();
            }
        }
        return held ? Optional.of(channel) : Optional.empty();
    }
}
