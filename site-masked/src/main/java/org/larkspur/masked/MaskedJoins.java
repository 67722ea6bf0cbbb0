package org.larkspur.masked;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.gateway.PeerLost;
import org.larkspur.site.memory.Quota;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.store.Pin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the masked products and joined sums that coordinators assign to this site, as far as its policy and its memory allow. */
public final class MaskedJoins implements MaskedExchange {
    private static final Logger LOG = LoggerFactory.getLogger(MaskedJoins.class);
    private static final Duration ROUNDS = Duration.ofMillis(250);

    private final ExchangeContext here;
    private final Quota buffers;
    private final Scheduler.Repetition ticking;
    private final LinkHost linkHost;
    private final List<LinkCalls> linkCalls;

    /** The tries whose own sum the gate has yet to judge. Those scans are no other job's, and need no giving way to. */
    private final AtomicInteger ownScans = new AtomicInteger();

    private volatile boolean closed;

    public static final class Provider implements MaskedExchange.Provider {
        @Override
        public MaskedExchange open(Site site) throws IOException {
            return new MaskedJoins(site, Scheduler.system());
        }
    }

    MaskedJoins(Site site, Scheduler scheduler) throws IOException {
        ServedRanges served = new ServedRanges(site.markFolder(), site.store().folder());
        CpuThrottle throttle =
                new CpuThrottle(site.cores(), () -> site.evaluator().gauges().consumers() > ownScans.get());
        AwakeClock clock = new AwakeClock(scheduler);
        Optional<DealerService> dealing =
                site.dealers().contains(site.id()) ? Optional.of(new DealerService(site, throttle)) : Optional.empty();
        TicketStore streams = new TicketStore();
        this.here = new ExchangeContext(
                site, new PeerConnector(site, clock, dealing), throttle, new DealerOrders(), streams, served, clock);
        this.buffers = site.evaluator().workMemory().maskedProducts;
        this.ticking = scheduler.every(AwakeClock.TICK, () -> {
            clock.tick();
            streams.dropEnded();
        });
        this.linkHost = new LinkHost(here);
        here.connector().giveLinksTo(linkHost::answer);
        this.linkCalls = site.partners().keySet().stream()
                .filter(partner ->
                        !here.connector().listens() && !site.dealers().contains(partner))
                .map(partner -> new LinkCalls(here, partner))
                .toList();
    }

    @Override
    public Optional<MaskedTerms> terms() {
        SitePolicy policy = here.site().policy().current();
        return policy.maskedJoinsWith().isEmpty()
                ? Optional.empty()
                : Optional.of(new MaskedTerms(
                        policy.maskedJoinsWith(),
                        here.connector().listens(),
                        policy.threshold(),
                        here.site().dealers().stream()
                                .filter(policy::trustsDealer)
                                .collect(Collectors.toSet())));
    }

    @Override
    public Optional<Refusal> objectionTo(Wire.Deal deal, Purpose purpose, Work work) {
        try {
            Assignment assignment = Assignment.of(purpose, deal, work);
            if (!RowExpr.inputsFirst(assignment.protocol().roots()).stream().allMatch(RowExpr::isRepeatable)) {
                return Optional.of(Refusal.MALFORMED);
            } else if (!exchangesWith(assignment.peer())) {
                return Optional.of(Refusal.NOT_OPTED_IN);
            }
            return assignment
                            .dealer()
                            .filter(dealer -> !dealsFor(dealer, assignment.peer()))
                            .isPresent()
                    ? Optional.of(Refusal.DEALER_NOT_NAMED)
                    : assignment.objectionUnder(here.site().policy().current());
        } catch (IllegalArgumentException malformed) {
            return Optional.of(Refusal.MALFORMED);
        }
    }

    /** A dealer that was one of the two sites would know the masks of the other's rows. */
    private boolean dealsFor(SiteId dealer, SiteId peer) {
        return here.site().dealers().contains(dealer)
                && !dealer.equals(peer)
                && !dealer.equals(here.site().id());
    }

    private boolean exchangesWith(SiteId peer) {
        return !peer.equals(here.site().id()) && here.site().policy().current().exchangesWith(peer);
    }

    @Override
    public Optional<Refusal> objectionTo(Wire.Reuse reuse) {
        if (!exchangesWith(new SiteId(reuse.getPeer()))) {
            return Optional.of(Refusal.NOT_OPTED_IN);
        }
        SitePolicy policy = here.site().policy().current();
        return reuse.getThreshold() >= policy.threshold()
                        && reuse.getDatasetsList().stream()
                                .map(DatasetName::new)
                                .allMatch(policy::admits)
                ? Optional.empty()
                : Optional.of(Refusal.NOT_ADMITTED);
    }

