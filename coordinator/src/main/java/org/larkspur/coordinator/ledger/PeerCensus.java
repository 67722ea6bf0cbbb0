package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets a coordinator that has just started the reports that its {@link RecoveryGuard} needs, or its operator's consent. */
final class PeerCensus {
    private static final Logger LOG = LoggerFactory.getLogger(PeerCensus.class);

    /** With a peer's name, the file in {@code state_dir} by which an operator ends the wait for that peer. */
    static final String CONSENT = "go-on-without-";

    private final Path stateDir;
    private final HighWaterMark mark;
    private final RecoveryGuard guard;
    private final OwnId id;
    private final Map<String, PeerHighWaterMark> peers;

    /** A consent that is there already was given for another start, and may have come back with a restored disk. */
    PeerCensus(Path stateDir, HighWaterMark mark, RecoveryGuard guard, OwnId id, Map<String, PeerHighWaterMark> peers)
            throws IOException {
        this.stateDir = stateDir;
        this.mark = mark;
        this.guard = guard;
        this.id = id;
        this.peers = peers;
        withdrawConsent();
    }

    /** @throws IOException that says what is awaited, unless the guard now has its floor */
    void take() throws IOException {
        List<PeerReport> reports = new ArrayList<>();
        List<String> silent = new ArrayList<>();
        Map<String, PeerReport> answers = new HashMap<>();
        peers.forEach((name, peer) -> peer.ask().ifPresent(report -> answers.put(name, report)));
        if (answers.size() == peers.size()) {
            id.chooseAmong(answers.values());
        }
        for (String name : peers.keySet()) {
            Optional.ofNullable(answers.get(name))
                    .flatMap(this::counted)
                    .ifPresentOrElse(reports::add, () -> silent.add(name));
        }
        try {
            guard.hear(reports, peers.size());
        } catch (IOException tooFew) {
            if (guard.isOver()
                    || silent.isEmpty()
                    || silent.size() > reports.size()
                    || mark.position().isEmpty()) {
                throw tooFew;
            }
            requireConsent(silent);
            LOG.warn("going on without {}, on the operator's word that no disk was put back", silent);
            guard.hearWithoutTheRest(reports);
        }
        withdrawConsent();
    }

    /** A peer with a retired ledger counts as empty. One with any other ledger counts as silent, since that may be the right one. */
    private Optional<PeerReport> counted(PeerReport report) {
        return id.agreesWith(report.ids())
                ? Optional.of(report)
                : Optional.of(PeerReport.EMPTY)
                        .filter(_ -> report.ids().getLast().retired());
    }

    private void requireConsent(List<String> silent) throws IOException {
        for (String peer : silent) {
            Path consent = stateDir.resolve(CONSENT + peer);
            if (!Files.exists(consent)) {
                throw new IOException(
                        ("waiting for %s, without which this coordinator cannot tell whether its disks are old. Start it."
                                        + " If that cannot be done, and no running coordinator was restored from a snapshot or a copy,"
                                        + " create the file %s now")
                                .formatted(peer, consent));
            }
        }
    }

    private void withdrawConsent() throws IOException {
        for (Path consent : LedgerFolder.list(stateDir, CONSENT)) {
            Files.deleteIfExists(consent);
        }
    }
}
