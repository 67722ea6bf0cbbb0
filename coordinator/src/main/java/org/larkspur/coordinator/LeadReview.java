package org.larkspur.coordinator;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.ReplicaStatus;
import org.larkspur.coordinator.ledger.Succession.Candidacy;
import org.larkspur.protocol.PeriodicTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader hand over to the peer that {@link SuccessorChoice} names. An election looks only at the links between the
 * coordinators, so it can choose one that the sites cannot reach.
 */
final class LeadReview implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LeadReview.class);
    private static final Duration BETWEEN_POLLS = Duration.ofSeconds(1);

    /** Even a hand-over that fails ends the leader term, so that every running job replays its script. */
    private static final Duration LONGEST_REST = Duration.ofMinutes(10);

    private final Ledger ledger;
    private final Supplier<Optional<Candidacy>> own;
    private final Supplier<List<Set<String>>> sitesOfJobs;
    private final LongSupplier nanos;
    private final SuccessorChoice choice;
    private final PeriodicTask polling;
    private long restNanos;
    private long restsUntil;

    /** @param own empty while this coordinator should not be given the lead, nor be judged by the sites that it hears */
    LeadReview(
            Ledger ledger,
            Set<String> sites,
            Supplier<Optional<Candidacy>> own,
            Supplier<List<Set<String>>> sitesOfJobs,
            LongSupplier nanos) {
        this.sitesOfJobs = sitesOfJobs;
        this.ledger = ledger;
        this.own = own;
        this.nanos = nanos;
        choice = new SuccessorChoice(sites);
        restsUntil = nanos.getAsLong();
        ledger.succession().show(own);
        polling = new PeriodicTask("lead-review", BETWEEN_POLLS, this::poll);
    }

    @Override
    public void close() {
        polling.close();
    }

    private void poll() {
        Optional<Candidacy> mine = own.get();
        if (mine.isEmpty()
                || ledger.status().role() != ReplicaStatus.Role.LEADER
                || nanos.getAsLong() - restsUntil < 0) {
            choice.forget();
            return;
        }
        choice.after(mine.get(), ledger.succession().askPeers(), sitesOfJobs.get(), nanos.getAsLong())
                .ifPresent(this::handOver);
    }

    private void handOver(SuccessorChoice.Successor successor) {
        LOG.warn("handing the lead to {}, since {}", successor.name(), successor.reason());
        choice.forget();
        try {
            ledger.succession().handOverTo(successor.name());
            restNanos = 0;
        } catch (IOException e) {
            LOG.warn("{} did not take the lead: {}", successor.name(), e.toString());
            restsUntil = nanos.getAsLong() + restNanos;
            restNanos = Math.clamp(2 * restNanos, SuccessorChoice.PATIENCE.toNanos(), LONGEST_REST.toNanos());
        }
    }
}
