package org.larkspur.site.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.source.ImportException;
import org.larkspur.site.source.RowSource;
import org.larkspur.site.source.SortedRows;

/** Writes a source's rows as a table's file, a block at a time, and learns all that the footer says on the way. */
final class TableWriter implements RowSource.Sink {
    private static final int SORT_BYTES = 64 << 20;
    /** Statistics are gathered down the columns of a tile of rows that fits the processor's cache. */
    private static final int TILE_ROWS = 64;

    private final Schema schema;
    private final boolean hasKeys;
    private final int width;
    private final FileChannel table;
    private final FileChannel fingerprints;
    private final long secretMark;
    private final KeyTally keyTally;
    private final List<ColumnTally> tallies;
    private final MessageDigest content = Sha256.begin();
    private final BlockIndex.Builder blocks = new BlockIndex.Builder();
    private final long[] keys = new long[Table.BLOCK_ROWS];
    private final double[] cells;
    private final ByteBuffer block;
    private int filled;
    private long rows;
    private long lastKey;
    private boolean duplicate;

    private static final class OutOfOrder extends RuntimeException {
        OutOfOrder() {
            super(null, null, false, false);
        }
    }

    /** Most files come in key order, so that is tried first. Those that do not are found out within a few rows. */
    static TableId write(RowSource source, TableDraft draft, Secret keySecret) throws IOException {
        try {
            return writeAscending(source, draft, keySecret);
        } catch (OutOfOrder e) {
            return writeAscending(new SortedRows(source, draft.scratch(), SORT_BYTES), draft, keySecret);
        }
    }

    private static TableId writeAscending(RowSource source, TableDraft draft, Secret keySecret) throws IOException {
        try (FileChannel table = FileChannel.open(draft.table(), CREATE, TRUNCATE_EXISTING, WRITE);
                FileChannel fingerprints = FileChannel.open(draft.fingerprints(), CREATE, TRUNCATE_EXISTING, WRITE)) {
            TableWriter writer = new TableWriter(source, table, fingerprints, keySecret);
            source.sendTo(writer);
            return writer.finish(source);
        }
    }

    private TableWriter(RowSource source, FileChannel table, FileChannel fingerprints, Secret keySecret)
            throws IOException {
        this.schema = source.schema();
        this.hasKeys = source.hasKeys();
        this.width = schema.size();
        this.table = table;
        this.fingerprints = fingerprints;
        this.secretMark = KeyTally.markOf(keySecret);
        this.keyTally = new KeyTally(keySecret);
        this.tallies = Stream.generate(ColumnTally::new).limit(width).toList();
        this.cells = new double[Table.BLOCK_ROWS * width];
        this.block = ByteBuffer.allocate(cells.length * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        Lineage.Builder names = Lineage.of("columns");
        for (Column column : schema.columns()) {
            names.add(column.name());
            if (column.kind() != Column.Kind.NUMBER) {
                names.add(column.kind().name()).add(column.levels().size());
                column.levels().forEach(names::add);
            }
        }
        content.update(names.build().toString().getBytes(StandardCharsets.US_ASCII));
    }

    @Override
    public void accept(long key, double[] row, int from) throws IOException {
        duplicate |= rows > 0 && key == lastKey;
        if (rows > 0 && key < lastKey) {
            throw new OutOfOrder();
        }
        lastKey = key;
        rows++;
        keys[filled] = key;
        for (int column = 0, at = filled * width; column < width; column++) {
            double value = row[from + column];
            cells[at + column] = Double.isNaN(value) ? Double.NaN : value; // One NaN, so that equal data hash alike.
        }
        if (++filled == Table.BLOCK_ROWS) {
            flush();
        }
    }

    private void flush() throws IOException {
        ByteBuffer prints = ByteBuffer.allocate(filled * Fingerprints.ROW_BYTES);
        for (int row = 0; row < filled; row++) {
            prints.putLong(keys[row]).putLong(Fingerprints.hash(cells, row * width, width));
        }
        for (int first = 0; first < filled; first += TILE_ROWS) {
            int end = Math.min(filled, first + TILE_ROWS) * width;
            for (int column = 0; column < width; column++) {
                tallies.get(column).add(cells, first * width + column, end, width);
            }
        }
        keyTally.add(keys, filled);
        block.clear().limit(filled * width * Double.BYTES).asDoubleBuffer().put(cells, 0, filled * width);
        content.update(prints.array());
        content.update(block);
        EncodedBlock encoded = EncodedBlock.of(keys, cells, filled, width);
        blocks.add(encoded);
        writeFully(table, ByteBuffer.wrap(encoded.bytes()));
        writeFully(fingerprints, prints.flip());
        filled = 0;
    }

    private TableId finish(RowSource source) throws IOException {
        if (rows == 0) {
            throw new ImportException("it has no rows");
        }
        if (filled > 0) {
            flush();
        }
        TableId id = new TableId(HexFormat.of().formatHex(content.digest()));
        List<ColumnStatistics> statistics =
                tallies.stream().map(ColumnTally::statistics).toList();
        Footer footer = new Footer(
                id,
                schema,
                rows,
                hasKeys ? (double) keyTally.mean() : Double.NaN,
                hasKeys ? Holding.restOf(keyTally.mean()) : 0,
                duplicate ? KeyDigest.AMBIGUOUS : keyTally.digest(),
                secretMark,
                statistics,
                blocks.build());
        writeFully(table, footer.encode());
        return id;
    }

    private static void writeFully(FileChannel file, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
    }
}
