package org.larkspur.language.operator;

import java.util.function.UnaryOperator;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Solvers;
import org.larkspur.language.Rounding;

/**
 * Has a perturbed run's solver work on a multiple of its matrix, and scales the result back. Cells can be disturbed only by
 * whole last places, and those often cancel: the determinant of two nearly equal columns moves with {@code a - 2 b + c}. A
 * multiple has its last places elsewhere, so what is left of a cancellation lies between the values that the script can have.
 */
public record Rescaling(double factor) {
    /** The factor exceeds 1 by about this power of two, so that a large determinant stays in range. */
    private static final int EXCESS = -10;

    /** So small beside 1 that its error keeps many random bits. */
    private static final double KEY = 0x1p-40;

    public static Rescaling of(Rounding rounding) {
        double draw = Math.abs(rounding.disturb(KEY, 1) - KEY);
        return new Rescaling(1 + Math.scalb(draw, EXCESS - Math.getExponent(draw)));
    }

    public Matrix multiple(Matrix input) {
        return factor == 1 ? input : Cellwise.zip(BinaryOp.MULTIPLY, input, Matrix.scalar(factor));
    }

    /** @param degree the power of the factor by which the result has grown: 1 for eigenvalues, and -1 for an inverse */
    public Matrix restored(Matrix result, double degree) {
        return factor == 1
                ? result
                : Cellwise.zip(
                        degree < 0 ? BinaryOp.MULTIPLY : BinaryOp.DIVIDE,
                        result,
                        Matrix.scalar(Math.pow(factor, Math.abs(degree))));
    }

    /** A system none of whose pivots cancels is solved as it is, so that an ordinary fit gets no further errors. */
    public Matrix solve(Matrix system, Matrix sides) {
        return factor == 1
                ? Solvers.solve(system, sides)
                : Solvers.solveIfPivotsExceed(Disturbance.CANCELLED, system, sides)
                        .orElseGet(() -> apply(multiple -> Solvers.solve(multiple, sides), system, -1));
    }

    public Matrix apply(UnaryOperator<Matrix> solver, Matrix input, double degree) {
        return restored(solver.apply(multiple(input)), degree);
    }
}
