package org.larkspur.masked;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.link.AwakeClock;

/** A connection that is opened while its caller does other work, and on which nothing has been said. That hides three round trips. */
final class EarlyCall {
    /** The other end hangs up on a caller that says nothing for 15 s. */
    private static final Duration FRESH = Duration.ofSeconds(8);

    private final CompletableFuture<PeerConnection> opened = new CompletableFuture<>();
    private final AwakeClock clock;
    private final long begun;

    EarlyCall(ExchangeContext here, SiteId node, int patienceMillis) {
        this.clock = here.clock();
        this.begun = clock.nanos();
        Thread.ofVirtual().name("masked-dial").start(() -> {
            try {
                opened.complete(here.connector().dial(node, patienceMillis));
            } catch (IOException | RuntimeException | Error e) {
                opened.completeExceptionally(e);
            }
        });
    }

    /** Empty if the other work took so long that the node must be called again. */
    Optional<PeerConnection> take() throws IOException, InterruptedException {
        if (clock.hasPassed(FRESH, begun)) {
            return Optional.empty();
        }
        try {
            return Optional.of(opened.get());
        } catch (ExecutionException e) {
            throw new IOException(e.getCause().toString(), e);
        }
    }

    /** Now, or as soon as it is open. */
    void hangUp() {
        var _ = opened.thenAccept(PeerConnection::close);
    }
}
