package org.larkspur.protocol.link;

import io.grpc.Metadata;
import org.larkspur.protocol.ProtocolVersion;

/** States the {@link ProtocolVersion} in a call's headers, which can be read whatever the messages look like. */
final class VersionHeader {
    private static final Metadata.Key<String> KEY =
            Metadata.Key.of("larkspur-protocol", Metadata.ASCII_STRING_MARSHALLER);

    private VersionHeader() {}

    static Metadata stating(ProtocolVersion protocol) {
        Metadata headers = new Metadata();
        headers.put(KEY, Integer.toString(protocol.spoken()));
        return headers;
    }

    static int in(Metadata headers) {
        String stated = headers.get(KEY);
        return stated != null && stated.matches("[0-9]{1,9}") ? Integer.parseInt(stated) : ProtocolVersion.UNSTATED;
    }
}
