package org.larkspur.site.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.ImportException;
import org.larkspur.protocol.codec.PublicationState;

/**
 * What the coordinators' ledger is known to have of the site's publications. A job waits only for the sites that the ledger shows to hold
 * its datasets, so the site proposes a new dataset first, and serves it only once the ledger and the other holders have the proposal.
 */
public final class LedgerConfirmations {
    private final List<Runnable> announcers = new CopyOnWriteArrayList<>();
    private volatile Optional<Duration> patience = Optional.empty();
    private long proposal;
    private List<DatasetName> proposed = List.of();
    private long recordedProposal;
    private String awaited = "";
    private long recordedPublication;
    private boolean linksAreClosed;

    /** For a store that belongs to a running site. One that is only being filled has nobody to ask. */
    public void requireWithin(Duration time) {
        patience = Optional.of(time);
    }

    /** The announcer runs whenever the site has something new to tell the coordinators. */
    public void announceBy(Runnable announcer) {
        announcers.add(announcer);
    }

    /** A leader says what the ledger has. Waits for no disk. */
    public synchronized void recorded(long publication, long ofProposal) {
        recordedPublication = publication;
        if (ofProposal == proposal) {
            recordedProposal = ofProposal;
        }
        notifyAll();
    }

    /** A leader names the site without which it cannot confirm the proposal. */
    public synchronized void awaits(String site) {
        awaited = site;
    }

    /** No leader can confirm anything now, so nothing waits for one. */
    public synchronized void linksHaveClosed() {
        linksAreClosed = true;
        notifyAll();
    }

    synchronized boolean has(long publication) {
        return recordedPublication >= publication;
    }

    /** @return whether the ledger has the publication of that number by then */
    public boolean await(long publication, Duration time) throws InterruptedIOException {
        return awaitUntil(() -> has(publication), time);
    }

    /** Returns once the site may serve these datasets. The proposal stands until {@link #endProposal}, even if this throws. */
    void propose(List<DatasetName> datasets) throws IOException {
        if (datasets.isEmpty() || patience.isEmpty()) {
            return;
        }
        synchronized (this) {
            proposal = new SecureRandom().nextLong(1, Long.MAX_VALUE);
            proposed = datasets;
            awaited = "";
        }
        announce();
        if (!awaitUntil(() -> recordedProposal == proposal, patience.orElseThrow())) {
            requireLinks();
            requireNoneAwaited();
            throw new ImportException(
                    "nothing was published, since no leading coordinator has confirmed its new datasets %s, and jobs on them could have run without this site's rows. Publish the folder again once the site can reach the coordinators"
                            .formatted(datasets));
        }
    }

    private synchronized void requireNoneAwaited() throws ImportException {
        if (!awaited.isEmpty()) {
            throw new ImportException(
                    "nothing was published, since %s has yet to take note that this site will hold %s, and jobs could have run without this site's rows. Publish the folder again once that site is back, or has been removed from the consortium"
                            .formatted(awaited, proposed));
        }
    }

    private synchronized void requireLinks() throws ImportException {
        if (linksAreClosed) {
            throw new ImportException(
                    "nothing was published, since the site is stopping or restarting. Publish the folder again");
        }
    }

    void endProposal() {
        synchronized (this) {
            proposal = 0;
            proposed = List.of();
        }
        announce();
    }

    void announce() {
        announcers.forEach(Runnable::run);
    }

    /** A proposal ends after its version is current, so what this gives has a new dataset in one or the other. */
    synchronized SiteStore.Current describe(Versions versions) {
        Versions.Numbered current = versions.numbered();
        return new SiteStore.Current(
                current.snapshot(),
                new PublicationState(
                        current.publication().number(), current.publication().schemas(), proposal, proposed));
    }

    private synchronized boolean awaitUntil(BooleanSupplier condition, Duration time) throws InterruptedIOException {
        long deadline = System.nanoTime() + time.toNanos();
        try {
            while (!condition.getAsBoolean() && !linksAreClosed && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        return condition.getAsBoolean();
    }
}
