package org.larkspur.site.store;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import org.larkspur.algebra.Sha256;
import org.larkspur.protocol.disk.JsonFile;

/** A JSON object that states the store's format, and ends in a hash of the rest. */
final class CheckedJson {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String FORMAT = "format";
    private static final String CHECKSUM = "checksum";

    private CheckedJson() {}

    static byte[] encode(Object value) {
        ObjectNode json = JSON.createObjectNode().put(FORMAT, VersionFiles.FORMAT);
        json.setAll(JSON.<ObjectNode>valueToTree(value));
        return (json.put(CHECKSUM, Sha256.hex(json.toString())).toPrettyString() + "\n")
                .getBytes(StandardCharsets.UTF_8);
    }

    /**
     * Empty if the file is lost, unreadable or damaged.
     *
     * @throws IOException if a later release wrote it
     */
    static <T> Optional<T> read(Path file, Class<T> type) throws IOException {
        ObjectNode json;
        try {
            json = JsonFile.read(file, ObjectNode.class);
        } catch (IOException _) {
            return Optional.empty();
        }
        JsonNode checksum = json.remove(CHECKSUM);
        if (checksum == null || !checksum.asText().equals(Sha256.hex(json.toString()))) {
            return Optional.empty();
        }
        VersionFiles.requireKnownFormat(file, json.remove(FORMAT).asInt());
        return Optional.of(JSON.treeToValue(json, type));
    }
}
