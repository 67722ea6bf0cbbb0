package org.larkspur.gate;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.view.ColumnStatistics;

/**
 * The rules for a flag that its owner has declared an <em>outcome</em>, such as default. Its count in a group rests on all of the group's
 * rows, so a bin of 50 loans may show three defaults. An <em>event</em> is a row whose outcome is 1.
 *
 * @param bins the most bins of one column, as the owner's policy gives it
 */
public record OutcomeRules(Rules rules, int bins) {
    /** A threshold of events pays for so many edges between bins, over all columns. */
    private static final int EDGES_FOR_A_THRESHOLD = 100;

    /** One group's rows whose outcome is known. A row without one hides nobody, so it is in neither count. */
    public record Count(long events, long nonEvents) {
        public Count {
            if (events < 0 || nonEvents < 0) {
                throw new IllegalArgumentException("a count cannot be negative");
            }
        }

        public long rows() {
            return events + nonEvents;
        }
    }

    /** Whether a group may be a bin in one part of the rows. One of over 90% events would tell on each of its rows. */
    public boolean allowsBin(Count bin) {
        return !rules.few(bin.rows()) && 10 * bin.events() <= 9 * bin.rows();
    }

    /**
     * The most bins of one column for which so many marked rows pay, or 1 if they pay for none. Each count by bin is one more equation
     * in the rows' outcomes, so few events in many bins can be solved for.
     *
     * <p>The least answer binds, over every part of the rows that an analyst can reach by subtraction, whether it is served or not, and
     * over three kinds of marked rows: events, non-events, and the rows in which two declared outcomes differ.
     *
     * @param widths for every column beside the outcome, an upper bound on its bins, such as its number of levels
     */
    public int mostBins(long marked, int[] widths) {
        int most = bins;
        while (most > 1 && marked > 0 && marked < neededFor(most, widths)) {
            most--;
        }
        return most;
    }

    /** How many marked rows must change for a new version to have as many bins as so many in all pay for. */
    public long neededForBinsOf(long marked, int[] widths) {
        return neededFor(marked <= 0 ? 1 : mostBins(marked, widths), widths);
    }

    /** An upper bound on the bins of a column, in a table with so many rows. */
    public static int widthOf(Column column, ColumnStatistics cells, long rows) {
        boolean hasLevels =
                column.kind() == Column.Kind.TEXT || column.kind() == Column.Kind.BOOLEAN || cells.isFlag(rows);
        return hasLevels ? Math.max(2, column.levels().size()) + (cells.nonFinite() > 0 ? 1 : 0) : Integer.MAX_VALUE;
    }

    private long neededFor(int most, int[] widths) {
        long edges = Arrays.stream(widths)
                .mapToLong(width -> Math.clamp(width, 1, most) - 1)
                .sum();
        return Math.max(rules.threshold(), Math.ceilDiv(edges * rules.threshold(), EDGES_FOR_A_THRESHOLD));
    }

    /**
     * Judges an aggregate whose every cell counts the outcome in a union of one column's certified bins.
     *
     * @param groups one for each cell, row by row
     * @param ofEvents if not, the cells count the non-events
     */
    public Verdict judge(int rows, int cols, List<Count> groups, boolean ofEvents) {
        if (groups.stream().anyMatch(group -> rules.few(group.rows()))) {
            return new Verdict.Refused(Refusal.FEW_ROWS_IN_CELL);
        }
        double[] values = groups.stream()
                .mapToDouble(group -> (double) (ofEvents ? group.events() : group.nonEvents()))
                .toArray();
        OptionalLong minRows =
                groups.stream().mapToLong(Count::rows).filter(some -> some > 0).min();
        return new Cleared(new Cells(new Matrix(rows, cols, values), Optional.empty()), minRows, true);
    }
}
