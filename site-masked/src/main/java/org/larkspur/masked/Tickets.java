package org.larkspur.masked;

import java.util.List;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.joint.JoinedColumns;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * What a {@link TicketStream} leaves at a site: for each of so many passes, its share of both sites' columns times the masks that
 * the residuals will have. It is never written to disk, so no restart can bring a spent ticket back.
 *
 * @param name the same at the two sites and the dealer
 * @param checksums of the site's cells as they were streamed
 * @param own with a row for each of this site's columns and a column for each ticket, as {@code peers} is for the peer's
 */
record Tickets(
        String name,
        Scope scope,
        JoinedColumns columns,
        List<Long> checksums,
        TicketMasks masks,
        RingMatrix own,
        RingMatrix peers,
        TicketCounter counter) {
    /** The rows and the parties that they are good for. */
    record Scope(
            DataVersion version, SiteId peer, SiteId dealer, boolean calls, long firstRow, long rows, int peerCols) {
        static Scope of(Assignment assignment) {
            return new Scope(
                    assignment.purpose().version(),
                    assignment.peer(),
                    assignment.dealer().orElseThrow(),
                    assignment.calls(),
                    assignment.deal().getFirstRow(),
                    assignment.deal().getRows(),
                    assignment.deal().getPeerCols());
        }
    }

    /** With the columns' statistics, which take less than a row of shares. */
    long bytes() {
        return 2L * own.bytes() + peers.bytes();
    }
}
