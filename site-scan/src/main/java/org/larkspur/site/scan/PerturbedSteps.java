package org.larkspur.site.scan;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.kernels.scan.VectorFunctions.Library;

/** The steps of a perturbed run whose rounding differs from the script's own. */
final class PerturbedSteps {
    private PerturbedSteps() {}

    static Step function(Perturbation how, Library library, UnaryOp function, double[] in, double[] out, int cols) {
        return tile -> tile.noise().function(how, library, function, in, out, tile.count() * cols);
    }

    static Step binary(Perturbation how, BinaryOp function, double[] left, double[] right, double[] out, int cols) {
        return tile -> {
            for (int i = 0; i < tile.count() * cols; i++) {
                out[i] = how.binary(function, left[i], right[i]);
            }
        };
    }

    static Step product(Perturbation how, double[] in, int cols, double[] out) {
        return tile -> {
            for (int row = 0; row < tile.count(); row++) {
                out[row] = how.product(in, row * cols, cols);
            }
        };
    }

    /** Follows the step that put a product with halved weights in {@code out}. */
    static Step doubled(Perturbation how, double[] out, int cols) {
        return tile -> tile.noise().doubled(how, out, tile.count() * cols);
    }

    static Step sums(Perturbation how, double[] in, Matrix weights, double[] out) {
        return tile -> {
            for (int row = 0; row < tile.count(); row++) {
                tile.checkCancelled();
                for (int col = 0; col < weights.cols(); col++) {
                    out[row * weights.cols() + col] = how.sum(in, row * weights.rows(), weights, col);
                }
            }
        };
    }
}
