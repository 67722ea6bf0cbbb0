package org.larkspur.coordinator.federation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import java.util.Optional;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.MomentTables;

/** The tables of moments that sites have sent, by digest, so that each crosses its link once. */
final class MomentCopies {
    private static final int ENTRY_BYTES = 512;

    /** The site is part of the key, so that no site can confirm what only another has sent. */
    private record Key(SiteId site, ByteString digest) {}

    private final Lru<Key, MomentTable> copies;

    /** Also those that have made room, but that a job still holds and has paid for. */
    private final Cache<Key, MomentTable> held =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    MomentCopies(long maxBytes) {
        this.copies = new Lru<>(maxBytes, MomentCopies::sizeOf);
    }

    /** The same object for the same bytes, for as long as it is kept here or by a job. */
    MomentTable keep(SiteId site, ByteString encoded) {
        Key key = new Key(site, MomentTables.digest(encoded));
        return find(key).orElseGet(() -> add(key, held.get(key, _ -> MomentTables.decode(encoded))));
    }

    Optional<MomentTable> confirmed(SiteId site, ByteString digest) {
        return find(new Key(site, digest));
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
