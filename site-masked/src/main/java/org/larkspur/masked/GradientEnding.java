package org.larkspur.masked;

import java.util.function.Consumer;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.RingProduct;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.TicketMasks;

/** Each site gives the other its shares of the residuals r, less the ticket's masks q, and adds up t(T) (r - q) for its table T. */
final class GradientEnding implements SigmoidPipeline.Ending {
    private final TicketMasks.Pass masks;
    private final Consumer<RingMatrix> table;
    private final CpuThrottle throttle;
    private final int mostRows;
    private final RingMatrix cells;
    private final RingMatrix product;

    /** @param table fills a block with the next rows of T */
    GradientEnding(TicketMasks.Pass masks, Consumer<RingMatrix> table, int cols, CpuThrottle throttle) {
        this.masks = masks;
        this.table = table;
        this.throttle = throttle;
        this.mostRows = Math.min(TicketMasks.PASS_ROWS, MaskedProductShape.BLOCK_CELLS / cols);
        this.cells = new RingMatrix(mostRows, cols);
        this.product = new RingMatrix(cols, 1);
    }

    @Override
    public int cols() {
        return 1;
    }

    @Override
    public SigmoidPipeline.Halves split(RingMatrix sigmoids, boolean[] events) {
        RingMatrix residuals = new RingMatrix(events.length, 1);
        for (int row = 0; row < events.length; row++) {
            residuals.set(row, 0, events[row] ? -(1L << SharedSigmoid.BITS) : 0);
        }
        residuals.add(sigmoids);
        RingMatrix message = masks.residuals(events.length);
        message.negate();
        message.add(residuals);
        return new SigmoidPipeline.Halves(residuals, message);
    }

    @Override
    public void add(RingMatrix residuals) throws InterruptedException {
        for (int first = 0; first < residuals.rows(); first += mostRows) {
            RingMatrix some = residuals.part(first, Math.min(mostRows, residuals.rows() - first), 0);
            cells.reshape(some.rows());
            throttle.work(() -> {
                table.accept(cells);
                RingProduct.addCross(cells, some, product);
            });
        }
    }

    RingMatrix product() {
        return product;
    }
}
