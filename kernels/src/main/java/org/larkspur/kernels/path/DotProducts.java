package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.MANY_REGISTERS;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;
import static org.larkspur.kernels.path.PathBatch.ROWS;
import static org.larkspur.kernels.path.PathBatch.STRIP;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/** The products of a batch's rows with vectors that are too few to fill the lanes of an outer product. */
final class DotProducts {
    /** The vectors in a block. Of sixteen registers, the compiler can spare only eight for sums ({@code journal/1500}). */
    private static final int SEVERAL = MANY_REGISTERS ? 4 : 2;

    private DotProducts() {}

    /** Adds to {@code out[at + k * ROWS + i]} the product of the design's row i with row k of {@code w}. It takes four rows at a time. */
    static void of(double[] design, int rows, double[] w, int width, double[] out, int at) {
        for (int first = 0; first < width; first += STRIP) {
            int cols = Math.min(STRIP, width - first);
            for (int row = 0; row < rows; row += 4) {
                int from = PathBatch.indexOf(first) + row * STRIP;
                int k = 0;
                for (; (k + SEVERAL) * width <= w.length; k += SEVERAL) {
                    dotsOfSeveral(design, from, w, k * width + first, width, cols, out, at + k * ROWS + row);
                }
                for (; k * width < w.length; k++) {
                    dotsOfOne(design, from, w, k * width + first, cols, out, at + k * ROWS + row);
                }
            }
        }
    }

    private static void dotsOfSeveral(
            double[] x, int row, double[] w, int point, int stride, int width, double[] out, int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s00 = zero, s01 = zero, s02 = zero, s03 = zero;
        DoubleVector s10 = zero, s11 = zero, s12 = zero, s13 = zero;
        DoubleVector s20 = zero, s21 = zero, s22 = zero, s23 = zero;
        DoubleVector s30 = zero, s31 = zero, s32 = zero, s33 = zero;
        for (int col = 0; col < width; col += LANES) {
            DoubleVector x0 = DoubleVector.fromArray(SPECIES, x, row + col);
            DoubleVector x1 = DoubleVector.fromArray(SPECIES, x, row + STRIP + col);
            DoubleVector x2 = DoubleVector.fromArray(SPECIES, x, row + 2 * STRIP + col);
            DoubleVector x3 = DoubleVector.fromArray(SPECIES, x, row + 3 * STRIP + col);
            DoubleVector w0 = DoubleVector.fromArray(SPECIES, w, point + col);
            s00 = x0.fma(w0, s00);
            s01 = x1.fma(w0, s01);
            s02 = x2.fma(w0, s02);
            s03 = x3.fma(w0, s03);
            DoubleVector w1 = DoubleVector.fromArray(SPECIES, w, point + stride + col);
            s10 = x0.fma(w1, s10);
            s11 = x1.fma(w1, s11);
            s12 = x2.fma(w1, s12);
            s13 = x3.fma(w1, s13);
            if (MANY_REGISTERS) {
                DoubleVector w2 = DoubleVector.fromArray(SPECIES, w, point + 2 * stride + col);
                s20 = x0.fma(w2, s20);
                s21 = x1.fma(w2, s21);
                s22 = x2.fma(w2, s22);
                s23 = x3.fma(w2, s23);
                DoubleVector w3 = DoubleVector.fromArray(SPECIES, w, point + 3 * stride + col);
                s30 = x0.fma(w3, s30);
                s31 = x1.fma(w3, s31);
                s32 = x2.fma(w3, s32);
                s33 = x3.fma(w3, s33);
            }
        }
        out[at] += s00.reduceLanes(VectorOperators.ADD);
        out[at + 1] += s01.reduceLanes(VectorOperators.ADD);
        out[at + 2] += s02.reduceLanes(VectorOperators.ADD);
        out[at + 3] += s03.reduceLanes(VectorOperators.ADD);
        out[at + ROWS] += s10.reduceLanes(VectorOperators.ADD);
        out[at + ROWS + 1] += s11.reduceLanes(VectorOperators.ADD);
        out[at + ROWS + 2] += s12.reduceLanes(VectorOperators.ADD);
        out[at + ROWS + 3] += s13.reduceLanes(VectorOperators.ADD);
        if (MANY_REGISTERS) {
            out[at + 2 * ROWS] += s20.reduceLanes(VectorOperators.ADD);
            out[at + 2 * ROWS + 1] += s21.reduceLanes(VectorOperators.ADD);
            out[at + 2 * ROWS + 2] += s22.reduceLanes(VectorOperators.ADD);
            out[at + 2 * ROWS + 3] += s23.reduceLanes(VectorOperators.ADD);
            out[at + 3 * ROWS] += s30.reduceLanes(VectorOperators.ADD);
            out[at + 3 * ROWS + 1] += s31.reduceLanes(VectorOperators.ADD);
            out[at + 3 * ROWS + 2] += s32.reduceLanes(VectorOperators.ADD);
            out[at + 3 * ROWS + 3] += s33.reduceLanes(VectorOperators.ADD);
        }
    }

    private static void dotsOfOne(double[] x, int row, double[] w, int point, int width, double[] out, int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s00 = zero, s01 = zero, s02 = zero, s03 = zero;
        for (int col = 0; col < width; col += LANES) {
            DoubleVector x0 = DoubleVector.fromArray(SPECIES, x, row + col);
            DoubleVector x1 = DoubleVector.fromArray(SPECIES, x, row + STRIP + col);
            DoubleVector x2 = DoubleVector.fromArray(SPECIES, x, row + 2 * STRIP + col);
            DoubleVector x3 = DoubleVector.fromArray(SPECIES, x, row + 3 * STRIP + col);
            DoubleVector w0 = DoubleVector.fromArray(SPECIES, w, point + col);
            s00 = x0.fma(w0, s00);
            s01 = x1.fma(w0, s01);
            s02 = x2.fma(w0, s02);
            s03 = x3.fma(w0, s03);
        }
        out[at] += s00.reduceLanes(VectorOperators.ADD);
        out[at + 1] += s01.reduceLanes(VectorOperators.ADD);
        out[at + 2] += s02.reduceLanes(VectorOperators.ADD);
        out[at + 3] += s03.reduceLanes(VectorOperators.ADD);
    }
}
