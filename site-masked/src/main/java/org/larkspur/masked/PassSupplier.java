package org.larkspur.masked;

import java.io.IOException;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.kernels.ring.SharedWaves;
import org.larkspur.kernels.ring.SigmoidSupplies;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.TicketMasks;

/** The dealer's end of what it sends the lender for one pass, in the order in which the {@link SigmoidPipeline} uses it. */
record PassSupplier(TicketMasks.Pass lenders, TicketMasks.Pass partners, MaskedOutbox outbox, CpuThrottle throttle) {
    /** @param harmonics 0 for a gradient */
    void supply(long rows, Reach reach, int harmonics) throws IOException, InterruptedException {
        long behind = (long) SigmoidPipeline.BLOCKS_TO_THE_ENDING * TicketMasks.PASS_ROWS;
        for (long first = 0; first < rows + behind; first += TicketMasks.PASS_ROWS) {
            if (first < rows) {
                supplySigmoids(TicketMasks.passRows(rows, first), reach);
            }
            if (harmonics > 0 && first >= behind) {
                supplyWaves(TicketMasks.passRows(rows, first - behind), harmonics);
            }
        }
    }

    private void supplySigmoids(int rows, Reach reach) throws IOException, InterruptedException {
        byte[][] supplies = new byte[1][];
        throttle.work(() -> supplies[0] = SigmoidSupplies.complete(
                partners.supplies(rows, reach), lenders.sigmoid(rows), partners.sigmoid(rows), reach));
        outbox.post("supplies", rows * (SharedSigmoid.POINTS + 3L), supplies[0]);
    }

    private void supplyWaves(int rows, int harmonics) throws IOException, InterruptedException {
        RingMatrix masks = lenders.openings(rows);
        masks.add(partners.openings(rows));
        byte[][] supplies = new byte[1][];
        for (int first = 0; first < rows; first += TicketMasks.WAVE_ROWS) {
            RingMatrix some = masks.rowsFrom(first, Math.min(TicketMasks.WAVE_ROWS, rows - first));
            throttle.work(() -> {
                RingMatrix whole = SharedWaves.suppliesFor(some, harmonics);
                whole.subtract(partners.waves(some.rows(), harmonics));
                supplies[0] = whole.toBytes();
            });
            outbox.post("supplies", (long) some.rows() * SharedWaves.supplies(harmonics), supplies[0]);
        }
    }
}
