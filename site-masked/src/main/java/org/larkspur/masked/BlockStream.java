package org.larkspur.masked;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.RingProduct;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.site.boundary.Logged;

/**
 * The heart of the dealer-assisted product (Du and Atallah, 2001). The caller has X and sends X + R. The host has Z and
 * sends Z + S. The host adds up t(X + R) Z, the caller -t(R) (Z + S), and the dealer, who knows both masks, t(R) S.
 * Together that is t(X) Z. Sending and receiving are independent passes, each holding a few blocks.
 */
final class BlockStream {
    /** So many blocks share a sync of the boundary log, which keeps a slow disk from pacing the link. */
    static final int BLOCKS_AHEAD = 3;

    /**
     * One pass over this site's rows, for one thread.
     *
     * @param what the boundary log's word for its blocks
     */
    record Source(String what, Consumer<RingMatrix> next, Runnable end) implements AutoCloseable {
        @Override
        public void close() {
            end.run();
        }
    }

    private final MaskedProductShape shape;
    private final int cols;
    private final int peerCols;
    private final Supplier<Source> rows;
    private final Supplier<Masks> masks;
    private final PeerSession peer;
    private final CpuThrottle throttle;

    /** @param masks starts the site's stream of masks from its beginning */
    BlockStream(
            MaskedProductShape shape,
            Supplier<Source> rows,
            Supplier<Masks> masks,
            PeerSession peer,
            CpuThrottle throttle) {
        this.shape = shape;
        this.cols = peer.calls() ? shape.callerCols() : shape.hostCols();
        this.peerCols = peer.calls() ? shape.hostCols() : shape.callerCols();
        this.rows = rows;
        this.masks = masks;
        this.peer = peer;
        this.throttle = throttle;
    }

    /**
     * This site's term of the sum. No thread reads a row once this has returned or thrown. A pass that fails disconnects,
     * which ends the other.
     */
    RingMatrix run() throws IOException, InterruptedException {
        CompletableFuture<Void> sent = new CompletableFuture<>();
        Thread sender = Thread.ofPlatform().name("masked-send").daemon().start(() -> {
            try {
                send();
                sent.complete(null);
            } catch (IOException | InterruptedException | RuntimeException | Error e) {
                sent.completeExceptionally(e);
                peer.disconnect();
            }
        });
        try {
            RingMatrix term = peer.calls() ? receiveAsCaller() : receiveAsHost();
            sent.get();
            return term;
        } catch (IOException | ExecutionException e) {
            if (sent.isCompletedExceptionally() && sent.exceptionNow() instanceof RuntimeException cause) {
                throw cause;
            }
            throw new IOException("the stream broke: " + e.getMessage(), e);
        } finally {
            if (sent.state() != Future.State.SUCCESS) {
                peer.disconnect();
                sender.interrupt();
                sent.exceptionally(_ -> null).join();
            }
        }
    }

    private void send() throws IOException, InterruptedException {
        Masks stream = masks.get();
        RingMatrix block = shape.newBlock(cols);
        RingMatrix mask = shape.newBlock(cols);
        Deque<CompletableFuture<Logged>> recorded = new ArrayDeque<>();
        try (Source source = rows.get()) {
            for (long first = 0; first < shape.rows(); first += block.rows()) {
                block.reshape(shape.blockRowsFrom(first));
                mask.reshape(block.rows());
                throttle.work(() -> {
                    source.next().accept(block);
                    stream.fill(mask);
                    block.add(mask);
                    recorded.add(peer.record(source.what(), block));
                });
                if (recorded.size() > BLOCKS_AHEAD) {
                    peer.send(recorded.remove());
                }
            }
        }
        while (!recorded.isEmpty()) {
            peer.send(recorded.remove());
        }
    }

    private RingMatrix receiveAsCaller() throws IOException, InterruptedException {
        RingMatrix term = receive(masks.get()::fill);
        term.negate();
        return term;
    }

    private RingMatrix receiveAsHost() throws IOException, InterruptedException {
        try (Source source = rows.get()) {
            return receive(source.next());
        }
    }

    /** @param factor fills a block with what the peer's is multiplied by */
    private RingMatrix receive(Consumer<RingMatrix> factor) throws IOException, InterruptedException {
        RingMatrix sum = shape.newProduct();
        RingMatrix own = shape.newBlock(cols);
        RingMatrix theirs = shape.newBlock(peerCols);
        byte[] bytes = new byte[theirs.bytes()];
        for (long first = 0; first < shape.rows(); first += own.rows()) {
            own.reshape(shape.blockRowsFrom(first));
            theirs.reshape(own.rows());
            peer.hear(bytes, theirs.bytes());
            throttle.work(() -> {
                theirs.read(bytes);
                factor.accept(own);
                RingProduct.addCross(peer.calls() ? own : theirs, peer.calls() ? theirs : own, sum);
            });
        }
        return sum;
    }
}
