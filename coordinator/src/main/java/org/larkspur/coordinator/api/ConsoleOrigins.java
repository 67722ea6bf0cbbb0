package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.net.URI;
import java.util.Collection;
import java.util.List;
import java.util.Locale;

/**
 * The places that a console's page may come from, and may call: the coordinators, and no others. So a page outlives the
 * coordinator that served it, and its token never has to travel in an address or a cookie.
 */
record ConsoleOrigins(List<String> all) {
    private static final String PREFLIGHT_SECONDS = "600";

    static ConsoleOrigins of(Collection<URI> coordinators) {
        return new ConsoleOrigins(coordinators.stream()
                .map(ConsoleOrigins::asBrowsersSpell)
                .sorted()
                .toList());
    }

    /** Lets another coordinator's page read this one's replies. The call still needs its token. */
    void admit(Context http) {
        String origin = http.header("Origin");
        if (origin == null || !all.contains(origin)) {
            return;
        }
        http.header("Access-Control-Allow-Origin", origin).header("Vary", "Origin");
        if (http.method() == HandlerType.OPTIONS) {
            http.status(204)
                    .header("Access-Control-Allow-Methods", "GET, DELETE")
                    .header("Access-Control-Allow-Headers", "Authorization")
                    .header("Access-Control-Max-Age", PREFLIGHT_SECONDS)
                    .skipRemainingHandlers();
        }
    }

    private static String asBrowsersSpell(URI api) {
        return "https://" + api.getRawAuthority().toLowerCase(Locale.ROOT).replaceFirst(":443$", "");
    }
}
