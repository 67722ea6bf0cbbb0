package org.larkspur.masked;

import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.larkspur.gate.joint.JoinedColumns;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.RingProduct;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.PassShape;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * Each site gives the other its shares of the residuals r, less the ticket's masks q, and adds up t(T) (r - q) for its table T. For a
 * Hessian, r has the weighted slopes for one column after another. On a wide table this is over half of the rows' arithmetic, so a
 * thread of its own reads and multiplies T.
 */
final class GradientEnding implements SigmoidPipeline.Ending, AutoCloseable {
    /** @param columns one for each of the result's
     * @param checksums of the cells that were multiplied */
    record Products(List<RingMatrix> columns, List<Long> checksums) {}

    private final BlockingQueue<RingMatrix> waiting = new ArrayBlockingQueue<>(1);
    private final CompletableFuture<Products> products = new CompletableFuture<>();
    private final PassShape pass;
    private final TicketMasks.Pass masks;
    private final CpuThrottle throttle;
    private final Thread multiplier;

    GradientEnding(
            PassShape pass,
            TicketMasks.Pass masks,
            Supplier<JoinedColumns.CellReader> table,
            int cols,
            CpuThrottle throttle) {
        this.pass = pass;
        this.masks = masks;
        this.throttle = throttle;
        this.multiplier = Thread.ofPlatform().name("masked-multiply").daemon().start(() -> {
            try {
                products.complete(multiply(table, cols));
            } catch (InterruptedException | RuntimeException | Error e) {
                products.completeExceptionally(e);
                waiting.clear();
            }
        });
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
        if (products.isCompletedExceptionally()) {
            throw failure();
        }
        waiting.put(residuals);
    }

    /** After the last block. */
    Products await() throws InterruptedException {
        try {
            return products.get();
        } catch (ExecutionException _) {
            throw failure();
        }
    }

    /** Returns once the table is no longer read, since its version may then be dropped. */
    @Override
    public void close() {
        multiplier.interrupt();
        products.exceptionally(_ -> null).join();
    }

    private RuntimeException failure() {
        return products.exceptionNow() instanceof RuntimeException own
                ? own
                : new IllegalStateException(products.exceptionNow());
    }

    private Products multiply(Supplier<JoinedColumns.CellReader> table, int cols) throws InterruptedException {
        int mostRows = Math.min(pass.blockRows(), MaskedProductShape.BLOCK_CELLS / cols);
        RingMatrix cells = new RingMatrix(mostRows, cols);
        List<RingMatrix> sums = Stream.generate(() -> new RingMatrix(cols, 1))
                .limit(pass.columns())
                .toList();
        try (JoinedColumns.CellReader reader = table.get()) {
            for (long done = 0; done < pass.rows(); done += pass.blockRows()) {
                RingMatrix residuals = waiting.take();
                int rows = pass.blockRowsFrom(done);
                for (int first = 0; first < rows; first += mostRows) {
                    int from = first;
                    cells.reshape(Math.min(mostRows, rows - first));
                    throttle.work(() -> {
                        reader.next(cells);
                        for (int col = 0; col < sums.size(); col++) {
                            RingProduct.addCross(
                                    cells, residuals.part(col * rows + from, cells.rows(), 0), sums.get(col));
                        }
                    });
                }
            }
            return new Products(sums, reader.checksums());
        }
    }
}
