package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.larkspur.protocol.ProtocolVersion;

/** Calls to one other coordinator. Each has a deadline and heeds interrupts, however silent the link may be. */
final class PeerClient implements Closeable {
    private static final Duration DEADLINE = Duration.ofSeconds(5);

    /** A large call gets the time that this rate needs, for as long as the peer answers other calls. */
    static final int LEAST_BYTES_PER_MILLI = 100;

    private final String peer;
    private final InetSocketAddress address;
    private final SSLContext tls;
    private final ProtocolVersion protocol;
    private final Supplier<List<LedgerId>> ids;
    private final Queue<PeerSocket> idle = new ConcurrentLinkedQueue<>();
    private final ExecutorService callers;
    private final AtomicLong answers = new AtomicLong();

    /** @param ids of the caller's ledger */
    PeerClient(
            String peer,
            InetSocketAddress address,
            SSLContext tls,
            ProtocolVersion protocol,
            Supplier<List<LedgerId>> ids) {
        this.ids = ids;
        this.protocol = protocol;
        this.peer = peer;
        this.address = address;
        this.tls = tls;
        callers = Executors.newCachedThreadPool(
                Thread.ofPlatform().name("ledger-to-" + peer).daemon().factory());
    }

    String peer() {
        return peer;
    }

    byte[] call(PeerCall call, byte[] request) throws IOException {
        PeerSocket reused = idle.poll();
        Socket plain = reused == null ? new Socket() : reused.plain();
        try {
            PeerSocket socket = reused != null ? reused : within(0, () -> dial(plain));
            int bytes = call == PeerCall.FETCH_FILE ? LeaderTerm.MAX_ATTACHED_BYTES : request.length;
            byte[] reply = within(bytes, () -> {
                socket.out().writeByte(call.ordinal());
                PeerCall.writeFrame(socket.out(), LedgerId.encode(ids.get()));
                PeerCall.writeFrame(socket.out(), request);
                socket.out().flush();
                return PeerCall.readFrame(socket.in());
            });
            answers.incrementAndGet();
            idle.add(socket);
            return reply;
        } catch (IOException e) {
            plain.close();
            closeIdle();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        callers.shutdownNow();
        closeIdle();
    }

    private PeerSocket dial(Socket plain) throws IOException {
        plain.connect(new InetSocketAddress(address.getHostString(), address.getPort()));
        return PeerSocket.dial(plain, tls, Set.of(peer), protocol);
    }

    private <T> T within(int bytes, Callable<T> blocking) throws IOException {
        try {
            Future<T> result = callers.submit(blocking);
            for (long spare = bytes / LEAST_BYTES_PER_MILLI / DEADLINE.toMillis(); ; spare--) {
                long answered = answers.get();
                try {
                    return result.get(DEADLINE.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    if (spare == 0 || answers.get() == answered) {
                        throw e;
                    }
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the call to " + peer + " was abandoned");
        } catch (ExecutionException e) {
            throw new IOException(peer + " cannot be reached: " + e.getCause(), e.getCause());
        } catch (TimeoutException | RejectedExecutionException e) {
            throw new IOException(peer + " does not answer", e);
        }
    }

    private void closeIdle() throws IOException {
        for (PeerSocket socket = idle.poll(); socket != null; socket = idle.poll()) {
            socket.close();
        }
    }
}
