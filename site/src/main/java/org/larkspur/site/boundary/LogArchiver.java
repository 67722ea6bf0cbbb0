package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.larkspur.protocol.link.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves old segments of the log, compressed, to every archive. A segment leaves the log only after it has been read
 * back from all of them. It relies on no record of its progress, so whatever a crash interrupts is simply done again.
 */
public final class LogArchiver implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogArchiver.class);
    private static final Duration PERIOD = Duration.ofSeconds(10);
    /** For one segment, which takes a second or so. */
    static final Duration PATIENCE = Duration.ofSeconds(30);
    /** The newest segment may still be empty, and a start takes the head of the chain from the last line. */
    private static final int SEGMENTS_KEPT = 2;
    /** Nobody waits for an archiver to close, so a round may still hang when the site has made the next archiver. */
    private static final Set<Path> LOGS_IN_A_ROUND = ConcurrentHashMap.newKeySet();

    private final Path log;
    private final Reconciliation reconciliation;
    private final List<LogArchive> archives;
    private final KeptSegments kept;
    private final ArchiveScrub scrub;
    private final LongSupplier nanos;

    private volatile Scheduler.Repetition repetition = () -> {};
    private volatile boolean closed;
    private volatile boolean failing;
    /** When a round began, or last finished a segment. Empty between rounds. */
    private volatile Optional<Long> busySince = Optional.empty();

    public LogArchiver(Path folder, Path secondCopy, List<Path> archives, Path markFolder) {
        this(folder, secondCopy, archives, markFolder, System::nanoTime);
    }

    LogArchiver(Path folder, Path secondCopy, List<Path> archives, Path markFolder, LongSupplier nanos) {
        this.log = folder;
        this.reconciliation = new Reconciliation(new LogFolder(folder), new LogFolder(secondCopy));
        this.archives =
                archives.stream().map(path -> new LogArchive(path, markFolder)).toList();
        this.kept = new KeptSegments(folder, secondCopy, archives, markFolder);
        this.scrub = new ArchiveScrub(this.archives);
        this.nanos = nanos;
    }

    /** Call it once the log is open. Without an archive, every segment stays in the log. */
    public void start(Scheduler scheduler) {
        if (!archives.isEmpty()) {
            // The first round makes the archives, while their disks are as the operator left them.
            Thread.ofPlatform().daemon().name("log-archiver").start(this::archiveOldSegments);
            repetition = scheduler.every(PERIOD, this::archiveOldSegments);
        }
    }

    /** Whether the last round missed an archive or left an old segment behind, an archived one is lost or damaged, or this one is stuck. */
    public boolean failing() {
        return failing
                || busySince
                        .filter(since -> nanos.getAsLong() - since > PATIENCE.toNanos())
                        .isPresent();
    }

    /** Does not wait for a round, since an archive's disk may never answer. */
    @Override
    public void close() {
        closed = true;
        repetition.cancel();
    }

    void archiveOldSegments() {
        if (!LOGS_IN_A_ROUND.add(log)) {
            if (busySince.isEmpty()) {
                report(Optional.of("an earlier round still waits for a disk"));
            }
            return;
        }
        Optional<String> problem = Optional.empty();
        try {
            busySince = Optional.of(nanos.getAsLong());
            Set<Long> segments = reconciliation.newestFirst();
            for (LogArchive archive : archives) {
                archive.establish(segments.contains(1L));
            }
            for (long firstSeq : segments.stream().skip(SEGMENTS_KEPT).sorted().toList()) {
                if (!closed) {
                    archive(firstSeq);
                }
                busySince = Optional.of(nanos.getAsLong());
            }
            scrub.checkNext(
                    reconciliation.newestFirst().stream().min(Long::compare).orElse(1L));
            problem = scrub.problem();
        } catch (IOException e) {
            problem = Optional.of(e.toString());
        } finally {
            LOGS_IN_A_ROUND.remove(log);
            busySince = Optional.empty();
        }
        report(problem);
    }

    private void report(Optional<String> problem) {
        if (!failing && !closed && problem.isPresent()) {
            LOG.error("The boundary log is not safely archived: {}", problem.get());
        }
        failing = problem.isPresent();
    }

    private void archive(long firstSeq) throws IOException {
        List<Line> lines = reconciliation.repair(firstSeq);
        byte[] segment = LogFolder.join(lines);
        if (segment.length == 0) {
            return;
        }
        for (LogArchive archive : archives) {
            archive.store(firstSeq, segment);
        }
        // Again, since a disk may have been unmounted while it was being written to.
        for (LogArchive archive : archives) {
            archive.requirePresent();
        }
        if (!closed) {
            kept.archived(firstSeq, lines.size());
            reconciliation.remove(firstSeq, segment);
        }
    }
}
