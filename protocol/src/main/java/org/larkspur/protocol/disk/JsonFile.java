package org.larkspur.protocol.disk;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A record kept as JSON. Reading is strict, so that a misspelt or missing setting is an error and not a default. */
public final class JsonFile {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private JsonFile() {}

    public static <T> T read(Path file, Class<T> type) throws IOException {
        T value = JSON.readValue(file.toFile(), type);
        if (value == null) {
            throw new IOException(file + " holds no settings");
        }
        return value;
    }

    /** As strict, but for the settings that have {@code defaults}. A name such as {@code peers[].port} is one in each item of a list. */
    public static <T> T read(Path file, Class<T> type, Map<String, ?> defaults) throws IOException {
        ObjectNode settings = read(file, ObjectNode.class);
        defaults.forEach((name, value) -> {
            String[] path = name.split("\\[]\\.", 2);
            Iterable<JsonNode> holders = path.length == 1 ? List.of(settings) : settings.path(path[0]);
            for (JsonNode holder : holders) {
                if (holder instanceof ObjectNode object) {
                    object.putIfAbsent(path[path.length - 1], JSON.valueToTree(value));
                }
            }
        });
        return JSON.treeToValue(settings, type);
    }

    /** For a caller that must tell a file that is damaged from one that could not be read. */
    public static <T> T parse(byte[] content, Class<T> type) throws IOException {
        T value = JSON.readValue(content, type);
        if (value == null) {
            throw new IOException("it holds nothing");
        }
        return value;
    }

    public static void write(Path file, Object value) throws IOException {
        Durable.write(file, (JSON.writeValueAsString(value) + "\n").getBytes(StandardCharsets.UTF_8));
    }
}
