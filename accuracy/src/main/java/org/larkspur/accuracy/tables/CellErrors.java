package org.larkspur.accuracy.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.algebra.rows.RowExpr;

/**
 * How far a perturbed run's cells in one column may be from the script's own.
 *
 * @param absolute what its fill and its limits have moved by
 * @param step what the move of its shift adds to every cell
 * @param relative a share of the cell before its shift, for a library function's rounding and for the move of the scale
 * @param shift the column's, in the units of its cells
 * @param isRounded whether its curve ends in a library function
 */
record CellErrors(double absolute, double step, double relative, double shift, boolean isRounded) {
    /** {@link TableErrors} draws one to two times this, which is about what {@link Perturbation} gives a function's result. */
    static final double ROUNDING = 2 * Math.ulp(1.0);

    /**
     * Empty unless both designs have the same curves, and each curve is exact but for a library function at its very end.
     *
     * @param isExact whether a recipe has the same bits in every engine
     * @param amplification of the run's rounding. What its numbers have moved by is amplified already
     */
    static Optional<List<CellErrors>> between(
            Design own, Design perturbed, Predicate<RowExpr> isExact, double amplification) {
        List<CellErrors> errors = new ArrayList<>();
        for (int col = 0; col < own.cols(); col++) {
            PreparedColumn one = own.columns().get(col);
            PreparedColumn other = perturbed.columns().get(col);
            RowExpr curve = one.curve().column();
            if (!one.curve().equals(other.curve())
                    || !roundsAtMostOnce(curve, isExact)
                    || !roundsAtMostOnce(one.curve().gaps(), isExact)) {
                return Optional.empty();
            }
            double absolute = Math.max(limitsApart(one, other), apart(one.fill(), other.fill()));
            boolean same = one.equals(other) && isExact.test(curve);
            errors.add(new CellErrors(
                    Math.abs(one.scale()) * absolute,
                    other.scale() * (one.shift() - other.shift()),
                    same ? 0 : amplification * ROUNDING + apart(one.scale(), other.scale()) / Math.abs(one.scale()),
                    one.scale() * one.shift(),
                    !isExact.test(curve)));
        }
        boolean finite = errors.stream().allMatch(each -> Double.isFinite(each.absolute + each.step + each.relative));
        return finite ? Optional.of(errors) : Optional.empty();
    }

    /** A sum within a row errs by last places of its terms, and not of its result. */
    private static boolean roundsAtMostOnce(RowExpr curve, Predicate<RowExpr> isExact) {
        return isExact.test(curve)
                || (curve.inputs().stream().allMatch(input -> input.cols() == 1 && isExact.test(input))
                        && Perturbation.rounds(curve));
    }

    static double total(List<CellErrors> errors) {
        return errors.stream()
                .mapToDouble(each -> each.absolute + Math.abs(each.step) + each.relative)
                .sum();
    }

    static double limitsApart(PreparedColumn one, PreparedColumn other) {
        return Math.max(apart(one.low(), other.low()), apart(one.high(), other.high()));
    }

    static double apart(double one, double other) {
        return Double.compare(one, other) == 0 ? 0 : Math.abs(one - other);
    }

    /** A bound on the root of the sum of the errors' squares, but for the step's. */
    double norm(ColumnSizes.Size cells, double rows) {
        double root = Math.sqrt(rows);
        double levels = Math.max(Math.abs(cells.centre()), Math.abs(cells.centre() + shift));
        return absolute * root + relative * (cells.norm() + levels * root);
    }
}
