package org.larkspur.protocol.disk;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NumericNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A record kept as JSON. Reading is strict, so that a misspelt or missing setting is an error and not a default. */
public final class JsonFile {
    static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** 50.0 is a whole number, but 8.5 is not cut to one. */
    private static final class WholeNumbers extends JsonNodeFactory {
        private static final long serialVersionUID = 1;

        @Override
        public NumericNode numberNode(double value) {
            return (double) (long) value == value ? numberNode((long) value) : super.numberNode(value);
        }
    }

    private static final ObjectMapper SETTINGS = JSON.copy()
            .setNodeFactory(new WholeNumbers())
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .setDefaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL));

    private JsonFile() {}

    public static <T> T read(Path file, Class<T> type) throws IOException {
        T value = JSON.readValue(file.toFile(), type);
        if (value == null) {
            throw new IOException(file + " holds no settings");
        }
        return value;
    }

    /**
     * For a file that a person edits, so an error names the line. As strict, but for the settings that have {@code defaults}. A name such as
     * {@code peers[].port} is one in each item of a list.
     */
    public static <T> T read(Path file, Class<T> type, Map<String, ?> defaults) throws IOException {
        byte[] content = Files.readAllBytes(file);
        try {
            return SETTINGS.treeToValue(withDefaults(SETTINGS.readValue(content, ObjectNode.class), defaults), type);
        } catch (JsonProcessingException e) {
            throw new IOException(new SettingsFault(file, content).describe(e), e);
        }
    }

    private static ObjectNode withDefaults(ObjectNode settings, Map<String, ?> defaults) throws JsonMappingException {
        if (settings == null) {
            throw MismatchedInputException.from((JsonParser) null, ObjectNode.class, "null");
        }
        defaults.forEach((name, value) -> {
            String[] path = name.split("\\[]\\.", 2);
            Iterable<JsonNode> holders = path.length == 1 ? List.of(settings) : settings.path(path[0]);
            for (JsonNode holder : holders) {
                if (holder instanceof ObjectNode object) {
                    object.putIfAbsent(path[path.length - 1], JSON.valueToTree(value));
                }
            }
        });
        return settings;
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
