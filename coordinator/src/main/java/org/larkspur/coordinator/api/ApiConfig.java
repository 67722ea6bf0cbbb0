package org.larkspur.coordinator.api;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;

/**
 * @param certifiedUntil after which nobody accepts the certificate that {@code tls} presents
 * @param tokensFile see {@link TokenRegistry}
 * @param operators the names of those who may steer anyone's jobs
 * @param coordinators where each one's API is to be found, by name
 */
public record ApiConfig(
        InetSocketAddress address,
        SSLContext tls,
        Instant certifiedUntil,
        Path tokensFile,
        List<OpenIdProvider> signIn,
        Set<String> operators,
        Map<String, URI> coordinators) {}
