package org.larkspur.masked;

import org.larkspur.protocol.masked.PassShape;
import org.larkspur.protocol.masked.TicketMasks;

/** Lets each ticket of a stream be spent once. Two passes with one ticket would put the same masks on different scores. */
final class TicketCounter {
    private int next;

    /** Spends those of a pass, and all before them. Returns false if one has been spent, or does not exist. */
    synchronized boolean spend(PassShape pass) {
        int ticket = pass.step().getTicket();
        if (ticket < next || ticket > TicketMasks.TICKETS - pass.columns()) {
            return false;
        }
        next = ticket + pass.columns();
        return true;
    }
}
