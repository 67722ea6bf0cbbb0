package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;

/** The values of some recipes in one block of rows. */
final class BlockValues {
    private final Map<RowExpr, Matrix> values;
    private final Function<List<RowExpr>, Map<RowExpr, Matrix>> evaluate;
    private final int rows;
    private final Map<Parts, int[]> partsOfRows = new HashMap<>();
    private final Map<Binning, int[]> bins = new HashMap<>();
    private final Map<RowExpr, BitSet> nonZero = new HashMap<>();

    /** @param recipes are evaluated together, and any other when it is asked for */
    BlockValues(List<RowExpr> recipes, Function<List<RowExpr>, Map<RowExpr, Matrix>> evaluate, int rows) {
        this.evaluate = evaluate;
        this.values = evaluate.apply(recipes);
        this.rows = rows;
    }

    double[] cellsOf(RowExpr recipe) {
        return values.computeIfAbsent(
                        recipe, _ -> evaluate.apply(List.of(recipe)).get(recipe))
                .values();
    }

    int[] partsAmong(Parts parts) {
        return partsOfRows.computeIfAbsent(parts, _ -> parts.of(values, rows));
    }

    int[] binsOf(Binning binning) {
        return bins.computeIfAbsent(binning, _ -> binning.binsOf(cellsOf(binning.value())));
    }

    int rows() {
        return rows;
    }

    BitSet membersOf(SummedSet set) {
        BitSet members = new BitSet(rows);
        members.set(0, rows);
        set.nonZero().forEach(recipe -> members.and(nonZero.computeIfAbsent(recipe, this::findNonZero)));
        set.zero().forEach(recipe -> members.andNot(nonZero.computeIfAbsent(recipe, this::findNonZero)));
        return members;
    }

    private BitSet findNonZero(RowExpr recipe) {
        double[] cells = cellsOf(recipe);
        long[] words = new long[Math.ceilDiv(rows, Long.SIZE)];
        for (int row = 0; row < rows; row++) {
            words[row / Long.SIZE] |= (cells[row] == 0 ? 0L : 1L) << row;
        }
        return BitSet.valueOf(words);
    }
}
