package org.larkspur.coordinator.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.larkspur.algebra.Checksum;
import org.larkspur.algebra.Lineage;
import org.larkspur.protocol.Wire.RecoveryPiece.Slice;
import org.larkspur.protocol.Wire.RecoveryPiece.StoredReply;
import org.larkspur.protocol.codec.Identifiers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's replies that are too large for a piece, such as a Newton step's table. Most jobs end without needing them again, so they
 * wait in a temporary file, and go to the ledger in slices only when asked for. Any may be lost, and the sites are then asked again.
 */
final class LargeReplies implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LargeReplies.class);
    private static final int SLICE_BYTES = 1 << 20;

    /** The ledger may be on the same disk. */
    private static final long BYTES_LEFT_FREE = 2L << 30;

    private record Extent(Lineage question, int index, int count, long at, int length, int checksum) {}

    private final long mostBytes;
    private final Map<Lineage, Extent[]> byQuestion = new HashMap<>();
    private final Queue<Extent> unsent = new ArrayDeque<>();

    /** No channel, which the interrupt that suspends a job would close. */
    private RandomAccessFile file;

    private long end;

    LargeReplies(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    synchronized void add(StoredReply reply) {
        Path folder = Path.of(System.getProperty("java.io.tmpdir"));
        if (end + reply.getSerializedSize() > mostBytes || folder.toFile().getUsableSpace() < BYTES_LEFT_FREE) {
            return;
        }
        Lineage question = Identifiers.decode(reply.getQuestion());
        ByteString bytes = reply.toByteString();
        Extent[] extents = new Extent[Math.ceilDiv(bytes.size(), SLICE_BYTES)];
        try {
            if (file == null) {
                Path path = Files.createTempFile(folder, "larkspur-replies", null);
                file = new RandomAccessFile(path.toFile(), "rw");
                Files.delete(path);
            }
            file.seek(end);
            for (int i = 0; i < extents.length; i++) {
                byte[] slice = bytes.substring(i * SLICE_BYTES, Math.min(bytes.size(), (i + 1) * SLICE_BYTES))
                        .toByteArray();
                file.write(slice);
                extents[i] = new Extent(question, i, extents.length, end, slice.length, Checksum.of(slice));
                end += slice.length;
            }
            byQuestion.put(question, extents);
            unsent.addAll(List.of(extents));
        } catch (IOException e) {
            LOG.warn("a large reply is not kept, since {} cannot be written: {}", folder, e.toString());
        }
    }

    synchronized Optional<StoredReply> find(Lineage question) {
        if (!byQuestion.containsKey(question)) {
            return Optional.empty();
        }
        try {
            ByteString bytes = ByteString.EMPTY;
            for (Extent extent : byQuestion.get(question)) {
                bytes = bytes.concat(read(extent));
            }
            return Optional.of(StoredReply.parseFrom(bytes));
        } catch (IOException e) {
            LOG.warn("a large reply is lost, and the sites will be asked again: {}", e.toString());
            return Optional.empty();
        }
    }

    synchronized boolean hasUnsent() {
        return !unsent.isEmpty();
    }

    synchronized void sendNone() {
        unsent.clear();
    }

    synchronized Optional<Slice> takeSlice() {
        Extent next = unsent.poll();
        try {
            return next == null
                    ? Optional.empty()
                    : Optional.of(Slice.newBuilder()
                            .setQuestion(Identifiers.encode(next.question()))
                            .setIndex(next.index())
                            .setCount(next.count())
                            .setBytes(read(next))
                            .build());
        } catch (IOException e) {
            LOG.warn("a large reply is lost before it could be stored: {}", e.toString());
            return Optional.empty();
        }
    }

    @Override
    public synchronized void close() {
        byQuestion.clear();
        unsent.clear();
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            LOG.warn("cannot close a temporary file: {}", e.toString());
        }
    }

    private ByteString read(Extent extent) throws IOException {
        byte[] bytes = new byte[extent.length()];
        file.seek(extent.at());
        file.readFully(bytes);
        if (Checksum.of(bytes) != extent.checksum()) {
            throw new IOException("a temporary file has changed on the disk");
        }
        return ByteString.copyFrom(bytes);
    }
}
