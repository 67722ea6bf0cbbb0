package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.PathBatch.ROWS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The two matrix products of a {@link PathBatch}, in register blocks. The blocks are written out, because a vector that
 * is passed to a call may be boxed.
 */
final class BatchProducts {
    static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
    static final int LANES = SPECIES.length();

    /** Of sixteen registers, the compiler can spare only eight for dot products ({@code journal/1500}). */
    private static final boolean MANY_REGISTERS = LANES >= 8;

    /** The points in a block of {@link #dots}. */
    private static final int SEVERAL = MANY_REGISTERS ? 4 : 2;

    /** The rows and the columns of a block of {@link #add}. */
    static final int HEIGHT = 4;

    static final int WIDTH = 3 * LANES;

    private BatchProducts() {}

    static int paddedHeight(int rows) {
        return Math.ceilDiv(rows, HEIGHT) * HEIGHT;
    }

    /**
     * Sets {@code out[at + k * ROWS + i]} to the product of row i of {@code x}, for the four from {@code first} on, with row k
     * of {@code w}, over their first {@code width} columns.
     */
    static void dots(double[] x, int first, double[] w, int stride, int width, double[] out, int at) {
        int point = 0;
        for (; (point + SEVERAL) * stride <= w.length; point += SEVERAL) {
            dotsOfSeveral(x, first, w, point * stride, stride, width, out, at + point * ROWS);
        }
        for (; point * stride < w.length; point++) {
            dotsOfOne(x, first, w, point * stride, stride, width, out, at + point * ROWS);
        }
    }

