package org.larkspur.planner.loops;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;

/** Some cells of a model's coefficients or of its gradient. An intercept that the script keeps apart is the last cell. */
public enum Part {
    ALL,
    SLOPES,
    INTERCEPT;

    public double[] of(double[] all) {
        return Arrays.copyOfRange(all, first(all.length), this == SLOPES ? all.length - 1 : all.length);
    }

    /** With zeros for the other cells. */
    public Matrix padded(Matrix part, int width) {
        double[] all = new double[width];
        System.arraycopy(part.values(), 0, all, first(width), part.values().length);
        return Matrix.column(all);
    }

    private int first(int width) {
        return this == INTERCEPT ? width - 1 : 0;
    }
}
