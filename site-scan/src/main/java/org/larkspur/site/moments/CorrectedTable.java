package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.gate.MomentSide;
import org.larkspur.gate.MomentSums;
import org.larkspur.gate.Pivots;
import org.larkspur.kernels.gram.ColumnProfile;
import org.larkspur.kernels.gram.CurveProfile;
import org.larkspur.kernels.gram.GramCorrection;
import org.larkspur.kernels.gram.Panel;

/**
 * A job's X'X, from a {@link SharedTable} and its correction. Each of the job's columns, less its pivot, is a corrected column of the
 * basis plus a multiple of one indicator. Its ranges and counts are exact, as a pass over the job's own cells would find them.
 */
final class CorrectedTable {
    private final SharedTable shared;
    private final CurveFamily.Choice choice;
    private final GramCorrection correction;

    /** The job's columns, and then a one. */
    private final int width;

    private final int[] places;
    private final int[] indicators;
    private final double[] lifts;
    private final double[] pivots;
    private final double[] cells;

    /** The size of what the correction and the fills have added to each cell, at which it was rounded. */
    private final double[] added;

    CorrectedTable(SharedTable shared, CurveFamily.Choice choice, GramCorrection correction) {
        this.shared = shared;
        this.choice = choice;
        this.correction = correction;
        width = choice.places().length + 1;
        places = Arrays.copyOf(choice.places(), width);
        places[width - 1] = shared.ones();
        indicators = new int[width];
        Arrays.fill(indicators, shared.ones());
        lifts = new double[width];
        pivots = new double[Panel.widthFor(width)];
        cells = new double[width * width];
        added = new double[cells.length];
        for (int k = 0; k < width - 1; k++) {
            chooseIndicator(k);
        }
        for (int k = 0; k < width; k++) {
            for (int l = 0; l <= k; l++) {
                assemble(k, l);
            }
        }
        IntStream.range(0, width - 1).filter(k -> low(k) == high(k)).forEach(this::holdConstant);
    }

    /** Whether all the job's cells are numbers whose sums cannot overflow, in a cohort that has rows. A NaN that is no gap shows in the squares. */
    static boolean isPossible(SharedTable shared, CurveFamily.Choice choice) {
        CurveProfile curves = shared.curves;
        return curves.rows() > 0
                && curves.rows() == shared.weights.rows()
                && IntStream.range(0, choice.places().length).allMatch(k -> {
                    int col = choice.places()[k];
                    PreparedColumn column = choice.columns().get(k);
                    double size = Math.max(0, Math.max(curves.high(col), -curves.low(col)));
                    return (column.fills() || curves.gaps(col) == 0)
                            && Double.isFinite(shared.get(col, col))
                            && size < SafeRange.LARGEST
                            && Math.abs(shared.basis.fillOf(column, col)) < SafeRange.LARGEST
                            && Math.abs(shared.basis.pivots[col]) < SafeRange.LARGEST
                            && Math.max(column.low(), -column.high()) < SafeRange.LARGEST;
                });
    }

    /** A column that is zero in its gaps, or is mostly gaps, is taken about its fill. Its gaps then add exactly nothing. */
    private void chooseIndicator(int k) {
        int col = places[k];
        GapPatterns patterns = shared.basis.patterns;
        double pivot = shared.basis.pivots[col];
        double fill = shared.basis.fillOf(choice.columns().get(k), col);
        long gaps = shared.curves.gaps(col);
        pivots[k] = pivot;
        if (patterns.knownAt()[col] != GapPatterns.NONE && gaps > 0 && (fill == 0 || 2 * gaps > shared.curves.rows())) {
            pivots[k] = fill;
            indicators[k] = patterns.knownAt()[col];
            lifts[k] = pivot - fill;
        } else if (patterns.missingAt()[col] != GapPatterns.NONE) {
            indicators[k] = patterns.missingAt()[col];
            lifts[k] = fill - pivot;
        }
    }

