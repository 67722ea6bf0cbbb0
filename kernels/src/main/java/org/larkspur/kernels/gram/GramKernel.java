package org.larkspur.kernels.gram;

import static org.larkspur.kernels.gram.GramShape.BLOCK_CELLS;
import static org.larkspur.kernels.gram.GramShape.BLOCK_HEIGHT;
import static org.larkspur.kernels.gram.GramShape.BLOCK_WIDTH;
import static org.larkspur.kernels.gram.Panel.LANES;
import static org.larkspur.kernels.gram.Panel.SPECIES;
import static org.larkspur.kernels.gram.Panel.STRIP_LENGTH;

import jdk.incubator.vector.DoubleVector;

/** {@code sums += t(left) %*% right}, for two panels of the same rows. */
final class GramKernel {
    // Offsets that the compiler knows share one address register and one range check.
    private static final int SECOND = Panel.start(1);
    private static final int THIRD = Panel.start(2);
    private static final int FOURTH = Panel.start(3);

    private GramKernel() {}

    static void add(GramShape shape, Panel left, Panel right, double[] sums) {
        Panel narrow = shape.turned() ? right : left;
        Panel wide = shape.turned() ? left : right;
        int at = 0;
        for (int across = 0; across < shape.wide(); across += BLOCK_WIDTH) {
            int height = shape.heightAt(across);
            for (int down = 0; down < height; down += BLOCK_HEIGHT) {
                addBlock(
                        narrow.cells,
                        Panel.start(down),
                        wide.cells,
                        Panel.start(across),
                        left.rows() * LANES,
                        sums,
                        at);
                at += BLOCK_CELLS;
            }
        }
    }

    /** The scalar twin. It adds in the same order, so the two agree to the last bit. */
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

    /** Twelve sums, three operands and a broadcast: the sixteen registers of AVX2, and enough to keep AVX-512 busy. */
    private static void addBlock(double[] a, int down, double[] b, int across, int length, double[] sums, int at) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector s00 = zero, s01 = zero, s02 = zero, s10 = zero, s11 = zero, s12 = zero;
        DoubleVector s20 = zero, s21 = zero, s22 = zero, s30 = zero, s31 = zero, s32 = zero;
        for (int k = 0; k < length; k += LANES) {
            DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, across + k);
            DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, across + k + STRIP_LENGTH);
            DoubleVector b2 = DoubleVector.fromArray(SPECIES, b, across + k + 2 * STRIP_LENGTH);
            DoubleVector a0 = DoubleVector.broadcast(SPECIES, a[down + k]);
            s00 = a0.fma(b0, s00);
            s01 = a0.fma(b1, s01);
            s02 = a0.fma(b2, s02);
            DoubleVector a1 = DoubleVector.broadcast(SPECIES, a[down + k + SECOND]);
            s10 = a1.fma(b0, s10);
            s11 = a1.fma(b1, s11);
            s12 = a1.fma(b2, s12);
            DoubleVector a2 = DoubleVector.broadcast(SPECIES, a[down + k + THIRD]);
            s20 = a2.fma(b0, s20);
            s21 = a2.fma(b1, s21);
            s22 = a2.fma(b2, s22);
            DoubleVector a3 = DoubleVector.broadcast(SPECIES, a[down + k + FOURTH]);
            s30 = a3.fma(b0, s30);
            s31 = a3.fma(b1, s31);
            s32 = a3.fma(b2, s32);
        }
        // Written out, because a vector passed to a call that is not inlined is boxed in every turn of the loop above.
        s00.add(DoubleVector.fromArray(SPECIES, sums, at)).intoArray(sums, at);
        s01.add(DoubleVector.fromArray(SPECIES, sums, at + LANES)).intoArray(sums, at + LANES);
        s02.add(DoubleVector.fromArray(SPECIES, sums, at + 2 * LANES)).intoArray(sums, at + 2 * LANES);
        s10.add(DoubleVector.fromArray(SPECIES, sums, at + 3 * LANES)).intoArray(sums, at + 3 * LANES);
        s11.add(DoubleVector.fromArray(SPECIES, sums, at + 4 * LANES)).intoArray(sums, at + 4 * LANES);
        s12.add(DoubleVector.fromArray(SPECIES, sums, at + 5 * LANES)).intoArray(sums, at + 5 * LANES);
        s20.add(DoubleVector.fromArray(SPECIES, sums, at + 6 * LANES)).intoArray(sums, at + 6 * LANES);
        s21.add(DoubleVector.fromArray(SPECIES, sums, at + 7 * LANES)).intoArray(sums, at + 7 * LANES);
        s22.add(DoubleVector.fromArray(SPECIES, sums, at + 8 * LANES)).intoArray(sums, at + 8 * LANES);
        s30.add(DoubleVector.fromArray(SPECIES, sums, at + 9 * LANES)).intoArray(sums, at + 9 * LANES);
        s31.add(DoubleVector.fromArray(SPECIES, sums, at + 10 * LANES)).intoArray(sums, at + 10 * LANES);
        s32.add(DoubleVector.fromArray(SPECIES, sums, at + 11 * LANES)).intoArray(sums, at + 11 * LANES);
    }
}
