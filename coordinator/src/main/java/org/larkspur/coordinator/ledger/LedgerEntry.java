package org.larkspur.coordinator.ledger;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * One entry of the log: a command in JSON, followed by raw bytes that it adds to its job's documents.
 *
 * @param term of the leader term that wrote it; the entry is void if another has begun since
 */
record LedgerEntry(long term, Command command, Map<Document, byte[]> attachments) {
    static final ObjectMapper JSON = JsonMapper.builder()
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .registerSubtypes(Command.class.getPermittedSubclasses())
            .build();

    private record Header(long term, Command command, SortedMap<Document, Integer> lengths) {}

    ByteString encode() throws IOException {
        SortedMap<Document, Integer> lengths = new TreeMap<>();
        attachments.forEach((document, bytes) -> lengths.put(document, bytes.length));
        byte[] header = JSON.writeValueAsBytes(new Header(term, command, lengths));
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + header.length + attachedBytes());
        out.putInt(header.length).put(header);
        lengths.keySet().forEach(document -> out.put(attachments.get(document)));
        return UnsafeByteOperations.unsafeWrap(out.array());
    }

    static LedgerEntry decode(ByteString encoded) throws IOException {
        ByteBuffer in = encoded.asReadOnlyByteBuffer();
        Header header = JSON.readValue(take(in, in.getInt()), Header.class);
        Map<Document, byte[]> attachments = new EnumMap<>(Document.class);
        header.lengths().forEach((document, length) -> attachments.put(document, take(in, length)));
        return new LedgerEntry(header.term(), header.command(), attachments);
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