    @Override
    public CompletableFuture<AdditiveShare> multiply(
            Wire.Deal deal, Purpose purpose, Work work, CompletableFuture<Verdict> gate, BooleanSupplier wanted) {
        ownScans.incrementAndGet();
        var _ = gate.whenComplete((_, _) -> ownScans.decrementAndGet());
        Assignment assignment = Assignment.of(purpose, deal, work);
        Protocol protocol = assignment.protocol();
        long bytes = protocol.bufferBytes() + bytesOfTiles(protocol.roots()) + PeerInput.MOST_BYTES;
        if (bytes > WorkMemory.LARGEST_MASKED_PRODUCT) {
            return CompletableFuture.failedFuture(Declined.because(Refusal.TOO_LARGE));
        }
        Optional<Runnable> cursors;
        try {
            cursors = here.site().evaluator().roomForCursors(2 * BufferNeeds.mostBytesOfCursor(protocol.roots()));
        } catch (Declined tooLarge) {
            return CompletableFuture.failedFuture(tooLarge);
        }
        if (cursors.isEmpty() || !buffers.tryTake(bytes)) {
            cursors.ifPresent(Runnable::run);
            return CompletableFuture.failedFuture(new CancellationException());
        }
        CompletableFuture<AdditiveShare> share = new CompletableFuture<>();
        Thread.ofPlatform().name("masked").daemon().start(() -> {
            try {
                share.complete(run(assignment, protocol, gate, wanted));
            } catch (RuntimeException | Error e) {
                share.completeExceptionally(e);
            } finally {
                buffers.giveBack(bytes);
                cursors.get().run();
            }
        });
        return share;
    }

    @Override
    public void keepWhile(AttemptId attempt, BooleanSupplier isOpen) {
        here.streams().keepWhile(attempt, isOpen);
    }

    @Override
    public void close() {
        closed = true;
        ticking.cancel();
        linkHost.close();
        linkCalls.forEach(LinkCalls::close);
        here.connector().close();
    }

    private AdditiveShare run(
            Assignment assignment, Protocol protocol, CompletableFuture<Verdict> gate, BooleanSupplier wanted) {
        try (Pin pin = here.site()
                .store()
                .pin(assignment.purpose().version())
                .orElseThrow(() -> Declined.because(Refusal.VERSION_GONE))) {
            Meeting meeting = new Meeting(here, assignment, pin.snapshot());
            Thread worker = Thread.currentThread();
            Thread watch = Thread.ofVirtual().name("masked-watch").start(() -> watch(meeting, worker, wanted));
            try {
                return protocol.run(meeting, gate);
            } catch (IOException | InterruptedException e) {
                logEnd(assignment, wanted.getAsBoolean(), e);
                Optional<Refusal> objection =
                        assignment.objectionUnder(here.site().policy().current());
                throw objection.isPresent() ? Declined.because(objection.get()) : new PeerLost(meeting.silence());
            } finally {
                watch.interrupt();
                meeting.disconnect();
            }
        }
    }

    /** Each of the two passes has a tile of rows for every node of its recipe. */
    private static long bytesOfTiles(List<RowExpr> roots) {
        return 2L
                * Tile.ROWS
                * Double.BYTES
                * RowExpr.inputsFirst(roots).stream().mapToLong(RowExpr::cols).sum();
    }

    /** A coordinator calls a try off if its job has ended, or if the peer has no room yet. Neither is a fault of the link. */
    private static void logEnd(Assignment assignment, boolean wanted, Exception cause) {
        JobId job = assignment.stamp().attempt().job();
        if (wanted) {
            LOG.info("job {}: the masked exchange with {} broke off: {}", job, assignment.peer(), cause.toString());
        } else {
            LOG.info("job {}: a try at the masked exchange with {} is no longer wanted", job, assignment.peer());
        }
    }

    /** A thread that waits on a socket sees nothing else, so another looks out for it. */
    private void watch(Meeting meeting, Thread worker, BooleanSupplier wanted) {
        try {
            while (true) {
                Thread.sleep(ROUNDS);
                if (closed || !wanted.getAsBoolean() || !here.site().store().intact() || meeting.mustEnd()) {
                    meeting.disconnect();
                    worker.interrupt();
                }
            }
        } catch (InterruptedException over) {
            Thread.currentThread().interrupt();
        }
    }
}
