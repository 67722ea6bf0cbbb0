package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The places that a console's page may come from, and may call: the coordinators, and no others. So a page outlives the
 * coordinator that served it, and its token never has to travel in an address or a cookie.
 */
record ConsoleOrigins(Map<String, String> byName) {
    private static final String PREFLIGHT_SECONDS = "600";

    static ConsoleOrigins of(Map<String, URI> coordinators) {
        Map<String, String> byName = new TreeMap<>();
        coordinators.forEach((name, api) -> byName.put(name, asBrowsersSpell(api)));
        return new ConsoleOrigins(byName);
    }

    List<String> all() {
        return List.copyOf(byName.values());
    }

    /** Lets another coordinator's page read this one's replies. The call still needs its token. */
    void admit(Context http) {
        String origin = http.header("Origin");
        if (origin == null || !byName.containsValue(origin)) {
            return;
        }
        http.header("Access-Control-Allow-Origin", origin).header("Vary", "Origin");
        if (http.method() == HandlerType.OPTIONS) {
            http.status(204)
                    .header("Access-Control-Allow-Methods", "GET, PUT, DELETE")
                    .header("Access-Control-Allow-Headers", "Authorization")
                    .header("Access-Control-Max-Age", PREFLIGHT_SECONDS)
                    .skipRemainingHandlers();
        }
    }

    private static String asBrowsersSpell(URI api) {
        return "https://" + api.getRawAuthority().toLowerCase(Locale.ROOT).replaceFirst(":443$", "");
    }
}
