package org.larkspur.kernels.gram;

import static org.larkspur.kernels.gram.GramShape.BLOCK_CELLS;
import static org.larkspur.kernels.gram.GramShape.BLOCK_HEIGHT;
import static org.larkspur.kernels.gram.GramShape.BLOCK_WIDTH;
import static org.larkspur.kernels.gram.Panel.LANES;
import static org.larkspur.kernels.gram.Panel.SPECIES;
import static org.larkspur.kernels.gram.Panel.STRIP_WIDTH;
import static org.larkspur.kernels.gram.Panel.VECTORS;

import jdk.incubator.vector.DoubleVector;

/** {@code sums += t(left) %*% right}, for two panels of the same rows. */
final class GramKernel {
    private GramKernel() {}

    static void add(GramShape shape, Panel left, Panel right, double[] sums) {
        for (int across = 0, at = 0; across < shape.wide(); at += shape.lengthAt(across), across += BLOCK_WIDTH) {
            addStrip(shape, left, right, across, sums, at);
        }
    }

    /** Adds the blocks of the wide side's columns from {@code across} on, to the sums from {@code start} on. */
    static void addStrip(GramShape shape, Panel left, Panel right, int across, double[] sums, int start) {
        Panel narrow = shape.turned() ? right : left;
        Panel wide = shape.turned() ? left : right;
        int height = shape.heightAt(across);
        for (int down = 0, at = start; down < height; down += BLOCK_HEIGHT, at += BLOCK_CELLS) {
            addBlock(
                    narrow.cells,
                    Panel.start(down),
                    wide.cells,
                    Panel.start(across),
                    left.rows() * STRIP_WIDTH,
                    sums,
                    at);
        }
    }

    /** The scalar counterpart. It adds in the same order, so the two agree to the last bit. */
    static void addPlainly(GramShape shape, Panel left, Panel right, double[] sums) {
        Panel narrow = shape.turned() ? right : left;
        Panel wide = shape.turned() ? left : right;
        int at = 0;
        for (int across = 0; across < shape.wide(); across += BLOCK_WIDTH) {
            int height = Math.ceilDiv(shape.heightAt(across), BLOCK_HEIGHT) * BLOCK_HEIGHT;
            for (int i = 0; i < height; i++) {
                for (int j = across; j < across + BLOCK_WIDTH; j++) {
                    double sum = 0;
                    for (int row = 0; row < left.rows(); row++) {
                        sum = Math.fma(narrow.get(row, i), wide.get(row, j), sum);
                    }
                    sums[at++] += sum;
                }
            }
        }
    }

    /** The third vector is there or not for the life of the process, so the compiler leaves no test of it. */
    private static void addBlock(double[] a, int down, double[] b, int across, int length, double[] sums, int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s00 = zero, s01 = zero, s02 = zero, s10 = zero, s11 = zero, s12 = zero;
        DoubleVector s20 = zero, s21 = zero, s22 = zero, s30 = zero, s31 = zero, s32 = zero;
        for (int k = 0; k < length; k += STRIP_WIDTH) {
            DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, across + k);
            DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, across + k + LANES);
            DoubleVector a0 = DoubleVector.broadcast(SPECIES, a[down + k]);
            s00 = a0.fma(b0, s00);
            s01 = a0.fma(b1, s01);
            DoubleVector a1 = DoubleVector.broadcast(SPECIES, a[down + k + 1]);
            s10 = a1.fma(b0, s10);
            s11 = a1.fma(b1, s11);
            DoubleVector a2 = DoubleVector.broadcast(SPECIES, a[down + k + 2]);
            s20 = a2.fma(b0, s20);
            s21 = a2.fma(b1, s21);
            DoubleVector a3 = DoubleVector.broadcast(SPECIES, a[down + k + 3]);
            s30 = a3.fma(b0, s30);
            s31 = a3.fma(b1, s31);
            if (VECTORS == 3) {
                DoubleVector b2 = DoubleVector.fromArray(SPECIES, b, across + k + 2 * LANES);
                s02 = a0.fma(b2, s02);
                s12 = a1.fma(b2, s12);
                s22 = a2.fma(b2, s22);
                s32 = a3.fma(b2, s32);
            }
        }
        // Written out, because a vector passed to a call that is not inlined is boxed in every turn of the loop above.
        int at1 = at + BLOCK_WIDTH;
        int at2 = at1 + BLOCK_WIDTH;
        int at3 = at2 + BLOCK_WIDTH;
        s00.add(DoubleVector.fromArray(SPECIES, sums, at)).intoArray(sums, at);
        s01.add(DoubleVector.fromArray(SPECIES, sums, at + LANES)).intoArray(sums, at + LANES);
        s10.add(DoubleVector.fromArray(SPECIES, sums, at1)).intoArray(sums, at1);
        s11.add(DoubleVector.fromArray(SPECIES, sums, at1 + LANES)).intoArray(sums, at1 + LANES);
        s20.add(DoubleVector.fromArray(SPECIES, sums, at2)).intoArray(sums, at2);
        s21.add(DoubleVector.fromArray(SPECIES, sums, at2 + LANES)).intoArray(sums, at2 + LANES);
        s30.add(DoubleVector.fromArray(SPECIES, sums, at3)).intoArray(sums, at3);
        s31.add(DoubleVector.fromArray(SPECIES, sums, at3 + LANES)).intoArray(sums, at3 + LANES);
        if (VECTORS == 3) {
            s02.add(DoubleVector.fromArray(SPECIES, sums, at + 2 * LANES)).intoArray(sums, at + 2 * LANES);
            s12.add(DoubleVector.fromArray(SPECIES, sums, at1 + 2 * LANES)).intoArray(sums, at1 + 2 * LANES);
            s22.add(DoubleVector.fromArray(SPECIES, sums, at2 + 2 * LANES)).intoArray(sums, at2 + 2 * LANES);
            s32.add(DoubleVector.fromArray(SPECIES, sums, at3 + 2 * LANES)).intoArray(sums, at3 + 2 * LANES);
        }
    }
}
