package org.larkspur.site.gateway;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Dialer;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.MissingLine;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.memory.Quota;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.SiteStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a session open to every coordinator. The site always dials, since a bank opens no inbound port. */
public final class Gateway implements AutoCloseable {
    /** A version cannot be had back. So while no leader is heard, its pins outlast a job's longest wait, and the day in which it can then be resumed. */
    public static final Duration PINS_LAPSE = Duration.ofDays(2);

    public static final String NO_COORDINATOR = "not connected to any coordinator";

    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
    private static final Duration BETWEEN_CALLS = Duration.ofMillis(500);
    /** Longer than it takes to dial again. */
    private static final Duration ALONE = Duration.ofSeconds(10);

    private record Call(Session session, long dialledAt) {}

    private final PolicyFile policy;
    private final BoundaryLog log;
    private final Scheduler scheduler;
    private final AwakeClock clock;
    private final Attempts attempts;
    private final SiteStatus status;
    private final Optional<MaskedExchange> joins;
    private final UnreachedPeers peers;
    private final Quota unsent;
    private final Map<Endpoint, Call> calls = new ConcurrentHashMap<>();
    private Runnable stopDialling = () -> {};
    private boolean closed;
    private volatile long admittedAt;

    /** @param markFolder outlives the state disk
     * @param joins is closed with the gateway */
    public Gateway(
            Path markFolder,
            SiteStore store,
            PolicyFile policy,
            BoundaryLog log,
            Evaluator evaluator,
            Optional<MaskedExchange> joins,
            Scheduler scheduler)
            throws IOException {
        this.policy = policy;
        this.log = log;
        this.joins = joins;
        this.unsent = evaluator.workMemory().unsent;
        this.scheduler = scheduler;
        this.clock = new AwakeClock(scheduler);
        this.peers = new UnreachedPeers(clock);
        this.status = new SiteStatus(
                store,
                log,
                evaluator,
                new MissingLine(markFolder),
                new ProvisionalStore(markFolder),
                new LedgerWitness(markFolder),
                new HolderLists(markFolder, store.folder()),
                new LastLeaderClock(clock));
        ServedJobs served = new ServedJobs(markFolder);
        served.catchUp(log, store.versions());
        this.attempts =
                new Attempts(new Fence(markFolder), new Suspects(markFolder), served, store, policy, evaluator, clock);
        store.ledger()
                .announceBy(() -> calls.values().forEach(call -> call.session().published()));
        store.onErase(forgetVersions -> {
            attempts.erase(forgetVersions);
            evaluator.workMemory().forgetWhatRowsGave();
        });
        store.onPublish(() -> served.keepOnly(store.versions()));
    }

    /** Call it once. It returns without waiting for any coordinator, and closing the gateway closes the dialer. */
    public synchronized void dial(Dialer dialer, List<Endpoint> coordinators) {
        coordinators.forEach(coordinator -> call(dialer, coordinator));
        Scheduler.Repetition ticking = scheduler.every(AwakeClock.TICK, () -> tick(dialer));
        stopDialling = () -> {
            ticking.cancel();
            dialer.close();
        };
    }

    public SitePolicy policy() {
        return policy.current();
    }

    /** Whether the log lacks a line that a coordinator has seen. The site then serves nothing. */
    public boolean logRolledBack() {
        return status.rolledBack();
    }

    /** Whether a disk has stopped answering. This touches no disk, and takes no lock. */
    public Optional<String> diskFault() {
        return status.hasStalledDisk() ? Optional.of("a disk does not answer") : Optional.empty();
    }

    /** Why no job can reach the site, if none can. */
    public Optional<String> fault() {
        if (attempts.fenceFailing()) {
            return Optional.of("fence unwritable");
        }
        if (policy.isUnreadable()) {
            return Optional.of("policy unreadable");
        }
        // A dealer has no coordinator to call.
        return !calls.isEmpty() && clock.hasPassed(ALONE, admittedAt) ? Optional.of(NO_COORDINATOR) : Optional.empty();
    }

    /** Call it if the process is about to exit of this failure. */
    public void dying(Throwable cause) {
        attempts.suspects().died(cause);
    }

    public boolean isConnected() {
        return calls.values().stream().anyMatch(call -> call.session().isLive());
    }

    public boolean hasJobs() {
        return attempts.any();
    }

    @Override
    public synchronized void close() {
        closed = true;
        calls.values().forEach(call -> call.session().close());
        stopDialling.run();
        attempts.closeAll();
        status.ledger().close();
        joins.ifPresent(MaskedExchange::close);
    }

    private synchronized void tick(Dialer dialer) {
        if (closed) {
            return;
        }
        clock.tick();
        attempts.served().retry();
        attempts.served().logHasReached(log.head().seq());
        if (isConnected()) {
            admittedAt = clock.nanos();
        }

        attempts.expire();
        // The same fault may lie on the way to the other coordinators, unseen while only beats pass. A new call tests
        // that.
        if (calls.values().stream().anyMatch(call -> call.session().hasStalled())) {
            LOG.warn(
                    "A link to the leader has stalled in one direction, so all are dialled again. If that fails, check the path's MTU");
            calls.values().forEach(call -> call.session().close());
        }
        calls.forEach((coordinator, call) -> {
            if (call.session().isOver()) {
                call.session().close();
                if (clock.hasPassed(BETWEEN_CALLS, call.dialledAt()) && status.mayServe()) {
                    call(dialer, coordinator);
                }
            }
        });
    }

    private void call(Dialer dialer, Endpoint coordinator) {
        Outbox outbox = new Outbox(log, unsent);
        Session session = new Session(coordinator.name(), attempts, status, joins, peers, outbox, clock);
        calls.put(coordinator, new Call(session, clock.nanos()));
        outbox.dial(dialer, coordinator, session::listen);
    }
}
