package org.larkspur.site.boundary;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Holds each {@code masked} line to the two opt-ins that its own exchange must have recorded before it, and each {@code borrowers} line to one. */
final class OptIns {
    private static final List<String> EXCHANGE = List.of("to", "job", "attempt", "step", "try", "version", "fragment");

    private final Set<List<String>> own = new HashSet<>();
    private final Set<List<String>> peers = new HashSet<>();

    private final Set<String> linked = new HashSet<>();

    /** Call it for every line, in order. */
    Optional<String> breach(JsonNode line) {
        String kind = line.path("kind").asText();
        String what = line.path("what").asText();
        if (kind.equals("masked")) {
            List<String> exchange = exchangeOf(line);
            return own.contains(exchange) && peers.contains(exchange)
                    ? Optional.empty()
                    : Optional.of("masked rows left, and no opt-in is recorded for one of the two sites");
        } else if (kind.equals("borrowers") && !linked.contains(line.path("to").asText())) {
            return Optional.of("borrowers left, and no opt-in to link with that site is recorded");
        } else if (kind.equals("control") && what.equals(Release.LINK_OPT_IN)) {
            linked.add(line.path("to").asText());
        } else if (kind.equals("control") && what.equals(Release.OWN_OPT_IN)) {
            own.add(exchangeOf(line));
        } else if (kind.equals("control") && what.equals(Release.PEERS_OPT_IN)) {
            peers.add(exchangeOf(line));
        }
        return Optional.empty();
    }

    private static List<String> exchangeOf(JsonNode line) {
        return EXCHANGE.stream().map(field -> line.path(field).asText()).toList();
    }
}
