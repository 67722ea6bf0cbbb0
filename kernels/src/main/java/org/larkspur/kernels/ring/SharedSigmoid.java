package org.larkspur.kernels.ring;

import java.util.stream.DoubleStream;

/**
 * One site's part in the sigmoid of a + b, for a block of rows of which the lender has a and the partner b. The two swap three
 * messages, each uniform by itself, and end with additive shares of the result.
 *
 * <ol>
 *   <li>They open the score plus a mask.
 *   <li>Each adds up the polynomials that its string selects, counting back from the opened cell. The two sums differ by the
 *       polynomial of the score's own cell. They open that difference at nine points, under masks.
 *   <li>Each weighs the nine with its shares of the dealer's weights. They open the sum under a mask, to drop its last bits.
 * </ol>
 *
 * The result errs by under 1e-11, with a sign that follows the masks. At Gauss's points the mean of that error vanishes.
 */
public final class SharedSigmoid {
    /** The fraction bits of a score, and of the result. */
    public static final int BITS = 44;

    public static final int POINTS = 9;

    /** The root mean square of a row's error is below this, whatever its score. */
    public static final double TYPICAL_ERROR = 1e-12;

    /** The bytes of a cell of the first message, and of the other two. */
    public static final int SCORE_BYTES = 8;

    public static final int SUM_BYTES = 11;

    /** Those of Gauss and Legendre, from 0 to 1. */
    static final double[] NODES = DoubleStream.of(
                    -0.9681602395076261,
                    -0.8360311073266358,
                    -0.6133714327005904,
                    -0.3242534234038089,
                    0,
                    0.3242534234038089,
                    0.6133714327005904,
                    0.8360311073266358,
                    0.9681602395076261)
            .map(node -> (node + 1) / 2)
            .toArray();

    static final int CELL_BITS = BITS - 1;
    static final int WEIGHT_BITS = 42;
    private static final int VALUE_BITS = BITS + SharedRescaling.DROPPED_BITS - WEIGHT_BITS;

    private final boolean lends;
    private final Reach reach;
    private final boolean slopes;

    /** This site's last message, which the peer's is added to. Each is worked out in the place of its mask. */
    private RingMatrix sent;

    // Each of the supplies is held only until it is used, since many blocks are under way at once.
    private RingMatrix weights;
    private SharedRescaling rescaling;

    /** @param slopes whether the result is the sigmoid's slope, p (1 - p) */
    public SharedSigmoid(boolean lends, Reach reach, boolean slopes) {
        this.slopes = slopes;
        this.lends = lends;
        this.reach = reach;
    }

    /**
     * The first message.
     *
     * @throws ArithmeticException if a score is not a number, or a partner's is beyond the reach
     */
    public RingMatrix maskedScores(double[] scores, RingMatrix masks) {
        double limit = lends ? reach.lendersLimit() : reach.partnersLimit();
        sent = masks;
        for (int row = 0; row < sent.rows(); row++) {
            double score = lends ? Math.clamp(scores[row], -limit, limit) : scores[row];
            if (!(Math.abs(score) <= limit)) {
                throw new ArithmeticException("a score is out of reach");
            }
            sent.low[row] += Math.round(score * (1L << BITS));
        }
        return sent;
    }

    /** The second message, from the peer's first. */
    public RingMatrix maskedValues(RingMatrix peersScores, SigmoidSupplies dealt, RingMatrix masks) {
        weights = dealt.weights;
        rescaling = dealt.rescaling;
        RingMatrix values = masks;
        int rows = values.rows();
        double[] polynomial = new double[SigmoidCells.TERMS];
        double[] sums = new double[POINTS];
        for (int row = 0; row < rows; row++) {
            long opened = sent.low[row] + peersScores.low[row];
            int cell = (int) (opened >>> CELL_BITS) & (reach.cells() - 1);
            long ones = SigmoidCells.select(dealt.strings, row * reach.words(), reach.words(), cell, polynomial);
            if (slopes) {
                SigmoidCells.differentiate(polynomial);
                ones = 0;
            }
            evaluate(polynomial, placeOf(opened), sums);
            for (int point = 0; point < POINTS; point++) {
                long value = Math.round(sums[point] * (1L << VALUE_BITS)) + (ones << VALUE_BITS);
                long signed = lends ? value : -value;
                values.add(point * rows + row, signed, signed >> (Long.SIZE - 1));
            }
        }
        sent = values;
        return sent;
    }

    /** The third message, from the peer's second, which it overwrites. */
    public RingMatrix maskedSums(RingMatrix peersValues, RingMatrix masks) {
        peersValues.add(sent);
        sent = masks;
        sent.add(peersValues.rowProducts(weights));
        weights = null;
        if (lends) {
            SharedRescaling.lift(sent);
        }
        return sent;
    }

    /** This site's shares modulo 2^128, from the peer's third message, which it overwrites. */
    public RingMatrix shares(RingMatrix peersSums) {
        peersSums.add(sent);
        return rescaling.shares(peersSums, lends);
    }

    /** Where in its cell a masked score lies, from 0 to 1. */
    static double placeOf(long masked) {
        return (double) (masked & ((1L << CELL_BITS) - 1)) / (1L << CELL_BITS);
    }

    private static void evaluate(double[] polynomial, double place, double[] sums) {
        for (int term = polynomial.length - 1; term >= 0; term--) {
            for (int point = 0; point < POINTS; point++) {
                double higher = term == polynomial.length - 1 ? 0 : sums[point];
                sums[point] = higher * (place - NODES[point]) + polynomial[term];
            }
        }
    }
}
