package org.larkspur.site.boundary;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.protocol.disk.PrivateFolder;
import org.larkspur.site.store.DiskWatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a line on disk, in both copies, for everything that is about to leave. One thread commits whatever has gathered
 * while it waited for the disk, so the cost of a sync is shared and no caller blocks.
 */
public final class BoundaryLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BoundaryLog.class);
    private static final long FILE_BYTES = 8L << 20;
    private static final int MAX_WAITING = 16_384;
    private static final int SCRIPTS_REMEMBERED = 4096;

    private record Entry(List<String> descriptions, byte[] message, CompletableFuture<Logged> receipt) {}

    /** Hears what decides which log this is. It is called on the log's thread, and if it fails, so does that write. */
    public interface OriginListener {
        default void willBeginWith(LogHead first) throws IOException {}

        /** The files were changed under the site, and may now be another log's. */
        default void reopened(BoundaryLog log) throws IOException {}
    }

    private static final Entry END = new Entry(List.of(), new byte[0], new CompletableFuture<>());

    private final SiteId site;
    private final List<LogFolder> folders;
    private final Reconciliation reconciliation;
    private final OldSegments oldSegments;
    private final List<LogCopy> copies = new ArrayList<>();
    private final long fileBytes;
    private final BlockingQueue<Entry> waiting = new ArrayBlockingQueue<>(MAX_WAITING + 1);
    private final DiskWatch disks = new DiskWatch();
    private final Thread writer;

    /** The hashes of scripts whose text is on disk in an earlier line. */
    private final Lru<String, Boolean> keptScripts = new Lru<>(SCRIPTS_REMEMBERED);

    private volatile boolean closed;
    private boolean rotating;
    private boolean reopening;
    private boolean hadOlderSegment;
    private volatile LogHead head;
    private volatile OriginListener origin = new OriginListener() {};
    private volatile boolean failing;
    private volatile Optional<LinesLostException> lostSegments = Optional.empty();
    private final AtomicLong commits = new AtomicLong();

    /** @throws LinesLostException if lines are lost from both copies, in which case the site must not serve */
    public static BoundaryLog open(SiteId site, Path folder, Path secondCopy) throws IOException {
        return new BoundaryLog(site, folder, secondCopy, FILE_BYTES, FileChannel::write);
    }

    BoundaryLog(SiteId site, Path folder, Path secondCopy, long fileBytes, LogCopy.Disk disk) throws IOException {
        this.site = site;
        this.folders = List.of(new LogFolder(folder), new LogFolder(secondCopy));
        this.fileBytes = fileBytes;
        this.reconciliation = new Reconciliation(folders.getFirst(), folders.getLast());
        this.head = reconcile(reconciliation.seals());
        for (LogFolder copy : folders) {
            copies.add(new LogCopy(copy, newestSegment(), disk));
        }
        this.oldSegments = new OldSegments(folders, reconciliation, head);
        this.hadOlderSegment = reconciliation.newestFirst().size() > 1;
        this.writer = FatalErrors.essential("boundary-log").start(this::writeUntilClosed);
    }

    /**
     * Writes a line for each release. Receipts come in the order of the calls, on the log's thread. One that fails,
     * as when the disk is full, leaves no line behind and lets nothing be sent; later calls may succeed again.
     */
    public CompletableFuture<Logged> append(List<Release> releases) {
        List<String> descriptions = new ArrayList<>(releases.size());
        int length = 0;
        for (Release release : releases) {
            descriptions.add(Line.describe(release)
                    + release.script().map(this::describe).orElse(""));
            length = Math.addExact(length, release.payload().length);
        }
        ByteBuffer message = ByteBuffer.allocate(length);
        releases.forEach(release -> message.put(release.payload()));
        Entry entry = new Entry(descriptions, message.array(), new CompletableFuture<>());
        synchronized (waiting) {
            if (closed || waiting.size() >= MAX_WAITING) {
                return CompletableFuture.failedFuture(new IOException("the boundary log is closed or overloaded"));
            }
            waiting.add(entry);
        }
        for (Release release : releases) {
            release.script().ifPresent(script -> {
                var _ = entry.receipt().thenRun(() -> noteKept(script));
            });
        }
        return entry.receipt();
    }

    private String describe(OpenedScript script) {
        synchronized (keptScripts) {
            return Line.describe(
                    script, keptScripts.find(script.subject().scriptSha256()).isEmpty());
        }
    }

    private void noteKept(OpenedScript script) {
        synchronized (keptScripts) {
            keptScripts.keep(script.subject().scriptSha256(), true);
        }
    }

    /** The last line that is on disk in both copies. */
    public LogHead head() {
        return head;
    }

    /**
     * Whether the log passed through this line. If not, both copies were rolled back, and the site must not serve. An
     * earlier line that neither copy has any more is left to {@link KeptSegments} and the audit. So is one from before a recorded loss.
     *
     * @throws UncheckedIOException if a copy that may have the line cannot be read
     */
    public boolean holds(LogHead anchor) {
        return holds(anchor, head);
    }

    private boolean holds(LogHead anchor, LogHead now) {
        if (RecordedLoss.liesBetween(anchor, now)) {
            return true;
        }
        if (anchor.seq() <= 0 || anchor.seq() >= now.seq()) {
            return anchor.seq() == 0 || anchor.equals(now);
        }
        boolean contradicted = false;
        Optional<IOException> doubt = Optional.empty();
        for (LogFolder folder : folders) {
            try {
                Optional<String> hash = hashOfLine(folder, anchor.seq());
                if (hash.equals(Optional.of(anchor.hash()))) {
                    return true;
                }
                contradicted |= hash.isPresent();
            } catch (IOException e) {
                doubt = Optional.of(e);
            }
        }
        if (doubt.isPresent()) {
            throw new UncheckedIOException(doubt.get());
        }
        return !contradicted;
    }

    /** Unlike {@link #holds}, true only if that very line is found. */
    public boolean shows(LogHead line) throws IOException {
        for (LogFolder folder : folders) {
            if (hashOfLine(folder, line.seq()).equals(Optional.of(line.hash()))) {
                return true;
            }
        }
        return false;
    }

    public void watchOrigin(OriginListener listener) {
        origin = listener;
    }

    /** Nothing is written, and so nothing leaves, from a check that finds a loss until one that finds none. */
    public void check(KeptSegments segments) {
        try {
            lostSegments = segments.loss();
            oldSegments.mend(head);
        } catch (IOException e) {
            LOG.warn("The boundary log's old segments could not be checked: {}", e.toString());
        }
    }

    public Optional<LinesLostException> lostSegments() {
        return lostSegments;
    }

    /** Whether the last attempt to write failed. */
    public boolean failing() {
        return failing;
    }

    public DiskWatch diskWatch() {
        return disks;
    }

    /** How many groups of lines have been synced since the start. */
    public long commits() {
        return commits.get();
    }

    /** Finishes what was appended, and seals the head, so that an audit misses even the last line if it goes. */
    @Override
    public void close() throws IOException {
        synchronized (waiting) {
            if (closed) {
                return;
            }
            closed = true;
            waiting.add(END);
        }
        try {
            writer.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return;
        }
        try {
            putInPlace();
        } finally {
            for (LogCopy copy : copies) {
                copy.close();
            }
            seal();
        }
    }

    private void seal() throws IOException {
        for (LogFolder folder : folders) {
            PrivateFolder.forOwnerAndGroup(folder.path());
            JsonFile.write(folder.seal(), head);
        }
    }

    /** @param written lines that were certainly synced */
    private LogHead reconcile(List<LogHead> written) throws IOException {
        LogHead found = reconciliation.run(
                written.stream().mapToLong(LogHead::seq).max().orElse(0));
        for (LogHead line : written) {
            if (!holds(line, found)) {
                if (written.stream().noneMatch(other -> other.resembles(line) && holds(other, found))) {
                    throw lossOf(line);
                }
                reconciliation.setAsideSealOf(line);
            }
        }
        for (LogHead line : reconciliation.wantedLines()) {
            if (!RecordedLoss.liesBetween(line, found)
                    && !hashOfLine(folders.getFirst(), line.seq()).equals(Optional.of(line.hash()))) {
                throw lossOf(line);
            }
        }
        reconciliation.forgetWantedLines();
        return found;
    }

    private LinesLostException lossOf(LogHead line) {
        return new LinesLostException("both copies of the boundary log lack line %d, which was written to %s"
                .formatted(line.seq(), folders.getFirst().path()));
    }

    private long newestSegment() throws IOException {
        return head.seq() == 0 ? 1 : reconciliation.newestFirst().iterator().next();
    }

    public Path folder() {
        return folders.getFirst().path();
    }

    private static Optional<String> hashOfLine(LogFolder folder, long seq) throws IOException {
        try {
            Long firstSeq = folder.firstSeqs().floor(seq);
            return firstSeq == null
                    ? Optional.empty()
                    : LogFolder.split(LogFolder.read(folder.file(firstSeq))).stream()
                            .skip(seq - firstSeq)
                            .findFirst()
                            .map(Sha256::hex);
        } catch (NoSuchFileException archivedMeanwhile) {
            return Optional.empty();
        }
    }

    private void writeUntilClosed() {
        List<Entry> group = new ArrayList<>();
        boolean last = false;
        while (!last) {
            try {
                group.add(waiting.take());
            } catch (InterruptedException e) {
                continue; // Only END stops this thread: whatever is queued must get its answer.
            }
            waiting.drainTo(group);
            last = group.getLast() == END;
            if (last) {
                group.removeLast();
            }
            if (!group.isEmpty()) {
                commitOrFail(group);
            }
            group.clear();
        }
    }

    private void commitOrFail(List<Entry> group) {
        try (var _ = disks.begin()) {
            commit(group);
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            if (!failing) {
                LOG.error("Nothing can leave the site until the boundary log can be written: {}", e.toString());
            }
            failing = true;
            retract();
            group.forEach(entry -> entry.receipt().completeExceptionally(e));
            return;
        }
        if (failing) {
            LOG.info("The boundary log can be written again");
            failing = false;
        }
        group.forEach(entry -> entry.receipt().complete(new Logged(entry.message())));
    }

    private void commit(List<Entry> group) throws IOException {
        putInPlace();
        Optional<LinesLostException> lost = lostSegments;
        if (lost.isPresent()) {
            throw lost.get();
        }
        oldSegments.mendIfAFolderHasChanged(head);
        rotateIfDue();
        String time = Line.time(Instant.now());
        String inGroup = Line.describeGroup(head.seq() + 1);
        List<Line> lines = new ArrayList<>();
        LogHead end = head;
        for (Entry entry : group) {
            for (String description : entry.descriptions()) {
                lines.add(Line.after(end, time, site, description + inGroup));
                end = lines.getLast().head();
            }
        }
        if (head.seq() == 0 && !lines.isEmpty()) {
            origin.willBeginWith(lines.getFirst().head());
        }
        byte[] text = LogFolder.join(lines);
        for (LogCopy copy : copies) {
            copy.write(text);
        }
        for (LogCopy copy : copies) {
            copy.sync();
        }
        copies.forEach(LogCopy::commit);
        head = end;
        commits.incrementAndGet();
    }

    /**
     * Makes sure that the open files are those that an auditor would read, and that they end at the head. If one was
     * replaced, cut or deleted, or its handle has gone bad, the copies are restored as at a start, and opened anew.
     */
    private void putInPlace() throws IOException {
        reopening |= !retract() || !copies.stream().allMatch(LogCopy::isInPlace);
        if (!reopening) {
            return;
        }
        for (LogCopy copy : copies) {
            Optional<byte[]> held = copy.committedBytes();
            if (held.isPresent()) {
                reconciliation.putBack(copy.firstSeq(), held.get(), head, hadOlderSegment);
            }
        }
        try {
            head = reconcile(List.of(head));
        } catch (LinesLostException e) {
            seal(); // So that the next start knows of the loss, however this process ends.
            throw e;
        }
        if (!closed) {
            origin.reopened(this);
        }
        long newest = newestSegment();
        for (LogCopy copy : copies) {
            copy.open(newest);
        }
        reopening = false;
        LOG.warn("The boundary log's files had changed under the site. Both copies are whole, and open again");
    }

    /** Both copies must be cut at the same lines, so a rotation that failed halfway is finished before any write. */
    private void rotateIfDue() throws IOException {
        rotating |= copies.getFirst().size() >= fileBytes;
        if (rotating) {
            for (LogCopy copy : copies) {
                copy.rotateTo(head.seq() + 1);
            }
            rotating = false;
            hadOlderSegment = true;
        }
    }

    /** @return whether nothing is left of a write that failed */
    private boolean retract() {
        boolean retracted = true;
        for (LogCopy copy : copies) {
            try {
                copy.retract();
            } catch (IOException e) {
                retracted = false;
                LOG.debug("The retraction will be tried again before the next write", e);
            }
        }
        return retracted;
    }
}
