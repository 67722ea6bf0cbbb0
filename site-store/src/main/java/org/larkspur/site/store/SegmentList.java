package org.larkspur.site.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.larkspur.algebra.Sha256;
import org.larkspur.protocol.disk.Durable;

/** A table's segments, in key order. Its file has a line for each, and is checked by its name, which is its hash. */
record SegmentList(List<Segment> segments) {
    static final SegmentList EMPTY = new SegmentList(List.of());
    static final String SUFFIX = ".segments";

    SegmentList {
        segments = List.copyOf(segments);
    }

    /** Of a table whose cells will not be read, so that nothing need be known of its keys. */
    static SegmentList ofOneFile(SegmentId name, long rows, int fingerprintSum) {
        return new SegmentList(List.of(new Segment(name, rows, 0, 0, BigInteger.ZERO, fingerprintSum)));
    }

    /** Empty if the file is lost, unreadable or damaged. */
    static Optional<SegmentList> read(Path file, TableId table) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            return Sha256.hex(bytes).equals(table.hex())
                    ? Optional.of(new SegmentList(new String(bytes, US_ASCII)
                            .lines()
                            .map(Segment::parse)
                            .toList()))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Writes the file, unless it is sound already. */
    void keepAt(Path file) throws IOException {
        if (read(file, id()).isEmpty()) {
            Durable.write(file, bytes());
        }
    }

    byte[] bytes() {
        return segments.stream()
                .map(Segment::line)
                .collect(Collectors.joining())
                .getBytes(US_ASCII);
    }

    TableId id() {
        return new TableId(Sha256.hex(bytes()));
    }

    long rows() {
        return segments.stream().mapToLong(Segment::rows).sum();
    }

    /** The segments that the other lacks. Two tables can differ in no other rows. */
    List<Segment> without(SegmentList other) {
        return segments.stream()
                .filter(Predicate.not(Set.copyOf(other.segments)::contains))
                .toList();
    }
}
