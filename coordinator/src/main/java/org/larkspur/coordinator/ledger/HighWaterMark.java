package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.larkspur.algebra.Checksum;
import org.larkspur.protocol.disk.Durable;

/**
 * A coordinator's {@link Position}, and the last term in which it led, kept off the disk that holds its log. The file
 * is far smaller than a sector, so it is overwritten in place; one that fails its checksum counts as missing.
 */
final class HighWaterMark implements Closeable {
    static final String FILE = "ledger.mark";

    private static final int BYTES = Position.BYTES + 2 * Long.BYTES;

    /** Not a channel, which an interrupt would close for good. */
    private final RandomAccessFile file;

    private Position position;
    private long ledTerm;
    private long revision;

    /** Null until the mark is known to cover all that was promised. */
    private MarkReceipt receipt;

    HighWaterMark(Path folder) throws IOException {
        Durable.createFolder(folder);
        file = new RandomAccessFile(folder.resolve(FILE).toFile(), "rw");
        Durable.sync(folder);
        if (file.length() == BYTES + Integer.BYTES) {
            ByteBuffer in = ByteBuffer.wrap(BadSectors.readAround(folder.resolve(FILE)));
            if (in.getInt(BYTES) == Checksum.of(Arrays.copyOf(in.array(), BYTES))) {
                position = Position.read(in);
                ledTerm = in.getLong();
                revision = in.getLong();
            }
        }
    }

    synchronized Optional<Position> position() {
        return Optional.ofNullable(position);
    }

    synchronized long ledTerm() {
        return ledTerm;
    }

    /** Grows with every write, so that a {@link PeerHighWaterMark} can tell a mark that has gone back. */
    synchronized long revision() {
        return revision;
    }

    /** From now on the mark counts as missing. Its next revision will come after the given one. */
    synchronized void discard(long latestRevision) throws IOException {
        file.setLength(0);
        file.getFD().sync();
        position = null;
        revision = Math.max(revision, latestRevision);
    }

    /** To be called once the mark is known to cover all that this coordinator has promised. */
    synchronized void keepCurrent(MarkReceipt kept) throws IOException {
        receipt = kept;
        receipt.write(revision);
    }

    synchronized void moveTo(Position reached) throws IOException {
        if (!reached.equals(position)) {
            write(reached, ledTerm);
        }
    }

    synchronized void led(long term) throws IOException {
        write(position, term);
    }

    @Override
    public synchronized void close() throws IOException {
        file.close();
    }

    private void write(Position reached, long term) throws IOException {
        byte[] content = reached.writeTo(ByteBuffer.allocate(BYTES))
                .putLong(term)
                .putLong(revision + 1)
                .array();
        file.seek(0);
        file.write(ByteBuffer.allocate(BYTES + Integer.BYTES)
                .put(content)
                .putInt(Checksum.of(content))
                .array());
        file.setLength(BYTES + Integer.BYTES);
        file.getFD().sync();
        position = reached;
        ledTerm = term;
        revision++;
        if (receipt != null) {
            receipt.write(revision);
        }
    }
}
