package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;

/** Each column's compensated sum and its range, on one tile. A {@link ColumnPreparer} finds both without storing a cell. */
public final class ColumnTotals {
    final double[] sums;
    final double[] lost;
    final ColumnRanges ranges;

    public ColumnTotals(int cols) {
        sums = new double[Lanes.padded(cols)];
        lost = new double[sums.length];
        ranges = new ColumnRanges(cols);
    }

    public ColumnRanges ranges() {
        return ranges;
    }

    /**
     * Takes the columns from this one on for zeros. A column with a NaN has a sum that is NaN, and is given such a range. So is one with
     * both infinities, which is no more use to a certificate.
     */
    public void endAt(int col, int rows) {
        for (int each = 0; each < col; each++) {
            if (Double.isNaN(sums[each])) {
                ranges.least[each] = Double.NaN;
                ranges.greatest[each] = Double.NaN;
            }
        }
        for (int rest = col; rest < sums.length; rest++) {
            sums[rest] = 0;
            lost[rest] = 0;
            ranges.least[rest] = 0;
            ranges.greatest[rest] = 0;
            ranges.zeros[rest] = rows;
            ranges.faint[rest] = rows;
        }
    }

    /** As {@link CompensatedColumnSums#add}. */
    public void addTo(double[] otherSums, double[] otherLost) {
        for (int col = 0; col < sums.length; col += LANES) {
            DoubleVector before = DoubleVector.fromArray(SPECIES, otherSums, col);
            DoubleVector term = DoubleVector.fromArray(SPECIES, sums, col);
            DoubleVector after = before.add(term);
            DoubleVector taken = after.sub(before);
            after.intoArray(otherSums, col);
            before.sub(after.sub(taken))
                    .add(term.sub(taken))
                    .add(DoubleVector.fromArray(SPECIES, lost, col))
                    .add(DoubleVector.fromArray(SPECIES, otherLost, col))
                    .intoArray(otherLost, col);
        }
    }
}
