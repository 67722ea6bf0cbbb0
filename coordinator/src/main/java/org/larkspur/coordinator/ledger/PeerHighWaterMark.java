package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the latest revision of one other coordinator's {@link HighWaterMark}. If that whole machine is restored from a
 * backup, its mark and its log agree with each other, and only a peer can tell it that both are out of date.
 */
final class PeerHighWaterMark {
    private static final Logger LOG = LoggerFactory.getLogger(PeerHighWaterMark.class);
    static final String SUFFIX = ".witnessed";
    static final Duration BETWEEN_POLLS = Duration.ofMillis(500);

    private final Path file;
    private final PeerClient client;
    private final byte[] ownName;
    private final OwnId id;
    private List<LedgerId> warnedOf = List.of();
    private volatile long revision;

    PeerHighWaterMark(Path file, PeerClient client, String ownName, OwnId id) {
        this.id = id;
        this.file = file;
        this.client = client;
        this.ownName = ownName.getBytes(StandardCharsets.UTF_8);
        try {
            revision = Long.parseLong(Files.readString(file));
        } catch (IOException | NumberFormatException _) {
            revision = 0;
        }
    }

    long revision() {
        return revision;
    }

    /** Empty if the peer does not answer. */
    Optional<PeerReport> ask() {
        try {
            return Optional.of(PeerReport.decode(client.call(PeerCall.REPORT, ownName)));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }

    void poll() {
        ask().ifPresent(report -> {
            if (!id.agreesWith(report.ids())) {
                warnOf(report.ids());
            } else if (report.revision() > revision) {
                remember(report.revision());
            }
        });
    }

    private void warnOf(List<LedgerId> theirs) {
        if (!theirs.equals(warnedOf)) {
            warnedOf = theirs;
            LOG.error(
                    "{} holds the ledger {}, and this coordinator {}, so they exchange nothing."
                            + " Stop the one whose ledger was given up or is retired, and give it newer disks or empty its state_dir and mark_dir",
                    client.peer(),
                    theirs.getLast(),
                    id.current());
        }
    }

    private void remember(long heard) {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try {
            Durable.sync(Files.writeString(draft, Long.toString(heard)));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.debug("{} could not be written", file, e);
        }
        revision = heard;
    }
}
