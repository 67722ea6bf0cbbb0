package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.protocol.disk.PrivateFolder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the two copies whole and equal. A line that either copy still holds is kept, even if its release was never sent:
 * the log may say too much, but never too little. Whatever does not fit the chain is set aside, and never deleted.
 * Segments that neither copy has are left to {@link KeptSegments}.
 */
final class Reconciliation {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciliation.class);
    /** The log's writer and its archiver both replace segments. */
    private static final Object SEGMENTS = new Object();

    /** One copy of a segment, as it was found. */
    private record Found(Path file, byte[] content, NavigableMap<Long, Line> soundLines) {
        static Found at(Path file) throws IOException {
            byte[] content = contentOf(file);
            return new Found(file, content, soundLinesOf(content));
        }

        boolean goesOnAfter(long gap) {
            return soundLines.ceilingKey(gap) != null;
        }

        /** A page that never reached the disk reads as zeros, and only the last group can have such a page. */
        boolean isTornAt(long gap) {
            return IntStream.range(0, content.length).anyMatch(at -> content[at] == 0)
                    && soundLines.tailMap(gap).values().stream().allMatch(line -> line.firstOfGroup() <= gap);
        }
    }

    private final LogFolder first;
    private final LogFolder second;

    Reconciliation(LogFolder first, LogFolder second) {
        this.first = first;
        this.second = second;
    }

    /**
     * @param synced the number of a line that is known to have been synced
     * @throws LinesLostException if a line in the middle of a segment is lost from both copies
     */
    LogHead run(long synced) throws IOException {
        createFolders();
        LogHead head = LogHead.START;
        long syncedInSegment = synced;
        for (long firstSeq : newestFirst()) {
            if (head.seq() == 0 || !equalInBoth(firstSeq)) {
                List<Line> lines = repair(firstSeq, syncedInSegment);
                if (head.seq() == 0 && !lines.isEmpty()) {
                    head = lines.getLast().head();
                }
            }
            syncedInSegment = Long.MAX_VALUE;
        }
        return head;
    }

    void createFolders() throws IOException {
        PrivateFolder.forOwnerAndGroup(first.path());
        PrivateFolder.forOwnerAndGroup(second.path());
    }

    /** The first line of each segment that either copy has. */
    Set<Long> newestFirst() throws IOException {
        TreeSet<Long> firstSeqs = first.firstSeqs();
        firstSeqs.addAll(second.firstSeqs());
        return firstSeqs.descendingSet();
    }

    /** The heads as of the last orderly stop. */
    List<LogHead> seals() throws IOException {
        return headsIn(first.seal(), second.seal());
    }

    void setAsideSealOf(LogHead damaged) throws IOException {
        for (Path seal : List.of(first.seal(), second.seal())) {
            if (headsIn(seal).contains(damaged)) {
                replace(seal, contentOf(seal), new byte[0]);
            }
        }
    }

    /** Lines that must be in the log itself, since they cannot have been archived. */
    List<LogHead> wantedLines() throws IOException {
        return headsIn(first.wantedLine(), second.wantedLine());
    }

    void forgetWantedLines() throws IOException {
        for (LogFolder copy : List.of(first, second)) {
            if (Files.deleteIfExists(copy.wantedLine())) {
                Durable.sync(copy.path());
            }
        }
    }

    /** A file that is read and makes no sense is set aside. */
    private static List<LogHead> headsIn(Path... files) throws IOException {
        List<LogHead> seals = new ArrayList<>();
        for (Path seal : files) {
            if (!Files.notExists(seal)) {
                byte[] found = Files.readAllBytes(seal);
                try {
                    seals.add(JsonFile.parse(found, LogHead.class));
                } catch (IOException damaged) {
                    replace(seal, found, new byte[0]);
                }
            }
        }
        return seals;
    }

    /** Gives both copies every line of this segment that either has. It must not be the newest. */
    List<Line> repair(long firstSeq) throws IOException {
        return repair(firstSeq, Long.MAX_VALUE);
    }

    /**
     * Puts a segment that was read from an open file back into both copies, if it is sound up to this head.
     *
     * @param followsOne the log had the segment before it. Whatever took this one may have taken that too, and the log
     *     must not then pass for one whose beginning is archived
     */
    void putBack(long firstSeq, byte[] held, LogHead head, boolean followsOne) throws IOException {
        NavigableMap<Long, Line> sound = soundLinesOf(held);
        List<Line> lines = chain(firstSeq, sound, sound);
        if (lines.isEmpty() || !lines.getLast().head().equals(head)) {
            return;
        }
        byte[] whole = LogFolder.join(lines);
        synchronized (SEGMENTS) {
            for (LogFolder copy : List.of(first, second)) {
                PrivateFolder.forOwnerAndGroup(copy.path());
                byte[] found = contentOf(copy.file(firstSeq));
                if (!LogFolder.startsWith(found, whole)) {
                    if (followsOne && !RecordedLoss.beginsSeries(firstSeq)) {
                        JsonFile.write(
                                copy.wantedLine(),
                                new LogHead(firstSeq - 1, lines.getFirst().prev()));
                    }
                    replace(copy.file(firstSeq), found, whole);
                }
            }
        }
    }

    /** Deletes a segment from both copies, unless either has come to hold more than was archived. */
    void remove(long firstSeq, byte[] archived) throws IOException {
        synchronized (SEGMENTS) {
            for (LogFolder copy : List.of(first, second)) {
                if (!LogFolder.startsWith(archived, contentOf(copy.file(firstSeq)))) {
                    throw new IOException(copy.file(firstSeq) + " changed while it was being archived");
                }
            }
            Files.deleteIfExists(first.file(firstSeq));
            Files.deleteIfExists(second.file(firstSeq));
        }
    }

    /** Whether or not it is joined to the lines before it. */
    LogHead lastSoundLine() throws IOException {
        for (long firstSeq : newestFirst()) {
            NavigableMap<Long, Line> lines = Found.at(first.file(firstSeq)).soundLines();
            lines.putAll(Found.at(second.file(firstSeq)).soundLines());
            if (!lines.isEmpty()) {
                return lines.lastEntry().getValue().head();
            }
        }
        return LogHead.START;
    }

    /** Makes the lines after each gap a segment of their own, so that they stay in the log and it can be opened. */
    void splitAtGaps() throws IOException {
        for (long firstSeq : newestFirst()) {
            Found one = Found.at(first.file(firstSeq));
            Found other = Found.at(second.file(firstSeq));
            TreeSet<Long> seqs = new TreeSet<>(one.soundLines().keySet());
            seqs.addAll(other.soundLines().keySet());
            List<Line> beginning = longestChain(firstSeq, one, other);
            for (Long start = seqs.ceiling(firstSeq + beginning.size()); start != null; ) {
                List<Line> run = longestChain(start, one, other);
                for (Path file : List.of(first.file(start), second.file(start))) {
                    replace(file, contentOf(file), LogFolder.join(run));
                }
                start = seqs.ceiling(start + run.size());
            }
            replaceBoth(one, other, beginning);
        }
    }

    boolean equalInBoth(long firstSeq) throws IOException {
        Path one = first.file(firstSeq);
        Path other = second.file(firstSeq);
        synchronized (SEGMENTS) {
            return Files.exists(one) && Files.exists(other) && Files.mismatch(one, other) < 0;
        }
    }

    private List<Line> repair(long firstSeq, long synced) throws IOException {
        synchronized (SEGMENTS) {
            Found one = Found.at(first.file(firstSeq));
            byte[] otherContent = contentOf(second.file(firstSeq));
            Found other = new Found(
                    second.file(firstSeq),
                    otherContent,
                    Arrays.equals(one.content(), otherContent) ? one.soundLines() : soundLinesOf(otherContent));
            List<Line> lines = longestChain(firstSeq, one, other);
            long gap = firstSeq + lines.size();
            if (Stream.of(one, other)
                    .anyMatch(copy -> copy.goesOnAfter(gap) && (gap <= synced || !copy.isTornAt(gap)))) {
                throw new LinesLostException("line %d of the boundary log is lost from both %s and %s"
                        .formatted(gap, first.path(), second.path()));
            }
            replaceBoth(one, other, lines);
            return lines;
        }
    }

    private static List<Line> longestChain(long firstSeq, Found one, Found other) {
        return Stream.of(
                        chain(firstSeq, other.soundLines(), one.soundLines()),
                        chain(firstSeq, one.soundLines(), other.soundLines()))
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
    }

    /** The longest run of lines that follow one another, taking from the spare copy only what the other lacks. */
    private static List<Line> chain(long firstSeq, NavigableMap<Long, Line> preferred, NavigableMap<Long, Line> spare) {
        List<Line> chain = new ArrayList<>();
        for (long seq = firstSeq; ; seq++) {
            Optional<Line> next = Stream.of(preferred.get(seq), spare.get(seq))
                    .filter(line -> line != null
                            && (chain.isEmpty() || line.follows(chain.getLast().head())))
                    .findFirst();
            if (next.isEmpty()) {
                return chain;
            }
            chain.add(next.get());
        }
    }

    private static void replaceBoth(Found one, Found other, List<Line> lines) throws IOException {
        byte[] whole = LogFolder.join(lines);
        replace(one.file(), one.content(), whole);
        replace(other.file(), other.content(), whole);
    }

    private static void replace(Path file, byte[] found, byte[] whole) throws IOException {
        int common = Arrays.mismatch(found, whole);
        if (common >= 0 && common < found.length) {
            byte[] rest = Arrays.copyOfRange(found, common, found.length);
            // Named after its content, so that it can overwrite no other evidence, whatever the clock says.
            Path evidence = file.resolveSibling(
                    file.getFileName() + ".damaged-" + Sha256.hex(rest).substring(0, 16));
            Durable.write(evidence, rest);
            LOG.warn("{} was torn or changed from byte {} on; what stood there is kept as {}", file, common, evidence);
        }
        if (whole.length == 0) {
            Files.deleteIfExists(file);
        } else if (common >= 0) {
            Durable.write(file, whole);
            LOG.warn("Restored {}", file);
        } else {
            Durable.sync(file); // A killed process may have left its last lines in the page cache only.
        }
    }

    private static NavigableMap<Long, Line> soundLinesOf(byte[] content) {
        NavigableMap<Long, Line> lines = new TreeMap<>();
        for (byte[] piece : LogFolder.split(content)) {
            Line.read(piece).ifPresent(line -> lines.put(line.head().seq(), line));
        }
        return lines;
    }

    /** A file that cannot be looked at is not an empty one, and must not be replaced as if it were. */
    private static byte[] contentOf(Path file) throws IOException {
        try {
            return Files.readAllBytes(file);
        } catch (NoSuchFileException absent) {
            return new byte[0];
        }
    }
}
