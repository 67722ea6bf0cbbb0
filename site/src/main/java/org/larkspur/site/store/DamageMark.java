package org.larkspur.site.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import org.larkspur.site.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says that a table was found damaged when the store was opened. It is written off the state disk before the table is
 * rebuilt, so no crash can leave a sound table and no trace of what earlier answers may have rested on.
 */
public final class DamageMark {
    private static final Logger LOG = LoggerFactory.getLogger(DamageMark.class);

    private final Path file;
    private volatile Optional<Instant> since;

    DamageMark(Path folder) throws IOException {
        file = Durable.createFolder(folder).resolve("damaged");
        since = Files.exists(file) ? Optional.of(read(file)) : Optional.empty();
    }

    /**
     * Corruption comes without a write, so it may be as old as the file's last change. What a program did to the file after
     * that moment cannot have been read by then.
     */
    public boolean mayBeOlderThan(Instant moment) {
        return since.filter(changed -> !changed.isAfter(moment)).isPresent();
    }

    /** Call it once all who may have read the damage are on record. */
    public synchronized void clear() throws IOException {
        if (since.isPresent()) {
            Files.deleteIfExists(file);
            Durable.sync(file.getParent());
            since = Optional.empty();
        }
    }

    synchronized void note(Path table) throws IOException {
        LOG.warn("{} is damaged, and will be rebuilt", table);
        Instant changed = lastChangeOf(table);
        if (!mayBeOlderThan(changed)) {
            Durable.write(file, changed.toString().getBytes(StandardCharsets.US_ASCII));
            since = Optional.of(changed);
        }
    }

    /** By the kernel's own record, which no program can set back. Without one, the damage may be of any age. */
    private static Instant lastChangeOf(Path table) {
        try {
            return ((FileTime) Files.getAttribute(table, "unix:ctime")).toInstant();
        } catch (IOException | UnsupportedOperationException _) {
            return Instant.EPOCH;
        }
    }

    private static Instant read(Path file) throws IOException {
        try {
            return Instant.parse(Files.readString(file, StandardCharsets.ISO_8859_1));
        } catch (DateTimeParseException _) {
            return Instant.EPOCH;
        }
    }
}
