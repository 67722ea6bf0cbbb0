package org.larkspur.gate;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.larkspur.kernels.gram.TermTally;

/**
 * What an audit learnt about the terms of a table's cells. Once an {@link EvidenceUpdate} has added the rows that were appended, the
 * next audit need not look for it in the old rows again. It never leaves the site.
 */
public final class TableEvidence {
    public static final TableEvidence NONE = new TableEvidence(List.of(), Optional.empty());

    private static final int BYTES_OF_A_CELL = 16;
    private static final int BYTES_OF_A_TALLY = 80;

    /**
     * Some cells of one left column, whose terms are taken about these pivots.
     *
     * @param others their right columns, ascending
     * @param limits for a cell without a tally: no term is larger, and enough of them are so large and varied that any further ones up
     *     to this size leave it lawful
     * @param tallies for a cell that had to be followed to the last row, all its terms; otherwise null
     */
    record Cells(int col, double pivot, double[] rightPivots, int[] others, double[] limits, TermTally[] tallies) {}

    /** One of {@link Cells}. */
    record Cell(int other, double limit, Optional<TermTally> tally) {}

    final List<Cells> columns;

    /** The order by which the columns of a symmetric table answered for their cells. A later audit must keep it to find them. */
    final Optional<long[]> turns;

    TableEvidence(List<Cells> columns, Optional<long[]> turns) {
        this.turns = turns;
        this.columns = columns.stream().filter(cells -> cells.others.length > 0).toList();
    }

    static Cells pack(int col, double pivot, double[] rightPivots, List<Cell> cells) {
        return new Cells(
                col,
                pivot,
                rightPivots,
                cells.stream().mapToInt(Cell::other).toArray(),
                cells.stream().mapToDouble(Cell::limit).toArray(),
                cells.stream().map(cell -> cell.tally.orElse(null)).toArray(TermTally[]::new));
    }

    /** The part that is of this left column, about this pivot. */
    TableEvidence of(int col, double pivot) {
        return new TableEvidence(
                columns.stream()
                        .filter(cells -> cells.col == col && cells.pivot == pivot)
                        .toList(),
                turns);
    }

    /** Within one left column's part. */
    Optional<Cell> cell(int other, double rightPivot) {
        for (Cells cells : columns) {
            int at = Arrays.binarySearch(cells.others, other);
            if (at >= 0 && cells.rightPivots[other] == rightPivot) {
                return Optional.of(new Cell(other, cells.limits[at], Optional.ofNullable(cells.tallies[at])));
            }
        }
        return Optional.empty();
    }

    public boolean isEmpty() {
        return columns.isEmpty();
    }

    public int bytes() {
        return columns.stream()
                .flatMap(cells -> Arrays.stream(cells.tallies))
                .mapToInt(tally -> BYTES_OF_A_CELL + (tally == null ? 0 : BYTES_OF_A_TALLY))
                .sum();
    }
}
