package org.larkspur.site.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import javax.crypto.Cipher;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.source.RowSource;

/**
 * A segment's keys, each with 53 bits of its hash under the site's own secret, so that its folds tell nothing about
 * another site's. They are stored as a segment of their own, so that they are checksummed, scanned and copied to workers
 * like any other.
 */
record KeyHashes(TableFile segment, Secret secret) implements RowSource {
    static final DatasetName NAME = new DatasetName("key-hashes");

    private static final int AES_BLOCK = 16;

    /** The same for all the segments that have these keys. Hashes made under another secret have another name. */
    static SegmentId idFor(KeyDigest keys, Secret secret) throws IOException {
        return new SegmentId(HexFormat.of().formatHex(secret.derive("key hashes " + keys.high() + " " + keys.low())));
    }

    /** The hashes of a table's keys. Only the segments that the state disk lacks are made. */
    static SegmentedTable of(SegmentedTable table, TableDirectory directory, StoreSettings settings)
            throws IOException {
        List<Segment> segments = new ArrayList<>();
        Map<SegmentId, TableFile> sources = new HashMap<>();
        for (int i = 0; i < table.files().size(); i++) {
            Segment rows = table.list().segments().get(i);
            SegmentId id = idFor(table.files().get(i).footer().keys(), settings.siteSecret());
            segments.add(new Segment(id, rows.rows(), rows.firstKey(), rows.lastKey(), rows.keySum(), 0));
            sources.put(id, table.files().get(i));
        }
        InParallel.each(sources.keySet(), id -> {
            if (directory.find(id).isEmpty()) {
                TableDraft draft = directory.newDraft();
                TableWriter.writeSegment(
                        new KeyHashes(sources.get(id), settings.siteSecret()), draft, settings.keyDigestSecret());
                directory.install(draft, id);
            }
        });
        return directory.find(new SegmentList(segments)).orElseThrow();
    }

    @Override
    public List<String> columns() {
        return List.of("hash");
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        Cipher aes = secret.blockHash("random folds");
        double[] hash = new double[1];
        for (int block = 0; block < segment.footer().blocks(); block++) {
            long[] keys = keysOf(block);
            ByteBuffer plain = ByteBuffer.allocate(keys.length * AES_BLOCK);
            for (long key : keys) {
                plain.putLong(key).putLong(0);
            }
            ByteBuffer hashes = ByteBuffer.wrap(aes.update(plain.array()));
            for (int row = 0; row < keys.length; row++) {
                hash[0] = (double) (hashes.getLong(row * AES_BLOCK) >>> 11);
                sink.accept(keys[row], hash, 0);
            }
        }
    }

    private long[] keysOf(int block) throws IOException {
        try {
            return segment.keys(block);
        } catch (UncheckedIOException corrupt) {
            throw corrupt.getCause();
        }
    }
}
