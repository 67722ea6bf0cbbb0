package org.larkspur.masked;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.RingProduct;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.PassShape;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * Each site gives the other its shares of the residuals r, less the ticket's masks q, and adds up t(T) (r - q) for its table T. For a
 * Hessian, r has the weighted slopes for one column after another.
 */
final class GradientEnding implements SigmoidPipeline.Ending {
    private final TicketMasks.Pass masks;
    private final Consumer<RingMatrix> table;
    private final CpuThrottle throttle;
    private final int mostRows;
    private final RingMatrix cells;
    private final List<RingMatrix> products;

    /** @param table fills a block with the next rows of T */
    GradientEnding(PassShape pass, TicketMasks.Pass masks, Consumer<RingMatrix> table, int cols, CpuThrottle throttle) {
        this.masks = masks;
        this.table = table;
        this.throttle = throttle;
        this.mostRows = Math.min(pass.blockRows(), MaskedProductShape.BLOCK_CELLS / cols);
        this.cells = new RingMatrix(mostRows, cols);
        this.products = Stream.generate(() -> new RingMatrix(cols, 1))
                .limit(pass.columns())
                .toList();
    }

    @Override
    public int cols() {
        return 1;
    }

    @Override
    public SigmoidPipeline.Halves split(RingMatrix curves, long[] labels) {
        RingMatrix residuals = new RingMatrix(curves.rows(), 1);
        for (int row = 0; row < labels.length; row++) {
            residuals.set(row, 0, -labels[row]);
        }
        residuals.add(curves);
        RingMatrix message = masks.residuals(labels.length);
        message.negate();
        message.add(residuals);
        return new SigmoidPipeline.Halves(residuals, message);
    }

    @Override
    public void add(RingMatrix residuals) throws InterruptedException {
        int rows = residuals.rows() / products.size();
        for (int first = 0; first < rows; first += mostRows) {
            int from = first;
            cells.reshape(Math.min(mostRows, rows - first));
            throttle.work(() -> {
                table.accept(cells);
                for (int col = 0; col < products.size(); col++) {
                    RingProduct.addCross(cells, residuals.part(col * rows + from, cells.rows(), 0), products.get(col));
                }
            });
        }
    }

    RingMatrix product(int col) {
        return products.get(col);
    }
}
