package org.larkspur.kernels.ring;

import static org.larkspur.kernels.ring.SharedSigmoid.SUM_BYTES;

import java.nio.ByteBuffer;

/**
 * One site's means to drop the last bits of shared products. The sites open each product under a mask, modulo 2^88, and end with shares
 * modulo 2^128 that have {@link SharedSigmoid#BITS} fraction bits. The dropped bits round up as often as their fraction says.
 */
public final class SharedRescaling {
    static final int DROPPED_BITS = 41;

    private static final int UPPER_BITS = SUM_BYTES * Byte.SIZE - DROPPED_BITS;

    /** Adding 2 to a product keeps it above zero, where the mask's top bit tells whether it has wrapped. */
    private static final int LIFT_BITS = SharedSigmoid.BITS + DROPPED_BITS + 1;

    /** Shares of each mask without the bits that are dropped, and of its top bit. */
    private final RingMatrix upper;

    private final RingMatrix top;

    private SharedRescaling(int cells) {
        upper = new RingMatrix(cells, 1);
        top = new RingMatrix(cells, 1);
    }

    public static int bytes(int cells) {
        return cells * (RingMatrix.CELL_BYTES + SUM_BYTES);
    }

    /** From the next {@link #bytes} bytes. Any uniform ones are a partner's. */
    public static SharedRescaling read(ByteBuffer from, int cells) {
        SharedRescaling read = new SharedRescaling(cells);
        read.upper.read(from, RingMatrix.CELL_BYTES);
        read.top.read(from, SUM_BYTES);
        return read;
    }

    /** The dealer's work: writes the lender's, which complete these of the partner's. */
    void complete(RingMatrix masks, ByteBuffer to) {
        SharedRescaling lenders = new SharedRescaling(masks.rows());
        for (int row = 0; row < masks.rows(); row++) {
            lenders.upper.set(row, 0, upperOf(masks, row));
            lenders.top.set(row, 0, upperOf(masks, row) >>> (UPPER_BITS - 1));
        }
        lenders.upper.subtract(upper);
        lenders.top.subtract(top);
        lenders.upper.write(to, RingMatrix.CELL_BYTES);
        lenders.top.write(to, SUM_BYTES);
    }

    /** Only the lender lifts its masked shares, before it sends them. */
    static void lift(RingMatrix masked) {
        for (int row = 0; row < masked.rows(); row++) {
            masked.add(row, 0, 1L << (LIFT_BITS - Long.SIZE));
        }
    }

    RingMatrix shares(RingMatrix opened, boolean lends) {
        RingMatrix shares = new RingMatrix(opened.rows(), 1);
        for (int row = 0; row < shares.rows(); row++) {
            long kept = upperOf(opened, row);
            shares.set(row, 0, lends ? kept - (1L << (LIFT_BITS - DROPPED_BITS)) : 0);
            if (kept >>> (UPPER_BITS - 1) == 0) {
                long low = top.low[row];
                shares.add(row, low << UPPER_BITS, top.high[row] << UPPER_BITS | low >>> (Long.SIZE - UPPER_BITS));
            }
        }
        shares.subtract(upper);
        return shares;
    }

    /** A cell modulo 2^88, without the dropped bits. */
    private static long upperOf(RingMatrix column, int row) {
        return (column.high[row] << (Long.SIZE - DROPPED_BITS) | column.low[row] >>> DROPPED_BITS)
                & ((1L << UPPER_BITS) - 1);
    }
}
