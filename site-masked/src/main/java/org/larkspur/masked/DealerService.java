package org.larkspur.masked;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.larkspur.algebra.Lru;
import org.larkspur.gate.Declined;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.PassShape;
import org.larkspur.protocol.masked.TicketMasks;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.memory.Quota;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The third party of joined sums. It answers only the two sites, and is told nothing by any coordinator. All that it receives is
 * uniform, and all that it keeps is two seeds and a count for each stream, in memory.
 */
final class DealerService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DealerService.class);
    private static final int MOST_STREAMS = 16_384;

    /** The two sites call within moments of each other, as soon as they have certified their columns. */
    private static final int SECONDS_FOR_THE_OTHER = 15;

    /** A stream's blocks and its widest terms, or a pass's masks and the supplies that wait for the log at the least reach. */
    private static final long BYTES_OF_A_CALL = 5 << 20;

    /** Each is completed once, by that site's call. */
    private record Stream(
            CompletableFuture<TicketMasks> lender, CompletableFuture<TicketMasks> partner, TicketCounter counter) {}

    private final MaskedExchange.Site site;
    private final CpuThrottle throttle;
    private final Quota buffers;
    private final Lru<DealerCall.Key, Stream> streams = new Lru<>(MOST_STREAMS);
    private volatile boolean closed;

    /** The anchor then stays where it is, so that every audit shows the loss. After a restart, the next stream finds it again. */
    private volatile boolean rolledBack;

    DealerService(MaskedExchange.Site site, CpuThrottle throttle) {
        this.site = site;
        this.throttle = throttle;
        this.buffers = site.evaluator().workMemory().maskedProducts;
    }

    /**
     * Serves the call on a thread of its own, and hangs up. Returns false if there is no room, and the sites will try again.
     *
     * @throws IllegalArgumentException if it is malformed
     */
    boolean answer(PeerConnection line, PeerWire.OptIn optIn) {
        DealerCall call = DealerCall.of(line.peer(), optIn, site);
        long bytes = BYTES_OF_A_CALL + call.moreBytes();
        if (!buffers.tryTake(bytes)) {
            return false;
        }
        line.listen();
        Thread.ofPlatform().name("dealer").daemon().start(() -> {
            Thread worker = Thread.currentThread();
            Thread watch = Thread.ofVirtual().name("dealer-watch").start(() -> watch(line, worker));
            try (line) {
                serve(call, new PeerSession(line, site.log(), site.policy(), call, false));
            } catch (IOException | InterruptedException | Declined e) {
                LOG.info(
                        "job {}: dealing to {} broke off: {}",
                        call.purpose().stamp().attempt().job(),
                        line.peer(),
                        e.toString());
            } finally {
                watch.interrupt();
                buffers.giveBack(bytes);
            }
        });
        return true;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void serve(DealerCall call, PeerSession caller) throws IOException, InterruptedException {
        caller.tell(Release.OWN_OPT_IN, PeerWire.OptIn.getDefaultInstance());
        caller.keepAlive();
        try (MaskedOutbox outbox = new MaskedOutbox(caller, BlockStream.BLOCKS_AHEAD)) {
            if (call.pass().isPresent()) {
                supply(call, caller, outbox);
            } else {
                multiply(call, caller, outbox);
            }
            outbox.flush();
        }
        if (call.pass().isPresent()) {
            LogHead head = site.log().head();
            Wire.Anchor.Builder told = Wire.Anchor.newBuilder();
            caller.tell("log head", (rolledBack ? told : told.setSeq(head.seq()).setHash(head.hash())).build());
        }
        caller.finish();
    }

    /** The caller's masked columns, times the masks that the other site will put on the residuals. */
    private void multiply(DealerCall call, PeerSession caller, MaskedOutbox outbox)
            throws IOException, InterruptedException {
        if (!rolledBack && !site.log().holds(call.anchor())) {
            LOG.error(
                    "The boundary log lacks line {} as the coordinators know it",
                    call.anchor().seq());
            rolledBack = true;
        }
        Stream stream = streamOf(call.key());
        if (!(call.byLender() ? stream.lender : stream.partner).complete(new TicketMasks(caller.agreeSeed()))) {
            throw new IOException("that stream has been made before");
        }
        TicketTerm term =
                new TicketTerm(call.key().rows(), call.cols(), await(call.byLender() ? stream.partner : stream.lender));
        byte[] bytes = new byte[term.nextBlock().bytes()];
        while (term.rowsDone() < call.key().rows()) {
            RingMatrix block = term.nextBlock();
            caller.hear(bytes, block.bytes());
            throttle.work(() -> {
                block.read(bytes);
                term.addBlock();
            });
        }
        outbox.post(
                "tickets",
                (long) call.cols() * TicketMasks.TICKETS,
                term.padded().toBytes());
    }

    private void supply(DealerCall call, PeerSession lender, MaskedOutbox outbox)
            throws IOException, InterruptedException {
        PassShape pass = call.pass().orElseThrow();
        Stream stream = find(call.key())
                .filter(known -> known.counter.spend(pass))
                .orElseThrow(() -> new IOException("that ticket is unknown here, or spent"));
        lender.tell(Release.PEERS_OPT_IN, PeerWire.Acceptance.getDefaultInstance());
        new PassSupplier(await(stream.lender).pass(pass), await(stream.partner).pass(pass), outbox, throttle)
                .supply(pass, call.reach().orElseThrow());
    }

    private synchronized Optional<Stream> find(DealerCall.Key key) {
        return streams.find(key);
    }

    private synchronized Stream streamOf(DealerCall.Key key) {
        return streams.find(key)
                .orElseGet(() -> streams.keep(
                        key, new Stream(new CompletableFuture<>(), new CompletableFuture<>(), new TicketCounter())));
    }

    private static TicketMasks await(CompletableFuture<TicketMasks> masks) throws IOException, InterruptedException {
        try {
            return masks.get(SECONDS_FOR_THE_OTHER, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the other site did not call", e);
        }
    }

    private void watch(PeerConnection line, Thread worker) {
        try {
            while (!closed && !line.isDead()) {
                Thread.sleep(AwakeClock.TICK);
            }
            line.close();
            worker.interrupt();
        } catch (InterruptedException over) {
            Thread.currentThread().interrupt();
        }
    }
}
