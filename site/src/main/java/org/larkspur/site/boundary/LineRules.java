package org.larkspur.site.boundary;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Optional;
import org.larkspur.algebra.Sha256;
import org.larkspur.site.policy.SitePolicy;

/** What a line may say, wherever it stands in the chain. */
final class LineRules {
    private LineRules() {}

    static Optional<String> breach(JsonNode line) {
        JsonNode cells = line.path("cells");
        JsonNode minRows = line.path("min_rows");
        if (!cells.isIntegralNumber()
                || !line.path("bytes").isIntegralNumber()
                || !texts(line, "time", "to", "sha256")) {
            return Optional.of("it does not say what left, when, and to whom");
        }
        if (line.has("script_text")
                && !Sha256.hex(line.get("script_text").asText())
                        .equals(line.path("script").asText())) {
            return Optional.of("its script is not the one that its hash names");
        }
        return switch (line.path("kind").asText()) {
            case "control" ->
                cells.asLong() == 0 && minRows.isNull()
                        ? Optional.empty()
                        : Optional.of("a control message carries cells");
            case "aggregate" -> {
                if (!texts(line, "analyst", "job", "version", "fragment")) {
                    yield Optional.of("an aggregate left without an analyst, job, version or fragment");
                }
                yield minRows.isNull() || (minRows.isIntegralNumber() && minRows.asLong() >= SitePolicy.LEAST_THRESHOLD)
                        ? Optional.empty()
                        : Optional.of("an aggregate rests on fewer than " + SitePolicy.LEAST_THRESHOLD + " rows");
            }
            case "masked" ->
                texts(line, "analyst", "job", "version", "fragment")
                        ? Optional.empty()
                        : Optional.of("masked rows left without an analyst, job, version or fragment");
            case "borrowers" ->
                texts(line, "what")
                        ? Optional.empty()
                        : Optional.of("borrowers left, and it does not say in what form");
            default -> Optional.of("its kind is unknown");
        };
    }

    private static boolean texts(JsonNode line, String... fields) {
        return Arrays.stream(fields).allMatch(field -> line.path(field).isTextual());
    }
}
