package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Pivots;

/**
 * The columns of a family's shared tables: each curve less a pivot, with zeros in its gaps, and then the {@link GapPatterns}. For jobs
 * that clamp, the curves are cut off at the site's own limits, since taking a long tail out of a sum again would cancel its digits.
 * All this is chosen from a sample of rows. It decides only cost and rounding, and never leaves the site.
 */
final class CurveBasis {
    /** The share of the rows that a limit cuts off. A job's own limit then mostly adds to the sums, or takes little. */
    private static final double TAIL = 0.02;

    private static final int QUANTILES = 128;

    /** @param below whether the curves' low tails are cut off */
    record Trim(boolean below, boolean above) {
        static Trim of(List<PreparedColumn> columns) {
            return new Trim(
                    columns.stream().anyMatch(column -> column.low() > Double.NEGATIVE_INFINITY),
                    columns.stream().anyMatch(column -> column.high() < Double.POSITIVE_INFINITY));
        }
    }

    final double[] floors;
    final double[] caps;
    final double[] pivots;
    final GapPatterns patterns;
    final RowExpr columns;

    /** Of each curve, with its gaps as NaN. */
    private final double[][] quantiles;

    CurveBasis(CurveFamily family, Trim trim, List<double[]> sample) {
        int cols = family.cols();
        floors = new double[cols];
        caps = new double[cols];
        pivots = new double[cols];
        quantiles = new double[cols][QUANTILES];
        for (int col = 0; col < cols; col++) {
            choose(col, trim, sample);
        }
        patterns = GapPatterns.of(sample, pivots);
        RowExpr cut = trim.below ? family.curves().zip(BinaryOp.MAX, row(floors)) : family.curves();
        cut = trim.above ? cut.zip(BinaryOp.MIN, row(caps)) : cut;
        List<RowExpr> parts = new ArrayList<>();
        parts.add(family.gaps().map(UnaryOp.IS_NAN).choose(row(pivots), cut).zip(BinaryOp.SUBTRACT, row(pivots)));
        if (patterns.missing().length > 0) {
            parts.add(family.gaps().select(patterns.missing()).map(UnaryOp.IS_NAN));
        }
        if (patterns.known().length > 0) {
            parts.add(RowExpr.ONE.zip(
                    BinaryOp.SUBTRACT, family.gaps().select(patterns.known()).map(UnaryOp.IS_NAN)));
        }
        columns = RowExpr.concat(parts);
    }

    private static RowExpr row(double[] values) {
        return RowExpr.constant(Matrix.row(values));
    }

    private void choose(int col, Trim trim, List<double[]> sample) {
        double[] all = sample.stream().mapToDouble(row -> row[col]).sorted().toArray();
        Arrays.setAll(quantiles[col], i -> all[(2 * i + 1) * all.length / (2 * QUANTILES)]);
        double[] known = Arrays.stream(all).filter(Double::isFinite).toArray();
        double[] negated = new double[known.length];
        Arrays.setAll(negated, i -> -known[known.length - 1 - i]);
        caps[col] = trim.above ? capOf(known, all.length) : Double.POSITIVE_INFINITY;
        floors[col] = trim.below ? Math.min(caps[col], 0.0 - capOf(negated, all.length)) : Double.NEGATIVE_INFINITY;
        double[] cut = Arrays.stream(known).map(cell -> trimmed(col, cell)).toArray();
        double mean = Arrays.stream(cut).average().orElse(0);
        double variance = Arrays.stream(cut)
                .map(cell -> (cell - mean) * (cell - mean))
                .average()
                .orElse(0);
        pivots[col] = Pivots.fitted(mean, Math.sqrt(variance));
    }

    /** A rare flag is not cut off, and neither are the smaller values of a rare amount. */
    private static double capOf(double[] sorted, int rows) {
        double[] positive = Arrays.stream(sorted).filter(cell -> cell > 0).toArray();
        double cap = sorted.length == 0 ? 0 : sorted[Math.max(0, sorted.length - 1 - (int) (TAIL * rows))];
        return positive.length == 0 || cap < 0 ? cap : Math.max(cap, positive[positive.length / 4]);
    }

    double trimmed(int col, double cell) {
        return Math.min(Math.max(cell, floors[col]), caps[col]);
    }

    /** The fill, or for a job that has none, the one that changes nothing. */
    double fillOf(PreparedColumn column, int col) {
        return column.fills() ? column.fill() : pivots[col];
    }

    /** About how many of a row's cells would have to be corrected for these columns. */
    double changesInARow(CurveFamily.Choice choice) {
        int changes = 0;
        for (int k = 0; k < choice.places().length; k++) {
            int col = choice.places()[k];
            PreparedColumn column = choice.columns().get(k);
            boolean fillsByCell = patterns.missingAt()[col] == GapPatterns.NONE && fillOf(column, col) != pivots[col];
            for (double cell : quantiles[col]) {
                changes += (Double.isNaN(cell) ? fillsByCell : column.apply(cell, cell) != trimmed(col, cell)) ? 1 : 0;
            }
        }
        return (double) changes / QUANTILES;
    }

    int bytes() {
        return Double.BYTES * pivots.length * (QUANTILES + 16);
    }
}
