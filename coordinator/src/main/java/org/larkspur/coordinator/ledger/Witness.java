package org.larkspur.coordinator.ledger;

import java.io.Closeable;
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
final class Witness implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
    private static final Duration PERIOD = Duration.ofMillis(500);

    private final Path file;
    private final PeerLine line;
    private final byte[] ownName;
    private final Thread visitor =
            Thread.ofPlatform().name("ledger-witness").daemon().unstarted(this::visit);
    private volatile long edition;

    Witness(Path file, PeerLine line, String ownName) {
        this.file = file;
        this.line = line;
        this.ownName = ownName.getBytes(StandardCharsets.UTF_8);
        try {
            edition = Long.parseLong(Files.readString(file));
        } catch (IOException | NumberFormatException _) {
            edition = 0;
        }
    }

    void start() {
        visitor.start();
    }

    long edition() {
        return edition;
    }

    /** Empty if the peer does not answer. */
    Optional<Word> ask() {
        try {
            return Optional.of(Word.decode(line.call(PeerCall.WORD, ownName)));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        visitor.interrupt();
        try {
            visitor.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void visit() {
        try {
            while (true) {
                ask().filter(word -> word.edition() > edition).ifPresent(word -> remember(word.edition()));
                Thread.sleep(PERIOD);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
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
