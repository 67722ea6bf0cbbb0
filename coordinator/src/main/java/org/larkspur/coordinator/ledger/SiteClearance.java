package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.ratis.server.DivisionInfo;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.LedgerProgress;

/**
 * Takes a ledger from its start to the point at which it may serve: it has the sites' word that they know no later one, or the operator's
 * consent and a new {@link LedgerId}. {@link SiteWitnesses} judges what the sites say. Only the ledger's own thread changes anything here.
 */
final class SiteClearance {
    private final Replica replica;
    private final LedgerConfig config;
    private final SiteWitnesses witnesses;
    private final SitesHeardLock sitesHeard;

    /** The sites that have told of nothing beyond this leader, during its term. */
    private final Set<SiteId> agreeing = new HashSet<>();

    private boolean isForked;
    private long startedAt;
    private volatile boolean isCurrent;
    private volatile Supplier<Map<SiteId, Optional<SiteReport>>> reports = Map::of;

    /** As the ledger has them, while this coordinator leads. */
    private volatile UnheardSites unheard = UnheardSites.NONE;

    SiteClearance(Replica replica, LedgerConfig config, SiteWitnesses witnesses) {
        this.replica = replica;
        this.config = config;
        this.witnesses = witnesses;
        sitesHeard = replica.own(new SitesHeardLock(config.stateDir()));
        replica.rpc().warnBackupsBy(this::doubtForBackups);
        witnesses.beforeRefusing(this::retire);
    }

    void start(Supplier<Map<SiteId, Optional<SiteReport>>> ofSites) {
        replica.recoveryGuard().beginNoLogYet();
        reports = ofSites;
        replica.rpc()
                .giveWayOnlyIf(term ->
                        SiteWitnesses.showReplaced(table(), term, reports.get().values()));
        startedAt = System.nanoTime();
    }

    boolean awaitsWordOf(SiteId site) {
        return unheard.includes(site);
    }

    List<String> sitesAwaited() {
        return reports.get().keySet().stream()
                .filter(this::awaitsWordOf)
                .map(SiteId::name)
                .sorted()
                .toList();
    }

    /** Whether a site that came late has just told of a later ledger. */
    boolean isOutOfDate() {
        return !stillUnheard().ahead().isEmpty();
    }

    /**
     * For a leader, before its term begins.
     *
     * @return false if the ledger may lack jobs, and goes on by the operator's consent
     * @throws IOException that says what is awaited, unless it may go on
     */
    boolean require() throws IOException, ExecutionException, InterruptedException {
        replica.idChanges().finish();
        boolean isRestored = LastBeginning.in(table()).lossMillis() > 0;
        boolean isWhole = requireWordOfSites() && (isRestored || requireUnretired());
        if (!isWhole || isRestored || (!isCurrent && witnesses.hasConsent())) {
            replica.idChanges().make(false);
        }
        return isWhole;
    }

    /** @param isWhole what {@link #require} returned */
    void begin(LeaderTerm held, boolean isWhole) throws IOException {
        if (!isWhole) {
            unheard = UnheardSites.NONE;
            held.commit(HistoryLoss.next(table()), Map.of());
            held.commit(unheard.put(), Map.of());
        }
        agreeing.clear();
        isForked = false;
        isCurrent = true;
        replica.takeAsCurrent();
        tellBackups();
    }

    /** A leader that serves has had the sites' word for its followers too. */
    void takeTheLeadersWord() throws IOException {
        DivisionInfo raft = replica.info();
        if (raft.isFollower()
                && raft.getLeaderId() != null
                && LastBeginning.in(table()).raftTerm() == raft.getCurrentTerm()) {
            isCurrent = true;
            witnesses.open();
        }
    }

    /** Logs rank by term, so one that is empty by mistake must gain none. */
    void prepareFirstElection() throws IOException {
        RecoveryGuard guard = replica.recoveryGuard();
        if (!config.isAlone() && replica.hasCaughtUp() && guard.holdsBack()) {
            witnesses.requireNoEarlierLedger(reports.get());
            guard.allowNewLog();
        }
    }

