package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.link.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves old segments of the log, compressed, to every archive. A segment leaves the log only after it has been read
 * back from all of them. No other state is kept, so whatever a crash interrupts is simply done again.
 */
public final class LogArchiver implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogArchiver.class);
    private static final Duration PERIOD = Duration.ofSeconds(10);
    /** The newest segment may still be empty, and a start takes the head of the chain from the last line. */
    private static final int SEGMENTS_KEPT = 2;

    private final List<LogFolder> copies;
    private final Reconciliation reconciliation;
    private final List<LogFolder> archives;

    private Scheduler.Repetition repetition = () -> {};
    private volatile boolean closed;
    private volatile boolean failing;

    public LogArchiver(Path folder, Path secondCopy, List<Path> archives) {
        this.copies = List.of(new LogFolder(folder), new LogFolder(secondCopy));
        this.reconciliation = new Reconciliation(copies.getFirst(), copies.getLast());
        this.archives = archives.stream().map(LogFolder::new).toList();
    }

    /** Call it once the log is open. Without an archive, every segment stays in the log. */
    public void start(Scheduler scheduler) {
        if (!archives.isEmpty()) {
            repetition = scheduler.every(PERIOD, this::archiveOldSegments);
        }
    }

    /** Whether the last round left an old segment behind. */
    public boolean failing() {
        return failing;
    }

    @Override
    public void close() {
        closed = true;
        synchronized (this) {
            repetition.cancel();
        }
    }

    synchronized void archiveOldSegments() {
        Optional<IOException> failure = Optional.empty();
        try {
            for (long firstSeq : reconciliation.newestFirst().stream()
                    .skip(SEGMENTS_KEPT)
                    .sorted()
                    .toList()) {
                if (!closed) {
                    archive(firstSeq);
                }
            }
        } catch (IOException e) {
            failure = Optional.of(e);
        }
        if (!failing) {
            failure.ifPresent(e -> LOG.error("Old segments stay in the boundary log for now: {}", e.toString()));
        }
        failing = failure.isPresent();
    }

    private void archive(long firstSeq) throws IOException {
        byte[] segment = LogFolder.join(reconciliation.repair(firstSeq));
        for (LogFolder archive : archives) {
            Durable.createFolder(archive.path());
            Path file = archive.compressedFile(firstSeq);
            if (Files.notExists(file)) {
                Durable.write(file, LogFolder.compress(segment));
            }
            // A log that was restored from a backup may hold the beginning of a segment that is archived in full.
            if (!LogFolder.startsWith(LogFolder.read(file), segment)) {
                throw new IOException(file + " differs from the log's segment of that name");
            }
            Durable.sync(archive.path());
        }
        for (LogFolder copy : copies) {
            Files.deleteIfExists(copy.file(firstSeq));
        }
    }
}
