package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.larkspur.kernels.gram.GramSum;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.kernels.gram.StripedSum;

/**
 * A few cohorts' X'X of the same columns, which are being summed at the same time. The rows fall into parts by which of the
 * tables want them. Each part is multiplied once, and added to each of its tables. Nothing is subtracted, so a cell that is
 * empty in a cohort stays exactly zero ({@code journal/1611}).
 */
final class OverlappingTables {
    private static final int MOST_TABLES = 7;

    /** A part that would have fewer rows, on average, costs more in memory and in adding than it saves. */
    private static final int FEWEST_ROWS_IN_A_PART = 8 * Panel.ROWS;

    /** A narrower row is multiplied in less time than threads take to pass it on, and a wider one's panels take too much room. */
    private static final int FEWEST_COLUMNS = 160;

    private static final int MOST_COLUMNS = 800;
    private static final int SPARE_PANELS = 4;

    private final int cols;
    private final double[] pivots;
    private final AtomicReferenceArray<StripedSum> sums;
    private final Queue<Panel> spares = new ArrayBlockingQueue<>(SPARE_PANELS);

    /** By the bits of their tables. */
    private final Part[] parts;

    private int joined;
    private volatile int present;
    private boolean lostRows;

    /** @param rows of all cohorts together */
    OverlappingTables(int cols, double[] pivots, long rows) {
        this.cols = cols;
        this.pivots = pivots;
        this.sums = new AtomicReferenceArray<>(tablesFor(rows));
        this.parts = new Part[1 << sums.length()];
        Arrays.setAll(parts, _ -> new Part());
    }

    private static int tablesFor(long rows) {
        return Math.clamp(Math.getExponent((double) rows / FEWEST_ROWS_IN_A_PART), 2, MOST_TABLES);
    }

    /** Whether tables of so many columns gain by it, at a site with so many rows. */
    static boolean paysFor(long rows, int cols) {
        return rows >= 2 * FEWEST_ROWS_IN_A_PART && cols >= FEWEST_COLUMNS && cols <= MOST_COLUMNS;
    }

    /** The panels that each table must have room for, apart from the one that a thread is multiplying. */
    static int panelsPerTable(long rows) {
        return SPARE_PANELS + (1 << tablesFor(rows)) / tablesFor(rows);
    }

    double[] pivots() {
        return pivots;
    }

    /** Empty if it has had all its tables. */
    synchronized Optional<Member> join(GramSum sum) {
        if (joined == sums.length()) {
            return Optional.empty();
        }
        sums.set(joined, new StripedSum(sum));
        present = present | 1 << joined;
        return Optional.of(new Member(this, 1 << joined++));
    }

    boolean isEmpty() {
        return present == 0;
    }

    /** Adds a row to the tables with these bits. None of them may leave before it returns. */
    void add(double[] row, int tables) {
        Panel full = parts[tables].add(row);
        if (full != null) {
            multiply(full, tables);
        }
    }

    /** One at a time, since each multiplies rows that the next must have before it goes. */
    private synchronized void leave(int table) {
        present = present & ~table;
        if (lostRows) {
            throw new IllegalStateException("another table failed while it held rows of this one");
        }
        lostRows = true;
        for (int tables = table; tables < parts.length; tables++) {
            Panel rest = (tables & table) == 0 ? null : parts[tables].take();
            if (rest != null) {
                multiply(rest, tables);
            }
        }
        lostRows = false;
        sums.getAndSet(Integer.numberOfTrailingZeros(table), null).handIn();
    }

    private void multiply(Panel rows, int tables) {
        List<StripedSum> wanting = new ArrayList<>();
        for (int rest = tables; rest != 0; rest &= rest - 1) {
            wanting.add(sums.get(Integer.numberOfTrailingZeros(rest)));
        }
        StripedSum.addToEach(rows, wanting);
        rows.clear();
        spares.offer(rows);
    }

    /** One of the tables. */
    record Member(OverlappingTables tables, int bit) {
        /** Completes its sum. Call it once, when no thread adds its rows any more. */
        void leave() {
            tables.leave(bit);
        }
    }

    /** Rows that wait to fill a panel. */
    private final class Part {
        private Panel waiting;

        /** Returns the panel if that has filled it, and otherwise null. */
        synchronized Panel add(double[] row) {
            waiting = waiting == null ? spares.poll() : waiting;
            waiting = waiting == null ? new Panel(cols) : waiting;
            waiting.add(row, pivots, 1);
            return waiting.isFull() ? take() : null;
        }

        /** Null if no row waits. */
        synchronized Panel take() {
            Panel taken = waiting;
            waiting = null;
            return taken;
        }
    }
}
