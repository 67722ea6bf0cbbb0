package org.larkspur.masked;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedRescaling;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.kernels.ring.SharedWaves;
import org.larkspur.kernels.ring.SharedWeighing;
import org.larkspur.kernels.ring.SigmoidSupplies;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.PassShape;
import org.larkspur.protocol.masked.TicketMasks;

/** The dealer's end of what it sends the lender for one pass, in the order in which the {@link SigmoidPipeline} uses it. */
record PassSupplier(TicketMasks.Pass lenders, TicketMasks.Pass partners, MaskedOutbox outbox, CpuThrottle throttle) {
    /** For a block's sigmoids, and then for each weighing of them. */
    static int bytes(PassShape pass, int rows, Reach reach) {
        return SigmoidSupplies.bytes(rows, reach)
                + pass.weighers().size() * SharedRescaling.bytes(rows * pass.columns());
    }

    void supply(PassShape pass, Reach reach) throws IOException, InterruptedException {
        long behind = (long) SigmoidPipeline.BLOCKS_TO_THE_ENDING * pass.blockRows();
        for (long first = 0; first < pass.rows() + behind; first += pass.blockRows()) {
            if (first < pass.rows()) {
                supplySigmoids(pass, pass.blockRowsFrom(first), reach);
            }
            if (pass.harmonics() > 0 && first >= behind) {
                supplyWaves(pass.blockRowsFrom(first - behind), pass.harmonics());
            }
        }
    }

    private void supplySigmoids(PassShape pass, int rows, Reach reach) throws IOException, InterruptedException {
        ByteBuffer supplies = ByteBuffer.allocate(bytes(pass, rows, reach));
        int cells = rows * pass.columns();
        throttle.work(() -> {
            supplies.put(SigmoidSupplies.complete(
                    partners.supplies(rows, reach), lenders.sigmoid(rows), partners.sigmoid(rows), reach));
            for (PassShape.Side owner : pass.weighers()) {
                TicketMasks.Weighing drawn = partners.weighing(owner);
                SharedWeighing.complete(
                        drawn.supplies(cells), lenders.weighing(owner).both(cells), drawn.both(cells), supplies);
            }
        });
        outbox.post(
                "supplies",
                rows * (SharedSigmoid.POINTS + 3L)
                        + 2L * cells * pass.weighers().size(),
                supplies.array());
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
