package org.larkspur.site.boundary;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.larkspur.protocol.disk.FileStamp;
import org.larkspur.protocol.disk.JsonFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells old segments that are lost from those that were archived. A mark names the first line that has not been seen in an
 * archive, and the log must go on from there without a gap. The mark never licenses a deletion, so a wrong one loses nothing.
 */
public final class KeptSegments {
    private static final Logger LOG = LoggerFactory.getLogger(KeptSegments.class);
    private static final int TAIL_BYTES = 1 << 16;
    /** The site's check and its archiver both move the mark. */
    private static final Object MARKS = new Object();

    private record Mark(long firstLine) {}

    /** Where a segment ended while its copies had those stamps. */
    private record Ending(List<Optional<FileStamp>> stamps, long end) {}

    private final List<LogFolder> copies;
    private final List<LogFolder> archives;
    private final Path mark;
    /** Of the segments that were seen to join another. */
    private final Map<Long, Ending> joins = new ConcurrentHashMap<>();

    public KeptSegments(Path folder, Path secondCopy, List<Path> archives, Path markFolder) {
        this.copies = List.of(new LogFolder(folder), new LogFolder(secondCopy));
        this.archives = archives.stream().map(LogFolder::new).toList();
        this.mark = markFolder.resolve("log-kept-from.json");
    }

    /**
     * The first gap, if there is one. It touches an archive only for a segment that the archiver did not put there.
     *
     * @throws IOException if a copy cannot be read, which proves nothing
     */
    public Optional<LinesLostException> loss() throws IOException {
        NavigableSet<Long> present = present();
        if (present.isEmpty()) {
            return Optional.empty();
        }
        joins.keySet().retainAll(present);
        long marked = readMark(present);
        // The audit already reports whatever is missing before a recorded loss.
        long next = Math.max(marked, RecordedLoss.seriesOf(present.last()));
        boolean allHaveLeft = true;
        while (next < present.last()) {
            Long segment = present.floor(next);
            long end = segment == null ? 0 : endInLog(segment, present);
            if (end > next) {
                allHaveLeft = false;
            } else {
                // The archiver may have taken the segment since the mark was read.
                long archivedTo = storedMark().orElse(0L);
                end = archivedTo > next ? archivedTo : endElsewhere(next);
                if (end <= next) {
                    return Optional.of(lossOf(next, present.higher(next) - 1));
                }
                if (allHaveLeft) {
                    moveMark(end);
                }
            }
            next = end;
        }
        return Optional.empty();
    }

    /** To be called once every archive has these lines, and before the log lets go of them. */
    void archived(long firstSeq, long lines) throws IOException {
        NavigableSet<Long> present = present();
        long marked = Math.max(readMark(present), RecordedLoss.seriesOf(firstSeq));
        if (firstSeq <= marked && marked < firstSeq + lines) {
            moveMark(firstSeq + lines);
        }
    }

    private LinesLostException lossOf(long first, long last) {
        return new LinesLostException(
                ("lines %d to %d of the boundary log are in neither %s nor %s, and were not archived."
                                + " If they were moved by hand, list their folder under boundary_log_archives")
                        .formatted(
                                first,
                                last,
                                copies.getFirst().path(),
                                copies.getLast().path()));
    }

    private NavigableSet<Long> present() throws IOException {
        NavigableSet<Long> present = new TreeSet<>();
        for (LogFolder copy : copies) {
            try {
                present.addAll(copy.firstSeqs());
            } catch (NoSuchFileException _) {
                // The log makes it again before its next line.
            }
        }
        return present;
    }

    /** A log whose mark is missing or damaged counts from its last gap. */
    private long readMark(NavigableSet<Long> present) throws IOException {
        Optional<Long> stored = storedMark();
        if (stored.isPresent()) {
            return stored.get();
        }
        long first = present.isEmpty() ? 1 : present.last();
        while (present.lower(first) != null && endInLog(present.lower(first), present) == first) {
            first = present.lower(first);
        }
        moveMark(first);
        return first;
    }

    private Optional<Long> storedMark() throws IOException {
        if (!Files.notExists(mark)) {
            byte[] content = Files.readAllBytes(mark);
            try {
                return Optional.of(JsonFile.parse(content, Mark.class).firstLine());
            } catch (IOException e) {
                LOG.warn("{} is damaged, and is written anew", mark);
            }
        }
        return Optional.empty();
    }

    /** A full disk must not stop the archiver that would free it. A later check finds the lines in the archive, and catches up. */
    private void moveMark(long firstLine) {
        synchronized (MARKS) {
            try {
                if (storedMark().orElse(0L) < firstLine) {
                    JsonFile.write(mark, new Mark(firstLine));
                }
            } catch (IOException e) {
                LOG.warn("{} cannot be written for now: {}", mark, e.toString());
            }
        }
    }

    /** The number after a segment's last line, in the copy that has more of it. */
    private long endInLog(long firstSeq, NavigableSet<Long> present) throws IOException {
        List<Optional<FileStamp>> stamps =
                copies.stream().map(copy -> FileStamp.of(copy.file(firstSeq))).toList();
        Ending known = joins.get(firstSeq);
        if (known != null && known.stamps().equals(stamps)) {
            return known.end();
        }
        long end = 0;
        for (LogFolder copy : copies) {
            end = Math.max(end, endOf(copy.file(firstSeq)));
        }
        if (end > firstSeq && present.contains(end)) {
            joins.put(firstSeq, new Ending(stamps, end));
        }
        return end;
    }

    /**
     * The end of the segment that has this line, wherever an audit would find it. A backup may have brought back the segment's
     * beginning, so the line need not be its first.
     */
    private long endElsewhere(long seq) {
        long end = 0;
        for (LogFolder place : Stream.concat(copies.stream(), archives.stream()).toList()) {
            try {
                Optional<Path> segment = place.files().stream()
                        .filter(file -> file.compareTo(place.compressedFile(seq)) <= 0)
                        .max(Comparator.naturalOrder());
                if (segment.isPresent()) {
                    end = Math.max(end, endOf(LogFolder.read(segment.get())));
                }
            } catch (IOException e) {
                LOG.debug("{} cannot be read", place.path(), e);
            }
        }
        return end;
    }

    private static long endOf(Path file) throws IOException {
        if (Files.notExists(file)) {
            return 0;
        }
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(open.length(), TAIL_BYTES)];
            open.seek(open.length() - tail.length);
            open.readFully(tail);
            long end = endOf(tail);
            return end > 0 ? end : endOf(LogFolder.read(file));
        }
    }

    /** The number after the last line, or 0 if none can be read. */
    static long endOf(byte[] content) {
        for (byte[] piece : LogFolder.split(content).reversed()) {
            Optional<Line> line = Line.read(piece);
            if (line.isPresent()) {
                return line.get().head().seq() + 1;
            }
        }
        return 0;
    }
}
