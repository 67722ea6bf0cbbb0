package org.larkspur.site.boundary;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the two copies whole and equal at start. A line that either copy still holds is kept, even if its release was
 * never sent: the log may say too much, but never too little. Segments that neither copy has are taken to be archived,
 * and only an audit can tell whether they are.
 */
final class Reconciliation {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciliation.class);

    private final LogFolder first;
    private final LogFolder second;

    Reconciliation(LogFolder first, LogFolder second) {
        this.first = first;
        this.second = second;
    }

    /** @throws IOException if a line in the middle of a segment is lost from both copies */
    LogHead run() throws IOException {
        Durable.createFolder(first.path());
        Durable.createFolder(second.path());
        LogHead head = LogHead.START;
        for (long firstSeq : newestFirst()) {
            if (head.seq() == 0 || !equalInBoth(firstSeq)) {
                List<Line> lines = repair(firstSeq);
                if (head.seq() == 0 && !lines.isEmpty()) {
                    head = lines.getLast().head();
                }
            }
        }
        return head;
    }

    /** The first line of each segment that either copy has. */
    Set<Long> newestFirst() throws IOException {
        TreeSet<Long> firstSeqs = first.firstSeqs();
        firstSeqs.addAll(second.firstSeqs());
        return firstSeqs.descendingSet();
    }

    private boolean equalInBoth(long firstSeq) throws IOException {
        Path one = first.file(firstSeq);
        Path other = second.file(firstSeq);
        return Files.exists(one) && Files.exists(other) && Files.mismatch(one, other) < 0;
    }

    /** Gives both copies every line of this segment that either has. */
    List<Line> repair(long firstSeq) throws IOException {
        byte[] oneContent = contentOf(first.file(firstSeq));
        byte[] otherContent = contentOf(second.file(firstSeq));
        Map<Long, Line> one = soundLines(oneContent);
        Map<Long, Line> other = Arrays.equals(oneContent, otherContent) ? one : soundLines(otherContent);
        List<Line> lines = Stream.of(chain(firstSeq, other, one), chain(firstSeq, one, other))
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
        long end = firstSeq + lines.size();
        if (Stream.concat(one.keySet().stream(), other.keySet().stream()).anyMatch(seq -> seq >= end)) {
            throw new IOException(
                    "line %d of the boundary log is lost from both %s and %s; restore either from a backup"
                            .formatted(end, first.path(), second.path()));
        }
        byte[] whole = LogFolder.join(lines);
        replace(first.file(firstSeq), oneContent, whole);
        replace(second.file(firstSeq), otherContent, whole);
        return lines;
    }

    /** The longest run of lines that follow one another, taking from the spare copy only what the other lacks. */
    private static List<Line> chain(long firstSeq, Map<Long, Line> preferred, Map<Long, Line> spare) {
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

    private static void replace(Path file, byte[] found, byte[] whole) throws IOException {
        int common = Arrays.mismatch(found, whole);
        if (common >= 0 && common < found.length) {
            Path evidence = file.resolveSibling(file.getFileName() + ".damaged-" + System.currentTimeMillis());
            Durable.write(evidence, Arrays.copyOfRange(found, common, found.length));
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

    private static Map<Long, Line> soundLines(byte[] content) {
        Map<Long, Line> lines = new HashMap<>();
        for (byte[] piece : LogFolder.split(content)) {
            Line.read(piece).ifPresent(line -> lines.put(line.head().seq(), line));
        }
        return lines;
    }

    private static byte[] contentOf(Path file) throws IOException {
        return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    }
}
