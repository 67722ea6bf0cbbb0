package org.larkspur.coordinator.ledger;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.larkspur.algebra.id.JobId;

/**
 * One entry of the log: a command in JSON, followed by raw bytes that it adds to its job's documents.
 *
 * @param term of the leader term that wrote it; the entry is void if another has begun since
 * @param files the pieces that it adds by name, since they are too large to attach
 */
public record LedgerEntry(long term, Command command, Map<Document, byte[]> attachments, Map<Document, Piece> files) {
    public static final ObjectMapper JSON = JsonMapper.builder()
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .registerSubtypes(Command.class.getPermittedSubclasses())
            .build();

    private record Header(
            long term, Command command, SortedMap<Document, Integer> lengths, Map<Document, Piece> files) {}

    public LedgerEntry(long term, Command command, Map<Document, byte[]> attachments) {
        this(term, command, attachments, Map.of());
    }

    /** Each document's attachment holds its small pieces, one after another. Stored replies would not fit, and are left behind. */
    public static LedgerEntry importing(JobRow whole, List<JobId> displaced, JobTable.Contents contents)
            throws IOException {
        JobRow row = whole.without(Document.RECOVERY);
        Map<Document, byte[]> attachments = new EnumMap<>(Document.class);
        for (Document document : row.documents().keySet()) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            for (JobRow.Place place : row.places(document)) {
                if (place.inDatabase()) {
                    bytes.write(contents.at(place));
                }
            }
            attachments.put(document, bytes.toByteArray());
        }
        return new LedgerEntry(0, new Command.Import(row, displaced), attachments);
    }

    /** One of the pieces that {@link #importing} has attached. */
    byte[] imported(JobRow row, JobRow.Place place) {
        int from = row.places(place.document()).stream()
                .limit(place.index())
                .filter(JobRow.Place::inDatabase)
                .mapToInt(earlier -> earlier.piece().length())
                .sum();
        return Arrays.copyOfRange(
                attachments.get(place.document()), from, from + place.piece().length());
    }

    public ByteString encode() throws IOException {
        SortedMap<Document, Integer> lengths = new TreeMap<>();
        attachments.forEach((document, bytes) -> lengths.put(document, bytes.length));
        byte[] header = JSON.writeValueAsBytes(new Header(term, command, lengths, files));
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + header.length + attachedBytes());
        out.putInt(header.length).put(header);
        lengths.keySet().forEach(document -> out.put(attachments.get(document)));
        return UnsafeByteOperations.unsafeWrap(out.array());
    }

    public static LedgerEntry decode(ByteString encoded) throws IOException {
        ByteBuffer in = encoded.asReadOnlyByteBuffer();
        Header header = readHeader(in, Header.class);
        return new LedgerEntry(header.term(), header.command(), readAttachments(in, header.lengths()), header.files());
    }

    public static <T> T readHeader(ByteBuffer in, Class<T> type) throws IOException {
        return JSON.readValue(take(in, in.getInt()), type);
    }

    public static Map<Document, byte[]> readAttachments(ByteBuffer in, SortedMap<Document, Integer> lengths) {
        Map<Document, byte[]> attachments = new EnumMap<>(Document.class);
        lengths.forEach((document, length) -> attachments.put(document, take(in, length)));
        return attachments;
    }

    /** The files that must be on a disk before this entry is. */
    static List<Piece> filesNamedBy(LogEntryProto logged) throws IOException {
        if (!logged.hasStateMachineLogEntry()) {
            return List.of();
        }
        Header header = readHeader(logged.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer(), Header.class);
        return header.command() instanceof Command.Import imported
                ? imported.row().files()
                : List.copyOf(header.files().values());
    }

    /** What it adds to each document. */
    Map<Document, Piece> pieces() {
        Map<Document, Piece> pieces = new HashMap<>(files);
        attachments.forEach((document, bytes) -> pieces.put(document, Piece.of(bytes)));
        return pieces;
    }

    /** The documents whose attachments belong in files. */
    List<Document> oversized() {
        return attachments.keySet().stream()
                .filter(document -> document != Document.RECOVERY && Piece.needsFile(attachments.get(document).length))
                .toList();
    }

    int attachedBytes() {
        return attachments.values().stream().mapToInt(bytes -> bytes.length).sum();
    }

    private static byte[] take(ByteBuffer in, int length) {
        byte[] bytes = new byte[length];
        in.get(bytes);
        return bytes;
    }
}
