package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.LedgerProgress;

/**
 * Keeps an empty or old ledger from serving in place of the real one. Disks that are missing, or were all put back, look like new or
 * current ones, but the sites remember the leaders that they have followed. For one thread, apart from {@link #state} and {@link #reason}.
 */
final class SiteWitnesses {
    /** For the sites that are running to connect. */
    private static final Duration DIALLING = Duration.ofSeconds(6);

    /** An empty file in the state folder, from a refusal until a leader serves. It tells a backup, which is another process. */
    private static final String REFUSAL = "refused-by-sites";

    enum State {
        OPEN,
        AWAITING_SITES,
        REFUSED
    }

    interface Step {
        void run() throws IOException;
    }

    private final Path consent;
    private final Path refused;
    private Step beforeRefusing = () -> {};
    private boolean consentedAtStart;
    private OptionalLong dialledSince = OptionalLong.empty();
    private volatile State state = State.OPEN;
    private volatile String reason = "";

    /** To be made before the {@link Replica}, which deletes a consent that a lone coordinator's ledger already shows. */
    SiteWitnesses(Path stateDir) {
        consent = stateDir.resolve(LedgerConfig.ACCEPT_LOSS);
        consentedAtStart = Files.exists(consent);
        refused = stateDir.resolve(REFUSAL);
    }

    /** Whether the sites have told of a later ledger than the one in this folder, and no leader has served since. */
    static boolean haveRefused(Path stateDir) {
        return Files.exists(stateDir.resolve(REFUSAL));
    }

    State state() {
        return state;
    }

    /** Why the ledger does not serve, in words for an analyst. */
    Optional<String> reason() {
        return Optional.of(reason).filter(_ -> state != State.OPEN);
    }

    /** For a coordinator that has its peers for witnesses, or whose ledger the sites may know nothing of. */
    void waitOnlyBrieflyFrom(long nanos) {
        dialledSince = OptionalLong.of(nanos);
    }

    /**
     * Whether a leader whose log contradicts this one's, under the same id, has replaced it: an operator has had terms skipped, or a site
     * has followed a leader that this ledger does not know. Old disks gain terms too, by elections alone.
     */
    static boolean showReplaced(JobTable table, long leadersTerm, Collection<Optional<SiteReport>> reports) {
        return leadersTerm - table.lastEntry().getTerm() > StartupCheck.TERMS_SKIPPED_AFTER_A_LOSS / 2
                || reports.isEmpty()
                || reports.stream().flatMap(Optional::stream).anyMatch(report -> report.fence() > table.term());
    }

    /** The step runs before anybody is told of a refusal. */
    void beforeRefusing(Step step) {
        beforeRefusing = step;
    }

    /** @throws IOException that says what is awaited, unless a ledger that has never had a leader may begin */
    void requireNoEarlierLedger(Map<SiteId, Optional<SiteReport>> reports) throws IOException {
        if (hasConsent()) {
            return;
        }
        List<String> served = saying(reports, report -> report.fence() > 0);
        if (!served.isEmpty()) {
            throw refusal(
                    State.REFUSED,
                    "this ledger is empty, but the sites %s have served another".formatted(served),
                    "Stop all coordinators, and mount their disks or restore a backup. Or create the file %s to begin anew without the earlier jobs"
                            .formatted(consent));
        }
        if (!silent(reports).isEmpty()) {
            throw refusal(
                    State.AWAITING_SITES,
                    "this ledger is empty, and waits for the sites %s to say whether they have served another"
                            .formatted(silent(reports)),
                    "Start them. If the consortium is new, and is to begin without them, create the file " + consent);
        }
    }

    /**
     * @return false if the ledger may lack jobs, and goes on by the operator's consent
     * @throws IOException that says what is awaited, unless the ledger may go on
     */
    boolean requireCurrent(
            LedgerProgress own, LastBeginning last, Map<SiteId, Optional<SiteReport>> reports, long nanos)
            throws IOException {
        if (dialledSince.isEmpty()
                && !saying(reports, report -> report.fence() > 0).isEmpty()) {
            dialledSince = OptionalLong.of(nanos);
        }
        if (!requireNoneAhead(saying(reports, report -> report.isAheadOf(own, last)))) {
            return false;
        }
        if (silent(reports).isEmpty()) {
            return true;
        }
        if (hasConsent()) {
            return false;
        }
        if (haveDialled(nanos)) {
            return true;
        }
        throw refusal(
                State.AWAITING_SITES,
                "this ledger waits for the sites %s to say whether they have seen a later one"
                        .formatted(silent(reports)),
                "If no site can be started, create the file " + consent);
    }

    /**
     * @return false if some site has seen a later ledger, and this one goes on by the operator's consent
     * @throws IOException if there is no such consent
     */
    boolean requireNoneAhead(List<String> ahead) throws IOException {
        if (ahead.isEmpty() || hasConsent()) {
            return ahead.isEmpty();
        }
        throw outOfDate("the sites %s have seen a later one".formatted(ahead));
    }

    /** For a ledger that was refused before, though the site that did so may be down now. */
    void requireConsent() throws IOException {
        if (!hasConsent()) {
            throw outOfDate("it was retired when a site had seen a later one");
        }
    }

    private IOException outOfDate(String proof) throws IOException {
        return refusal(
                State.REFUSED,
                "this ledger is out of date: " + proof,
                "Stop all coordinators, and put back newer disks or restore a newer backup. Or create the file %s to go on without the later jobs"
                        .formatted(consent));
    }

    /** The ledger has a leader term, here or elsewhere. A consent that stayed would count for some later loss. */
    void open() throws IOException {
        consentedAtStart = false;
        Files.deleteIfExists(consent);
        Files.deleteIfExists(refused);
        state = State.OPEN;
    }

    boolean hasConsent() {
        return consentedAtStart || Files.exists(consent);
    }

    private boolean haveDialled(long nanos) {
        return nanos - dialledSince.orElse(nanos) >= DIALLING.toNanos();
    }

    private IOException refusal(State next, String why, String advice) throws IOException {
        if (next == State.REFUSED) {
            beforeRefusing.run();
        }
        IOException refusal = new IOException(why + ". " + advice);
        try {
            if (next == State.REFUSED && Files.notExists(refused)) {
                Files.createFile(refused);
            }
        } catch (IOException unwritten) {
            // The advice matters more, and the next look at the sites' reports tries again.
            refusal.addSuppressed(unwritten);
        }
        reason = why;
        state = next;
        return refusal;
    }

    private static List<String> saying(Map<SiteId, Optional<SiteReport>> reports, Predicate<SiteReport> what) {
        return names(reports, report -> report.filter(what).isPresent());
    }

    private static List<String> silent(Map<SiteId, Optional<SiteReport>> reports) {
        return names(reports, Optional::isEmpty);
    }

    private static List<String> names(Map<SiteId, Optional<SiteReport>> reports, Predicate<Optional<SiteReport>> test) {
        return reports.keySet().stream()
                .filter(site -> test.test(reports.get(site)))
                .map(SiteId::name)
                .sorted()
                .toList();
    }
}
