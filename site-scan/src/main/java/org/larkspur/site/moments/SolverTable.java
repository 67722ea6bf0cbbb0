package org.larkspur.site.moments;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.larkspur.algebra.Matrix;
import org.larkspur.gate.AuditSample;
import org.larkspur.gate.AuditedTable;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.KeptProduct;
import org.larkspur.gate.MomentSide;
import org.larkspur.gate.Rules;
import org.larkspur.gate.TableOutline;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;

/**
 * One attempt's X'X of computed columns, with the rows by which the gate judges a product with it. The pass that chooses those
 * rows also keeps their cells, so a product reads and computes nothing of the dataset. Both are in pages, which can spill.
 */
final class SolverTable implements SolverRoom.Tenant {
    /** That serves 97 of 100 tables of a loan tape. Each rare flag needs some rows of its own, so a sample can grow once. */
    private static final int FIRST_SAMPLE = 2560;

    private static final int MOST_CELLS_OF_A_SAMPLE = 5 << 20;

    // What stays on the heap: a column's profile, centre, unit and views, and a sampled row's position and weight.
    private static final int BYTES_OF_A_COLUMN = 24 * Double.BYTES;
    private static final int BYTES_OF_A_ROW = 2 * Double.BYTES;

    private record Square(TableOutline outline, PagedRows cells) {}

    private record Sample(AuditSample rows, PagedRows cells) {}

    private final Scan scan;
    private final SolverRoom room;
    private final int cols;

    /** Held during passes, which {@link #evict} does not wait for. */
    private final Object inUse = new Object();

    private volatile Square square;
    private volatile Sample sample;
    private volatile boolean evicted;
    private int sampleSize = FIRST_SAMPLE;
    private boolean sampleRanOut;

    /** Its table cannot be multiplied with, or there is no room for its pages. Building it again would not help. */
    private boolean useless;

    SolverTable(Scan scan, SolverRoom room, int cols) {
        this.scan = scan;
        this.room = room;
        this.cols = cols;
    }

    /** Keeps the table's cells, if there is room, for products that may follow. Call it before any of those. */
    void park(KeptValues owner, AuditedTable whole) {
        synchronized (inUse) {
            if (square == null && room.tryPark(this, (long) BYTES_OF_A_COLUMN * cols)) {
                keep(owner, whole);
            }
            freeIfEvicted();
        }
    }

    /**
     * Empty if the product must be computed and judged in a pass.
     *
     * @param table builds or finds the whole table, unless it was parked
     */
    Optional<Cleared> times(
            Request request, ComputedProduct product, Matrix factor, Supplier<Optional<AuditedTable>> table) {
        synchronized (inUse) {
            try {
                while (!useless && !evicted) {
                    occupyRoom(request);
                    if (square == null) {
                        table.get().ifPresentOrElse(whole -> keep(request.kept(), whole), this::giveUp);
                        continue;
                    }
                    sample = sample == null ? draw(request, product) : sample;
                    Optional<Cleared> cleared = judge(product, factor, request.rules());
                    if (cleared.isPresent() || !sampleRanOut || !growsSample()) {
                        return cleared;
                    }
                }
            } catch (PagedRows.Lost _) {
                giveUp();
            } finally {
                room.rest(this);
                freeIfEvicted();
            }
            return Optional.empty();
        }
    }

    private void occupyRoom(Request request) {
        room.occupy(this, (long) BYTES_OF_A_COLUMN * cols + (long) BYTES_OF_A_ROW * sampleSize, request::cancelled);
    }

    private void keep(KeptValues owner, AuditedTable whole) {
        square = new Square(new TableOutline(whole), PagedRows.of(owner, cols, cols, whole.rowReader()));
    }

    private Sample draw(Request request, ComputedProduct product) {
        MomentSide side = square.outline.side();
        AuditSampler pass = new AuditSampler(new MomentRows(request, product.table()), side, sampleSize, true);
        scan.submit(request, product.table().cohort(), pass).join();
        List<double[]> cells = pass.cells();
        return new Sample(pass.auditSample(), PagedRows.of(request.kept(), cells.size(), side.ones(), cells::get));
    }

    private Optional<Cleared> judge(ComputedProduct product, Matrix factor, Rules rules) {
        IntFunction<double[]> cells = sample.cells.reader();
        int last = sample.rows.rows().length - 1;
        sampleRanOut = false;
        IntFunction<double[]> watched = index -> {
            sampleRanOut |= index == last;
            return cells.apply(index);
        };
        return new KeptProduct(square.outline, square.cells.reader(), sample.rows, watched, product.left(), false)
                .times(product.right(), factor, rules);
    }

    private boolean growsSample() {
        MomentSide side = square.outline.side();
        int larger = Math.min(AuditSampler.LARGEST_SAMPLE, MOST_CELLS_OF_A_SAMPLE / side.ones());
        if (larger <= sampleSize || sampleSize >= side.rows()) {
            return false;
        }
        sample.cells.free();
        sample = null;
        sampleSize = larger;
        return true;
    }

    private void giveUp() {
        useless = true;
        free();
        square = null;
        sample = null;
    }

    boolean isEvicted() {
        return evicted;
    }

    /** From then on it answers no product. */
    @Override
    public void evict() {
        evicted = true;
        free();
    }

    /** It may have taken more since. */
    private void freeIfEvicted() {
        if (evicted) {
            free();
        }
    }

    private void free() {
        room.leave(this);
        Optional.ofNullable(square).ifPresent(kept -> kept.cells.free());
        Optional.ofNullable(sample).ifPresent(kept -> kept.cells.free());
    }
}
