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
    private static final int USUAL_BLOCK_ROWS = 4096;

    private static final int LEAST_BLOCK_ROWS = 1024;
    private static final int MOST_BLOCK_ROWS = 10_240;

    /** Of one block of every lender. With three such under way, a link of 1 Gbps is full up to a round trip of about 200 ms. */
    private static final int BLOCK_ROWS_AT_THE_PARTNER = 32_768;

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
                || step.getBlockRows() > MOST_BLOCK_ROWS
                || (step.getBlockRows() != 0 && step.getBlockRows() < LEAST_BLOCK_ROWS)
                || first < 0
                || first > (first < lenders ? lenders : lenders + sides.hostCols() - 1) - count) {
            throw new IllegalArgumentException("no such pass");
        }
    }

    /** Each lender gets the share of the partner's link and memory that its rows need, so that all end a pass together. */
    public static int blockRowsFor(long rows, long rowsOfAllLenders) {
        return Math.clamp(
                BLOCK_ROWS_AT_THE_PARTNER * rows / Math.max(1, rowsOfAllLenders), LEAST_BLOCK_ROWS, MOST_BLOCK_ROWS);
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
        int plain = step.getBlockRows() == 0 ? USUAL_BLOCK_ROWS : step.getBlockRows();
        return (int) Math.clamp(
                rows(), 1, 3 * plain / (2 + columns() * Math.max(1, weighers().size())));
    }

    public int blockRowsFrom(long first) {
        return (int) Math.min(blockRows(), rows() - first);
    }
}
