package org.larkspur.planner.linear;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.rows.RowExpr;

/**
 * The terms of a {@link Bilinear} that came out as zero, but for a small constant. Either their rows have balanced, and have rounded the other
 * terms on the way, or their two columns share no row. No table tells which, but a count of rows can.
 */
final class ExactZeros {
    /** The mask of a premise has a cell for each pair of columns. */
    private static final int MOST_PAIRS = 1 << 16;

    /**
     * @param linesVanish whether each line is next to nothing where its columns are zero
     * @param cell of the result, to which the term belongs
     * @param size of its rows' terms if they have balanced
     */
    record Zero(Coverage table, LinearColumn first, LinearColumn second, boolean linesVanish, int cell, double size) {}

    private final Predicate<Coverage> canBeCounted;
    private final Map<TableKey, List<Zero>> disjoint = new LinkedHashMap<>();

    ExactZeros(Predicate<Coverage> canBeCounted) {
        this.canBeCounted = canBeCounted;
    }

    /** Takes the columns to share no row, if they may and if a balance would cost the result its digits. */
    boolean takesForDisjoint(Zero zero, double result) {
        boolean taken = SafeRange.cancels(result, zero.size)
                && zero.linesVanish
                && zero.table.cells() <= MOST_PAIRS
                && canBeCounted.test(zero.table);
        if (taken) {
            disjoint.computeIfAbsent(zero.table.key(), _ -> new ArrayList<>()).add(zero);
        }
        return taken;
    }

    boolean hasPremises() {
        return !disjoint.isEmpty();
    }

    /** That no row has values in both columns of a pair that was taken to share none. */
    List<Bound> premisesOf(TableKey table) {
        List<Zero> zeros = disjoint.getOrDefault(table, List.of());
        if (zeros.isEmpty()) {
            return List.of();
        }
        int[] lefts = columnsOf(zeros.stream().map(Zero::first).toList());
        int[] rights = columnsOf(zeros.stream().map(Zero::second).toList());
        double[] pairs = new double[lefts.length * rights.length];
        for (Zero zero : zeros) {
            for (int left : zero.first.index()) {
                for (int right : zero.second.index()) {
                    pairs[Arrays.binarySearch(lefts, left) * rights.length + Arrays.binarySearch(rights, right)] = 1;
                }
            }
        }
        RowExpr meetings = hasValues(table.left().select(lefts))
                .times(new Matrix(lefts.length, rights.length, pairs))
                .zip(BinaryOp.MIN, hasValues(table.right().select(rights)));
        return List.of(new Bound(meetings, 0));
    }

    private static int[] columnsOf(List<LinearColumn> lines) {
        return lines.stream()
                .flatMapToInt(line -> IntStream.of(line.index()))
                .distinct()
                .sorted()
                .toArray();
    }

    private static RowExpr hasValues(RowExpr columns) {
        return columns.zip(BinaryOp.NOT_EQUAL, RowExpr.constant(0));
    }
}
