package org.larkspur.site.boundary;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Heads kept away from the site: one {@code {"seq", "hash"}}, or one under each site's name. */
public final class Anchors {
    public static final Anchors NONE = new Anchors(Optional.empty());

    private final Optional<JsonNode> exported;

    private Anchors(Optional<JsonNode> exported) {
        this.exported = exported;
    }

    public static Anchors read(Path file) throws IOException {
        try {
            return new Anchors(Optional.of(new ObjectMapper().readTree(Files.readAllBytes(file))));
        } catch (JsonProcessingException e) {
            throw new IOException(file + " is not an anchor: it is not JSON", e);
        }
    }

    boolean given() {
        return exported.isPresent();
    }

    Optional<LogHead> of(String site) {
        return exported.map(json -> json.has("hash") ? json : json.path(site))
                .filter(json ->
                        json.path("seq").isIntegralNumber() && json.path("hash").isTextual())
                .map(json ->
                        new LogHead(json.get("seq").asLong(), json.get("hash").asText()));
    }
}
