package org.larkspur.site.moments;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scan.Scan;

/**
 * Each attempt's {@link SolverTable}s, until it ends. Every job of a burst computes columns of its own, and in a shared cache their
 * tables would push each other out between two iterations ({@code journal/1870}).
 */
final class SolverTables {
    /** More than a job has perturbed runs. A loop that changes its weights leaves old tables behind. */
    private static final int MOST_OF_AN_ATTEMPT = 48;

    /** Enough for 300 solvers on 350 columns, whose cells are elsewhere. */
    private static final long MOST_BYTES = 32L << 20;

    private final Scan scan;
    private final SolverRoom room = new SolverRoom(MOST_BYTES, System::nanoTime);
    private final Map<KeptValues, OfAttempt> byAttempt = new ConcurrentHashMap<>();

    SolverTables(Scan scan) {
        this.scan = scan;
    }

    OfAttempt of(KeptValues attempt) {
        OfAttempt fresh = new OfAttempt();
        OfAttempt known = byAttempt.putIfAbsent(attempt, fresh);
        if (known != null) {
            return known;
        }
        attempt.whenClosed(() -> {
            byAttempt.remove(attempt);
            fresh.close();
        });
        return fresh;
    }

    /** All of a product but its factor. */
    private record Operands(Cohort cohort, List<RowExpr> sides) {}

    private record Recognized(Operands operands, ComputedProduct product) {}

    final class OfAttempt {
        private final SequencedMap<Object, SolverTable> tables = new LinkedHashMap<>();
        private volatile Recognized last;
        private boolean closed;

        /** As {@link ComputedProduct#of}, which a loop would otherwise ask the same in each iteration. */
        Optional<ComputedProduct> recognize(Fragment.KeptGramProduct product) {
            Operands operands =
                    new Operands(product.cohort(), List.of(product.left(), product.right(), product.weight()));
            Recognized known = last;
            if (known != null && known.operands.equals(operands)) {
                return Optional.of(known.product);
            }
            Optional<ComputedProduct> found = ComputedProduct.of(product);
            // A value that is recalled now may be gone by the next iteration, which then sends its recipe under the
            // same lineage.
            found.filter(computed -> MomentService.isShared(computed.table()))
                    .ifPresent(computed -> last = new Recognized(operands, computed));
            return found;
        }

        /** The table of that name, which may be new. */
        synchronized SolverTable table(Object name, int cols) {
            tables.values().removeIf(SolverTable::isEvicted);
            SolverTable table = tables.computeIfAbsent(name, _ -> new SolverTable(scan, room, cols));
            tables.putLast(name, table);
            if (tables.size() > MOST_OF_AN_ATTEMPT || closed) {
                tables.pollFirstEntry().getValue().evict();
            }
            return table;
        }

        private synchronized void close() {
            closed = true;
            tables.values().forEach(SolverTable::evict);
            tables.clear();
        }
    }
}
