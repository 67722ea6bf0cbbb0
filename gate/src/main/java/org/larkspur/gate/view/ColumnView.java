package org.larkspur.gate.view;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * An expression whose every column is {@code scale * (a column of one dataset - shift)}, or a constant: any nest of
 * selections, concatenations and arithmetic with constants. Products with a view can be taken on the raw rows, so jobs
 * with different columns, standardization and intercepts stack. The arrays are for reading only.
 *
 * @param dataset empty if every column is constant
 * @param columns for each column of the view, the dataset's column or {@link #CONSTANT}
 * @param scales finite, and not zero; for a constant column, its value, whatever that is
 * @param exact false if a shift is the rounded sum or quotient of the script's constants. Its error is then the
 *     same in every row, and beside a cell that is close to the shift it may be large. Also false if a column is
 *     scaled down and then up, between which a cell may underflow.
 * @param rescaled whether some step multiplies or divides
 */
public record ColumnView(
        Optional<DatasetName> dataset,
        int[] columns,
        double[] shifts,
        double[] scales,
        boolean exact,
        boolean rescaled) {
    public static final int CONSTANT = -1;

    /** The view that an expression amounts to, if any. */
    public static Optional<ColumnView> of(RowExpr expr) {
        return ViewFinder.find(expr);
    }

    /** The dataset's own columns behind an expression that shifts them, or else the expression. Rules 3 and 4 bind both. */
    public static RowExpr behindShifts(RowExpr expr) {
        return of(expr).filter(ColumnView::shifted)
                .map(view -> {
                    RowExpr source = RowExpr.inputsFirst(List.of(expr)).stream()
                            .filter(node -> node.op() instanceof RowOp.Source)
                            .findFirst()
                            .orElseThrow();
                    return RowExpr.concat(List.of(source, RowExpr.ONE))
                            .select(Arrays.stream(view.columns)
                                    .map(col -> col == CONSTANT ? source.cols() : col)
                                    .toArray());
                })
                .orElse(expr);
    }

    public int cols() {
        return columns.length;
    }

    /** Views of at most one dataset, joined from left to right. */
    public static ColumnView sideBySide(List<ColumnView> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        return new ColumnView(
                parts.stream().flatMap(part -> part.dataset.stream()).findFirst(),
                parts.stream().flatMapToInt(part -> Arrays.stream(part.columns)).toArray(),
                parts.stream()
                        .flatMapToDouble(part -> Arrays.stream(part.shifts))
                        .toArray(),
                parts.stream()
                        .flatMapToDouble(part -> Arrays.stream(part.scales))
                        .toArray(),
                parts.stream().allMatch(ColumnView::exact),
                parts.stream().anyMatch(ColumnView::rescaled));
    }

    public ColumnView select(int[] chosen) {
        return new ColumnView(
                dataset,
                Arrays.stream(chosen).map(column -> columns[column]).toArray(),
                Arrays.stream(chosen).mapToDouble(column -> shifts[column]).toArray(),
                Arrays.stream(chosen).mapToDouble(column -> scales[column]).toArray(),
                exact,
                rescaled);
    }

    /** The same columns and scales, as the gate wants to see them. */
    public ColumnView unshifted() {
        return new ColumnView(dataset, columns, new double[cols()], scales, true, rescaled);
    }

    /**
     * Whether its values are the script's up to the last bits, so that it may be computed in place of the script's steps.
     * That takes exact shifts and scales, and cells that none of those steps could have made overflow or underflow.
     */
    public boolean isFaithful(DatasetStatistics datasets) {
        if (dataset.isEmpty() || !rescaled) {
            return exact;
        }
        return exact
                && Arrays.stream(columns)
                        .allMatch(col -> col == CONSTANT
                                || SafeRange.contains(
                                        datasets.statistics(dataset.get(), col).size()));
    }

    public boolean shifted() {
        for (double shift : shifts) {
            if (shift != 0) {
                return true;
            }
        }
        return false;
    }
}
