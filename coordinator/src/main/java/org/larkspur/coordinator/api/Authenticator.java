package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.larkspur.algebra.id.AnalystId;

/** Lets in the bearer of a known token, and keeps any one analyst from holding too many requests open. */
final class Authenticator {
    private static final String SCHEME = "Bearer ";
    private static final int MAX_OPEN_REQUESTS = 1024;

    interface AnalystRoute {
        void handle(AnalystId analyst, Context http) throws IOException, InterruptedException;
    }

    private final TokenRegistry tokens;
    private final Map<AnalystId, Semaphore> open = new ConcurrentHashMap<>();

    Authenticator(TokenRegistry tokens) {
        this.tokens = tokens;
    }

    Handler guard(AnalystRoute route) {
        return http -> {
            AnalystId analyst = identify(http);
            Semaphore places = open.computeIfAbsent(analyst, _ -> new Semaphore(MAX_OPEN_REQUESTS));
            if (!places.tryAcquire()) {
                throw Rejection.overloaded("you have " + MAX_OPEN_REQUESTS + " requests open, the most allowed");
            }
            try {
                route.handle(analyst, http);
            } finally {
                places.release();
            }
        };
    }

    private AnalystId identify(Context http) {
        return Optional.ofNullable(http.header("Authorization"))
                .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
                .flatMap(header ->
                        tokens.ownerOf(header.substring(SCHEME.length()).strip()))
                .orElseThrow(Rejection::unauthorized);
    }
}
