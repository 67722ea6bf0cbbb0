package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.PathBatch.ROWS;
import static org.larkspur.kernels.path.PathBatch.STRIP;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The matrix products of a {@link PathBatch}, as outer products in register blocks. A left factor is kept in strips of
 * columns, so that the distance between its rows is a constant and takes no register. The blocks are written
 * out, because a vector that is passed to a call may be boxed.
 */
final class BatchProducts {
    static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
    static final int LANES = SPECIES.length();

    /** Thirty-two, and not sixteen. */
    static final boolean MANY_REGISTERS = LANES >= 8;

    private static final int LOW = 4;

    /** The rows and the columns of a whole block. */
    static final int HEIGHT = MANY_REGISTERS ? 2 * LOW : LOW;

    static final int WIDTH = 3 * LANES;

    private BatchProducts() {}

    static int paddedHeight(int rows) {
        return Math.ceilDiv(rows, HEIGHT) * HEIGHT;
    }

    static int heightOfSums(int rows) {
        return rows % HEIGHT == 1 ? rows : Math.ceilDiv(rows, LOW) * LOW;
    }

    /**
     * {@code sums += factors %*% design}, over the design's first rows and places. The factors have a {@link #paddedHeight}.
     * The sums are in strips of {@link PathBatch#ROWS} places, and have the {@link #heightOfSums}.
     */
    static void add(double[] factors, int height, double[] design, int rows, int width, double[] sums) {
        for (int place = 0; place < width; place += WIDTH) {
            int top = PathBatch.indexOf(place);
            int first = indexOf(place, heightOfSums(height));
            for (int row = 0; row < height; row += HEIGHT) {
                int from = row * ROWS;
                if (height - row == 1) {
                    addOne(factors, from, rows, design, top, sums, first + from);
                } else if (MANY_REGISTERS && height - row <= LOW) {
                    addLow(factors, from, rows, design, top, sums, first + from);
                } else {
                    addTall(factors, from, rows, design, top, sums, first + from);
                }
            }
        }
    }

    /** Where a column begins in a matrix of that height which is kept in strips. */
    static int indexOf(int col, int height) {
        return col / ROWS * ROWS * height + col % ROWS;
    }

    /** One {@link #block} of {@code c += a %*% b}, for rows as long as a batch. */
    static void addWhole(double[] a, int from, int depth, double[] b, int top, double[] c, int at) {
        block(a, from, ROWS, depth, b, top, ROWS, c, at, ROWS, 3, MANY_REGISTERS, true);
    }

    /** Likewise for {@code c = a %*% b}. */
    static void setWhole(double[] a, int from, int depth, double[] b, int top, double[] c, int at) {
        block(a, from, ROWS, depth, b, top, ROWS, c, at, ROWS, 3, MANY_REGISTERS, false);
    }

    /** As {@link #addWhole}, where the rows of {@code b} and {@code c} have any length. */
    static void addStrided(double[] a, int from, int depth, double[] b, int top, double[] c, int at, int stride) {
        block(a, from, ROWS, depth, b, top, stride, c, at, stride, 3, MANY_REGISTERS, true);
    }

    /** The products of some rows of a design's strip with a matrix that is two vectors wide. */
    static void setTwoThirds(double[] design, int from, int depth, double[] b, int top, double[] c) {
        block(design, from, STRIP, depth, b, top, 2 * LANES, c, 0, 2 * LANES, 2, MANY_REGISTERS, false);
    }

    /** Likewise for three vectors. */
    static void setThreeThirds(double[] design, int from, int depth, double[] b, int top, double[] c) {
        block(design, from, STRIP, depth, b, top, WIDTH, c, 0, WIDTH, 3, MANY_REGISTERS, false);
    }

    private static void addTall(double[] a, int from, int depth, double[] b, int top, double[] c, int at) {
        block(a, from, ROWS, depth, b, top, STRIP, c, at, ROWS, 3, MANY_REGISTERS, true);
    }

    private static void addLow(double[] a, int from, int depth, double[] b, int top, double[] c, int at) {
        block(a, from, ROWS, depth, b, top, STRIP, c, at, ROWS, 3, false, true);
    }