    private double change(int k, int col) {
        return k == width - 1 ? 0 : correction.get(k, col);
    }

    private void assemble(int k, int l) {
        double ofK = change(k, places[l]);
        double ofL = change(l, places[k]);
        double sum = ofK + ofL;
        double size = Math.abs(ofK) + Math.abs(ofL);
        for (int one = k, other = l, turn = 0; turn < 2; turn++, one = l, other = k) {
            if (lifts[other] != 0) {
                double plain = shared.get(places[one], indicators[other]);
                double changed = change(one, indicators[other]);
                sum += lifts[other] * (plain + changed);
                size += Math.abs(lifts[other]) * (Math.abs(plain) + Math.abs(changed));
            }
        }
        double ofBoth = lifts[k] * lifts[l] * shared.get(indicators[k], indicators[l]);
        cells[k * width + l] = cells[l * width + k] = shared.get(places[k], places[l]) + (sum + ofBoth);
        added[k * width + l] = added[l * width + k] = size + Math.abs(ofBoth);
    }

    /** A clamp may leave a column one value. About that its cells are exactly zero, and not what is left of the correction. */
    private void holdConstant(int k) {
        pivots[k] = low(k);
        for (int l = 0; l < width; l++) {
            cells[k * width + l] = cells[l * width + k] = 0;
            added[k * width + l] = added[l * width + k] = 0;
        }
    }

    private double low(int k) {
        return extreme(k, shared.curves.low(places[k]), Math::min);
    }

    private double high(int k) {
        return extreme(k, shared.curves.high(places[k]), Math::max);
    }

    /** Of the job's column, given that of its curve. */
    private double extreme(int k, double ofCurve, DoubleBinaryOperator further) {
        PreparedColumn column = choice.columns().get(k);
        long gaps = shared.curves.gaps(places[k]);
        double ofKnown = gaps == shared.curves.rows() ? column.fill() : column.apply(ofCurve, 0);
        return gaps > 0 ? further.applyAsDouble(ofKnown, column.fill()) : ofKnown;
    }

    /** About the pivots that the shared table suggests. */
    MomentSums sums() {
        return sumsOf(cells, pivots);
    }

    /** The columns whose cells must be summed from the rows, since digits have cancelled in them. */
    int[] cancellingColumns(MomentSums sums) {
        return Pivots.cancellingColumns(sums, added);
    }

    /**
     * The table about other pivots, with some of its columns replaced.
     *
     * @param again all the job's columns times those, summed from the rows about the same pivots
     */
    MomentSums mended(MomentSums sums, double[] about, int[] columns, Matrix again) {
        double[] moved = new double[cells.length];
        Arrays.setAll(moved, cell -> sums.about(cell / width, about[cell / width], cell % width, about[cell % width]));
        for (int i = 0; i < columns.length; i++) {
            for (int k = 0; k < width; k++) {
                moved[k * width + columns[i]] = moved[columns[i] * width + k] = again.get(k, i);
            }
        }
        return sumsOf(moved, about);
    }

    private MomentSums sumsOf(double[] table, double[] about) {
        ColumnProfile profile = new ColumnProfile(width);
        CurveProfile curves = shared.curves;
        for (int k = 0; k < width - 1; k++) {
            int col = places[k];
            PreparedColumn column = choice.columns().get(k);
            long gaps = curves.gaps(col);
            profile.set(
                    k,
                    low(k),
                    high(k),
                    curves.nonZero(col, column.low(), column.high()) + (column.fill() == 0 ? 0 : gaps),
                    table[k * width + k]);
        }
        profile.set(width - 1, 1, 1, curves.rows(), table[table.length - 1]);
        MomentSide side = new MomentSide(profile, about, Arrays.copyOfRange(table, table.length - width, table.length));
        return new MomentSums(side, side, shared.weights, new Matrix(width, width, table));
    }
}
