package org.larkspur.planner.linear;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * The form of a matrix over several sites' datasets in which each column needs only one site's, such as {@code cbind(X, Z)} with its gaps
 * filled. It has one atom for each group of sites, with all that group's columns. Every cell is computed as the script wrote it.
 */
final class ColumnsBySite {
    private static final int MOST_STEPS = 4096;
    private static final int MOST_DEPTH = 16;

    private final SiteGroups groups;
    private int stepsLeft;

    private ColumnsBySite(SiteGroups groups) {
        this.groups = groups;
    }

    /** Empty if it lies at one group, or some column needs two. */
    static Optional<LinearForm> of(RowExpr matrix, SiteGroups groups) {
        if (matrix.cols() == 1 || groups.together(matrix.datasets())) {
            return Optional.empty();
        }
        ColumnsBySite columns = new ColumnsBySite(groups);
        FederationMap first = groups.of(matrix.datasets().iterator().next());
        Map<FederationMap, List<Integer>> owned = new LinkedHashMap<>();
        for (int col = 0; col < matrix.cols(); col++) {
            RowExpr column = columns.cut(matrix, new int[] {col});
            if (!groups.together(column.datasets())) {
                return Optional.empty();
            }
            FederationMap owner =
                    column.datasets().stream().findAny().map(groups::of).orElse(first);
            owned.computeIfAbsent(owner, _ -> new ArrayList<>()).add(col);
        }
        List<LinearForm> atoms = new ArrayList<>();
        int[] order = new int[matrix.cols()];
        int next = 0;
        for (List<Integer> own : owned.values()) {
            RowExpr atom = columns.cut(matrix, own.stream().mapToInt(col -> col).toArray());
            if (!atom.variesByRow() || !groups.together(atom.datasets())) {
                return Optional.empty();
            }
            atoms.add(LinearForm.atom(atom));
            for (int col : own) {
                order[col] = next++;
            }
        }
        return Optional.of(LinearForm.concat(atoms).select(order));
    }

    /** These columns, by a recipe that leaves out the other sites' datasets as far as its last steps go cell by cell. */
    private RowExpr cut(RowExpr node, int[] columns) {
        stepsLeft = MOST_STEPS;
        return cut(node, columns, MOST_DEPTH);
    }

    private RowExpr cut(RowExpr node, int[] columns, int depth) {
        if (node.op() instanceof RowOp.Constant(Matrix row)) {
            return RowExpr.constant(Matrix.row(
                    IntStream.of(columns).mapToDouble(col -> row.get(0, col)).toArray()));
        } else if (depth == 0 || stepsLeft-- <= 0 || groups.together(node.datasets())) {
            return selected(node, columns);
        }
        return switch (node.op()) {
            case RowOp.Select(int[] picked) ->
                cut(node.input(0), IntStream.of(columns).map(col -> picked[col]).toArray(), depth - 1);
            case RowOp.Concat _ -> RowExpr.concat(cutParts(node, columns, depth - 1));
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _ ->
                RowExpr.of(
                        node.op(),
                        node.inputs().stream()
                                .map(input -> input.cols() < node.cols() ? input : cut(input, columns, depth - 1))
                                .toList());
            default -> selected(node, columns);
        };
    }

    /** A piece for each run of the columns that lies in one of the parts. */
    private List<RowExpr> cutParts(RowExpr joined, int[] columns, int depth) {
        List<RowExpr> pieces = new ArrayList<>();
        for (int from = 0, to; from < columns.length; from = to) {
            int part = 0;
            int start = 0;
            while (columns[from] >= start + joined.input(part).cols()) {
                start += joined.input(part++).cols();
            }
            int offset = start;
            int end = start + joined.input(part).cols();
            to = IntStream.range(from, columns.length)
                    .filter(at -> columns[at] < offset || columns[at] >= end)
                    .findFirst()
                    .orElse(columns.length);
            int[] within =
                    IntStream.range(from, to).map(at -> columns[at] - offset).toArray();
            pieces.add(cut(joined.input(part), within, depth));
        }
        return pieces;
    }

    private static RowExpr selected(RowExpr node, int[] columns) {
        boolean isWhole = columns.length == node.cols()
                && IntStream.range(0, columns.length).allMatch(col -> columns[col] == col);
        return isWhole ? node : node.select(columns);
    }
}
