package org.larkspur.coordinator.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.protocol.disk.FileStamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who a bearer token belongs to. The file has a line for each token: its SHA-256 in hexadecimal, a space and the
 * analyst's name, and then perhaps a space and the time at which it expires.
 * It is read again whenever it changes, so deleting a line revokes a token. If it cannot be read,
 * nobody is let in.
 */
final class TokenRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(TokenRegistry.class);

    private record Grant(AnalystId analyst, Instant expiry) {}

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
                    .filter(grant -> Instant.now().isBefore(grant.expiry))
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
                    .anyMatch(grant -> grant.analyst.name().equals(name));
        } catch (IOException _) {
            return true;
        }
    }

    private synchronized Map<String, Grant> refresh() throws IOException {
        Optional<FileStamp> stamp = FileStamp.of(file);
        if (stamp.isEmpty() || !stamp.equals(loaded)) {
            analysts = parse(Files.readAllLines(file));
            loaded = stamp;
        }
        return analysts;
    }

    private Map<String, Grant> parse(List<String> lines) {
        Map<String, Grant> parsed = new HashMap<>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            String[] fields = line.split("\\s+", 3);
            try {
                parsed.put(
                        fields[0].toLowerCase(Locale.ROOT),
                        new Grant(
                                new AnalystId(fields.length > 1 ? fields[1] : ""),
                                fields.length > 2 ? Instant.parse(fields[2]) : Instant.MAX));
            } catch (IllegalArgumentException | DateTimeParseException e) {
                LOG.warn("line {} of {} is ignored: {}", i + 1, file, e.getMessage());
            }
        }
        return parsed;
    }
}
