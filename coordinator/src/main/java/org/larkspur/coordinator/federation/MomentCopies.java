package org.larkspur.coordinator.federation;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.MomentTables;

/**
 * The tables of moments that sites have sent lately, by digest. A {@linkplain TableSums sum} that is kept needs none of them. They
 * spare the other sites' links when one site publishes, or a job leaves one out.
 */
final class MomentCopies {
    private static final int ENTRY_BYTES = 512;

    /** The site is part of the key, so that no site can confirm what only another has sent. */
    private record Key(SiteId site, ByteString digest) {}

    private final Lru<Key, MomentTable> copies;

    MomentCopies(long maxBytes) {
        this.copies = new Lru<>(maxBytes, MomentCopies::sizeOf);
    }

    SentTable keep(SiteId site, ByteString encoded) {
        Key key = new Key(site, MomentTables.digest(encoded));
        return new SentTable(key.digest, find(key).or(() -> Optional.of(add(key, MomentTables.decode(encoded)))));
    }

    SentTable confirmed(SiteId site, ByteString digest) {
        return new SentTable(digest, find(new Key(site, digest)));
    }

    private synchronized Optional<MomentTable> find(Key key) {
        return copies.find(key);
    }

    private synchronized MomentTable add(Key key, MomentTable table) {
        return copies.find(key).orElseGet(() -> copies.keep(key, table));
    }

    private static long sizeOf(MomentTable table) {
        Matrix cells = table.cells();
        return ENTRY_BYTES + (long) Double.BYTES * (cells.values().length + cells.rows() + cells.cols());
    }
}
