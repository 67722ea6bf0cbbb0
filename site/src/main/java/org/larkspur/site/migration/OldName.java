package org.larkspur.site.migration;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.Fingerprints;
import org.larkspur.site.store.SegmentId;

/** A table's name in formats 1 to 4: one SHA-256 of its columns and, block by block, of its fingerprints and its cells. */
final class OldName implements RowSource.Sink {
    private static final int BLOCK_ROWS = 1024;

    private final int width;
    private final MessageDigest content;
    private final ByteBuffer prints = ByteBuffer.allocate(BLOCK_ROWS * 2 * Long.BYTES);
    private final ByteBuffer cells;

    private OldName(Schema schema) {
        this.width = schema.size();
        this.content = SegmentId.digestFor(schema);
        this.cells = ByteBuffer.allocate(BLOCK_ROWS * width * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** For rows that come in key order. */
    static String of(RowSource rows) throws IOException {
        OldName name = new OldName(rows.schema());
        rows.sendTo(name);
        name.endBlock();
        return HexFormat.of().formatHex(name.content.digest());
    }

    @Override
    public void accept(long key, double[] row, int from) {
        prints.putLong(key).putLong(Fingerprints.hash(row, from, width));
        for (int column = 0; column < width; column++) {
            cells.putDouble(row[from + column]);
        }
        if (!prints.hasRemaining()) {
            endBlock();
        }
    }

    private void endBlock() {
        content.update(prints.flip());
        content.update(cells.flip());
        prints.clear();
        cells.clear();
    }
}
