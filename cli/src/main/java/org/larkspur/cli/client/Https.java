package org.larkspur.cli.client;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import org.larkspur.protocol.identity.Credentials;

/** HTTP clients that trust the consortium's authority alone. */
public final class Https {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private Https() {}

    public static HttpClient trusting(Path authority) throws IOException {
        return HttpClient.newBuilder()
                .sslContext(Credentials.trusting(authority))
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
    }
}
