package org.larkspur.masked;

import org.larkspur.protocol.masked.TicketMasks;

/** Lets each ticket of a stream be spent once. Two passes with one ticket would put the same masks on different scores. */
final class TicketCounter {
    private int next;

    /** Spends all before it too. Returns false if it has been spent, or does not exist. */
    synchronized boolean spend(int ticket) {
        if (ticket < next || ticket >= TicketMasks.TICKETS) {
            return false;
        }
        next = ticket + 1;
        return true;
    }
}
