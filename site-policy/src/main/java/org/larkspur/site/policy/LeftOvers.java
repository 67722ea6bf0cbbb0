package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PartRules;

/** The rows that no test of some columns takes. The bin that a one-hot encoding leaves out follows from the others, and so does each sum over it. */
final class LeftOvers implements AutoCloseable {
    private static final int BYTES_OF_BINS = 288;
    private static final int BYTES_OF_A_TEST = 48;

    private record Bins(
            Set<StoredColumn> tested, Optional<RowExpr> summed, PartRules.Term term, ColumnOrder.Earlier earlier) {}

    private final Map<RowExpr, Set<StoredColumn>> read = new HashMap<>();
    private final Map<Bins, Set<RowExpr>> tests = new HashMap<>();
    private final Workspace.Held memory;

    LeftOvers(Workspace workspace) {
        memory = workspace.hold(0);
    }

    void add(SummedSet set) {
        for (RowExpr test : set.zero()) {
            Set<StoredColumn> tested =
                    read.computeIfAbsent(test, _ -> RecipeColumn.of(test, 0).storedBeneath());
            Set<RowExpr> own = tests.computeIfAbsent(new Bins(tested, set.summed(), set.term(), set.earlier()), _ -> {
                memory.add(BYTES_OF_BINS);
                return new HashSet<>(2);
            });
            memory.add(own.add(test) ? BYTES_OF_A_TEST : 0);
        }
    }

    /** What a single test leaves over has been added already. */
    void forEach(Consumer<SummedSet> action) {
        tests.forEach((bins, own) -> {
            if (own.size() > 1) {
                action.accept(new SummedSet(Set.of(), own, bins.summed, bins.term, bins.earlier));
            }
        });
    }

    @Override
    public void close() {
        memory.close();
    }
}
