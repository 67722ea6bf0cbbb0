package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * One file of Ratis's log, read without changing it. Ratis's own reader does not tell
 * a failed read from a failed checksum.
 *
 * @param entries those before the first that is unsound, without their commands
 * @param soundBytes where the last of those entries ends
 * @param whole whether nothing is missing, and nothing but padding follows them
 */
public record LogSegment(Path file, long first, List<LogEntryProto> entries, int soundBytes, boolean whole) {
    static final String OPEN_PREFIX = "log_inprogress_";

    private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");

    /** Every entry begins with its term, which is field 1 and never zero. */
    private static final byte TERM_TAG = 0x08;

    /** On the disk an entry is its length, its bytes and a checksum of both. */
    private record Frame(LogEntryProto entry, int end) {}

    public static List<LogSegment> readAll(Path folder) throws IOException {
        List<LogSegment> segments = new ArrayList<>();
        for (Path file : LedgerFolder.list(folder, "log_")) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                segments.add(
                        name.group(1) != null
                                ? read(file, Long.parseLong(name.group(1)), Long.MAX_VALUE)
                                : read(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
            }
        }
        segments.sort(Comparator.comparingLong(LogSegment::first));
        return segments;
    }

    /**
     * The segments that carry on from the snapshot. The others hold only what the snapshot has, or what it proves was
     * never committed.
     *
     * @throws DamagedLedger if entries are missing between the snapshot and the log's end
     */
    public static List<LogSegment> continuing(TermIndex snapshot, List<LogSegment> segments) throws DamagedLedger {
        List<LogSegment> later = segments.stream()
                .filter(segment -> !segment.entries.isEmpty() && segment.last().getIndex() > snapshot.getIndex())
                .toList();
        if (later.isEmpty() || later.getFirst().contradicts(snapshot)) {
            return List.of();
        }
        TermIndex previous = snapshot;
        for (LogSegment segment : later) {
            for (LogEntryProto entry : segment.entries) {
                if (entry.getIndex() > snapshot.getIndex() || segment != later.getFirst()) {
                    requireNext(previous, entry);
                    previous = TermIndex.valueOf(entry);
                }
            }
        }
        return later;
    }

    /**
     * As {@link #continuing}, and before those the segments that provably lead up to the snapshot. With them a leader that
     * has restarted can still help a follower that is a few entries behind.
     */
    static List<LogSegment> around(TermIndex snapshot, List<LogSegment> segments) throws DamagedLedger {
        List<LogSegment> kept = new ArrayList<>(continuing(snapshot, segments));
        for (LogSegment earlier : segments.reversed()) {
            if (!earlier.entries.isEmpty()) {
                boolean holdsSnapshot = !kept.isEmpty() && kept.getFirst().first <= snapshot.getIndex();
                if (holdsSnapshot
                        ? earlier.leadsTo(kept.getFirst())
                        : earlier.last().equals(snapshot)) {
                    kept.addFirst(earlier);
                }
            }
        }
        return kept;
    }

    private boolean leadsTo(LogSegment next) {
        return last().getIndex() + 1 == next.first && hasTermAfter(last(), next.entries.getFirst());
    }

    /** The first entry from which the closed segments take no more than so many bytes. */
    static long firstWithin(Path folder, long bytes) throws IOException {
        long left = bytes;
        for (Map.Entry<Long, Path> segment :
                closedByLastEntry(folder).reversed().entrySet()) {
            left -= segment.getValue().toFile().length();
            if (left < 0) {
                return segment.getKey() + 1;
            }
        }
        return 0;
    }

    static boolean anyEndsBefore(Path folder, long index) throws IOException {
        return !closedByLastEntry(folder).headMap(index).isEmpty();
    }

