package org.larkspur.gate;

import java.util.Arrays;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.kernels.scan.ClampedSums;
import org.larkspur.kernels.scan.ExtremeCells;
import org.larkspur.kernels.scan.UnequalPairs;

/**
 * Proves without a pass that the sum of a {@link PreparedColumn}, or of its squares, obeys rules 3 to 5. It never refuses.
 *
 * <p>It computes the terms of some <em>witnesses</em>: the rows with the curve's greatest and least cells, and rows in its gaps, a
 * threshold of each. Clamps, shifts and scales keep the cells' order or reverse it, so the largest terms are among those. Further rows
 * can only add to the terms that contribute, to the exceptions from one value, and to the rest beside the largest.
 */
public final class SummaryCertificate {
    /** Of the squares about zero, so much must be left about the shift. The sums then still have a double's digits. */
    private static final double LEAST_LEFT = 0x1p-36;

    /** Between this and its reciprocal, no square underflows or overflows. */
    private static final double SMALLEST = 0x1p-400;

    private static final double SLACK = 1 + 1e-9;

    private final Rules rules;
    private final ReleaseGate gate;
    private final boolean squared;

    public SummaryCertificate(Rules rules, ReleaseGate gate, boolean squared) {
        this.rules = rules;
        this.gate = gate;
        this.squared = squared;
    }

    /** Gives the gate a cell whose rows all hold one value, and returns whether it could. */
    public boolean provesConstant(int cell, double value, long rows) {
        double term = squared ? value * value : value;
        if (term == 0 || rows == 0) {
            gate.admit(cell, 0, 0);
            return true;
        }
        double[] terms = new double[(int) Math.min(rows, rules.threshold())];
        Arrays.fill(terms, term);
        return admits(cell, term * rows, terms, rows);
    }

    /**
     * Likewise for any column.
     *
     * @param ends of the curve, on the same rows as the sums
     * @param sums under the column's own clamp, or under any if that leaves a single value
     */
    public boolean proves(int cell, PreparedColumn column, int col, ExtremeCells ends, ClampedSums sums) {
        long gaps = sums.gaps(col);
        long known = sums.rows() - gaps;
        double[] curve = ends.of(col, known);
        double[] cells = Arrays.copyOf(curve, curve.length + (int) Math.min(gaps, ends.kept()));
        Arrays.setAll(cells, i -> i < curve.length ? column.apply(curve[i], 0) : column.apply(0, Double.NaN));
        if (ends.kept() < rules.threshold()
                || !Double.isFinite(sums.squaresAbout(col, 0, 0))
                || !Arrays.stream(cells).allMatch(Double::isFinite)) {
            return false;
        } else if (Arrays.stream(cells).allMatch(value -> value == cells[0])) {
            return provesConstant(cell, cells.length == 0 ? 0 : cells[0], sums.rows());
        }
        double sum = sums.sumAbout(col, column.shift(), column.fill());
        double squares = sums.squaresAbout(col, column.shift(), column.fill());
        double size = sums.squaresAbout(col, 0, 0) + known * column.shift() * column.shift();
        if (column.low() == column.high()) {
            double inKnown = column.low() - column.shift();
            double inGaps = column.fill() - column.shift();
            sum = known * inKnown + gaps * inGaps;
            squares = known * inKnown * inKnown + gaps * inGaps * inGaps;
            size = 0;
        }
        // A sum that has cancelled must leave with the size of its terms, which only a pass finds.
        boolean accurate = squares >= Math.max(SMALLEST, LEAST_LEFT * size)
                && (squared || Math.abs(sum) >= Terms.CANCELLED * Math.sqrt(squares));
        double[] squaredCells = Arrays.stream(cells).map(value -> value * value).toArray();
        double[] terms = squared ? squaredCells : cells;
        double scale = column.scale();
        // Rounded terms of both signs tell their size too. The squares bound it, if no few rows make them up.
        double mass = Math.sqrt(squares) * Math.sqrt((double) sums.rows());
        boolean tells = !squared
                && gate.terms() == Terms.ROUNDED
                && Math.abs(sum) < Terms.SHARE_OF_ROUNDED * mass
                && Arrays.stream(cells).anyMatch(value -> value < 0)
                && Arrays.stream(cells).anyMatch(value -> value > 0);
        boolean proved = accurate
                && varies(terms)
                && (!tells || isLawful(squares, squaredCells, sums.rows()))
                && admits(cell, squared ? scale * squares * scale : scale * sum, terms, sums.rows());
        if (proved && tells) {
            gate.noteCancellation(cell, new Terms.Sizes(0, Math.abs(scale) * mass, 0));
        }
        return proved;
    }

    /** Rule 5. Terms that might be equal if they were rounded otherwise count as equal. */
    private boolean varies(double[] terms) {
        Arrays.sort(terms);
        int commonest = 0;
        for (int first = 0, last = 0; last < terms.length; last++) {
            while (terms[last] - terms[first] > UnequalPairs.CLEARLY * Math.abs(terms[last])) {
                first++;
            }
            commonest = Math.max(commonest, last - first + 1);
        }
        return terms.length - commonest >= rules.threshold();
    }

    private boolean admits(int cell, double sum, double[] terms, long rows) {
        boolean lawful = isLawful(sum, terms, rows);
        if (lawful) {
            gate.admit(cell, sum, rules.threshold());
        }
        return lawful;
    }

    /** Rules 3 and 4. The terms' magnitudes add up to no less than that of their sum. */
    private boolean isLawful(double sum, double[] terms, long rows) {
        CellEvidence seen = new CellEvidence(rules.threshold());
        double _ = seen.add(terms, terms.length);
        double mass = Math.max(seen.mass(), Math.abs(sum)) / SLACK;
        double leading = SLACK * seen.leading();
        return seen.finite()
                && mass > SMALLEST
                && mass < 1 / SMALLEST
                && seen.solid() >= rules.threshold()
                && !rules.dominated(SLACK * seen.twoLargest(), mass)
                && !rules.concentrated(leading, mass - leading, rows);
    }
}
