package org.larkspur.masked;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.catalog.MaskedTerms;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Variety;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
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

/** Runs the masked products that coordinators assign to this site, as far as its policy and its memory allow. */
public final class MaskedJoins implements MaskedExchange {
    private static final Logger LOG = LoggerFactory.getLogger(MaskedJoins.class);
    private static final Duration ROUNDS = Duration.ofMillis(250);

    /** Beside those that wait for the log, there are four to mask with and three to multiply. */
    private static final int BLOCKS_HELD = BlockStream.BLOCKS_AHEAD + 7;

    private static final int PRODUCTS_HELD = 4;

    /** A count's triples are twice their correction, and as much again is on its way while they are checked. */
    private static final int SUPPLIES_HELD = 6;

    private final ExchangeContext here;
    private final Quota buffers;
    private final Scheduler.Repetition ticking;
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
                new CpuThrottle(site.cores(), () -> site.evaluator().gauges().consumers() > 0);
        AwakeClock clock = new AwakeClock(scheduler);
        this.here =
                new ExchangeContext(site, new PeerConnector(site, clock), throttle, new DealerOrders(), served, clock);
        this.buffers = site.evaluator().workMemory().maskedProducts;
        this.ticking = scheduler.every(AwakeClock.TICK, clock::tick);
    }

    @Override
    public Optional<MaskedTerms> terms() {
        SitePolicy policy = here.site().policy().current();
        return policy.maskedJoinsWith().isEmpty()
                ? Optional.empty()
                : Optional.of(new MaskedTerms(
                        policy.maskedJoinsWith(), here.connector().listens(), policy.threshold()));
    }

    @Override
    public Optional<Refusal> objectionTo(Wire.Deal deal, Purpose purpose, Work work) {
        try {
            ProductAssignment assignment = ProductAssignment.of(purpose, deal, work);
            return exchangesWith(assignment.peer())
                    ? assignment.objectionUnder(here.site().policy().current())
                    : Optional.of(Refusal.NOT_OPTED_IN);
        } catch (IllegalArgumentException malformed) {
            return Optional.of(Refusal.MALFORMED);
        }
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
        ProductAssignment assignment = ProductAssignment.of(purpose, deal, work);
        long bytes = buffersOf(assignment);
        if (bytes > WorkMemory.LARGEST_MASKED_PRODUCT) {
            return CompletableFuture.failedFuture(Declined.because(Refusal.TOO_LARGE));
        }
        Optional<Runnable> cursors;
        try {
            // A host has two at once.
            cursors = here.site()
                    .evaluator()
                    .roomForCursors(
                            2 * BufferNeeds.mostBytesOfCursor(assignment.side().roots()));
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
                share.complete(run(assignment, gate, wanted));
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
    public void close() {
        closed = true;
        ticking.cancel();
        here.connector().close();
    }

    private AdditiveShare run(ProductAssignment assignment, CompletableFuture<Verdict> gate, BooleanSupplier wanted) {
        try (Pin pin = here.site()
                .store()
                .pin(assignment.purpose().version())
                .orElseThrow(() -> Declined.because(Refusal.VERSION_GONE))) {
            Exchange exchange = new Exchange(here, assignment, pin.snapshot());
            Thread worker = Thread.currentThread();
            Thread watch = Thread.ofVirtual().name("masked-watch").start(() -> watch(exchange, worker, wanted));
            try {
                return exchange.run(gate);
            } catch (IOException | InterruptedException e) {
                logEnd(assignment, wanted.getAsBoolean(), e);
                Optional<Refusal> objection =
                        assignment.objectionUnder(here.site().policy().current());
                throw objection.isPresent() ? Declined.because(objection.get()) : new PeerLost(exchange.silence());
            } finally {
                watch.interrupt();
            }
        }
    }

    /** A coordinator calls a try off if its job has ended, or if the peer has no room yet. Neither is a fault of the link. */
    private static void logEnd(ProductAssignment assignment, boolean wanted, Exception cause) {
        JobId job = assignment.stamp().attempt().job();
        if (wanted) {
            LOG.info("job {}: the masked product with {} broke off: {}", job, assignment.peer(), cause.toString());
        } else {
            LOG.info("job {}: a try at the masked product with {} is no longer wanted", job, assignment.peer());
        }
    }

    /** A thread that waits on a socket sees nothing else, so another looks out for it. */
    private void watch(Exchange exchange, Thread worker, BooleanSupplier wanted) {
        try {
            while (true) {
                Thread.sleep(ROUNDS);
                if (closed || !wanted.getAsBoolean() || !here.site().store().intact() || exchange.mustEnd()) {
                    exchange.disconnect();
                    worker.interrupt();
                }
            }
        } catch (InterruptedException over) {
            Thread.currentThread().interrupt();
        }
    }

    /** Each of the two passes has a tile of rows for every node of the operand, and its factors padded to a panel's width. */
    private static long buffersOf(ProductAssignment assignment) {
        List<RowExpr> nodes = RowExpr.inputsFirst(assignment.side().roots());
        long columns = nodes.stream().mapToLong(RowExpr::cols).sum();
        long widest = nodes.stream().mapToLong(RowExpr::cols).max().orElse(0);
        long weights = nodes.stream()
                .filter(node -> node.op().unperturbed() instanceof RowOp.Product)
                .mapToLong(node -> (widest + node.input(0).cols()) * node.cols())
                .sum();
        Rules rules = assignment.rules();
        MaskedProductShape shape = assignment.shape();
        long cells = (long) BLOCKS_HELD * MaskedProductShape.BLOCK_CELLS
                + (long) PRODUCTS_HELD * shape.callerCols() * shape.hostCols();
        return 2 * (columns * Tile.ROWS + weights) * Double.BYTES
                + Variety.mostBytes(rules) * assignment.side().resultRows()
                + cells * RingMatrix.CELL_BYTES
                + PeerInput.MOST_BYTES
                + (long) SUPPLIES_HELD * assignment.suppliesBytes();
    }
}
