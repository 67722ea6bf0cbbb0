package org.larkspur.site.moments;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.larkspur.gate.AuditSample;
import org.larkspur.gate.AuditedTable;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.KeptProduct;
import org.larkspur.gate.MomentSide;
import org.larkspur.gate.Rules;
import org.larkspur.gate.TableOutline;
import org.larkspur.site.memory.Allowance;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;

/**
 * One attempt's X'X of computed columns, with the rows by which the gate judges a product with it. The pass that chooses those
 * rows also keeps their cells, so a product reads and computes nothing of the dataset.
 */
final class ComputedGram {
    /** That serves 97 of 100 tables of a loan tape. Each rare flag needs some rows of its own, so a sample can grow once. */
    private static final int FIRST_SAMPLE = 2560;

    private static final int MOST_CELLS_OF_A_SAMPLE = 5 << 20;

    // What stays on the heap: a column's profile, centre and unit, and a sampled row's position and weight.
    private static final int BYTES_OF_A_COLUMN = 16 * Double.BYTES;
    private static final int BYTES_OF_A_ROW = 2 * Double.BYTES;

    private record Square(TableOutline outline, PagedRows cells) {}

    private record Sample(AuditSample rows, PagedRows cells) {}

    private final Scan scan;
    private final Allowance heap;

    /** Held during passes, which {@link #free} does not wait for. */
    private final Object inUse = new Object();

    private volatile Square square;
    private volatile Sample sample;
    private int sampleSize = FIRST_SAMPLE;
    private boolean sampleRanOut;
    private long bytes;
    private volatile boolean freed;

    private ComputedGram(Scan scan, Allowance heap) {
        this.scan = scan;
        this.heap = heap;
    }

    /** Empty if the heap has no room for it. */
    static Optional<ComputedGram> ofColumns(int cols, Scan scan, Allowance heap) {
        return Optional.of(new ComputedGram(scan, heap))
                .filter(gram -> gram.tryTake((long) BYTES_OF_A_COLUMN * cols + BYTES_OF_A_ROW * FIRST_SAMPLE));
    }

    /**
     * Empty if the product must be computed and judged in a pass.
     *
     * @param table builds or finds the whole table, the first time
     */
    Optional<Cleared> times(Request request, ComputedProduct product, Supplier<Optional<AuditedTable>> table) {
        synchronized (inUse) {
            try {
                if (square == null && !freed) {
                    table.get().ifPresentOrElse(whole -> keep(request, whole), this::free);
                }
                while (!freed) {
                    sample = sample == null ? draw(request, product) : sample;
                    Optional<Cleared> cleared = judge(product, request.rules());
                    if (cleared.isPresent() || !sampleRanOut || !growsSample()) {
                        return cleared;
                    }
                }
            } catch (PagedRows.Lost _) {
                freed = true;
            } finally {
                if (freed) {
                    free();
                }
            }
            return Optional.empty();
        }
    }

    private void keep(Request request, AuditedTable whole) {
        int cols = whole.side().ones() + 1;
        square = new Square(new TableOutline(whole), PagedRows.of(request.kept(), cols, cols, whole.rowReader()));
    }

    private Sample draw(Request request, ComputedProduct product) {
        MomentSide side = square.outline.side();
        AuditSampler pass = new AuditSampler(new MomentRows(request, product.table()), side, sampleSize, true);
        scan.submit(request, product.table().cohort(), pass).join();
        List<double[]> cells = pass.cells();
        return new Sample(pass.auditSample(), PagedRows.of(request.kept(), cells.size(), side.ones(), cells::get));
    }

    private Optional<Cleared> judge(ComputedProduct product, Rules rules) {
        IntFunction<double[]> cells = sample.cells.reader();
        int last = sample.rows.rows().length - 1;
        sampleRanOut = false;
        IntFunction<double[]> watched = index -> {
            sampleRanOut |= index == last;
            return cells.apply(index);
        };
        return new KeptProduct(square.outline, square.cells.reader(), sample.rows, watched, product.left(), false)
                .times(product.right(), product.factor(), rules);
    }

    private boolean growsSample() {
        MomentSide side = square.outline.side();
        int larger = Math.min(AuditSampler.LARGEST_SAMPLE, MOST_CELLS_OF_A_SAMPLE / side.ones());
        if (larger <= sampleSize
                || sampleSize >= side.rows()
                || !tryTake((long) BYTES_OF_A_ROW * (larger - sampleSize))) {
            return false;
        }
        sample.cells.free();
        sample = null;
        sampleSize = larger;
        return true;
    }

    private synchronized boolean tryTake(long more) {
        boolean taken = !freed && heap.tryTake(more);
        bytes += taken ? more : 0;
        return taken;
    }

    /** From then on it answers no product. */
    synchronized void free() {
        freed = true;
        heap.giveBack(bytes);
        bytes = 0;
        Optional.ofNullable(square).ifPresent(kept -> kept.cells.free());
        Optional.ofNullable(sample).ifPresent(kept -> kept.cells.free());
    }
}
