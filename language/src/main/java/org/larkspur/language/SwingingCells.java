package org.larkspur.language;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.larkspur.algebra.Matrix;

/**
 * {@link Waypoints} for each single cell that keeps swinging up and down in a loop, as a chaotic one does. Beside larger cells,
 * or many others, it would not show in its matrix's. Chaos takes dozens of swings to bring a last place into view, so a cell
 * can be picked out before the runs part.
 */
public final class SwingingCells {
    /** A swing is a turn back by this share of the cell's size. */
    private static final double LEAST_SWING = 0.05;

    private static final int SWINGS = 16;

    /** In place of the swings of a cell that has been given its series, or for which there was no room. */
    private static final byte PICKED = SWINGS + 1;

    /** A change below this share of the matrix's largest cell may be all rounding, which swings too. */
    private static final double LEAST_SHARE = 0x1p-40;

    private static final int MOST_CELLS = 1 << 21;
    private static final int MOST_OPERATIONS = 1 << 12;

    /** An operation that is in no loop takes no room for its cells. */
    private static final int TURNS_UNWATCHED = 4;

    private record Operation(int line, String operator, int cells) {}

    private static final class Cells {
        private int turns;
        private double[] last;

        /** How many each cell has had, with the sign of the last. */
        private byte[] swings;

        /** Null for a cell that is not followed. */
        private Waypoints.Series[] series;
    }

    private final Map<Operation, Cells> operations = new HashMap<>();
    private final Waypoints waypoints = new Waypoints();
    private int watched;
    private boolean complete = true;

    public void note(int line, String operator, Matrix value) {
        double[] cells = value.values();
        Operation operation = new Operation(line, operator, cells.length);
        if (operations.size() == MOST_OPERATIONS && !operations.containsKey(operation)) {
            complete = false;
            return;
        }
        Cells its = operations.computeIfAbsent(operation, _ -> new Cells());
        if (its.last == null) {
            if (++its.turns > TURNS_UNWATCHED && cells.length <= MOST_CELLS - watched) {
                watched += cells.length;
                its.last = cells.clone();
                its.swings = new byte[cells.length];
                its.series = new Waypoints.Series[cells.length];
            }
            complete &= its.last != null || its.turns <= TURNS_UNWATCHED + SWINGS;
            return;
        }
        double largest = 0;
        for (double cell : cells) {
            largest = Double.isFinite(cell) ? Math.max(largest, Math.abs(cell)) : largest;
        }
        for (int i = 0; i < cells.length; i++) {
            int swings = Math.abs(its.swings[i]);
            double step = cells[i] - its.last[i];
            if (swings == SWINGS) {
                its.series[i] =
                        waypoints.seriesOf(line, operator, cells.length, i).orElse(null);
                its.swings[i] = PICKED;
            }
            if (its.series[i] != null) {
                waypoints.note(its.series[i], cells, i, i + 1);
            } else if (swings < SWINGS
                    && step * its.swings[i] <= 0
                    && Math.abs(step) > Math.max(LEAST_SWING * Math.abs(cells[i]), LEAST_SHARE * largest)) {
                its.swings[i] = (byte) (step > 0 ? swings + 1 : -swings - 1);
            }
            its.last[i] = cells[i];
        }
    }

    /** Whether there has been room for every cell that may have swung. */
    public boolean isComplete() {
        return complete && waypoints.isComplete();
    }

    /** Its memory, in doubles. */
    public long cells() {
        return 2L * watched;
    }

    /** Whether in some cell the other run has been far from anywhere that this one was. */
    public boolean wereLeftBy(SwingingCells other, IntPredicate lines) {
        return waypoints.wereLeftBy(other.waypoints, lines);
    }
}
