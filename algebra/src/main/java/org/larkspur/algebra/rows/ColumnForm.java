package org.larkspur.algebra.rows;

import java.util.function.DoubleUnaryOperator;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.SafeRange;

/**
 * A column on its way to a {@link PreparedColumn}. Its cell is {@code bare}, bounded by {@code outer}. That is also the curve, bounded
 * by {@code inner}, and then shifted and scaled. A method returns null if its step does not keep that form.
 *
 * @param bare the script's steps without their clamps and fills
 * @param gaps as in {@link ColumnCurve}
 */
record ColumnForm(CellTerm curve, Bounds inner, Affine affine, CellTerm bare, Bounds outer, CellTerm gaps) {
    private static final double INFINITY = Double.POSITIVE_INFINITY;

    /** A limit or a fill may move by so many last places when it is taken back through the shift and the scale. */
    private static final int MOST_PLACES_MOVED = 2;

    record Bounds(double low, double high, double fill) {
        static final Bounds NONE = new Bounds(-INFINITY, INFINITY, Double.NaN);

        /** By a step that rises or falls throughout. */
        Bounds map(DoubleUnaryOperator step) {
            double one = step.applyAsDouble(low);
            double other = step.applyAsDouble(high);
            return new Bounds(Math.min(one, other), Math.max(one, other), step.applyAsDouble(fill));
        }
    }

    /** A method returns null if one shift and one scale would round otherwise than the script's steps. */
    record Affine(double shift, double scale) {
        static final Affine NONE = new Affine(0, 1);

        Affine less(double constant) {
            double more = constant / scale;
            boolean unrounded = shift == 0 && scalesExactly();
            boolean exact = unrounded && more * scale == constant && Math.abs(more) <= SafeRange.LARGEST;
            return constant == 0 ? this : exact ? new Affine(more, scale) : null;
        }

        /** A cell that has been scaled may have underflowed or overflowed, and scaling it back does not undo that. */
        Affine scaledTo(double next) {
            boolean back =
                    Math.abs(scale) < Math.min(1, Math.abs(next)) || Math.abs(scale) > Math.max(1, Math.abs(next));
            return !back && next != 0 && SafeRange.contains(next) ? new Affine(shift, next) : null;
        }

        boolean scalesExactly() {
            return Math.abs(scale) == Math.scalb(1.0, Math.getExponent(scale));
        }

        Affine negated() {
            return new Affine(shift, -scale);
        }
    }

    static ColumnForm of(CellTerm curve) {
        return of(curve, Bounds.NONE, curve);
    }

    private static ColumnForm of(CellTerm curve, Bounds bounds, CellTerm gaps) {
        return new ColumnForm(curve, bounds, Affine.NONE, curve, bounds, gaps);
    }

    PreparedColumn prepared() {
        return new PreparedColumn(
                new ColumnCurve(curve.expr(), gaps.expr()),
                inner.low,
                inner.high,
                inner.fill,
                affine.shift,
                affine.scale);
    }

    boolean fills() {
        return !Double.isNaN(outer.fill);
    }

    /** Whether it is one number in the gaps and another elsewhere, as {@code is.nan(x)} is. */
    boolean marksGaps() {
        return outer.low == outer.high && gaps == curve;
    }

    /** One number in its gaps, and another elsewhere. */
    ColumnForm marking(double inGaps, double elsewhere) {
        return Double.isNaN(elsewhere) ? null : of(gaps, new Bounds(elsewhere, elsewhere, inGaps), gaps);
    }

    ColumnForm withEveryNaNAGap() {
        return gaps == curve ? this : fills() ? null : new ColumnForm(curve, inner, affine, bare, outer, curve);
    }

    ColumnForm withGapsOf(ColumnForm other) {
        return gaps == other.gaps ? this : curve == other.gaps ? withEveryNaNAGap() : null;
    }

    /** After a step that shifts or scales. If it cannot be merged with the earlier ones, those become part of the curve. */
    ColumnForm moved(UnaryOperator<Affine> change, UnaryOperator<CellTerm> onTerm, DoubleUnaryOperator step) {
        Affine next = change.apply(affine);
        if (next == null) {
            return affine.equals(Affine.NONE) ? null : of(bare, outer, gaps).moved(change, onTerm, step);
        }
        return new ColumnForm(curve, inner, next, onTerm.apply(bare), outer.map(step), gaps);
    }

    /** After a function that rises, and that is defined wherever the lower limit could hide a cell from it. */
    ColumnForm curved(UnaryOperator<CellTerm> onTerm, DoubleUnaryOperator function) {
        Bounds bounds = new Bounds(
                outer.low == -INFINITY ? -INFINITY : function.applyAsDouble(outer.low),
                outer.high == INFINITY ? INFINITY : function.applyAsDouble(outer.high),
                function.applyAsDouble(outer.fill));
        return bounds.low <= bounds.high ? of(onTerm.apply(bare), bounds, gaps) : null;
    }

    /** The same cells, with the lower limit in the curve, where it can keep a logarithm from negative numbers. */
    ColumnForm withFloorInCurve() {
        if (outer.low == -INFINITY) {
            return this;
        }
        CellTerm floored = CellTerm.of(new RowOp.Binary(BinaryOp.MAX), bare, CellTerm.of(outer.low));
        return of(floored, new Bounds(-INFINITY, outer.high, outer.fill), gaps);
    }

    ColumnForm filled(double fill) {
        return bounded(new Bounds(outer.low, outer.high, fill));
    }

    /** Where the new numbers have no counterparts before the shift and the scale, those become part of the curve. */
    ColumnForm bounded(Bounds next) {
        Bounds within = next.map(this::before);
        boolean found = !Double.isNaN(within.low) && Double.isNaN(within.fill) == Double.isNaN(next.fill);
        return found ? new ColumnForm(curve, within, affine, bare, next, gaps) : of(bare, next, gaps);
    }

    /** The number that the shift and the scale make into that cell, or NaN. */
    private double before(double cell) {
        double x = cell / affine.scale + affine.shift;
        double back = (x - affine.shift) * affine.scale;
        boolean near = !affine.scalesExactly()
                && cell != 0
                && Double.isFinite(cell)
                && Math.abs(back - cell) <= MOST_PLACES_MOVED * Math.ulp(cell);
        if (cell == outer.fill) {
            return inner.fill;
        } else if (Double.isFinite(cell) && outer.low != outer.high && (cell == outer.low || cell == outer.high)) {
            return (cell == outer.low) == (affine.scale > 0) ? inner.low : inner.high;
        }
        return back == cell || near ? x : Double.NaN;
    }
}
