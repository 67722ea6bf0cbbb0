package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * Counts the rows of one set in each part, from a table's last row backwards. The set is thin if some part has a few of its
 * rows but not enough: in the whole table, or among the rows that have been appended since an earlier version.
 */
final class PartTally {
    /** Each takes about 50 kB for a block. */
    private static final int SETS_AT_ONCE = 128;

    private final RowExpr member;
    private final int enough;
    private final Map<Integer, Integer> rowsIn = new HashMap<>();
    private int fullParts;
    private boolean thin;

    PartTally(RowExpr member, int enough) {
        this.member = member;
        this.enough = enough;
    }

    boolean isThin() {
        return thin;
    }

    /** Exact unless the set is thin. */
    int partsWithRows() {
        return rowsIn.size();
    }

    /** @param held a set that has enough rows in so many parts needs no more reading, and most soon have */
    static void count(Collection<PartTally> tallies, Parts parts, int held, Table table, Snapshot snapshot) {
        tallies.stream()
                .gather(Gatherers.windowFixed(SETS_AT_ONCE))
                .forEach(some -> countTogether(some, parts, held, table, snapshot));
    }

    private static void countTogether(List<PartTally> tallies, Parts parts, int held, Table table, Snapshot snapshot) {
        List<PartTally> open = new ArrayList<>(tallies);
        try (ColumnReader reader = new ColumnReader()) {
            for (int block = table.blocks() - 1; block >= 0 && !open.isEmpty(); block--) {
                int rows = ColumnReader.rowsOf(table, block);
                List<RowExpr> recipes = Stream.concat(
                                parts.columns().stream(), open.stream().map(tally -> tally.member))
                        .toList();
                Map<RowExpr, Matrix> cells = reader.values(recipes, snapshot, block, rows);
                double[] hashes = parts.folds().isEmpty()
                        ? new double[rows]
                        : reader.read(snapshot.keyHashes().get(table.holding().keys()), List.of(0), block)
                                .get(0);
                int[] partOf = IntStream.range(0, rows)
                        .map(row -> parts.of(cells, row, (long) hashes[row]))
                        .toArray();
                boolean[] isFirst = firstRows(table, block);
                open.forEach(tally -> tally.add(cells.get(tally.member), partOf, isFirst));
                open.removeIf(tally -> tally.thin || tally.fullParts == held);
            }
        }
    }

    /** Marks the table's first row, and the first of each append. A version with fewer new rows has changed others too. */
    private static boolean[] firstRows(Table table, int block) {
        boolean[] isFirst = new boolean[Table.BLOCK_ROWS];
        Stream.concat(Stream.of(0L), table.earlierSizes().stream())
                .filter(row -> row / Table.BLOCK_ROWS == block && table.rows() - row >= SitePolicy.LEAST_THRESHOLD)
                .forEach(row -> isFirst[(int) (row % Table.BLOCK_ROWS)] = true);
        return isFirst;
    }

    private void add(Matrix members, int[] partOf, boolean[] isFirst) {
        for (int row = partOf.length - 1; row >= 0; row--) {
            if (members.get(row, 0) != 0 && rowsIn.merge(partOf[row], 1, Integer::sum) == enough) {
                fullParts++;
            }
            thin |= isFirst[row] && fullParts < rowsIn.size();
        }
    }
}
