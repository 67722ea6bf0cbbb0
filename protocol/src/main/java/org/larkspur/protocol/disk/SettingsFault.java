package org.larkspur.protocol.disk;

import static org.larkspur.protocol.disk.JsonFile.JSON;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.text.similarity.LevenshteinDistance;

/**
 * Says what is wrong with a file of settings in the terms of whoever edits it, such as {@code policy.json, line 3: there is no key
 * "outcome". The nearest is "outcomes"}.
 */
final class SettingsFault {
    private final Path file;
    private final byte[] content;

    SettingsFault(Path file, byte[] content) {
        this.file = file;
        this.content = content;
    }

    String describe(JsonProcessingException fault) throws IOException {
        if (!(fault instanceof JsonMappingException mapping)) {
            return at(
                    fault.getLocation().getLineNr(),
                    fault.getOriginalMessage()
                            .replaceFirst("(: enable | \\(for | \\(start marker | \\(not recognized ).*", ""));
        }
        List<JsonMappingException.Reference> path = mapping.getPath();
        if (mapping instanceof ValueInstantiationException refused) {
            return unknownKey(path, refused.getType().getRawClass())
                    .orElse(at(lineOf(pointerTo(path)), refused.getCause().getMessage()));
        } else if (path.isEmpty()) {
            return at(
                    fault.getLocation() == null ? 0 : fault.getLocation().getLineNr(),
                    "the file must hold one object, in braces");
        }
        // A misspelt key is first noticed as the lack of the right one.
        Object holder = path.getLast().getFrom();
        Optional<String> unknown = unknownKey(
                path.subList(0, path.size() - 1), holder instanceof Class<?> type ? type : holder.getClass());
        int line = lineOf(pointerTo(path));
        return unknown.orElse(at(line, nameOf(path) + (line == 0 ? " is missing" : complaint(mapping))));
    }

    private Optional<String> unknownKey(List<JsonMappingException.Reference> path, Class<?> type) throws IOException {
        if (!type.isRecord()) {
            return Optional.empty();
        }
        List<String> known =
                JSON.getDeserializationConfig().introspect(JSON.constructType(type)).findProperties().stream()
                        .filter(BeanPropertyDefinition::hasConstructorParameter)
                        .map(BeanPropertyDefinition::getName)
                        .toList();
        for (Map.Entry<String, JsonNode> setting :
                JSON.readTree(content).at(pointerTo(path)).properties()) {
            String key = setting.getKey();
            if (!known.contains(key)) {
                String nearest = known.stream()
                        .min(Comparator.comparing(
                                name -> LevenshteinDistance.getDefaultInstance().apply(name, key)))
                        .orElseThrow();
                return Optional.of(at(
                        lineOf(pointerTo(path).appendProperty(key)),
                        "there is no key \"" + key + "\". The nearest is \"" + nearest + "\""));
            }
        }
        return Optional.empty();
    }

    private static String complaint(JsonMappingException fault) {
        if (fault instanceof InvalidNullException) {
            return " cannot be null";
        } else if (fault.getCause() instanceof InputCoercionException) {
            return " is too large";
        }
        return fault instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null
                ? " must be " + kindOf(mismatch.getTargetType())
                : " is not valid";
    }

    private static String kindOf(Class<?> type) {
        if (Collection.class.isAssignableFrom(type)) {
            return "a list, in square brackets";
        } else if (Map.class.isAssignableFrom(type) || type.isRecord()) {
            return "an object, in braces";
        } else if (List.of(int.class, long.class, Integer.class, Long.class).contains(type)) {
            return "a whole number";
        }
        return type == double.class ? "a number" : type == boolean.class ? "true or false" : "text, in quotes";
    }

    private static JsonPointer pointerTo(List<JsonMappingException.Reference> path) {
        JsonPointer pointer = JsonPointer.empty();
        for (JsonMappingException.Reference step : path) {
            pointer = step.getFieldName() == null
                    ? pointer.appendIndex(step.getIndex())
                    : pointer.appendProperty(step.getFieldName());
        }
        return pointer;
    }

    private static String nameOf(List<JsonMappingException.Reference> path) {
        StringBuilder name = new StringBuilder();
        for (JsonMappingException.Reference step : path) {
            name.append(step.getFieldName() == null ? "[" + step.getIndex() + "]" : ".\"" + step.getFieldName() + "\"");
        }
        return name.substring(1);
    }

    /** Zero for the whole file, and for a value that it lacks. */
    private int lineOf(JsonPointer pointer) throws IOException {
        try (JsonParser parser = JSON.createParser(content)) {
            while (!pointer.matches() && parser.nextToken() != null) {
                if (parser.getParsingContext().pathAsPointer().equals(pointer)) {
                    return parser.currentTokenLocation().getLineNr();
                }
            }
        }
        return 0;
    }

    private String at(int line, String cause) {
        return file + (line > 0 ? ", line " + line : "") + ": " + cause;
    }
}
