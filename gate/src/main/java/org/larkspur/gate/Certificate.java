package org.larkspur.gate;

import static org.larkspur.kernels.scan.RunningSums.ROUNDING;

import org.larkspur.kernels.scan.ColumnRanges;
import org.larkspur.kernels.scan.Lanes;
import org.larkspur.kernels.scan.MagnitudeSums;
import org.larkspur.kernels.scan.RunningSums;

/**
 * Proves that cells of a stacked product obey rules 3 to 5, from bounds that cost next to nothing. A cell's terms are
 * {@code (x - shift) * r}. Where the operand shifts the dataset's column, the unshifted cell must obey rules 3 and 4 too,
 * since the one follows from the other. A certificate never refuses: a cell that it cannot prove is counted exactly.
 *
 * <p>The vector {@code r}, such as a gradient's residuals, is called the <em>weights</em>, and its evidence is exact. A
 * number is <em>faint</em> if it is so small that a product with it might vanish, and otherwise <em>solid</em>. <em>Raw</em>
 * means without the shift. Rows are summed in <em>batches</em> of consecutive rows.
 *
 * <ul>
 *   <li>Rule 3: each row in which both factors are solid contributes, and so does one row of each batch whose sum is not zero.
 *   <li>Rule 4: no term exceeds the column's largest magnitude times its weight, and the terms' magnitudes add up to at
 *       least those of the batches' sums. The 49 largest terms lie in at most 49 batches, or 49 rows of a sample, so the
 *       other batches or rows bound the rest.
 *   <li>Rule 5: of two unequal terms, at least one is not the commonest value. So enough such pairs show variety.
 * </ul>
 */
public final class Certificate {
    /** In place of a number of rows: nothing could be proved. */
    static final long IN_DOUBT = -1;

    private static final double COMFORT = 1.25;

    private final Rules rules;
    private final SideEvidence side;
    private final ColumnRanges ranges;
    private final StackedEvidence stack;
    private final PanelColumns columns;
    private final CellEvidence weights;
    private final double leadingWeights;
    private final long rows;

    public Certificate(Rules rules, SideEvidence side, StackedEvidence stack) {
        if (side.rows() != stack.rows()) {
            throw new IllegalArgumentException("the evidence is of different rows");
        }
        this.rules = rules;
        this.side = side;
        this.ranges = side.ranges();
        this.stack = stack;
        this.columns = stack.columns();
        this.weights = stack.weights();
        this.leadingWeights = weights.leading();
        this.rows = stack.rows();
    }

    /** Whether the cell would still be proved if its largest terms were somewhat larger, as they may be next time. */
    public boolean comfortable(int column) {
        return contributing(column, COMFORT) != IN_DOUBT;
    }

    /** A lower bound on the rows behind the cell, which is zero only if there are none, or {@link #IN_DOUBT}. */
    long contributing(int column) {
        return contributing(column, 1);
    }

    /** The cell's sum, if it is not in doubt. */
    double value(int column) {
        int col = columns.positions()[column];
        double scale = columns.scales()[column];
        if (rows == 0) {
            return 0;
        } else if (col < 0) {
            return scale * weights.sum();
        } else if (constant(col)) {
            return scale * (ranges.least(col) - columns.shifts()[col]) * weights.sum();
        }
        return scale * stack.sums().sum(col);
    }

    /** Its likely size is taken with each batch's sum for a term. */
    Terms.Sizes sizes(int column) {
        int col = columns.positions()[column];
        double scale = Math.abs(columns.scales()[column]);
        if (rows == 0 || col < 0) {
            return weights.sizes().times(scale);
        }
        double ofBatches = stack.sums().mass(col);
        double addedPlainly = stack.isCompensated() || constant(col) ? 0 : ofBatches;
        return new Terms.Sizes(ofBatches / Math.sqrt((double) stack.batches()), stack.mass(col), addedPlainly)
                .times(scale);
    }

