package org.larkspur.gate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;

/** All that a {@link KeptProduct} must know of an audited X'X but for its cells, which the site may then keep on disk. */
public final class TableOutline {
    final WeightProfile weights;
    final BitSet faultyColumns;

    /** All three end in the column of ones. */
    final double[] pivots;

    final double[] diagonal;

    /** See {@link MomentSizes#ofColumn}. */
    final double[] sizes;

    private final MomentSide side;

    public TableOutline(AuditedTable whole) {
        Matrix cells = whole.table.cells();
        weights = whole.weights;
        faultyColumns = whole.faultyColumns;
        pivots = Arrays.copyOf(whole.table.leftPivot().values(), cells.rows());
        diagonal = IntStream.range(0, cells.rows())
                .mapToDouble(col -> cells.get(col, col))
                .toArray();
        side = whole.side();
        sizes = MomentSizes.ofColumns(side, pivots);
    }

    public MomentSide side() {
        return side;
    }
}
