package org.larkspur.protocol.link;

import io.grpc.Metadata;

/**
 * Makes a call's headers fill several packets, in each direction. So a path that drops full packets, as a tunnel with a wrong MTU
 * does, gives no link at all. Otherwise it would give one that carries heartbeats and no work.
 */
final class PaddingHeader {
    private static final Metadata.Key<String> KEY =
            Metadata.Key.of("larkspur-padding", Metadata.ASCII_STRING_MARSHALLER);

    /** Within the 8 KiB that gRPC allows for headers. HTTP/2 cannot compress this character. */
    private static final String PADDING = "~".repeat(6000);

    private PaddingHeader() {}

    static Metadata addedTo(Metadata headers) {
        headers.put(KEY, PADDING);
        return headers;
    }
}
