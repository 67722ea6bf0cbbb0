package org.larkspur.masked;

import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.RingProduct;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * A table times the residuals' masks of every ticket, a block at a time. The dealer's table is a site's masked columns, and the
 * peer's is their masks. For one thread.
 */
final class TicketTerm {
    private final long rows;
    private final TicketMasks masks;
    private final TicketMasks.Ahead ahead;
    private final RingMatrix block;
    private final RingMatrix tickets;
    private final RingMatrix sum;
    private long rowsDone;

    /** @param masks those of the site that does not own the table */
    TicketTerm(long rows, int cols, TicketMasks masks) {
        this.rows = rows;
        this.masks = masks;
        this.ahead = masks.ahead();
        this.block = new RingMatrix(TicketMasks.streamRows(rows, cols, 0), cols);
        this.tickets = new RingMatrix(block.rows(), TicketMasks.TICKETS);
        this.sum = new RingMatrix(cols, TicketMasks.TICKETS);
    }

    long rowsDone() {
        return rowsDone;
    }

    /** A buffer for the caller to fill before {@link #addBlock}. */
    RingMatrix nextBlock() {
        block.reshape(TicketMasks.streamRows(rows, block.cols(), rowsDone));
        return block;
    }

    void addBlock() {
        tickets.reshape(block.rows());
        ahead.fill(tickets);
        RingProduct.addCross(block, tickets, sum);
        rowsDone += block.rows();
    }

    /** After the last block. The dealer and the peer add the same pad, so it drops out of their difference. */
    RingMatrix padded() {
        RingMatrix padded = masks.padOfTerm(block.cols());
        padded.add(sum);
        return padded;
    }
}
