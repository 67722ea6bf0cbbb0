package org.larkspur.site.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.catalog.LinkTerms;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.protocol.codec.NumberedVersion;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.MissingLine;
import org.larkspur.site.boundary.RecordedLoss;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.scan.ScanGauges;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a site may say of itself, and whether it is fit to say anything. */
final class SiteStatus {
    private static final Logger LOG = LoggerFactory.getLogger(SiteStatus.class);

    private static final Duration SLOW_DISK = Duration.ofSeconds(5);
    /** A follower could still be sent heartbeats that were logged before, and would date the outage late if it came to lead. */
    private static final Duration SLOW_LOG = Duration.ofSeconds(3);

    private static final Duration STALLED_DISK = Duration.ofSeconds(30);

    private final SiteStore store;
    private final BoundaryLog log;
    private final Evaluator evaluator;
    private final MissingLine missing;
    private final ProvisionalStore provisional;

    private final LedgerWitness ledger;
    private final HolderLists holders;
    private final LastLeaderClock lastLeader;
    private volatile boolean rolledBack;

    SiteStatus(
            SiteStore store,
            BoundaryLog log,
            Evaluator evaluator,
            MissingLine missing,
            ProvisionalStore provisional,
            LedgerWitness ledger,
            HolderLists holders,
            LastLeaderClock lastLeader)
            throws IOException {
        this.store = store;
        this.log = log;
        this.evaluator = evaluator;
        this.missing = missing;
        this.provisional = provisional;
        this.ledger = ledger;
        this.holders = holders;
        this.lastLeader = lastLeader;
        log.watchOrigin(provisional);
        missing.read().ifPresent(line -> checkAnchor("a coordinator", line));
    }

    Snapshot current() {
        return store.current();
    }

    /** A leader sends its anchor before it says this. */
    void recordedByALeader(long publication, long proposal) {
        provisional.confirm(log);
        store.ledger().recorded(publication, proposal);
    }

    boolean isRetired(DataVersion version) {
        return store.isRetired(version);
    }

    SiteStore.Current toAnnounce() {
        return store.toAnnounce();
    }

    void checkPublication(NumberedVersion recorded) {
        store.compareWith(recorded);
    }

    Set<LinkTerms.Failure> failedLinks() {
        return store.linking().failures();
    }

    Map<DatasetName, Freshness> freshnessOf(DataVersion version) {
        Map<DatasetName, Freshness> all = new HashMap<>(store.freshnessOf(version));
        store.supersededIn(version)
                .forEach(dataset -> all.put(
                        dataset, all.getOrDefault(dataset, Freshness.UNDATED).asSuperseded()));
        return all;
    }

    LedgerWitness ledger() {
        return ledger;
    }

    HolderLists holders() {
        return holders;
    }

    void proposalAwaits(String holder) {
        store.ledger().awaits(holder);
    }

    LastLeaderClock lastLeader() {
        return lastLeader;
    }

    LogHead logHead() {
        return log.head();
    }

    /** The names of the values that an open attempt keeps, all of which a coordinator has given. */
    Set<Lineage> valuesHeldFor(AttemptId attempt) {
        return evaluator.keptBy(attempt).inventory().values();
    }

    ScanGauges gauges() {
        return evaluator.gauges();
    }

    /** An unfit site falls silent. Its jobs then wait, as in any outage, and fail by name if it is not repaired. */
    boolean mayServe() {
        try (var _ = evaluator.diskWatch().begin()) {
            return !rolledBack && store.behind().isEmpty() && store.intact();
        }
    }

    /**
     * A site that waits for a disk sends no heartbeat, and nothing else changes. So that costs its jobs nothing unless it
     * lasts as long as an outage that fails them.
     */
    boolean waitsForADisk() {
        return evaluator.diskWatch().hasWaited(SLOW_DISK) || log.diskWatch().hasWaited(SLOW_LOG);
    }

    boolean hasStalledDisk() {
        return log.diskWatch().hasWaited(STALLED_DISK) || evaluator.diskWatch().hasWaited(STALLED_DISK);
    }

    boolean rolledBack() {
        return rolledBack;
    }

    /** Writing on after a rollback would bury the loss under new lines. */
    void checkAnchor(String coordinator, LogHead anchor) {
        if (!log.holds(anchor)) {
            fallSilent(coordinator, anchor);
        }
    }

    private synchronized void fallSilent(String coordinator, LogHead anchor) {
        LOG.error(
                "The boundary log lacks line {} as {} saw it, so nothing is served. Stop the site. {}",
                anchor.seq(),
                coordinator,
                RecordedLoss.ADVICE);
        boolean first = !rolledBack;
        rolledBack = true;
        try {
            provisional.refute();
            Optional<LogHead> noted = missing.read();
            if (first || noted.filter(line -> line.seq() >= anchor.seq()).isEmpty()) {
                missing.note(anchor);
            }
        } catch (IOException e) {
            LOG.error("The missing line could not be noted, so only the coordinators know of it: {}", e.toString());
        }
    }
}
