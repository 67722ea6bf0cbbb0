package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link LedgerId} of this coordinator's disks, and so the peers that it may talk to. Disks that are empty take their peers' id. */
final class OwnId {
    private static final Logger LOG = LoggerFactory.getLogger(OwnId.class);

    private final LedgerConfig config;
    private final LedgerFolder folder;
    private final HighWaterMark mark;
    private final MarkReceipt receipt;

    /** One id, or the old and the new during a change. */
    private volatile List<LedgerId> ids = List.of(LedgerId.FIRST);

    private volatile boolean mayBeEmpty;
    private volatile boolean displacedAnother;

    OwnId(LedgerConfig config, HighWaterMark mark, MarkReceipt receipt) {
        this.receipt = receipt;
        this.config = config;
        this.mark = mark;
        folder = LedgerFolder.in(config.stateDir());
    }

    /** Call it after the {@link StartupCheck}, and before Ratis opens the ledger. */
    synchronized void load(boolean ledgerIsEmpty) throws IOException {
        Optional<LedgerId> ofLedger = LedgerId.storedIn(folder.root());
        Optional<LedgerId> ofMark = LedgerId.storedIn(config.markDir());
        Optional<IdChange> last = ofLedger.equals(ofMark) ? Optional.empty() : IdChange.in(folder.database());
        LedgerId own = ofLedger.or(() -> ledgerIsEmpty ? ofMark : last.map(IdChange::to))
                .orElse(LedgerId.FIRST);
        // A crash in the middle of a change leaves the mark with its other id.
        Optional<LedgerId> displaced = ofMark.filter(marked -> !marked.equals(own)
                && last.filter(change -> List.of(change.from(), change.to()).contains(marked))
                        .isEmpty());
        if (displaced.filter(marked -> config.isAlone() || !marked.retired()).isPresent()) {
            requireConsentToDisplace();
        }
        displacedAnother = config.isAlone() && displaced.isPresent();
        if (!config.isAlone() && !own.equals(ofMark.orElse(LedgerId.FIRST))) {
            // It says nothing of what was promised under this id.
            mark.discard(mark.revision());
        }
        take(own);
        mayBeEmpty = ledgerIsEmpty && own.equals(LedgerId.FIRST);
    }

    /** Those that this coordinator answers to, with the newest last. None while its disks are empty. */
    List<LedgerId> all() {
        if (mayBeEmpty
                && mark.position()
                        .filter(reached -> reached.lastEntry().getIndex() >= 0)
                        .isPresent()) {
            mayBeEmpty = false;
        }
        return mayBeEmpty ? List.of() : ids;
    }

    LedgerId current() {
        return ids.getFirst();
    }

    /** Whether a lone coordinator has started, by its operator's consent, on another ledger than it last served. */
    boolean hasDisplacedAnother() {
        return displacedAnother;
    }

    boolean agreesWith(List<LedgerId> peers) {
        List<LedgerId> own = all();
        return own.isEmpty() || peers.isEmpty() || !Collections.disjoint(own, peers);
    }

    /** @throws IOException unless a caller with those ids may make that call */
    void admit(PeerCall call, List<LedgerId> callers) throws IOException {
        if (call.comesFromALeader() && !callers.isEmpty()) {
            takeIfEmpty(callers.getLast());
        }
        if (call != PeerCall.REPORT && !agreesWith(callers)) {
            throw new IOException("the caller holds the ledger " + callers.getLast());
        }
    }

    /**
     * Empty disks take the id of the peers that they will catch up from.
     *
     * @throws IOException if those hold different ledgers
     */
    void chooseAmong(Collection<PeerReport> reports) throws IOException {
        Set<LedgerId> held = reports.stream()
                .map(PeerReport::ids)
                .filter(theirs -> !theirs.isEmpty())
                .map(List::getLast)
                .collect(Collectors.toSet());
        if (!held.stream().allMatch(LedgerId::retired)) {
            held.removeIf(LedgerId::retired);
        }
        if (held.size() == 1) {
            takeIfEmpty(held.iterator().next());
        } else if (held.size() > 1 && all().isEmpty()) {
            throw new IOException(
                    "the other coordinators hold different ledgers, %s, so this one takes neither".formatted(held));
        }
    }

    synchronized void beginChangeTo(LedgerId next) {
        ids = List.of(current(), next);
    }

    synchronized void take(LedgerId id) throws IOException {
        id.storeIn(folder.root());
        id.storeIn(config.markDir());
        receipt.moveTo(id, mark);
        if (!ids.equals(List.of(id))) {
            LOG.info("the ledger's id is {}", id);
        }
        ids = List.of(id);
        mayBeEmpty = false;
    }

    private void takeIfEmpty(LedgerId id) throws IOException {
        if (mayBeEmpty) {
            synchronized (this) {
                if (all().isEmpty()) {
                    take(id);
                }
            }
        }
    }

    private void requireConsentToDisplace() throws IOException {
        Path consent = config.stateDir().resolve(LedgerConfig.ACCEPT_LOSS);
        if (!Files.exists(consent)) {
            throw new IOException(
                    "%s holds another ledger than the one that this coordinator last served. Mount the disk with that one, %sor create the file %s to go on without its jobs"
                            .formatted(
                                    config.stateDir(),
                                    config.isAlone() ? "" : "empty this folder if the other coordinators have it, ",
                                    consent));
        }
    }
}
