package org.larkspur.gate;

import static org.larkspur.kernels.gram.Panel.LANES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.gate.TableEvidence.Cell;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.kernels.gram.StripTally;
import org.larkspur.kernels.gram.TermTally;

/**
 * Makes the evidence on a table's first rows into evidence on all of them, from a look at the rest. A tally takes in the new terms. A
 * limit stays as it is, for the audit to hold against the new ranges. Any thread may add rows, in any order.
 */
public final class EvidenceUpdate implements RowAudit {
    private final MomentSums sums;
    private final long newRows;
    private final List<Column> columns = new ArrayList<>();
    private final int[] scratchRows = new int[Panel.ROWS];
    private final double[] scratchFactors = new double[Panel.ROWS];
    private final boolean needsNoRows;
    private final Optional<int[]> columnsThatMatter;
    private final Optional<long[]> turns;
    private long rowsSeen;

    /**
     * @param before the sums that the evidence is of
     * @param sums the same with the new rows
     */
    public EvidenceUpdate(TableEvidence evidence, MomentSums before, MomentSums sums) {
        this.sums = sums;
        this.newRows = sums.weights().rows() - before.weights().rows();
        for (TableEvidence.Cells cells : evidence.columns) {
            columns.add(new Column(cells));
        }
        double[] noPivots = new double[Panel.widthFor(sums.cells().cols())];
        for (int col = 0; col < sums.cells().rows(); col++) {
            columns.add(new Column(TableEvidence.pack(col, 0, noPivots, noLongerEmpty(col, before))));
        }
        List<TableEvidence.Cells> open = columns.stream()
                .filter(column -> !column.strips.isEmpty())
                .map(column -> column.old)
                .toList();
        this.needsNoRows = open.isEmpty();
        this.columnsThatMatter = Optional.of(
                        open.stream().mapToInt(TableEvidence.Cells::col).toArray())
                .filter(_ -> open.stream().allMatch(cells -> cells.pivot() == 0));
        this.turns = evidence.turns;
    }

    /** All the terms of such a cell are among the new rows. */
    private List<Cell> noLongerEmpty(int col, MomentSums before) {
        return IntStream.range(0, sums.cells().cols())
                .filter(other -> before.surelyEmpty(col, other) && !sums.surelyEmpty(col, other))
                .mapToObj(other ->
                        new Cell(other, 0, Optional.of(new TermTally(TallyRules.capFor(sums.peak(col, 0, other, 0))))))
                .toList();
    }

    @Override
    public boolean settled() {
        return needsNoRows;
    }

    @Override
    public synchronized void add(Panel left, Panel right, double[] weights) {
        rowsSeen += left.rows();
        columns.forEach(column -> column.add(left, right, weights));
    }

    @Override
    public Optional<int[]> columnsThatMatter() {
        return columnsThatMatter;
    }

    @Override
    public synchronized void skip(long rows) {
        rowsSeen += rows;
    }

    public synchronized TableEvidence conclude() {
        if (!needsNoRows && rowsSeen != newRows) {
            throw new IllegalStateException("the evidence has not seen every new row");
        }
        return new TableEvidence(columns.stream().map(Column::updated).toList(), turns);
    }

    private final class Column {
        private final TableEvidence.Cells old;

        /** The new terms, of the strips in which some cell needs them. */
        private final Map<Integer, StripTally> strips = new HashMap<>();

        Column(TableEvidence.Cells old) {
            this.old = old;
            double[] caps = new double[old.rightPivots().length];
            for (int at = 0; at < old.others().length; at++) {
                caps[old.others()[at]] =
                        needsTerms(at) ? old.tallies()[at].tally().cap() : 0;
            }
            for (int at = 0; at < old.others().length; at++) {
                if (needsTerms(at)) {
                    strips.computeIfAbsent(
                            old.others()[at] / LANES, strip -> new StripTally(lane -> caps[strip * LANES + lane]));
                }
            }
        }

        private boolean needsTerms(int at) {
            return old.tallies()[at] != null;
        }

        void add(Panel left, Panel right, double[] weights) {
            if (!strips.isEmpty()) {
                int count = CellAudit.factorsOf(left, old.col(), old.pivot(), weights, scratchRows, scratchFactors);
                strips.forEach((strip, tally) ->
                        tally.add(right, strip * LANES, old.rightPivots(), scratchRows, scratchFactors, count));
            }
        }

        TableEvidence.Cells updated() {
            List<Cell> cells = IntStream.range(0, old.others().length)
                    .mapToObj(this::updated)
                    .toList();
            return TableEvidence.pack(old.col(), old.pivot(), old.rightPivots(), cells);
        }

        private Cell updated(int at) {
            int other = old.others()[at];
            if (!needsTerms(at)) {
                return new Cell(other, old.limits()[at], Optional.empty());
            }
            TermTally terms = strips.get(other / LANES).copyOf(other % LANES);
            terms.merge(old.tallies()[at]);
            return new Cell(other, 0, Optional.of(terms));
        }
    }
}
