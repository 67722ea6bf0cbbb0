package org.larkspur.site.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Cipher;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.gate.view.ColumnStatistics;

/**
 * For each of a table's keys, 53 bits of its hash under the site's own secret, so that its folds tell nothing about another
 * site's. They would not compress, so they are computed from the keys whenever they are read.
 */
final class KeyHashes implements StoredTable {
    static final DatasetName NAME = new DatasetName("key-hashes");
    private static final int AES_BLOCK = 16;
    private static final double LIMIT = 0x1p53;

    private final MappedTable table;
    private final Holding holding;
    private final List<Run> segments;
    private final Cipher aes;
    private final BlockChecksums checksums = new BlockChecksums(this);

    KeyHashes(MappedTable table, Secret secret) throws IOException {
        Holding keyed = table.holding();
        this.table = table;
        this.holding = new Holding(keyed.site(), NAME, List.of("hash"), keyed.rows(), keyed.meanKey(), keyed.keys());
        String salt = HexFormat.of().formatHex(secret.derive("key hashes"));
        this.segments = table.segments(footer -> Sha256.hex(
                (salt + " " + footer.keys().high() + " " + footer.keys().low()).getBytes(US_ASCII)));
        this.aes = secret.blockHash("random folds");
    }

    @Override
    public Holding holding() {
        return holding;
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        long[] keys = table.keys(index, buffer);
        ByteBuffer plain = ByteBuffer.allocate(keys.length * AES_BLOCK);
        for (long key : keys) {
            plain.putLong(key).putLong(0);
        }
        ByteBuffer hashes;
        synchronized (aes) {
            hashes = ByteBuffer.wrap(aes.update(plain.array()));
        }
        ByteBuffer cells = ByteBuffer.allocate(keys.length * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int row = 0; row < keys.length; row++) {
            cells.putDouble((double) (hashes.getLong(row * AES_BLOCK) >>> 11));
        }
        return buffer.copyOf(MemorySegment.ofArray(cells.array()));
    }

    /** Those of the distribution that the hashes are drawn from. */
    @Override
    public ColumnStatistics statistics(int column) {
        return new ColumnStatistics(0, LIMIT, LIMIT / 2, LIMIT / Math.sqrt(12), rows(), 0);
    }

    /** A digest is the same for all the segments that have the same keys. Hashes made under another secret have another. */
    @Override
    public List<Run> segments() {
        return segments;
    }

    @Override
    public int checksum(int block) {
        return checksums.of(block);
    }
}
