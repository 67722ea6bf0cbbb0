package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.larkspur.coordinator.ledger.Ledger;

/** The web console's files. They need no token, since all that the console shows comes through the API. */
final class ConsoleRoutes {
    private static final String FOLDER = "/org/larkspur/coordinator/console/";
    private static final Pattern NAME = Pattern.compile("[a-z-]+\\.([a-z]+)");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    /** With no trusted types allowed, the browser refuses to parse any string as HTML, whoever asks it to. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self' %s; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    /** @param leader null unless this coordinator follows one */
    private record Coordinators(List<String> coordinators, String leader) {}

    private final Ledger ledger;
    private final ConsoleOrigins origins;
    private final String policy;

    ConsoleRoutes(Ledger ledger, ConsoleOrigins origins) {
        this.ledger = ledger;
        this.origins = origins;
        this.policy = POLICY.formatted(String.join(" ", origins.all()));
    }

    /** A follower serves it too: a tab's token belongs to the origin at which it signed in. */
    void page(Context http) {
        serve(http, "index.html");
    }

    void coordinators(Context http) {
        String leader = ledger.status().leader().map(origins.byName()::get).orElse(null);
        ApiJson.reply(http, new Coordinators(origins.all(), leader));
    }

    void file(Context http) {
        serve(http, http.pathParam("file"));
    }

    private void serve(Context http, String name) {
        Matcher parts = NAME.matcher(name);
        String type = parts.matches() ? TYPES.get(parts.group(1)) : null;
        InputStream content = type == null ? null : ConsoleRoutes.class.getResourceAsStream(FOLDER + name);
        if (content == null) {
            throw Rejection.notFound("file");
        }
        http.contentType(type + "; charset=utf-8")
                .header("Content-Security-Policy", policy)
                .header("X-Content-Type-Options", "nosniff")
                .header("Referrer-Policy", "no-referrer")
                .header("Cache-Control", "no-cache")
                .result(content);
    }
}
