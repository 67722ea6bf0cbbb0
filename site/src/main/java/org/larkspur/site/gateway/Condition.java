package org.larkspur.site.gateway;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.gate.Verdict;
import org.larkspur.site.scan.ScanGauges;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a site may say of itself, and whether it is fit to say anything. */
final class Condition {
    private static final Logger LOG = LoggerFactory.getLogger(Condition.class);

    private final SiteStore store;
    private final BoundaryLog log;
    private final Evaluator evaluator;
    private final VerifiedAnswers verified = new VerifiedAnswers();
    private volatile boolean rolledBack;

    Condition(SiteStore store, BoundaryLog log, Evaluator evaluator) {
        this.store = store;
        this.log = log;
        this.evaluator = evaluator;
    }

    Snapshot current() {
        return store.current();
    }

    LogHead logHead() {
        return log.head();
    }

    ScanGauges gauges() {
        return evaluator.gauges();
    }

    /** An unfit site falls silent. Its jobs then wait, as in any outage, and fail by name if it is not mended. */
    boolean mayServe() {
        return !rolledBack && store.intact();
    }

    /** Completes once {@link #mayServe} speaks for all that has been read of these datasets so far. */
    CompletableFuture<Void> verify(DataVersion version, Set<DatasetName> datasets) {
        return store.verify(version, datasets);
    }

    /** The same for what lies behind some verdicts, or behind all earlier ones if there are none. */
    CompletableFuture<List<Verdict>> verify(
            DataVersion version, Set<DatasetName> datasets, List<Lineage> fragments, List<Verdict> verdicts) {
        List<Lineage> names = VerifiedAnswers.namesOf(version, fragments, verdicts);
        return !names.isEmpty() && verified.containsAll(names)
                ? CompletableFuture.completedFuture(verdicts)
                : verifyAfresh(version, datasets, fragments, verdicts);
    }

    /** For what lies behind some verdicts and behind all earlier ones, even if these are known to be sound. */
    CompletableFuture<List<Verdict>> verifyAfresh(
            DataVersion version, Set<DatasetName> datasets, List<Lineage> fragments, List<Verdict> verdicts) {
        return verify(version, datasets).thenApply(_ -> {
            if (!store.hasRotted()) {
                verified.addAll(VerifiedAnswers.namesOf(version, fragments, verdicts));
            }
            return verdicts;
        });
    }

    /** Writing on after a rollback would bury the loss under new lines. */
    void checkAnchor(String coordinator, LogHead anchor) {
        if (!rolledBack && !log.holds(anchor)) {
            rolledBack = true;
            LOG.error(
                    "The boundary log lacks line {} as {} saw it. Nothing is served until the log is restored and the site restarted",
                    anchor.seq(),
                    coordinator);
        }
    }
}
