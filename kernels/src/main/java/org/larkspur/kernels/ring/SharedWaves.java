package org.larkspur.kernels.ring;

import java.math.BigInteger;

/**
 * One site's part in the sums of {@code exp(2 pi i k v)} over each class, where the two sites have shares of each row's
 * {@link SharedSigmoid}, u, and v is {@code u * (1 - 2 / harmonics)}.
 *
 * <p>They open u + r and y + b, for the label y and uniform masks r and b. The dealer knows the masks, and deals shares of the waves of r,
 * and of those again times {@code (-1)^b}. A wave of u is the opened one turned back by that of r, which is linear in the shares. So each
 * site gets its share of the sums over all rows, and of the sums with the sign {@code (-1)^y}. A class has half their sum or difference.
 */
public final class SharedWaves {
    /** The fraction bits of a wave, and of a sum. */
    private static final int WAVE_BITS = 42;

    public static final int SUM_BITS = 2 * WAVE_BITS + 1;

    /** The columns of what is opened: the sigmoid, and the label. */
    public static final int OPENED = 2;

    private static final int POSITION_SHIFT = 2 * WAVE_BITS - SharedSigmoid.BITS;

    private final int harmonics;

    /** The cosines, the sines and the sigmoid: over all rows, and then again with the label's sign. */
    private final RingMatrix sums;

    public SharedWaves(int harmonics) {
        this.harmonics = harmonics;
        this.sums = new RingMatrix(2 * cellsOfAClass(harmonics), 1);
    }

    public static int cellsOfAClass(int harmonics) {
        return 2 * harmonics + 1;
    }

    /** The columns of a row's supplies: its mask's cosines and sines, those with the sign, the sign, and the sign times the mask. */
    public static int supplies(int harmonics) {
        return 4 * harmonics + 2;
    }

    /** The dealer's work: the sum of the two sites' supplies, from the sum of their masks. */
    public static RingMatrix suppliesFor(RingMatrix masks, int harmonics) {
        int rows = masks.rows();
        RingMatrix supplies = new RingMatrix(rows, supplies(harmonics));
        long[] waves = new long[2 * harmonics];
        for (int row = 0; row < rows; row++) {
            long sign = signOf(masks, row);
            wavesOf(masks.low[row], waves);
            for (int col = 0; col < waves.length; col++) {
                supplies.set(row, col, waves[col]);
                supplies.set(row, waves.length + col, sign * waves[col]);
            }
            supplies.set(row, 2 * waves.length, sign << POSITION_SHIFT);
            supplies.addMultiple((2 * waves.length + 1) * rows + row, sign << POSITION_SHIFT, masks, row);
        }
        return supplies;
    }

    /** This site's message, from its shares of the sigmoids and the labels. It overwrites the masks. */
    public RingMatrix masked(RingMatrix sigmoids, boolean[] events, RingMatrix masks) {
        for (int row = 0; row < events.length; row++) {
            sums.addMultiple(2 * harmonics, 1L << POSITION_SHIFT, sigmoids, row);
            masks.add(row, sigmoids.low[row], sigmoids.high[row]);
            masks.add(events.length + row, events[row] ? 1 : 0, 0);
        }
        return masks;
    }

    /** @param opened the sum of the two sites' messages, for the rows of the supplies */
    public void add(RingMatrix opened, RingMatrix supplies) {
        int rows = supplies.rows();
        long[] waves = new long[2 * harmonics];
        RingMatrix signs = supplies.part(0, rows, 2 * waves.length);
        RingMatrix signed = opened.part(0, rows, 0).rowProducts(signs);
        signed.subtract(supplies.part(0, rows, 2 * waves.length + 1));
        for (int row = 0; row < rows; row++) {
            long sign = signOf(opened, row);
            wavesOf(opened.low[row], waves);
            addTurnedBack(0, 1, waves, supplies, row);
            addTurnedBack(cellsOfAClass(harmonics), sign, waves, supplies, waves.length * rows + row);
            sums.addMultiple(sums.rows() - 1, sign, signed, row);
        }
    }

    /**
     * This site's share of the class 0's cells and then the class 1's, with {@link #SUM_BITS}. The last of each is the sum of u.
     *
     * @param leftOut the rows that this site gave a sigmoid and a label of 0, so that the peer cannot tell that they are in no class
     */
    public RingMatrix share(long leftOut) {
        int cells = cellsOfAClass(harmonics);
        RingMatrix share = new RingMatrix(2 * cells, 1);
        BigInteger cosines = BigInteger.valueOf(leftOut).shiftLeft(SUM_BITS);
        for (int cell = 0; cell < cells; cell++) {
            BigInteger all = sums.get(cell, 0);
            BigInteger signed = sums.get(cells + cell, 0);
            share.set(cell, 0, all.add(signed).subtract(cell < harmonics ? cosines : BigInteger.ZERO));
            share.set(cells + cell, 0, all.subtract(signed));
        }
        return share;
    }

    private void addTurnedBack(int into, long sign, long[] waves, RingMatrix supplies, int first) {
        for (int k = 0; k < harmonics; k++) {
            long cos = sign * waves[k];
            long sin = sign * waves[harmonics + k];
            int maskCos = first + k * supplies.rows();
            int maskSin = maskCos + harmonics * supplies.rows();
            sums.addMultiple(into + k, cos, supplies, maskCos);
            sums.addMultiple(into + k, sin, supplies, maskSin);
            sums.addMultiple(into + harmonics + k, sin, supplies, maskCos);
            sums.addMultiple(into + harmonics + k, -cos, supplies, maskSin);
        }
    }

    private static long signOf(RingMatrix pairs, int row) {
        return 1 - 2 * (pairs.low[pairs.rows() + row] & 1);
    }

    /** The cosines and then the sines. A turn is 2^64, so the angle of a sum is the sum of the angles, however the sum wraps. */
    private static void wavesOf(long cell, long[] waves) {
        int harmonics = waves.length / 2;
        long turnsOfOne = (1L << (Long.SIZE - SharedSigmoid.BITS)) / harmonics * (harmonics - 2);
        double angle = 2 * Math.PI * Math.scalb((double) (cell * turnsOfOne), -Long.SIZE);
        double stepCos = StrictMath.cos(angle);
        double stepSin = StrictMath.sin(angle);
        double cos = 1L << WAVE_BITS;
        double sin = 0;
        for (int k = 0; k < harmonics; k++) {
            double next = cos * stepCos - sin * stepSin;
            sin = sin * stepCos + cos * stepSin;
            cos = next;
            waves[k] = Math.round(cos);
            waves[harmonics + k] = Math.round(sin);
        }
    }
}
