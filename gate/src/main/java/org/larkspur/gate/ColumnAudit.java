package org.larkspur.gate;

import org.larkspur.kernels.gram.Panel;
import org.larkspur.kernels.gram.TermTally;

/**
 * What a column must show besides its cells, since anyone can centre it from the table: that it is not constant on all
 * but a few rows, and that a few rows do not make up its variance.
 */
final class ColumnAudit {
    private final TallyRules rules;
    private final int col;
    private final double mean;
    private final double twoLargestSquares;
    private final double leastSquares;
    private final TermTally values = new TermTally(0);
    private final TermTally squares;
    private long rowsSeen;
    private boolean open;
    private boolean failed;

    ColumnAudit(TallyRules rules, MomentSide side, WeightProfile weights, int col) {
        this.rules = rules;
        this.col = col;
        this.mean = side.mean(col);
        double reach = side.profile().reach(col, mean);
        this.twoLargestSquares = 2 * weights.peak() * reach * reach;
        this.squares = new TermTally(TallyRules.capFor(twoLargestSquares / 2));
        this.leastSquares = Math.abs(side.centredSquares(col));
        this.failed = !side.finite(col) || rules.rules().few(side.profile().nonZero(col));
        this.open = !failed && side.rows() > 0 && !side.profile().constant(col);
    }

    void add(Panel panel, double[] weights) {
        for (int row = 0; row < panel.rows(); row++) {
            if (weights[row] != 0) {
                double value = panel.get(row, col);
                values.add(value);
                squares.add(weights[row] * (value - mean) * (value - mean));
                rowsSeen++;
            }
        }
        open = !(rules.surelyVaries(values.tally(), rowsSeen)
                && rules.surelySpread(squares.tally(), twoLargestSquares, twoLargestSquares / 2, leastSquares));
    }

    /** Adds the same audit of other rows. */
    void merge(ColumnAudit other) {
        values.merge(other.values);
        squares.merge(other.squares);
        rowsSeen += other.rowsSeen;
        open &= other.open;
    }

    /** Every row has been added. */
    void close() {
        failed = !rules.varies(values.tally(), rowsSeen) || !rules.spread(squares.tally());
        open = false;
    }

    boolean open() {
        return open;
    }

    boolean failed() {
        return failed;
    }
}
