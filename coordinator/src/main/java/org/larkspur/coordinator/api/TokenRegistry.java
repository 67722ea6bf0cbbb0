package org.larkspur.coordinator.api;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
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

    private final Path file;
    private Optional<FileStamp> loaded = Optional.empty();
    private Map<String, Grant> analysts = Map.of();

    TokenRegistry(Path file) throws IOException {
        this.file = file;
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
            if (!issued.faultyLines().isEmpty()) {
                LOG.warn("{}", issued.faultsOf(file));
            }
            analysts = issued.grants();
            loaded = stamp;
        }
        return analysts;
    }
}
