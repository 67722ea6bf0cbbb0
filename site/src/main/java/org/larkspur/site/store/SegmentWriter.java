package org.larkspur.site.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.larkspur.algebra.Checksum;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.site.source.RowSource;

/** Writes one segment's file and fingerprints into a draft, from blocks that come in order. */
final class SegmentWriter implements AutoCloseable {
    /** A segment's name is known only when it is whole. */
    private static final SegmentId UNNAMED = new SegmentId("open");

    private final RowSource source;
    private final TableDraft draft;
    private final long secretMark;
    private final KeyTally keyTally;
    private final List<ColumnTally> tallies;
    private final MessageDigest content;
    private final FileChannel table;
    private final CheckedOutputStream fingerprints;
    private final IntStream.Builder checksums = IntStream.builder();
    private final List<long[]> keys = new ArrayList<>();
    private long rows;
    private long firstKey;
    private long lastKey;
    private boolean duplicate;

    SegmentWriter(RowSource source, TableDraft draft, Secret keySecret) throws IOException {
        this.source = source;
        this.draft = draft;
        this.secretMark = KeyTally.markOf(keySecret);
        this.keyTally = new KeyTally(keySecret);
        this.tallies =
                Stream.generate(ColumnTally::new).limit(source.schema().size()).toList();
        this.content = SegmentId.digestFor(source.schema());
        this.fingerprints = new CheckedOutputStream(Files.newOutputStream(draft.fingerprints(UNNAMED)), new CRC32C());
        try {
            this.table =
                    FileChannel.open(draft.cells(UNNAMED), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        } catch (IOException e) {
            fingerprints.close();
            throw e;
        }
    }

    void add(RowBlock.Prepared block) throws IOException {
        if (rows == 0) {
            firstKey = block.keys()[0];
        }
        for (long key : block.keys()) {
            duplicate |= rows++ > 0 && key == lastKey;
            lastKey = key;
        }
        keyTally.add(block.keys(), block.keys().length);
        for (int column = 0; column < tallies.size(); column++) {
            tallies.get(column).add(block.statistics().get(column), block.keys().length);
        }
        content.update(block.hash());
        fingerprints.write(block.fingerprints());
        checksums.add(Checksum.of(block.cells()));
        keys.add(block.keys());
        writeFully(block.cells());
    }

    long rows() {
        return rows;
    }

    Segment finish() throws IOException {
        SegmentId id = source instanceof KeyHashes hashes
                ? KeyHashes.idFor(keyTally.digest(), hashes.secret())
                : new SegmentId(HexFormat.of().formatHex(content.digest()));
        int[] keySums = new int[keys.size()];
        for (int i = 0; i < keySums.length; i++) {
            ByteBuffer bytes =
                    ByteBuffer.allocate(keys.get(i).length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asLongBuffer().put(keys.get(i));
            keySums[i] = Checksum.of(bytes);
            writeFully(bytes);
        }
        writeFully(new Footer(
                        id,
                        source.schema(),
                        rows,
                        source.hasKeys() ? (double) keyTally.mean() : Double.NaN,
                        0,
                        duplicate ? KeyDigest.AMBIGUOUS : keyTally.digest(),
                        secretMark,
                        tallies.stream().map(ColumnTally::statistics).toList(),
                        checksums.build().toArray(),
                        keySums)
                .encode());
        close();
        Files.move(draft.cells(UNNAMED), draft.cells(id), StandardCopyOption.REPLACE_EXISTING);
        Files.move(draft.fingerprints(UNNAMED), draft.fingerprints(id), StandardCopyOption.REPLACE_EXISTING);
        return new Segment(id, rows, firstKey, lastKey, keyTally.sum(), (int)
                fingerprints.getChecksum().getValue());
    }

    private void writeFully(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            table.write(bytes);
        }
    }

    @Override
    public void close() throws IOException {
        try (fingerprints) {
            table.close();
        }
    }
}
