package org.larkspur.planner.linear;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * For each column of one side of a {@link Bilinear}: how many times larger what the script adds up in a row is than the result.
 * The script rounds each row at the larger size, and differently in each. An error in a coefficient cannot stand for that,
 * since it is the same in every row and centring takes it off.
 */
final class RowSizes {
    /** A perturbed run then keeps no digit. */
    private static final double MOST_EXCESS = 0x1p52;

    /**
     * One term's part in a column, in a typical row.
     *
     * @param added the magnitudes of all that went into it, even if it has been taken off again
     * @param spread roughly how far it is from its mean
     * @param balanced the norm of its whole columns that add up to next to nothing. Where no site has told it, that of signs
     */
    record Size(double added, double mean, double spread, double balanced) {}

    private final int cols;
    private final double[] balanced;
    private final Map<Term, Size[]> terms = new LinkedHashMap<>();

    RowSizes(int cols) {
        this.cols = cols;
        this.balanced = new double[cols];
    }

    /** A term may be in several tables. The one with its squares knows its spread best. */
    void add(Term term, Size[] sizes, boolean fromSquares) {
        for (int col = 0; col < cols; col++) {
            balanced[col] = Math.max(balanced[col], sizes[col].balanced);
        }
        if (fromSquares || !terms.containsKey(term)) {
            terms.put(term, sizes);
        }
    }

    double[] ofEachColumn() {
        Size[][] all = terms.values().toArray(Size[][]::new);
        double[] excesses = new double[cols];
        for (int col = 0; col < cols; col++) {
            excesses[col] = excess(all, col, col + 1);
        }
        return excesses;
    }

    /** A balanced column takes the other side's level out of their product, but not the rounding of each row at that level. */
    double hiddenByBalance(int col, RowSizes other, int otherCol) {
        return hides(col, other, otherCol) + other.hides(otherCol, this, col);
    }

    private double hides(int col, RowSizes other, int otherCol) {
        return balanced[col] == 0
                ? 0
                : other.terms.values().stream()
                        .mapToDouble(sizes -> balanced[col] * sizes[otherCol].added)
                        .filter(Double::isFinite)
                        .sum();
    }

    double ofAllColumns() {
        return excess(terms.values().toArray(Size[][]::new), 0, cols);
    }

    private static double excess(Size[][] terms, int from, int to) {
        double added = 0;
        double left = 0;
        for (int col = from; col < to; col++) {
            double mean = 0;
            for (Size[] sizes : terms) {
                added += sizes[col].added;
                left += sizes[col].spread;
                mean += sizes[col].mean;
            }
            left += Math.abs(mean);
        }
        double excess = added / left;
        return Double.isNaN(excess) ? 0 : Math.min(excess, MOST_EXCESS);
    }
}
