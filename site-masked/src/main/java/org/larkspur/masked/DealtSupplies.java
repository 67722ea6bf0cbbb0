package org.larkspur.masked;

import java.io.IOException;
import java.util.function.Consumer;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedWaves;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.PassShape;

/** The lender's end of what the dealer sends for one pass. */
final class DealtSupplies {
    private final PeerSession dealer;
    private final Meeting meeting;
    private final Consumer<Wire.Anchor> logHead;
    private long rowsToCome;

    /** @param rows counted once for their sigmoids, and again if they have waves */
    DealtSupplies(PeerSession dealer, Meeting meeting, long rows, Consumer<Wire.Anchor> logHead) throws IOException {
        dealer.hear(PeerWire.Acceptance.getDefaultInstance());
        this.dealer = dealer;
        this.meeting = meeting;
        this.logHead = logHead;
        this.rowsToCome = rows;
    }

    /** As {@link PassSupplier#bytes} lays them out. */
    byte[] next(PassShape pass, int rows, Reach reach) throws IOException, InterruptedException {
        return hear(rows, PassSupplier.bytes(pass, rows, reach));
    }

    RingMatrix nextWaves(int rows, int harmonics) throws IOException, InterruptedException {
        RingMatrix supplies = new RingMatrix(rows, SharedWaves.supplies(harmonics));
        supplies.read(hear(rows, supplies.bytes()));
        return supplies;
    }

    /** Hangs up after the last block, since the rest of the pass may take longer than the dealer would wait. */
    private byte[] hear(int rows, int length) throws IOException, InterruptedException {
        byte[] bytes = new byte[length];
        dealer.hear(bytes, length);
        rowsToCome -= rows;
        if (rowsToCome == 0) {
            logHead.accept(dealer.hear(Wire.Anchor.getDefaultInstance()));
            dealer.finish();
            meeting.dismissDealer();
        }
        return bytes;
    }
}
