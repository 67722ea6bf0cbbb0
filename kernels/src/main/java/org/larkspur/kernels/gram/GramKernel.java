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
    /**
     * The rows that are added plainly. Equal terms are all rounded the same way, so a whole panel of them would be off by dozens of
     * last places, and runs of this length by about two ({@code journal/9000}).
     */
    static final int RUN = 16;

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
                    for (int top = 0; top < left.rows(); top += RUN) {
                        double run = 0;
                        for (int row = top; row < Math.min(left.rows(), top + RUN); row++) {
                            run = Math.fma(narrow.get(row, i), wide.get(row, j), run);
                        }
                        sum += run;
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
        for (int top = 0; top < length; top += RUN * STRIP_WIDTH) {
            int end = Math.min(length, top + RUN * STRIP_WIDTH);
            DoubleVector r00 = zero, r01 = zero, r02 = zero, r10 = zero, r11 = zero, r12 = zero;
            DoubleVector r20 = zero, r21 = zero, r22 = zero, r30 = zero, r31 = zero, r32 = zero;
            for (int k = top; k < end; k += STRIP_WIDTH) {
                DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, across + k);
                DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, across + k + LANES);
                DoubleVector a0 = DoubleVector.broadcast(SPECIES, a[down + k]);
                r00 = a0.fma(b0, r00);
                r01 = a0.fma(b1, r01);
                DoubleVector a1 = DoubleVector.broadcast(SPECIES, a[down + k + 1]);
                r10 = a1.fma(b0, r10);
                r11 = a1.fma(b1, r11);
                DoubleVector a2 = DoubleVector.broadcast(SPECIES, a[down + k + 2]);
                r20 = a2.fma(b0, r20);
                r21 = a2.fma(b1, r21);
                DoubleVector a3 = DoubleVector.broadcast(SPECIES, a[down + k + 3]);
                r30 = a3.fma(b0, r30);
                r31 = a3.fma(b1, r31);
                if (VECTORS == 3) {
                    DoubleVector b2 = DoubleVector.fromArray(SPECIES, b, across + k + 2 * LANES);
                    r02 = a0.fma(b2, r02);
                    r12 = a1.fma(b2, r12);
                    r22 = a2.fma(b2, r22);
                    r32 = a3.fma(b2, r32);
                }
            }
            s00 = s00.add(r00);
            s01 = s01.add(r01);
            s10 = s10.add(r10);
            s11 = s11.add(r11);
            s20 = s20.add(r20);
            s21 = s21.add(r21);
            s30 = s30.add(r30);
            s31 = s31.add(r31);
            if (VECTORS == 3) {
                s02 = s02.add(r02);
                s12 = s12.add(r12);
                s22 = s22.add(r22);
                s32 = s32.add(r32);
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
