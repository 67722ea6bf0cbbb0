package org.larkspur.site.gateway;

import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.scan.ScanGauges;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a site may say of itself, and whether it is fit to say anything. */
final class SiteStatus {
    private static final Logger LOG = LoggerFactory.getLogger(SiteStatus.class);

    private final SiteStore store;
    private final BoundaryLog log;
    private final Evaluator evaluator;

    private volatile boolean rolledBack;

    SiteStatus(SiteStore store, BoundaryLog log, Evaluator evaluator) {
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

    /** An unfit site falls silent. Its jobs then wait, as in any outage, and fail by name if it is not repaired. */
    boolean mayServe() {
        return !rolledBack && store.intact();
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