    /**
     * {@code c += a %*% b}, where each product is summed from zero before it is added. The rows of {@code a} start at {@code
     * from} and lie {@link PathBatch#ROWS} apart. Those of {@code b}, from {@code first} on, and of {@code c} are {@code stride} long, which
     * is whole blocks. Both {@code a} and {@code c} have a {@link #paddedHeight}.
     */
    static void add(double[] a, int from, int height, int depth, double[] b, int first, int stride, double[] c) {
        for (int col = 0; col < stride; col += WIDTH) {
            for (int row = 0; row < height; row += HEIGHT) {
                if (row + 1 == height) {
                    addOne(a, from + row * ROWS, depth, b, first + col, stride, c, row * stride + col);
                } else {
                    addFour(a, from + row * ROWS, depth, b, first + col, stride, c, row * stride + col);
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
            DoubleVector x1 = DoubleVector.fromArray(SPECIES, x, row + stride + col);
            DoubleVector x2 = DoubleVector.fromArray(SPECIES, x, row + 2 * stride + col);
            DoubleVector x3 = DoubleVector.fromArray(SPECIES, x, row + 3 * stride + col);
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
        out[at] = s00.reduceLanes(VectorOperators.ADD);
        out[at + 1] = s01.reduceLanes(VectorOperators.ADD);
        out[at + 2] = s02.reduceLanes(VectorOperators.ADD);
        out[at + 3] = s03.reduceLanes(VectorOperators.ADD);
        out[at + ROWS] = s10.reduceLanes(VectorOperators.ADD);
        out[at + ROWS + 1] = s11.reduceLanes(VectorOperators.ADD);
        out[at + ROWS + 2] = s12.reduceLanes(VectorOperators.ADD);
        out[at + ROWS + 3] = s13.reduceLanes(VectorOperators.ADD);
        if (MANY_REGISTERS) {
            out[at + 2 * ROWS] = s20.reduceLanes(VectorOperators.ADD);
            out[at + 2 * ROWS + 1] = s21.reduceLanes(VectorOperators.ADD);
            out[at + 2 * ROWS + 2] = s22.reduceLanes(VectorOperators.ADD);
            out[at + 2 * ROWS + 3] = s23.reduceLanes(VectorOperators.ADD);
            out[at + 3 * ROWS] = s30.reduceLanes(VectorOperators.ADD);
            out[at + 3 * ROWS + 1] = s31.reduceLanes(VectorOperators.ADD);
            out[at + 3 * ROWS + 2] = s32.reduceLanes(VectorOperators.ADD);
            out[at + 3 * ROWS + 3] = s33.reduceLanes(VectorOperators.ADD);
        }
    }

    private static void dotsOfOne(
            double[] x, int row, double[] w, int point, int stride, int width, double[] out, int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s00 = zero, s01 = zero, s02 = zero, s03 = zero;
        for (int col = 0; col < width; col += LANES) {
            DoubleVector x0 = DoubleVector.fromArray(SPECIES, x, row + col);
            DoubleVector x1 = DoubleVector.fromArray(SPECIES, x, row + stride + col);
            DoubleVector x2 = DoubleVector.fromArray(SPECIES, x, row + 2 * stride + col);
            DoubleVector x3 = DoubleVector.fromArray(SPECIES, x, row + 3 * stride + col);
            DoubleVector w0 = DoubleVector.fromArray(SPECIES, w, point + col);
            s00 = x0.fma(w0, s00);
            s01 = x1.fma(w0, s01);
            s02 = x2.fma(w0, s02);
            s03 = x3.fma(w0, s03);
        }
        out[at] = s00.reduceLanes(VectorOperators.ADD);
        out[at + 1] = s01.reduceLanes(VectorOperators.ADD);
        out[at + 2] = s02.reduceLanes(VectorOperators.ADD);
        out[at + 3] = s03.reduceLanes(VectorOperators.ADD);
    }

    /** Adds the products of four rows of {@code x} with one block of vectors, which lie side by side from {@code first} on. */
    static void addScores(double[] x, int from, int stride, int width, double[] vectors, int first, double[] block) {
        addBlock(x, from, stride, width, vectors, first, WIDTH, block, 0, true);
    }

    /** Likewise, for the first two thirds of the block. */
    static void addFewerScores(
            double[] x, int from, int stride, int width, double[] vectors, int first, double[] block) {
        addBlock(x, from, stride, width, vectors, first, WIDTH, block, 0, false);
    }

    /** One block of {@link #add}. */
    static void addFour(double[] a, int from, int depth, double[] b, int first, int stride, double[] c, int at) {
        addBlock(a, from, ROWS, depth, b, first, stride, c, at, true);
    }

    /** A site has this inlined, because each caller fixes one of the two strides. With neither fixed it lacks registers. */
    private static void addBlock(
            double[] a,
            int from,
            int apart,
            int depth,
            double[] b,
            int first,
            int stride,
            double[] c,
            int at,
            boolean whole) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s00 = zero, s01 = zero, s02 = zero;
        DoubleVector s10 = zero, s11 = zero, s12 = zero;
        DoubleVector s20 = zero, s21 = zero, s22 = zero;
        DoubleVector s30 = zero, s31 = zero, s32 = zero;
        for (int k = from, row = first; k < from + depth; k++, row += stride) {
            DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, row);
            DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, row + LANES);
            DoubleVector b2 = whole ? DoubleVector.fromArray(SPECIES, b, row + 2 * LANES) : b1;
            DoubleVector a0 = DoubleVector.broadcast(SPECIES, a[k]);
            s00 = a0.fma(b0, s00);
            s01 = a0.fma(b1, s01);
            s02 = whole ? a0.fma(b2, s02) : s02;
            keepOrder(whole, k, -1 - depth);
            DoubleVector a1 = DoubleVector.broadcast(SPECIES, a[k + apart]);
            s10 = a1.fma(b0, s10);
            s11 = a1.fma(b1, s11);
            s12 = whole ? a1.fma(b2, s12) : s12;
            keepOrder(whole, k, -2 - depth);
            DoubleVector a2 = DoubleVector.broadcast(SPECIES, a[k + 2 * apart]);
            s20 = a2.fma(b0, s20);
            s21 = a2.fma(b1, s21);
            s22 = whole ? a2.fma(b2, s22) : s22;
            keepOrder(whole, k, -3 - depth);
            DoubleVector a3 = DoubleVector.broadcast(SPECIES, a[k + 3 * apart]);
            s30 = a3.fma(b0, s30);
            s31 = a3.fma(b1, s31);
            s32 = whole ? a3.fma(b2, s32) : s32;
        }
        s00.add(DoubleVector.fromArray(SPECIES, c, at)).intoArray(c, at);
        s10.add(DoubleVector.fromArray(SPECIES, c, at + stride)).intoArray(c, at + stride);
        s20.add(DoubleVector.fromArray(SPECIES, c, at + 2 * stride)).intoArray(c, at + 2 * stride);
        s30.add(DoubleVector.fromArray(SPECIES, c, at + 3 * stride)).intoArray(c, at + 3 * stride);
        s01.add(DoubleVector.fromArray(SPECIES, c, at + LANES)).intoArray(c, at + LANES);
        s11.add(DoubleVector.fromArray(SPECIES, c, at + stride + LANES)).intoArray(c, at + stride + LANES);
        s21.add(DoubleVector.fromArray(SPECIES, c, at + 2 * stride + LANES)).intoArray(c, at + 2 * stride + LANES);
        s31.add(DoubleVector.fromArray(SPECIES, c, at + 3 * stride + LANES)).intoArray(c, at + 3 * stride + LANES);
        s02.add(DoubleVector.fromArray(SPECIES, c, at + 2 * LANES)).intoArray(c, at + 2 * LANES);
        s12.add(DoubleVector.fromArray(SPECIES, c, at + stride + 2 * LANES)).intoArray(c, at + stride + 2 * LANES);
        s22.add(DoubleVector.fromArray(SPECIES, c, at + 2 * stride + 2 * LANES))
                .intoArray(c, at + 2 * stride + 2 * LANES);
        s32.add(DoubleVector.fromArray(SPECIES, c, at + 3 * stride + 2 * LANES))
                .intoArray(c, at + 3 * stride + 2 * LANES);
    }

    /**
     * A test that never holds. The compiler moves no load across it, and would otherwise load all four factors at once.
     * Twelve sums and three vectors leave AVX2 only one register for them ({@code journal/1645}). It would see through a constant.
     */
    private static void keepOrder(boolean whole, int index, int negative) {
        if (whole && !MANY_REGISTERS && index == negative) {
            throw new IndexOutOfBoundsException(index);
        }
    }

    private static void addOne(double[] a, int from, int depth, double[] b, int first, int stride, double[] c, int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s00 = zero, s01 = zero, s02 = zero;
        for (int k = from, row = first; k < from + depth; k++, row += stride) {
            DoubleVector a0 = DoubleVector.broadcast(SPECIES, a[k]);
            DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, row);
            s00 = a0.fma(b0, s00);
            DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, row + LANES);
            s01 = a0.fma(b1, s01);
            DoubleVector b2 = DoubleVector.fromArray(SPECIES, b, row + 2 * LANES);
            s02 = a0.fma(b2, s02);
        }
        s00.add(DoubleVector.fromArray(SPECIES, c, at)).intoArray(c, at);
        s01.add(DoubleVector.fromArray(SPECIES, c, at + LANES)).intoArray(c, at + LANES);
        s02.add(DoubleVector.fromArray(SPECIES, c, at + 2 * LANES)).intoArray(c, at + 2 * LANES);
    }
}
