package org.larkspur.kernels.guess;

import java.util.function.UnaryOperator;
import org.larkspur.algebra.Matrix;

/** A loop that can be run on any gradient. Its number of steps may depend on the gradient, and it may throw. */
@FunctionalInterface
public interface Descent {
    /**
     * The points at which the loop asks for a gradient, one a row, in order.
     *
     * @param gradient stands for the sum over rows of {@code weight * x * (sigmoid(x'w) - y)}. It neither keeps nor
     *     changes its argument, and returns a new array
     */
    Matrix path(UnaryOperator<double[]> gradient);
}
