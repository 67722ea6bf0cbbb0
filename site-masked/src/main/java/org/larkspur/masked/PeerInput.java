package org.larkspur.masked;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import org.larkspur.protocol.link.AwakeClock;

/**
 * What a peer sends, without the lengths and keep-alives. A thread of its own reads a little ahead, so that the peer is heard
 * while this site works or writes. Only while there is no room for more can its silence not be told.
 */
final class PeerInput extends InputStream {
    static final int MOST_BYTES = 256 << 10;

    /** A record of TLS. */
    private static final int PIECE_BYTES = 16 << 10;

    private final DataInputStream wire;
    private final AwakeClock clock;
    private final Queue<ByteBuffer> pieces = new ArrayDeque<>();
    private int leftOfMessage;
    private boolean readsAhead;
    private boolean hasSpoken;
    private long silentSince;
    private long endedAt;
    private Optional<IOException> end = Optional.empty();

    PeerInput(InputStream wire, AwakeClock clock) {
        this.wire = new DataInputStream(wire);
        this.clock = clock;
    }

    synchronized void readAhead() {
        readsAhead = true;
        silentSince = clock.nanos();
        Thread.ofPlatform().name("masked-hear").daemon().start(() -> {
            try {
                while (awaitRoom()) {
                    add(nextPiece());
                }
            } catch (IOException e) {
                end(e);
            } catch (InterruptedException | RuntimeException | Error e) {
                end(new IOException(e));
            }
        });
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) == 1 ? one[0] & 0xFF : -1;
    }

    /** @throws IOException once all that came before the connection's end has been read */
    @Override
    public synchronized int read(byte[] into, int offset, int length) throws IOException {
        try {
            while (pieces.isEmpty()) {
                if (end.isPresent()) {
                    throw end.get();
                } else if (readsAhead) {
                    wait();
                } else {
                    add(nextPiece());
                }
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException("the exchange was ended");
        }
        int count = Math.min(length, pieces.element().remaining());
        if (!pieces.element().get(into, offset, count).hasRemaining()) {
            if (isFull()) {
                silentSince = clock.nanos();
            }
            pieces.remove();
            notifyAll();
        }
        return count;
    }

    synchronized boolean hasSpoken() {
        return hasSpoken;
    }

    synchronized boolean hasBeenSilentFor(Duration span) {
        return !isFull() && clock.hasPassed(span, silentSince);
    }

    synchronized boolean hasEnded() {
        return end.isPresent();
    }

    synchronized Duration silenceBeforeTheEnd() {
        long until = end.isPresent() ? endedAt : clock.nanos();
        return Duration.ofNanos(isFull() ? 0 : Math.max(0, until - silentSince));
    }

    @Override
    public void close() {
        end(new IOException("the connection is closed"));
    }

    /** Empty for a keep-alive. */
    private byte[] nextPiece() throws IOException {
        if (leftOfMessage == 0) {
            leftOfMessage = wire.readInt();
        }
        if (leftOfMessage < 0) {
            throw new IOException("a message of an impossible length");
        }
        byte[] piece = new byte[Math.min(leftOfMessage, PIECE_BYTES)];
        wire.readFully(piece);
        leftOfMessage -= piece.length;
        return piece;
    }

    private synchronized void add(byte[] piece) {
        hasSpoken = true;
        silentSince = clock.nanos();
        if (piece.length > 0) {
            pieces.add(ByteBuffer.wrap(piece));
            notifyAll();
        }
    }

    private synchronized boolean isFull() {
        return pieces.size() >= MOST_BYTES / PIECE_BYTES;
    }

    private synchronized boolean awaitRoom() throws InterruptedException {
        while (end.isEmpty() && isFull()) {
            wait();
        }
        return end.isEmpty();
    }

    private synchronized void end(IOException why) {
        if (end.isEmpty()) {
            end = Optional.of(why);
            endedAt = clock.nanos();
            notifyAll();
        }
    }
}
