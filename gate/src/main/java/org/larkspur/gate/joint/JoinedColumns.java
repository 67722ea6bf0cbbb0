package org.larkspur.gate.joint;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.RowStream;
import org.larkspur.gate.Rules;
import org.larkspur.kernels.ring.RingMatrix;

/** A site's columns on the rows of one pairing, certified for joined sums. Only the {@link JoinedGate} can make them. */
public final class JoinedColumns {
    /**
     * What the passes need of one column's survey.
     *
     * @param unit the least power of two that no cell exceeds
     * @param twoLargest an upper bound on the sum of so many magnitudes, in that unit, as {@code leading} is for rule 4's other test
     */
    record Column(int exponent, double mean, double unit, double twoLargest, double leading, long nonZero) {}

    final LogitGradient side;
    final Rules rules;
    final List<Column> columns;

    /** The least power of two that no row's weight exceeds. */
    final double unitOfWeights;

    /** For the lender's columns and then the partner's: the power of two of the cover's deviation, in the sum's last place. */
    final List<Integer> coverBits;

    JoinedColumns(
            LogitGradient side, Rules rules, List<Column> columns, double unitOfWeights, List<Integer> coverBits) {
        this.unitOfWeights = unitOfWeights;
        this.side = side;
        this.rules = rules;
        this.columns = columns;
        this.coverBits = coverBits;
    }

    /** Whether the gradient is over these very columns, label, weight and rows, and their certificate holds under those rules. */
    public boolean serve(LogitGradient gradient, Rules now) {
        return side.streamed().equals(gradient.streamed()) && rules.equals(now);
    }

    /**
     * What this site multiplies a row's curve by, from -1 to 1: the weight times a cell, each in its unit.
     *
     * @param col -1 for the weight alone
     */
    public double factorAt(ScoreReader row, int col) {
        return row.weight() / unitOfWeights * (col < 0 ? 1 : row.cell(col) / columns.get(col).unit);
    }

    /** The power of two of those units. */
    int exponentOfFactors(int col) {
        return Math.getExponent(unitOfWeights) + (col < 0 ? 0 : Math.getExponent(columns.get(col).unit));
    }

    /** One pass over the cells in fixed point, for one thread. Every pass gets the same cells. */
    public CellReader readCells(Function<List<RowExpr>, RowStream> range) {
        return new CellReader(operand(side.columnSums(), range).read());
    }

    static MaskedOperand operand(Fragment.Sums side, Function<List<RowExpr>, RowStream> range) {
        return new MaskedOperand(
                range,
                new Fragment.Moments(side.cohort(), side.input(), RowExpr.ONE, RowExpr.ONE),
                new double[side.resultCols()]);
    }

    public final class CellReader implements AutoCloseable {
        private final MaskedOperand.RowReader rows;
        private final double[] scales = new double[columns.size()];
        private final long[] checksums = new long[columns.size()];

        private CellReader(MaskedOperand.RowReader rows) {
            this.rows = rows;
            Arrays.setAll(scales, col -> Math.scalb(1.0, columns.get(col).exponent));
        }

        public void next(RingMatrix block) {
            rows.encode(scales, block);
            block.hashColumnsInto(checksums);
        }

        /** Of the rows so far, however they were cut into blocks. It never leaves the site. */
        public List<Long> checksums() {
            return Arrays.stream(checksums).boxed().toList();
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
