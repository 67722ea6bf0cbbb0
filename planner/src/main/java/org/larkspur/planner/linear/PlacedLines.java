package org.larkspur.planner.linear;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.larkspur.algebra.SafeRange;

/** Lines over one side of a table, with all that can be told of each before it meets the other side. */
final class PlacedLines {
    private static final int SEVERAL = -1;

    final LinearColumn[] lines;

    /** Each line's value in a row that equals the pivots. */
    final double[] offsets;

    /** The size of what is added up, and so rounded, in such a row. */
    final double[] terms;

    /** Whether such a row has fractions in the line's columns, or in its value. */
    final boolean[] fractions;

    /** The weighted sums over the rows. */
    final double[] totals;

    /** What each sum of squares would be if its parts did not cancel each other. */
    final double[] squares;

    /** Roughly, and zero where the table does not tell. */
    final double[] norms;

    /** How much a line may scale a cell up. Zero if its columns are all zeros or constants, of which nothing can have vanished. */
    final double[] scales;

    final RowSizes.Size[] sizes;
    private final TableSide side;

    /** Most lines have one column, whose place and coefficient are then at hand. */
    private final int[] onlyPlace;

    private final double[] onlyCoef;
    private final BitSet cancelling = new BitSet();
    private int from = Integer.MAX_VALUE;
    private int to;

    PlacedLines(TableSide side, LinearColumn[] lines) {
        this.side = side;
        this.lines = lines;
        offsets = new double[lines.length];
        terms = new double[lines.length];
        fractions = new boolean[lines.length];
        totals = new double[lines.length];
        squares = new double[lines.length];
        norms = new double[lines.length];
        scales = new double[lines.length];
        sizes = new RowSizes.Size[lines.length];
        onlyPlace = new int[lines.length];
        onlyCoef = new double[lines.length];
        for (int i = 0; i < lines.length; i++) {
            placeAtThePivots(i);
            measureOverTheRows(i);
        }
    }

    private void placeAtThePivots(int i) {
        LinearColumn line = lines[i];
        double offset = line.offset();
        double size = Math.abs(offset);
        boolean hasFractions = false;
        for (int e = 0; e < line.index().length; e++) {
            int at = side.position()[line.index()[e]];
            double term = line.coef()[e] * (side.pivot()[at] - line.shift()[e]);
            offset += term;
            size += Math.abs(term);
            hasFractions = hasFractions || !isWhole(side.pivot()[at]);
            from = Math.min(from, at);
            to = Math.max(to, at + 1);
        }
        offsets[i] = offset;
        terms[i] = size;
        fractions[i] = hasFractions || !isWhole(offset);
        cancelling.set(i, SafeRange.cancels(offset, size));
        onlyPlace[i] = line.index().length == 1 ? side.position()[line.index()[0]] : SEVERAL;
        onlyCoef[i] = line.index().length == 1 ? line.coef()[0] : 0;
    }

    private void measureOverTheRows(int i) {
        LinearColumn line = lines[i];
        double weight = side.weight();
        boolean hasSquares = side.squares().length > 0;
        double square = hasSquares ? offsets[i] * offsets[i] * Math.abs(weight) : 0;
        double added = Math.abs(line.offset());
        double mean = offsets[i];
        double spread = 0, balanced = 0, total = 0, largest = 0, slopes = 0;
        for (int e = 0; e < line.index().length; e++) {
            int at = side.position()[line.index()[e]];
            double coef = line.coef()[e];
            double sum = side.sums()[at];
            double beyondPivot = sum / weight;
            added += line.mass()[e] * Math.abs(side.pivot()[at] + beyondPivot - line.shift()[e]);
            mean += coef * beyondPivot;
            spread += Math.abs(coef * side.deviations()[at]);
            balanced += Math.abs(coef) * side.balanced()[at];
            square += hasSquares ? coef * coef * Math.abs(side.squares()[at]) : 0;
            total += coef * sum;
            largest = Math.max(largest, Math.abs(sum));
            slopes += Math.abs(coef);
        }
        sizes[i] = new RowSizes.Size(added, mean, spread, balanced);
        totals[i] = total + offsets[i] * weight;
        squares[i] = square;
        norms[i] = Double.isFinite(square) ? Math.sqrt(square) : 0;
        scales[i] =
                largest == 0 || slopes == 0 ? 0 : Math.max(1, slopes) * (side.weighted() ? Math.max(1, largest) : 1);
    }

    /** The lines whose terms cancel in a row that equals the pivots. */
    IntStream cancelling() {
        return cancelling.stream();
    }

    /** The first place that a line reads, apart from that of the ones. */
    int from() {
        return from;
    }

    /** The place after the last. */
    int to() {
        return to;
    }

    /** A line's value where the table's columns have these values. */
    double dot(int i, double[] sums) {
        double sum = 0;
        if (onlyPlace[i] != SEVERAL) {
            sum += onlyCoef[i] * sums[onlyPlace[i]];
        } else {
            LinearColumn line = lines[i];
            for (int e = 0; e < line.index().length; e++) {
                sum += line.coef()[e] * sums[side.position()[line.index()[e]]];
            }
        }
        return sum + offsets[i] * sums[side.ones()];
    }

    /** Where they cancel, what is left is a few of their last places. It may well be the same under a perturbed run's coefficients. */
    double roundedTerms(int i, double[] sums, double[] roundedInSums) {
        double size = 0;
        if (onlyPlace[i] != SEVERAL) {
            size = roundedTerm(onlyCoef[i], sums[onlyPlace[i]], roundedInSums[onlyPlace[i]]);
        } else {
            LinearColumn line = lines[i];
            for (int e = 0; e < line.index().length; e++) {
                int at = side.position()[line.index()[e]];
                size += roundedTerm(line.coef()[e], sums[at], roundedInSums[at]);
            }
        }
        return Double.isFinite(size) ? size : 0;
    }

    private static double roundedTerm(double coef, double sum, double roundedInSum) {
        return Math.abs(coef) * Math.max(roundedInSum, isWhole(coef) ? 0 : Math.abs(sum));
    }

    /** As {@code value % 1 == 0}, which is slow. */
    static boolean isWhole(double value) {
        return value - Math.rint(value) == 0;
    }
}