    /** A ledger that a site has refused leaves its id to the newer disks, which then count it as empty. */
    private void retire() throws IOException {
        if (config.isAlone()
                || !replica.info().isLeaderReady()
                || replica.id().current().retired()) {
            return;
        }
        try {
            replica.idChanges().make(true);
        } catch (ExecutionException e) {
            throw new IOException("the ledger could not be retired", e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /** @return false if the ledger is known to lack jobs, and goes on by the operator's consent */
    private boolean requireUnretired() throws IOException {
        if (replica.id().current().retired()) {
            witnesses.requireConsent();
            return false;
        }
        return isCurrent || !replica.id().hasDisplacedAnother();
    }

    private boolean isNew() {
        return table().term() == 0
                && HistoryLoss.withoutEmptyMark(table().valuesWithPrefix(HistoryLoss.KEY))
                        .isEmpty();
    }

    /** @return false if the ledger may lack jobs, and goes on by the operator's consent */
    private boolean requireWordOfSites() throws IOException, ExecutionException, InterruptedException {
        Map<SiteId, Optional<SiteReport>> said = reports.get();
        if (isNew()) {
            witnesses.requireNoEarlierLedger(said);
            return true;
        }
        LastBeginning last = LastBeginning.in(table());
        if (replica.foundItsReceipt() || last.raftTerm() == 0) {
            witnesses.waitOnlyBrieflyFrom(startedAt);
        }
        unheard = UnheardSites.in(table());
        if (!isCurrent && !replica.isKnownCurrent()) {
            if (!witnesses.requireCurrent(table().progress(), last, said, System.nanoTime())) {
                return false;
            }
            // Before the next term begins, after which no site would seem to be ahead.
            store(unheard.and(said, table().progress(), last));
        }
        store(unheard.after(said));
        return witnesses.requireNoneAhead(unheard.ahead());
    }

    private UnheardSites stillUnheard() {
        UnheardSites stored = unheard;
        return stored.questions().isEmpty() ? stored : stored.after(reports.get());
    }

    private void store(UnheardSites next) throws IOException, ExecutionException, InterruptedException {
        if (!next.equals(unheard)) {
            replica.append(new LedgerEntry(table().term(), next.put(), Map.of()))
                    .get();
            unheard = next;
        }
    }

    /** One that is ahead ends the term, and keeps the next from beginning. */
    void hearLateSites(LeaderTerm held) throws IOException, ExecutionException, InterruptedException {
        if (isForked || endIfForked(held)) {
            return;
        }
        UnheardSites next = stillUnheard();
        if (!next.ahead().isEmpty()) {
            held.end();
        } else {
            store(next);
        }
        tellBackups();
    }

    /**
     * A leader that was put back with its memory is in the middle of its term, and finds that a site has gone on without it. So does
     * one that was deposed, but that cannot commit the finding.
     */
    private boolean endIfForked(LeaderTerm held) throws IOException {
        Map<SiteId, Optional<SiteReport>> said = reports.get();
        LedgerProgress own = held.progress();
        agreeing.retainAll(said.keySet());
        for (SiteId site : said.keySet()) {
            Optional<Boolean> isAhead =
                    said.get(site).map(report -> report.progress().isAfter(own));
            if (isAhead.equals(Optional.of(false))) {
                agreeing.add(site);
            } else if (isAhead.isPresent() && agreeing.contains(site)) {
                isForked = true;
                var _ = held.submit(unheard.withAhead(site, own, LastBeginning.in(table()))
                                .put())
                        .thenRun(held::end);
                return true;
            }
        }
        return false;
    }

    /** Why no backup may count on this coordinator's word that it has all that was acknowledged. */
    private Optional<Backup.Doubt> doubtForBackups() throws IOException {
        if (SiteWitnesses.haveRefused(config.stateDir())) {
            return Optional.of(Backup.Doubt.REFUSED);
        }
        return hasHeardAllSites(UnheardSites.in(table())) ? Optional.empty() : Optional.of(Backup.Doubt.SITES_UNHEARD);
    }

    private boolean hasHeardAllSites(UnheardSites stored) {
        return isCurrent
                && (stored.questions().isEmpty()
                        || !stored.includesAnyOf(reports.get().keySet()));
    }

    private void tellBackups() throws IOException {
        if (config.isAlone() && hasHeardAllSites(unheard)) {
            sitesHeard.hold();
        } else {
            sitesHeard.close();
        }
    }

    private JobTable table() {
        return replica.machine().table();
    }
}
