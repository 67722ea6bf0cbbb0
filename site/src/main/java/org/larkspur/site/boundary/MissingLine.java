package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.larkspur.protocol.disk.JsonFile;

/**
 * A line that a coordinator has seen, and that the log was found to lack, or else the line that recorded its loss. It is noted beside the site's other marks, so
 * that no restart of any node makes the site forget it.
 */
public final class MissingLine {
    private final Path file;

    public MissingLine(Path markFolder) {
        this.file = markFolder.resolve("missing-log-line.json");
    }

    /** The line that was last noted. The log may have been restored since. */
    public Optional<LogHead> read() throws IOException {
        try {
            return Files.notExists(file) ? Optional.empty() : Optional.of(JsonFile.read(file, LogHead.class));
        } catch (IOException e) {
            throw new IOException(
                    file + " cannot be read. Remove it, and the coordinators will name that line again", e);
        }
    }

    public void note(LogHead line) throws IOException {
        JsonFile.write(file, line);
    }
}
