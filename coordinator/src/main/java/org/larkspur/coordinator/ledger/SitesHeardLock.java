package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Held by a lone coordinator while no site may know of a later ledger than its own. It tells a {@link Backup}, which is another process.
 * Unlike a file's content, a lock cannot come back with an old disk.
 */
final class SitesHeardLock implements Closeable {
    private static final String FILE = "sites-heard.lock";

    private final Path file;
    private FileChannel held;

    SitesHeardLock(Path stateDir) {
        file = stateDir.resolve(FILE);
    }

    static boolean isHeld(Path stateDir) throws IOException {
        try (FileChannel channel = FileChannel.open(stateDir.resolve(FILE), StandardOpenOption.READ)) {
            return channel.tryLock(0, Long.MAX_VALUE, true) == null;
        } catch (OverlappingFileLockException _) {
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** A backup that is just looking may keep it from this call, so call again. */
    synchronized void hold() throws IOException {
        if (held == null) {
            held = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            try {
                if (held.tryLock() == null) {
                    close();
                }
            } catch (OverlappingFileLockException _) {
                close();
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (held != null) {
            held.close();
            held = null;
        }
    }
}
