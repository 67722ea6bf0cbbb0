package org.larkspur.protocol.masked;

import java.util.List;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.LogitHessian;
import org.larkspur.algebra.fragment.ScoreWaves;
import org.larkspur.protocol.Wire;

/**
 * What one pass of a joined sum works out: a gradient, the waves of its score, or some columns of its Hessian. The two sites and the
 * dealer read it from the same message.
 */
public record PassShape(Wire.Joined step, MaskedProductShape sides) {
    /** Half a megabyte each way. */
    private static final int ROWS_OF_A_BLOCK = 4096;

    public enum Side {
        LENDER,
        PARTNER;

        public static Side of(boolean lends) {
            return lends ? LENDER : PARTNER;
        }
    }

    /** @throws IllegalArgumentException if no site computes such a pass */
    public PassShape {
        int lenders = sides.callerCols() - 1;
        int first = step.getFirstColumn();
        int count = step.getHessianColumns();
        boolean hasWaves = ScoreWaves.HARMONICS.contains(step.getHarmonics()) && count == 0 && !step.getWeighted();
        if (!(step.getHarmonics() == 0 || hasWaves)
                || count < 0
                || count > LogitHessian.MOST_COLUMNS
                || first < 0
                || first > (first < lenders ? lenders : lenders + sides.hostCols() - 1) - count) {
            throw new IllegalArgumentException("no such pass");
        }
    }

    /** 0 unless it gives waves. */
    public int harmonics() {
        return step.getHarmonics();
    }

    public boolean givesHessian() {
        return step.getHessianColumns() > 0;
    }

    /** The columns of the result, each of which spends a ticket. */
    public int columns() {
        return Math.max(1, step.getHessianColumns());
    }

    /** Where the Hessian's columns begin among that site's own, or -1 if they are not its own. */
    public int firstColumnAt(Side side) {
        int lenders = sides.callerCols() - 1;
        int first = step.getFirstColumn();
        if (!givesHessian() || side != Side.of(first < lenders)) {
            return -1;
        }
        return side == Side.LENDER ? first : first - lenders;
    }

    /** Those whose factors the curve is multiplied by, in turn. */
    public List<Side> weighers() {
        return Stream.of(Side.values())
                .filter(side -> firstColumnAt(side) >= 0 || (side == Side.LENDER && step.getWeighted()))
                .toList();
    }

    public long rows() {
        return sides.rows();
    }

    /** A block of a wider pass has fewer rows, and so about as many bytes. */
    public int blockRows() {
        return 2 * ROWS_OF_A_BLOCK / (1 + columns());
    }

    public int blockRowsFrom(long first) {
        return (int) Math.min(blockRows(), rows() - first);
    }
}
