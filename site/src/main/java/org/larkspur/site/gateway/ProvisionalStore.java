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
 * the store to that log. The file is empty while the log must be, and otherwise names one of its lines.
 */
public final class ProvisionalStore {
    private final Path file;
    private boolean undecided;
    private long lineNoted = -1;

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
        if (Files.notExists(file)) {
            return true;
        }
        return Files.size(file) == 0 ? log.head().seq() == 0 : log.holds(JsonFile.read(file, LogHead.class));
    }

    /** Call it before each line that might be the log's first. */
    synchronized void tieTo(LogHead head) {
        if (undecided && lineNoted <= 0 && head.seq() > lineNoted) {
            try {
                JsonFile.write(file, head);
                lineNoted = head.seq();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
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
    synchronized void confirm() {
        if (undecided) {
            try {
                Files.deleteIfExists(file);
                undecided = false;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
