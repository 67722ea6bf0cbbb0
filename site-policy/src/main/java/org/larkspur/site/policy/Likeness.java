package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.List;
import org.larkspur.algebra.rows.RowExpr;

/**
 * Compares a summed column with earlier ones, in one set's rows of one part. If the balance equals the principal in all the short
 * loans but one, their two sums differ by that loan's repayments.
 */
final class Likeness {
    /** Columns that agree in fewer rows than one for so many that differ do so by chance. */
    private static final int ODDS_OF_CHANCE = 4;

    private final List<RowExpr> earlier;
    private final int threshold;
    private final int[] agreeing;
    private final int[] differing;
    /** Those that do not yet differ in enough rows. */
    private final BitSet alike = new BitSet();

    Likeness(List<RowExpr> earlier, int threshold) {
        this.earlier = earlier;
        this.threshold = threshold;
        this.agreeing = new int[earlier.size()];
        this.differing = new int[earlier.size()];
        alike.set(0, earlier.size());
    }

    /** @param rows of the block */
    void add(double[] values, BlockValues block, BitSet rows) {
        for (int i = alike.nextSetBit(0); i >= 0; i = alike.nextSetBit(i + 1)) {
            double[] others = block.cellsOf(earlier.get(i));
            for (int row = rows.nextSetBit(0); row >= 0 && differing[i] < threshold; row = rows.nextSetBit(row + 1)) {
                if (Double.compare(values[row] + 0.0, others[row] + 0.0) != 0) {
                    differing[i]++;
                } else if (Math.abs(values[row]) > 0) {
                    agreeing[i] = Math.min(agreeing[i] + 1, threshold);
                }
            }
            alike.set(i, differing[i] < threshold);
        }
    }

    boolean differsFromAll() {
        return alike.isEmpty();
    }

    boolean isNearCopy() {
        return alike.stream().anyMatch(i -> differing[i] > 0 && differing[i] <= (long) ODDS_OF_CHANCE * agreeing[i]);
    }

    /** Whether some column that is still alike has agreed in a row. */
    boolean mayRepeatAny() {
        return alike.stream().anyMatch(i -> agreeing[i] > 0);
    }

    /** Whether these rows repeat a column from which the others differ. They then hide no change in that difference. */
    boolean repeatsUnlike(Likeness others) {
        return alike.stream().anyMatch(i -> others.differing[i] > 0 && 2 * agreeing[i] >= threshold);
    }
}
