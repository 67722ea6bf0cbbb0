package org.larkspur.site.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Cipher;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.source.RowSource;

/**
 * A table's keys, each with 53 bits of its hash under the site's own secret, so that its folds tell nothing about
 * another site's. They are stored as a table of their own, so that they are checksummed, scanned and copied to workers
 * like any other.
 */
record KeyHashes(Path fingerprints, Secret secret) implements RowSource {
    static final DatasetName NAME = new DatasetName("key-hashes");

    /** The same for all the tables that have these keys. Hashes made under another secret have another name. */
    static TableId idFor(KeyDigest keys, Secret secret) throws IOException {
        return new TableId(HexFormat.of().formatHex(secret.derive("key hashes " + keys.high() + " " + keys.low())));
    }

    @Override
    public List<String> columns() {
        return List.of("hash");
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        Cipher aes = secret.blockHash("random folds");
        double[] hash = new double[1];
        try (InputStream in = Files.newInputStream(fingerprints)) {
            int blockBytes = Table.BLOCK_ROWS * Fingerprints.ROW_BYTES;
            for (byte[] rows = in.readNBytes(blockBytes); rows.length > 0; rows = in.readNBytes(blockBytes)) {
                ByteBuffer keys = ByteBuffer.wrap(rows);
                for (int at = 0; at < rows.length; at += Fingerprints.ROW_BYTES) {
                    keys.putLong(at + Long.BYTES, 0);
                }
                ByteBuffer hashes = ByteBuffer.wrap(aes.update(rows));
                for (int at = 0; at < rows.length; at += Fingerprints.ROW_BYTES) {
                    hash[0] = (double) (hashes.getLong(at) >>> 11);
                    sink.accept(keys.getLong(at), hash, 0);
                }
            }
        }
    }
}