    private static SortedMap<Long, Path> closedByLastEntry(Path folder) throws IOException {
        SortedMap<Long, Path> closed = new TreeMap<>();
        for (Path file : LedgerFolder.list(folder, "log_")) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches() && name.group(3) != null) {
                closed.put(Long.parseLong(name.group(3)), file);
            }
        }
        return closed;
    }

    public TermIndex last() {
        return TermIndex.valueOf(entries.getLast());
    }

    String openName() {
        return OPEN_PREFIX + first;
    }

    String closedName() {
        return "log_%d-%d".formatted(first, last().getIndex());
    }

    /** Every entry that passes its checksum, with its command, on either side of any damage. */
    public static List<LogEntryProto> soundEntriesIn(Path file) throws IOException {
        byte[] bytes = BadSectors.readAround(file);
        List<LogEntryProto> sound = new ArrayList<>();
        int at = HEADER.length;
        while (at < bytes.length) {
            Optional<Frame> frame = frameAt(bytes, at);
            frame.ifPresent(found -> sound.add(found.entry()));
            at = frame.isPresent() ? frame.get().end() : nextFrame(bytes, at);
        }
        return sound;
    }

    public static byte[] header() {
        return HEADER.clone();
    }

    public static byte[] frame(LogEntryProto entry) throws IOException {
        int length = entry.getSerializedSize();
        int checked = CodedOutputStream.computeUInt32SizeNoTag(length) + length;
        byte[] bytes = new byte[checked + Integer.BYTES];
        CodedOutputStream.newInstance(bytes).writeMessageNoTag(entry);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, checked);
        return ByteBuffer.wrap(bytes).putInt(checked, (int) checksum.getValue()).array();
    }

    /** The damaged entry's own length is tried first, since what an analyst wrote in it could look like an entry. */
    private static int nextFrame(byte[] bytes, int damaged) throws IOException {
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes, damaged, bytes.length - damaged);
            long end = Integer.toUnsignedLong(in.readRawVarint32()) + damaged + in.getTotalBytesRead() + Integer.BYTES;
            if (end < bytes.length && frameAt(bytes, (int) end).isPresent()) {
                return (int) end;
            }
        } catch (InvalidProtocolBufferException _) {
            // The length is what was hit.
        }
        int at = damaged + 1;
        while (at < bytes.length && (bytes[at] == 0 || frameAt(bytes, at).isEmpty())) {
            at++;
        }
        return at;
    }

    private boolean contradicts(TermIndex snapshot) {
        return first <= snapshot.getIndex()
                ? entries.get((int) (snapshot.getIndex() - first)).getTerm() != snapshot.getTerm()
                : first == snapshot.getIndex() + 1 && entries.getFirst().getTerm() < snapshot.getTerm();
    }

    /** Every leader begins its term with an entry that lists the members, so any other change of term joins two histories. */
    public static boolean hasTermAfter(TermIndex previous, LogEntryProto entry) {
        return entry.getTerm() == previous.getTerm()
                || (entry.getTerm() > previous.getTerm() && entry.hasConfigurationEntry());
    }

    private static void requireNext(TermIndex previous, LogEntryProto entry) throws DamagedLedger {
        if (entry.getIndex() != previous.getIndex() + 1) {
            throw new DamagedLedger("entry %d is missing or unsound".formatted(previous.getIndex() + 1));
        }
        if (!hasTermAfter(previous, entry)) {
            throw new DamagedLedger("entry %s does not follow from %s".formatted(TermIndex.valueOf(entry), previous));
        }
    }

    private static LogSegment read(Path file, long first, long namedLast) throws IOException {
        byte[] bytes = BadSectors.readAround(file);
        List<LogEntryProto> entries = new ArrayList<>();
        int at = 0;
        if (bytes.length >= HEADER.length && Arrays.equals(bytes, 0, HEADER.length, HEADER, 0, HEADER.length)) {
            at = HEADER.length;
            while (first + entries.size() <= namedLast) {
                Frame frame = frameAt(bytes, at).orElse(null);
                if (frame == null || frame.entry().getIndex() != first + entries.size()) {
                    break;
                }
                entries.add(
                        frame.entry().hasConfigurationEntry()
                                ? frame.entry()
                                : frame.entry().toBuilder()
                                        .clearStateMachineLogEntry()
                                        .build());
                at = frame.end();
            }
        }
        int soundBytes = at;
        while (at < bytes.length && bytes[at] == 0) {
            at++;
        }
        boolean whole = namedLast == Long.MAX_VALUE ? at == bytes.length : first + entries.size() > namedLast;
        return new LogSegment(file, first, entries, soundBytes, whole);
    }

    private static Optional<Frame> frameAt(byte[] bytes, int at) throws IOException {
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes, at, bytes.length - at);
            int length = in.readRawVarint32();
            int body = at + in.getTotalBytesRead();
            if (length <= 0 || length > bytes.length - body - Integer.BYTES || bytes[body] != TERM_TAG) {
                return Optional.empty();
            }
            CRC32C checksum = new CRC32C();
            checksum.update(bytes, at, body + length - at);
            return (int) checksum.getValue() == ByteBuffer.wrap(bytes).getInt(body + length)
                    ? Optional.of(new Frame(
                            LogEntryProto.parser().parseFrom(bytes, body, length), body + length + Integer.BYTES))
                    : Optional.empty();
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }
}
