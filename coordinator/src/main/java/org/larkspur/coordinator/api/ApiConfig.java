package org.larkspur.coordinator.api;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import javax.net.ssl.SSLContext;

/**
 * @param certifiedUntil after which nobody accepts the certificate that {@code tls} presents
 * @param tokensFile see {@link TokenRegistry}
 * @param coordinators where each one's API is to be found, by name
 */
public record ApiConfig(
        InetSocketAddress address,
        SSLContext tls,
        Instant certifiedUntil,
        Path tokensFile,
        Map<String, URI> coordinators) {}