    private long contributing(int column, double margin) {
        int col = columns.positions()[column];
        double scale = columns.scales()[column];
        if (rows == 0) {
            return 0;
        } else if (!weights.finite()) {
            return IN_DOUBT;
        } else if (col < 0) {
            return ofConstant(scale);
        }
        double shift = columns.shifts()[col];
        double rawShift = columns.rawShifts()[col];
        double largestCell = largestCell(col);
        // The script scales each cell before it meets its weight, so a cell out of range is in doubt under any weights.
        if (!(largestCell * Math.max(1, weights.mass()) < 1 / Lanes.FAINT)
                || (largestCell > 0 && largestCell < Lanes.FAINT)) {
            return IN_DOUBT;
        } else if (weights.contributing() == 0) {
            return 0;
        } else if (constant(col)) {
            boolean rawProved = shift == rawShift || ofConstant(ranges.least(col) - rawShift) != IN_DOUBT;
            return rawProved ? ofConstant(scale * (ranges.least(col) - shift)) : IN_DOUBT;
        }
        RunningSums sums = stack.sums();
        if (!isUndominated(col, shift, sums.batches(), stack.sample(), margin)) {
            return IN_DOUBT;
        } else if (shift == rawShift) {
            return ofUnshifted(col);
        }
        boolean rawProved = rawContributing(col) >= rules.threshold()
                && isUndominated(col, rawShift, sums.rawBatches(), stack.rawSample(), margin);
        return rawProved && provablyVaried(col) ? rules.threshold() : IN_DOUBT;
    }

    /** The terms are the weights times a constant, so the weights' own exact evidence decides. */
    private long ofConstant(double constant) {
        double magnitude = Math.abs(constant);
        if (magnitude == 0 || (Double.isFinite(magnitude) && weights.contributing() == 0)) {
            return 0;
        }
        boolean tame = magnitude >= Lanes.FAINT && magnitude * weights.mass() < 1 / Lanes.FAINT;
        boolean lawful =
                weights.solid() >= rules.threshold() && rules.judge(weights).isEmpty();
        return tame && lawful ? weights.solid() : IN_DOUBT;
    }

    /** Terms of which enough are zero, and enough are not, are varied whichever value is the commonest. */
    private long ofUnshifted(int col) {
        long contributing = rawContributing(col);
        if (provablyVaried(col)) {
            return Math.max(contributing, rules.threshold());
        }
        long zeros = Math.max(pivoted(col) ? 0 : ranges.zeros(col), rows - weights.contributing());
        return Math.min(contributing, zeros) >= rules.threshold() ? contributing : IN_DOUBT;
    }

    /**
     * Each pair of unequal terms holds one that is not the commonest value, and one that is not zero. A varied column
     * stays varied under a constant weight.
     */
    private boolean provablyVaried(int col) {
        return stack.unequalPairs(col) >= rules.threshold()
                || (weights.variety().constant()
                        && weights.solid() == rows
                        && side.variety(col).varied()
                        && faint(col) == (pivoted(col) ? 0 : ranges.zeros(col)));
    }

    /** Rule 3: rows in which neither factor is faint contribute, and so does one row of every batch that is not zero. */
    private long rawContributing(int col) {
        return Math.max(weights.solid() - faint(col), stack.sums().hits(col));
    }

    /** Rule 4: the largest terms are at most the column's reach times the largest weights. */
    private boolean isUndominated(int col, double shift, MagnitudeSums batches, MagnitudeSums sample, double margin) {
        double twoLargest = reach(col, shift) * weights.twoLargest() * (1 + ROUNDING);
        double noise = largestCell(col) * weights.mass() * ROUNDING;
        double leading = reach(col, shift) * leadingWeights * (1 + ROUNDING);
        double rest = Math.max(
                batches.mass(col) - leading,
                Math.max(batches.massBeyond(col, rules.leadingRows()), sample.massBeyond(col, rules.leadingRows())));
        return twoLargest >= Lanes.FAINT
                && !rules.dominated(margin * twoLargest, batches.mass(col) - noise)
                && !rules.concentrated(margin * leading, rest - noise, rows);
    }

    /** No cell is larger, shifted or raw. */
    private double largestCell(int col) {
        return reach(col, 0) + Math.abs(columns.shifts()[col]) + Math.abs(columns.rawShifts()[col]);
    }

    /** The largest magnitude in the shifted column. */
    private double reach(int col, double shift) {
        return Math.max(Math.abs(ranges.least(col) - shift), Math.abs(ranges.greatest(col) - shift));
    }

    private boolean constant(int col) {
        return ranges.least(col) == ranges.greatest(col);
    }

    /** A pivot is taken only from a column whose every cell is far from zero. */
    private boolean pivoted(int col) {
        return columns.rawShifts()[col] != 0;
    }

    private long faint(int col) {
        return pivoted(col) ? 0 : ranges.faint(col);
    }
}
