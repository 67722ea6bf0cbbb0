package org.larkspur.site.gateway;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.LogHead;

/**
 * A site with no marks and an empty log takes itself for a new one, and publishes {@code source_dir}. But it may be an old
 * one whose log has yet to be put back, and which has published since. So until a leader has accepted its log, a file ties
 * the store to that log. The file is empty while the log must be, and otherwise names its first line.
 */
public final class ProvisionalStore implements BoundaryLog.OriginListener {
    private final Path file;
    private boolean undecided;

    public ProvisionalStore(Path markFolder) {
        this.file = markFolder.resolve("store").resolve("provisional");
        this.undecided = !Files.notExists(file);
    }

    /** Call it before a store is made beside an empty log. */
    public void begin() throws IOException {
        Durable.createFolder(file.getParent());
        Durable.write(file, new byte[0]);
    }

    /** False if the store was made in ignorance of that log. */
    public boolean belongsWith(BoundaryLog log) throws IOException {
        return Files.notExists(file)
                || log.head().seq() == 0
                || (Files.size(file) > 0 && log.shows(JsonFile.read(file, LogHead.class)));
    }

    @Override
    public void reopened(BoundaryLog log) throws IOException {
        if (!belongsWith(log)) {
            throw new IOException("this is not the log that the store was made with. Start the site again");
        }
    }

    @Override
    public synchronized void willBeginWith(LogHead firstLine) throws IOException {
        if (undecided) {
            JsonFile.write(file, firstLine);
        }
    }

    /** A coordinator knows lines that the log lacks, so the site is not new. */
    synchronized void refute() throws IOException {
        if (undecided) {
            undecided = false;
            Durable.write(file, new byte[0]);
        }
    }

    /** A leader has accepted the log. */
    synchronized void confirm(BoundaryLog log) {
        if (undecided) {
            try {
                if (belongsWith(log)) {
                    Files.deleteIfExists(file);
                    undecided = false;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
