package org.larkspur.site.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.gate.view.ColumnStatistics;

/** Writes one segment's file and fingerprints into a draft, from blocks that come in order. */
final class SegmentWriter implements AutoCloseable {
    /** A segment's name is known only when it is whole. */
    private static final SegmentId UNNAMED = new SegmentId("open");

    private final Schema schema;
    private final boolean hasKeys;
    private final TableDraft draft;
    private final long secretMark;
    private final KeyTally keyTally;
    private final List<ColumnTally> tallies;
    private final MessageDigest content;
    private final OutputStream table;
    private final CheckedOutputStream fingerprints;
    private final BlockIndex.Builder blocks = new BlockIndex.Builder();
    private long rows;
    private long firstKey;
    private long lastKey;
    private boolean duplicate;

    SegmentWriter(Schema schema, boolean hasKeys, TableDraft draft, Secret keySecret) throws IOException {
        this.schema = schema;
        this.hasKeys = hasKeys;
        this.draft = draft;
        this.secretMark = KeyTally.markOf(keySecret);
        this.keyTally = new KeyTally(keySecret);
        this.tallies = Stream.generate(ColumnTally::new).limit(schema.size()).toList();
        this.content = SegmentId.digestFor(schema);
        this.fingerprints = new CheckedOutputStream(Files.newOutputStream(draft.fingerprints(UNNAMED)), new CRC32C());
        try {
            this.table = Files.newOutputStream(draft.cells(UNNAMED));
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
        blocks.add(block.encoded());
        table.write(block.encoded().bytes());
    }

    long rows() {
        return rows;
    }

    Segment finish() throws IOException {
        SegmentId id = new SegmentId(HexFormat.of().formatHex(content.digest()));
        KeyDigest keys = duplicate ? KeyDigest.AMBIGUOUS : keyTally.digest();
        List<ColumnStatistics> statistics =
                tallies.stream().map(ColumnTally::statistics).toList();
        Footer footer = new Footer(id, schema, rows, hasKeys, keys, secretMark, statistics, blocks.build());
        table.write(footer.encode().array());
        close();
        Files.move(draft.cells(UNNAMED), draft.cells(id), StandardCopyOption.REPLACE_EXISTING);
        Files.move(draft.fingerprints(UNNAMED), draft.fingerprints(id), StandardCopyOption.REPLACE_EXISTING);
        return new Segment(id, rows, firstKey, lastKey, keyTally.sum(), (int)
                fingerprints.getChecksum().getValue());
    }

    @Override
    public void close() throws IOException {
        try (fingerprints) {
            table.close();
        }
    }
}