    /**
     * Each product is summed from zero, in order. A site has this inlined, so that each caller's copy has only what it needs.
     * The rows of the three matrices lie {@code apart}, {@code down} and {@code stride} cells from each other.
     */
    private static void block(
            double[] a,
            int from,
            int apart,
            int depth,
            double[] b,
            int top,
            int down,
            double[] c,
            int at,
            int stride,
            int vectors,
            boolean tall,
            boolean adds) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s00 = zero, s01 = zero, s02 = zero;
        DoubleVector s10 = zero, s11 = zero, s12 = zero;
        DoubleVector s20 = zero, s21 = zero, s22 = zero;
        DoubleVector s30 = zero, s31 = zero, s32 = zero;
        DoubleVector s40 = zero, s41 = zero, s42 = zero;
        DoubleVector s50 = zero, s51 = zero, s52 = zero;
        DoubleVector s60 = zero, s61 = zero, s62 = zero;
        DoubleVector s70 = zero, s71 = zero, s72 = zero;
        for (int k = from, row = top; k < from + depth; k++, row += down) {
            DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, row);
            DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, row + LANES);
            DoubleVector b2 = vectors > 2 ? DoubleVector.fromArray(SPECIES, b, row + 2 * LANES) : b0;
            DoubleVector x = DoubleVector.broadcast(SPECIES, a[k]);
            s00 = x.fma(b0, s00);
            s01 = x.fma(b1, s01);
            s02 = vectors > 2 ? x.fma(b2, s02) : s02;
            keepOrder(vectors, k, -1 - depth);
            x = DoubleVector.broadcast(SPECIES, a[k + apart]);
            s10 = x.fma(b0, s10);
            s11 = x.fma(b1, s11);
            s12 = vectors > 2 ? x.fma(b2, s12) : s12;
            keepOrder(vectors, k, -2 - depth);
            x = DoubleVector.broadcast(SPECIES, a[k + 2 * apart]);
            s20 = x.fma(b0, s20);
            s21 = x.fma(b1, s21);
            s22 = vectors > 2 ? x.fma(b2, s22) : s22;
            keepOrder(vectors, k, -3 - depth);
            x = DoubleVector.broadcast(SPECIES, a[k + 3 * apart]);
            s30 = x.fma(b0, s30);
            s31 = x.fma(b1, s31);
            s32 = vectors > 2 ? x.fma(b2, s32) : s32;

            if (tall) {
                x = DoubleVector.broadcast(SPECIES, a[k + 4 * apart]);
                s40 = x.fma(b0, s40);
                s41 = x.fma(b1, s41);
                s42 = vectors > 2 ? x.fma(b2, s42) : s42;
                x = DoubleVector.broadcast(SPECIES, a[k + 5 * apart]);
                s50 = x.fma(b0, s50);
                s51 = x.fma(b1, s51);
                s52 = vectors > 2 ? x.fma(b2, s52) : s52;
                x = DoubleVector.broadcast(SPECIES, a[k + 6 * apart]);
                s60 = x.fma(b0, s60);
                s61 = x.fma(b1, s61);
                s62 = vectors > 2 ? x.fma(b2, s62) : s62;
                x = DoubleVector.broadcast(SPECIES, a[k + 7 * apart]);
                s70 = x.fma(b0, s70);
                s71 = x.fma(b1, s71);
                s72 = vectors > 2 ? x.fma(b2, s72) : s72;
            }
        }
        (adds ? s00.add(DoubleVector.fromArray(SPECIES, c, at)) : s00).intoArray(c, at);
        (adds ? s10.add(DoubleVector.fromArray(SPECIES, c, at + stride)) : s10).intoArray(c, at + stride);
        (adds ? s20.add(DoubleVector.fromArray(SPECIES, c, at + 2 * stride)) : s20).intoArray(c, at + 2 * stride);
        (adds ? s30.add(DoubleVector.fromArray(SPECIES, c, at + 3 * stride)) : s30).intoArray(c, at + 3 * stride);
        if (tall) {
            (adds ? s40.add(DoubleVector.fromArray(SPECIES, c, at + 4 * stride)) : s40).intoArray(c, at + 4 * stride);
            (adds ? s50.add(DoubleVector.fromArray(SPECIES, c, at + 5 * stride)) : s50).intoArray(c, at + 5 * stride);
            (adds ? s60.add(DoubleVector.fromArray(SPECIES, c, at + 6 * stride)) : s60).intoArray(c, at + 6 * stride);
            (adds ? s70.add(DoubleVector.fromArray(SPECIES, c, at + 7 * stride)) : s70).intoArray(c, at + 7 * stride);
        }
        (adds ? s01.add(DoubleVector.fromArray(SPECIES, c, at + LANES)) : s01).intoArray(c, at + LANES);
        (adds ? s11.add(DoubleVector.fromArray(SPECIES, c, at + stride + LANES)) : s11)
                .intoArray(c, at + stride + LANES);
        (adds ? s21.add(DoubleVector.fromArray(SPECIES, c, at + 2 * stride + LANES)) : s21)
                .intoArray(c, at + 2 * stride + LANES);
        (adds ? s31.add(DoubleVector.fromArray(SPECIES, c, at + 3 * stride + LANES)) : s31)
                .intoArray(c, at + 3 * stride + LANES);
        if (tall) {
            (adds ? s41.add(DoubleVector.fromArray(SPECIES, c, at + 4 * stride + LANES)) : s41)
                    .intoArray(c, at + 4 * stride + LANES);
            (adds ? s51.add(DoubleVector.fromArray(SPECIES, c, at + 5 * stride + LANES)) : s51)
                    .intoArray(c, at + 5 * stride + LANES);
            (adds ? s61.add(DoubleVector.fromArray(SPECIES, c, at + 6 * stride + LANES)) : s61)
                    .intoArray(c, at + 6 * stride + LANES);
            (adds ? s71.add(DoubleVector.fromArray(SPECIES, c, at + 7 * stride + LANES)) : s71)
                    .intoArray(c, at + 7 * stride + LANES);
        }
        if (vectors > 2) {
            (adds ? s02.add(DoubleVector.fromArray(SPECIES, c, at + 2 * LANES)) : s02).intoArray(c, at + 2 * LANES);
            (adds ? s12.add(DoubleVector.fromArray(SPECIES, c, at + stride + 2 * LANES)) : s12)
                    .intoArray(c, at + stride + 2 * LANES);
            (adds ? s22.add(DoubleVector.fromArray(SPECIES, c, at + 2 * stride + 2 * LANES)) : s22)
                    .intoArray(c, at + 2 * stride + 2 * LANES);
            (adds ? s32.add(DoubleVector.fromArray(SPECIES, c, at + 3 * stride + 2 * LANES)) : s32)
                    .intoArray(c, at + 3 * stride + 2 * LANES);
            if (tall) {
                (adds ? s42.add(DoubleVector.fromArray(SPECIES, c, at + 4 * stride + 2 * LANES)) : s42)
                        .intoArray(c, at + 4 * stride + 2 * LANES);
                (adds ? s52.add(DoubleVector.fromArray(SPECIES, c, at + 5 * stride + 2 * LANES)) : s52)
                        .intoArray(c, at + 5 * stride + 2 * LANES);
                (adds ? s62.add(DoubleVector.fromArray(SPECIES, c, at + 6 * stride + 2 * LANES)) : s62)
                        .intoArray(c, at + 6 * stride + 2 * LANES);
                (adds ? s72.add(DoubleVector.fromArray(SPECIES, c, at + 7 * stride + 2 * LANES)) : s72)
                        .intoArray(c, at + 7 * stride + 2 * LANES);
            }
        }
    }

    /**
     * A test that never holds. The compiler moves no load across it, and would otherwise load all four factors at once.
     * Twelve sums and three vectors leave AVX2 only one register for them ({@code journal/1645}). It would see through a constant.
     * The taller block of AVX-512 gains an eighth by it too.
     */
    private static void keepOrder(int vectors, int index, int negative) {
        if (vectors > 2 && index == negative) {
            throw new IndexOutOfBoundsException(index);
        }
    }

    private static void addOne(double[] a, int from, int depth, double[] b, int top, double[] c, int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s0 = zero, s1 = zero, s2 = zero;
        for (int k = from, row = top; k < from + depth; k++, row += STRIP) {
            DoubleVector x = DoubleVector.broadcast(SPECIES, a[k]);
            s0 = x.fma(DoubleVector.fromArray(SPECIES, b, row), s0);
            s1 = x.fma(DoubleVector.fromArray(SPECIES, b, row + LANES), s1);
            s2 = x.fma(DoubleVector.fromArray(SPECIES, b, row + 2 * LANES), s2);
        }
        s0.add(DoubleVector.fromArray(SPECIES, c, at)).intoArray(c, at);
        s1.add(DoubleVector.fromArray(SPECIES, c, at + LANES)).intoArray(c, at + LANES);
        s2.add(DoubleVector.fromArray(SPECIES, c, at + 2 * LANES)).intoArray(c, at + 2 * LANES);
    }
}
