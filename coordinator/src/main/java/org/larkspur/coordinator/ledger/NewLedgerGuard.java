package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.larkspur.algebra.id.SiteId;

/**
 * Keeps a ledger that has never had a leader from serving in place of one whose disks are missing. Empty folders cannot tell
 * the two apart, but the sites remember having followed a leader. For one thread, apart from {@link #state}.
 */
final class NewLedgerGuard {
    /** From the first site's word, for the others that are running to connect. */
    private static final Duration DIALLING = Duration.ofSeconds(6);

    enum State {
        OPEN,
        AWAITING_SITES,
        REFUSED
    }

    private final Path consent;
    private final boolean consentedAtStart;
    private OptionalLong firstHeardAt = OptionalLong.empty();
    private volatile State state = State.OPEN;

    /** To be made before the {@link Replica}, which uses up the operator's consent. */
    NewLedgerGuard(Path stateDir) {
        consent = stateDir.resolve(LedgerConfig.ACCEPT_LOSS);
        consentedAtStart = Files.exists(consent);
    }

    State state() {
        return state;
    }

    /** @throws IOException that says what is awaited, unless the new ledger may begin */
    void require(Map<SiteId, OptionalLong> fences, long nanos) throws IOException {
        if (consentedAtStart || Files.exists(consent)) {
            return;
        }
        List<String> served = fences.keySet().stream()
                .filter(site -> fences.get(site).orElse(0) > 0)
                .map(SiteId::name)
                .sorted()
                .toList();
        if (!served.isEmpty()) {
            state = State.REFUSED;
            throw new IOException(
                    ("this ledger is empty, but the sites %s have served another. Stop all coordinators, and mount their"
                                    + " disks or restore a backup. Or create the file %s to begin anew without the earlier jobs")
                            .formatted(served, consent));
        }
        long heard = fences.values().stream().filter(OptionalLong::isPresent).count();
        if (heard > 0 && firstHeardAt.isEmpty()) {
            firstHeardAt = OptionalLong.of(nanos);
        }
        if (heard < fences.size() && nanos - firstHeardAt.orElse(nanos) < DIALLING.toNanos()) {
            state = State.AWAITING_SITES;
            throw new IOException(
                    "this ledger is empty, and waits for the sites to say whether they have served another");
        }
    }

    /** The ledger has a leader term, here or elsewhere. */
    void open() throws IOException {
        if (state != State.OPEN) {
            Files.deleteIfExists(consent);
            state = State.OPEN;
        }
    }
}
