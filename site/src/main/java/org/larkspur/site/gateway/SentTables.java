package org.larkspur.site.gateway;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.fragment.MomentTable;

/** The tables of moments that have gone out on one session's bulk link, and need only be confirmed from now on. */
final class SentTables {
    private static final int MAX_TABLES = 1024;

    private final Lru<Lineage, ByteString> digests = new Lru<>(MAX_TABLES);

    Optional<ByteString> digestOf(MomentTable table) {
        return digests.find(contentOf(table));
    }

    void add(MomentTable table, ByteString digest) {
        digests.keep(contentOf(table), digest);
    }

    /** A matrix remembers its hash, so a table that comes out of the cache again is not read again. */
    static Lineage contentOf(MomentTable table) {
        Lineage.Builder content = Lineage.of("table of moments")
                .add(table.leftPivot().lineage())
                .add(table.rightPivot().lineage())
                .add(table.cells().lineage());
        table.sizes().ifPresent(sizes -> content.add(sizes.lineage()));
        return content.build();
    }
}
