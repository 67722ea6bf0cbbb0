package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.eclipse.jetty.io.EndPoint;
import org.larkspur.algebra.id.AnalystId;

/** Lets in the bearer of a known token, and charges the request to that analyst until its reply has been written. */
final class Authenticator {
    private static final String SCHEME = "Bearer ";
    private static final String LEASE = "lease";

    /** As bytes, and as text of two bytes a character. */
    private static final int COPIES_OF_A_BODY = 3;

    /** Unless it takes a POST, a route may be run again for the same request. */
    interface AnalystRoute {
        void handle(AnalystId analyst, Context http) throws IOException, InterruptedException;
    }

    private final TokenRegistry tokens;
    private final IdTokens idTokens;
    private final Set<String> operators;
    private final Connections connections;
    private final RequestMemory memory;
    private final Relay relay;

    Authenticator(ApiConfig config, IdTokens idTokens, Connections connections, RequestMemory memory, Relay relay)
            throws IOException {
        this.tokens = new TokenRegistry(config.tokensFile());
        this.idTokens = idTokens;
        this.operators = config.operators();
        this.connections = connections;
        this.memory = memory;
        this.relay = relay;
    }

    /** For a route that writes its reply itself, before it begins to. */
    static void charge(Context http, long bytes) {
        http.<RequestMemory.Lease>attribute(LEASE).require(bytes);
    }

    /** Only the leader can bind a name at an analyst's first sign-in, so even to identify one may need the relay. */
    Handler guard(AnalystRoute route) {
        return http -> relay.ifUnableHere(http, _ -> admit(identify(http), route, http));
    }

    private void admit(AnalystId analyst, AnalystRoute route, Context http) throws Exception {
        EndPoint connection = Connections.of(http);
        connections.begin(analyst, connection);
        try (RequestMemory.Lease lease = memory.lease(analyst, connection::close)) {
            http.attribute(LEASE, lease);
            relay.ifUnableHere(http, _ -> serve(unlessRevokedMeanwhile(route), analyst, http, lease));
        } finally {
            connections.end(analyst, connection);
        }
    }

    Handler guardForOperators(AnalystRoute route) {
        return guard((caller, http) -> {
            if (!operators.contains(caller.name())) {
                throw Rejection.forbidden(caller + " is not an operator");
            }
            route.handle(caller, http);
        });
    }

    /** A GET may wait ten minutes for a job. It changes nothing, so its reply can be withheld. */
    private AnalystRoute unlessRevokedMeanwhile(AnalystRoute route) {
        return (analyst, http) -> {
            route.handle(analyst, http);
            if (http.queryParam("wait") != null && http.method().equals(HandlerType.GET)) {
                var _ = identify(http);
            }
        };
    }

    private static void serve(AnalystRoute route, AnalystId analyst, Context http, RequestMemory.Lease lease)
            throws IOException, InterruptedException {
        boolean posts = http.method().equals(HandlerType.POST);
        long body = http.req().getContentLengthLong();
        if (posts && (body < 0 || body > RequestMemory.FREE_BYTES)) {
            lease.await(COPIES_OF_A_BODY * (body < 0 ? JobBody.MAX_BYTES : Math.min(body, JobBody.MAX_BYTES)));
        }
        while (true) {
            try {
                route.handle(analyst, http);
                writeIfLarge(http, posts ? lease::requireNow : lease::require);
                return;
            } catch (RequestMemory.NoRoom noRoom) {
                lease.await(noRoom.bytes);
            }
        }
    }

    /** Javalin would write it after the charge has been given back. */
    private static void writeIfLarge(Context http, LongConsumer charge) throws IOException {
        InputStream reply = http.resultInputStream();
        if (reply != null && reply.available() > RequestMemory.FREE_BYTES) {
            http.result(new byte[0]);
            charge.accept(reply.available());
            reply.transferTo(http.outputStream());
        }
    }

    private AnalystId identify(Context http) {
        return Optional.ofNullable(http.header("Authorization"))
                .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
                .map(header -> header.substring(SCHEME.length()).strip())
                .flatMap(token -> ownerOf(token, http))
                .orElseThrow(Rejection::unauthorized);
    }

    /** An ID token cannot be revoked, and may last less long than a download. */
    private Optional<AnalystId> ownerOf(String token, Context http) {
        Optional<AnalystId> issuedTo = tokens.ownerOf(token);
        new OpenRequest(() -> issuedTo.isEmpty() || issuedTo.equals(tokens.ownerOf(token))).attachTo(http);
        return issuedTo.or(() -> idTokens.ownerOf(token));
    }
}
