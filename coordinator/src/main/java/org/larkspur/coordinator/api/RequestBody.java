package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import java.io.IOException;

/** Reads a request's body once and keeps it, since a follower may have to relay it after a route has read it. */
final class RequestBody {
    private static final String ATTRIBUTE = "body";

    private RequestBody() {}

    /** Stops one byte past the limit, so that the caller can tell a body that is too long. */
    static byte[] of(Context http, int limit) throws IOException {
        byte[] body = http.attribute(ATTRIBUTE);
        if (body == null) {
            body = http.req().getInputStream().readNBytes(limit + 1);
            http.attribute(ATTRIBUTE, body);
        }
        return body;
    }
}
