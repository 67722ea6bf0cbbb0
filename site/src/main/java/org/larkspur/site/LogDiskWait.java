package org.larkspur.site;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Lets a site outlast a disk that fails all reads for a while. Such errors make the site start anew, and a start ends the process
 * if it cannot read the boundary log.
 */
final class LogDiskWait {
    /** Half of the time for which jobs wait, so that a site which can start after all still does so in time. */
    static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    private LogDiskWait() {}

    static void untilReadable(List<Path> logFolders, Duration patience, Consumer<String> warn)
            throws InterruptedException {
        for (long tries = 0; tries < patience.dividedBy(BETWEEN_TRIES); tries++) {
            Optional<String> fault = logFolders.stream()
                    .flatMap(folder -> faultIn(folder).stream())
                    .findFirst();
            if (fault.isEmpty()) {
                return;
            }
            if (tries == 0) {
                warn.accept(fault.get() + ". The site waits up to " + patience.toSeconds() + " s for its disk");
            }
            Thread.sleep(BETWEEN_TRIES);
        }
    }

    private static Optional<String> faultIn(Path folder) {
        Path reading = folder;
        try (DirectoryStream<Path> segments = Files.newDirectoryStream(folder, "*.jsonl")) {
            for (Path segment : segments) {
                reading = segment;
                try (InputStream bytes = Files.newInputStream(segment)) {
                    var _ = bytes.read();
                }
            }
            return Optional.empty();
        } catch (NoSuchFileException mendedByTheStart) {
            return Optional.empty();
        } catch (IOException | DirectoryIteratorException e) {
            return Optional.of(reading + " cannot be read: " + e.getMessage());
        }
    }
}
