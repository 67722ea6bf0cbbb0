package org.larkspur.planner;

import java.util.Optional;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.GramTable;
import org.larkspur.planner.linear.TableKey;

/** The tables of moments that one run has at hand. Those used longest ago make room for new ones. */
final class TableCache {
    private static final long MOST_CELLS = 1 << 20;
    private static final int CELLS_OF_AN_ENTRY = 1024;

    /** @param table empty if the sites refused it, which is remembered so that it is not asked for again */
    record Entry(Coverage extent, Optional<GramTable> table, Reply reply) {
        static Entry of(Coverage extent, Reply reply) {
            return new Entry(
                    extent,
                    reply instanceof Reply.Table(MomentTable moments, Optional<Matrix> _)
                            ? Optional.of(new GramTable(extent, moments, reply.balances()))
                            : Optional.empty(),
                    reply);
        }
    }

    private final Lru<TableKey, Entry> tables = new Lru<>(MOST_CELLS, held -> held.extent.cells() + CELLS_OF_AN_ENTRY);

    /** Column sums can also be read off the X'X of the same columns. */
    Optional<Entry> find(Coverage need) {
        return covering(need).or(() -> need.key().isMargin() ? covering(need.square()) : Optional.empty());
    }

    Entry put(Coverage extent, Reply reply) {
        return tables.keep(extent.key(), Entry.of(extent, reply));
    }

    private Optional<Entry> covering(Coverage need) {
        return tables.find(need.key()).filter(entry -> entry.extent.covers(need));
    }
}
