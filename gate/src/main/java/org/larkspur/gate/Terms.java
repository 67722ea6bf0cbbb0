package org.larkspur.gate;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Gradients;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.DatasetStatistics;

/** How the terms of a sum came about, which decides the size that leaves beside it for the accuracy check. */
public enum Terms {
    /** Stored cells, or some of them under other signs. */
    EXACT,

    /** Arithmetic has rounded them, as in {@code amount * rate}. It does so alike in every perturbed run, so no run shows it. */
    ROUNDED,

    /** See {@link Gradients}. */
    OF_A_GRADIENT;

    /** A sum this far under its likely size has lost five digits in other engines, which happens by chance to one in 80,000. */
    static final double CANCELLED = 0x1p-16;

    /** Equal terms are all rounded one way, by up to half a last place. The accuracy check allows for thirty places of a size. */
    static final double SHARE_OF_ROUNDED = 0x1p-5;

    /** The accuracy check takes a sum to have been rounded at its own size. One that keeps less of its terms must tell of them. */
    private static final double LEAST_KEPT_UNTOLD = 0.5;

    /**
     * The magnitudes behind one sum.
     *
     * @param likely what it would be if the signs of its terms were random
     * @param mass of its terms, or zero if they were not added with compensation
     * @param addedPlainly the magnitudes of the partial sums that were rounded, or zero if none was
     */
    record Sizes(double likely, double mass, double addedPlainly) {
        Sizes times(double factor) {
            return new Sizes(factor * likely, factor * mass, factor * addedPlainly);
        }
    }

    public static Terms of(Fragment sum, DatasetStatistics datasets) {
        if (!(sum instanceof Fragment.Sums || sum instanceof Fragment.Cross)) {
            return EXACT;
        } else if (Gradients.mayBeSummedBy(sum)) {
            return OF_A_GRADIENT;
        }
        List<RowExpr> steps =
                RowExpr.inputsFirst(sum.operands(), step -> step.op().isLogical());
        return steps.stream().anyMatch(step -> rounds(step, datasets)) ? ROUNDED : EXACT;
    }

    /** A power of two, or zero if the value has been rounded at no more than its own size. */
    double sizeToTell(double value, Sizes sizes) {
        double left = Math.abs(value);
        double size = left < CANCELLED * sizes.likely || Double.isInfinite(sizes.likely) ? sizes.likely : 0;
        if (left < LEAST_KEPT_UNTOLD * sizes.addedPlainly) {
            size = Math.max(size, this == OF_A_GRADIENT ? sizes.likely : sizes.addedPlainly);
        }
        if (this == ROUNDED && value != Math.rint(value) && left < SHARE_OF_ROUNDED * sizes.mass) {
            size = Math.max(size, Math.min(SHARE_OF_ROUNDED * sizes.mass, Double.MAX_VALUE));
        }
        return size > 0 ? Math.scalb(1.0, Math.getExponent(size)) : 0;
    }

    private static boolean rounds(RowExpr step, DatasetStatistics datasets) {
        return switch (step.op().unperturbed()) {
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.MULTIPLY -> step.inputs().stream().noneMatch(factor -> isSign(factor, datasets));
            case RowOp.Binary(BinaryOp function) ->
                function.adds() || function.hasPole() || function == BinaryOp.MODULO;
            case RowOp.Unary(UnaryOp function) -> function == UnaryOp.SQRT || function.isTranscendental();
            case RowOp.Fold(RowFold function) -> function == RowFold.SUM || function == RowFold.PRODUCT;
            case RowOp.Recall _ -> true;
            default -> false;
        };
    }

    /** Whether its cells can only be -1, 0 or 1. */
    private static boolean isSign(RowExpr factor, DatasetStatistics datasets) {
        return switch (factor.op()) {
            case RowOp.Constant(Matrix row) -> Arrays.stream(row.values()).allMatch(cell -> cell == Math.signum(cell));
            case RowOp.Source(DatasetName dataset, int cols) -> areSigns(dataset, IntStream.range(0, cols), datasets);
            case RowOp.Select(int[] chosen)
            when factor.input(0).op() instanceof RowOp.Source(DatasetName dataset, int _) ->
                areSigns(dataset, IntStream.of(chosen), datasets);
            case RowOp other -> other.isLogical() || other.equals(new RowOp.Unary(UnaryOp.SIGN));
        };
    }

    private static boolean areSigns(DatasetName dataset, IntStream columns, DatasetStatistics datasets) {
        return columns.allMatch(col -> datasets.statistics(dataset, col).holdsOnlySigns(datasets.rows(dataset)));
    }
}
