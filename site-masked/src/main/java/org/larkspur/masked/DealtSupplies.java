package org.larkspur.masked;

import java.io.IOException;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.SigmoidSupplies;
import org.larkspur.protocol.PeerWire;

/** The lender's end of what the dealer sends for one pass. */
final class DealtSupplies {
    private final PeerSession dealer;
    private final Meeting meeting;
    private long rowsToCome;

    DealtSupplies(PeerSession dealer, Meeting meeting, long rows) throws IOException {
        dealer.hear(PeerWire.Acceptance.getDefaultInstance());
        this.dealer = dealer;
        this.meeting = meeting;
        this.rowsToCome = rows;
    }

    /** Hangs up after the last block, since the rest of the pass may take longer than the dealer would wait. */
    SigmoidSupplies next(int rows, Reach reach) throws IOException, InterruptedException {
        byte[] bytes = new byte[SigmoidSupplies.bytes(rows, reach)];
        dealer.hear(bytes, bytes.length);
        rowsToCome -= rows;
        if (rowsToCome == 0) {
            dealer.finish();
            meeting.dismissDealer();
        }
        return SigmoidSupplies.of(bytes, rows, reach);
    }
}
