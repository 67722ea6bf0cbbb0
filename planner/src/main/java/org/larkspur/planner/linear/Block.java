package org.larkspur.planner.linear;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.linear.Bilinear.Part;
import org.larkspur.planner.rewrite.Factors;

/** The product of one term of each side of a {@link Bilinear}, with the table that it needs. */
record Block(
        Coverage needs, Term leftTerm, LinearColumn[] left, Term rightTerm, LinearColumn[] right, boolean swapped) {
    /** The lines over the table's left atom. */
    LinearColumn[] first() {
        return swapped ? right : left;
    }

    LinearColumn[] second() {
        return swapped ? left : right;
    }

    /** Two columns and a weight of at most two factors, none of them tiny, cannot underflow in any order. */
    boolean premisesSettleItsZeros() {
        List<RowExpr> factors = Factors.of(needs.key().weight());
        return factors.size() <= 2 && factors.stream().allMatch(RowExpr::variesByRow);
    }

    boolean scalesUpAZero(double[] cells, Part part) {
        boolean weighted = Factors.of(needs.key().weight()).stream()
                .anyMatch(factor -> !factor.equals(RowExpr.ONE) && !factor.op().isLogical());
        double[] lefts = scalesOf(left, weighted);
        double[] rights = scalesOf(right, weighted);
        return IntStream.range(0, part == Part.WHOLE ? cells.length : left.length)
                .anyMatch(i -> cells[i % cells.length] == 0
                        && lefts[part == Part.WHOLE ? i / right.length : i] * rights[i % right.length] > 1);
    }

    /**
     * Zero for a constant line without a weight, which meets only a plain sum. Under a weight a large cell scales a product up
     * as a coefficient does, and no sum tells how large the cells are that have hardly any weight.
     */
    private static double[] scalesOf(LinearColumn[] lines, boolean weighted) {
        return Arrays.stream(lines)
                .mapToDouble(line -> !weighted
                        ? line.slopes()
                        : line.slopes() > 0 ? Double.POSITIVE_INFINITY : Math.abs(line.offset()))
                .toArray();
    }

    static Block of(Cohort cohort, Term l, LinearColumn[] leftLines, Term r, LinearColumn[] rightLines) {
        RowExpr weight = Factors.product(l.weightedBy(r.weights()).weights());
        TableKey key = TableKey.of(cohort, l.atom(), r.atom(), weight);
        boolean swapped = !key.left().equals(l.atom());
        BitSet first = columnsOf(swapped ? rightLines : leftLines);
        BitSet second = columnsOf(swapped ? leftLines : rightLines);
        if (l.atom().equals(r.atom())) {
            first = Coverage.union(first, second);
            second = first;
        }
        return new Block(new Coverage(key, first, second), l, leftLines, r, rightLines, swapped);
    }

    private static BitSet columnsOf(LinearColumn[] lines) {
        BitSet columns = new BitSet();
        // Columns come in long runs, and a run is set at once.
        int from = 0;
        int to = 0;
        for (LinearColumn line : lines) {
            for (int index : line.index()) {
                if (index != to) {
                    columns.set(from, to);
                    from = index;
                }
                to = index + 1;
            }
        }
        columns.set(from, to);
        // A table has at least one column on each side.
        if (columns.isEmpty()) {
            columns.set(0);
        }
        return columns;
    }
}
