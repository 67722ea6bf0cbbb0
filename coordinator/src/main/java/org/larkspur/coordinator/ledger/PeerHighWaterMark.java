package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers how far one other coordinator's mark has come. A machine that is restored whole brings back a mark that
 * agrees with its disk, so only a witness can tell it that both are old.
 */
final class PeerHighWaterMark {
    private static final Logger LOG = LoggerFactory.getLogger(PeerHighWaterMark.class);
    static final Duration BETWEEN_VISITS = Duration.ofMillis(500);

    private final Path file;
    private final PeerClient line;
    private final byte[] ownName;
    private volatile long edition;

    PeerHighWaterMark(Path file, PeerClient line, String ownName) {
        this.file = file;
        this.line = line;
        this.ownName = ownName.getBytes(StandardCharsets.UTF_8);
        try {
            edition = Long.parseLong(Files.readString(file));
        } catch (IOException | NumberFormatException _) {
            edition = 0;
        }
    }

    long edition() {
        return edition;
    }

    /** Empty if the peer does not answer. */
    Optional<PeerReport> ask() {
        try {
            return Optional.of(PeerReport.decode(line.call(PeerCall.WORD, ownName)));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }

    void visit() {
        ask().filter(word -> word.edition() > edition).ifPresent(word -> remember(word.edition()));
    }

    private void remember(long heard) {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try {
            Snapshots.sync(Files.writeString(draft, Long.toString(heard)));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.debug("{} could not be written", file, e);
        }
        edition = heard;
    }
}
