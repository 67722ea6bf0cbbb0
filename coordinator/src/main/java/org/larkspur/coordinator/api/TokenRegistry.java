package org.larkspur.coordinator.api;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.coordinator.api.IssuedTokens.Grant;
import org.larkspur.protocol.disk.FileStamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who a bearer token belongs to, by the file of {@link IssuedTokens}. It is read again whenever it changes, so deleting a line
 * revokes a token. If it cannot be read, nobody is let in.
 */
final class TokenRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(TokenRegistry.class);

    private static final Duration WHILE_IT_IS_COPIED = Duration.ofMillis(250);

    private final Path file;
    private final Runnable pause;
    private Optional<FileStamp> loaded = Optional.empty();
    private Map<String, Grant> analysts = Map.of();

    TokenRegistry(Path file) throws IOException {
        this(file, () -> LockSupport.parkNanos(WHILE_IT_IS_COPIED.toNanos()));
    }

    TokenRegistry(Path file, Runnable pause) throws IOException {
        this.file = file;
        this.pause = pause;
        refresh();
    }

    Optional<AnalystId> ownerOf(String token) {
        try {
            return Optional.ofNullable(refresh().get(Sha256.hex(token)))
                    .filter(grant -> Instant.now().isBefore(grant.expiry()))
                    .map(Grant::analyst);
        } catch (IOException e) {
            LOG.warn("the tokens cannot be read: {}", e.toString());
            return Optional.empty();
        }
    }

    /** Whether a token has been issued under that name, even one that has expired. So it may have, if the file cannot be read. */
    boolean mayName(String name) {
        try {
            return refresh().values().stream()
                    .anyMatch(grant -> grant.analyst().name().equals(name));
        } catch (IOException _) {
            return true;
        }
    }

    private synchronized Map<String, Grant> refresh() throws IOException {
        Optional<FileStamp> stamp = FileStamp.of(file);
        if (stamp.isEmpty() || !stamp.equals(loaded)) {
            IssuedTokens issued = IssuedTokens.read(file);
            if (!issued.grants().entrySet().containsAll(analysts.entrySet())) {
                // A copy empties the file before it writes it, which revokes nobody.
                pause.run();
                stamp = FileStamp.of(file);
                issued = IssuedTokens.read(file);
            }
            if (!issued.faultyLines().isEmpty()) {
                LOG.warn("{}", issued.faultsOf(file));
            }
            analysts = issued.grants();
            loaded = stamp;
        }
        return analysts;
    }
}
