package org.larkspur.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.kernels.gram.TermSummary;

/**
 * Judges every cell of a table of moments in a second look at the rows: by its raw terms, and by those about the pivots
 * that leave with it, since two columns that are nearly always one have a rare pair in their zeros. The first look gave
 * bounds on every term, so most cells are settled by a hundred rows, and the audit is over when all are. Only a cell that
 * fails, or nearly does, is followed to the last row. Any thread may add rows, in any order.
 */
public final class MomentAudit implements RowAudit {
    /** An audit that took no more rows is about as quick to repeat as to update. */
    private static final int FEW_ROWS = 8192;

    private final TableEvidence known;

    /** Of two left columns, the one with the lower number answers for their cell. */
    private final long[] turns;

    private final TallyRules rules;
    private final MomentSums sums;
    private final MomentTable table;
    private final List<ColumnAudit> leftColumns;
    private final List<ColumnAudit> rightColumns;
    private final List<ColumnAudit> openColumnsLeft;
    private final List<ColumnAudit> openColumnsRight;
    private final List<CellAudit> allCells;
    private final List<CellAudit> openCells = new ArrayList<>();
    private final Suppression suppression;
    private final int[] scratchRows = new int[Panel.ROWS];
    private final double[] scratchFactors = new double[Panel.ROWS];
    private long rowsSeen;
    private volatile boolean settled;
    private volatile Optional<int[]> columnsThatMatter = Optional.empty();

    /** How far an audit of the same sums got on some of the rows. */
    public static final class Progress {
        private final long rowsSeen;
        private final List<ColumnAudit> columns;
        private final List<CellAudit.Doubts> cells;

        private Progress(long rowsSeen, List<ColumnAudit> columns, List<CellAudit.Doubts> cells) {
            this.rowsSeen = rowsSeen;
            this.columns = columns;
            this.cells = cells;
        }
    }

    /** @param known of all the rows that are in the sums, gathered under the same rules */
    public MomentAudit(Rules rules, MomentSums sums, TableEvidence known) {
        this.known = known;
        this.turns = known.turns.orElseGet(() -> turnsOf(sums.left()));
        this.rules = new TallyRules(rules);
        this.sums = sums;
        this.table = Pivots.refit(sums);
        this.suppression = new Suppression(sums);
        this.leftColumns = auditsOf(sums.left());
        this.rightColumns = sums.symmetric() ? leftColumns : auditsOf(sums.right());
        this.openColumnsLeft = new ArrayList<>(leftColumns);
        this.openColumnsRight = new ArrayList<>(sums.symmetric() ? List.of() : rightColumns);
        double[] leftPivots = Arrays.copyOf(table.leftPivot().values(), leftColumns.size());
        double[] noPivots = new double[Panel.widthFor(rightColumns.size())];
        double[] rightPivots = Arrays.copyOf(table.rightPivot().values(), noPivots.length);
        for (int i = 0; i < leftColumns.size(); i++) {
            if (!leftColumns.get(i).failed()) {
                doubtCellsOf(i, leftPivots[i], rightPivots, noPivots);
            }
        }
        this.allCells = List.copyOf(openCells);
        dropSettled();
    }

    private static long[] turnsOf(MomentSide side) {
        return IntStream.rangeClosed(0, side.ones())
                .mapToLong(col -> side.sparse(col) ? side.profile().nonZero(col) : Long.MAX_VALUE)
                .toArray();
    }

    private List<ColumnAudit> auditsOf(MomentSide side) {
        return IntStream.rangeClosed(0, side.ones())
                .mapToObj(col -> new ColumnAudit(rules, side, sums.weights(), col))
                .toList();
    }

    private void doubtCellsOf(int i, double leftPivot, double[] rightPivots, double[] noPivots) {
        long weighted = sums.left().rows();
        boolean levelPasses =
                rules.passes(TermSummary.ofOnes(weighted), sums.weights().rows());
        CellAudit raw = new CellAudit(rules, sums, i, 0, noPivots, known);
        CellAudit pivoted = new CellAudit(rules, sums, i, leftPivot, rightPivots, known);
        for (int j = 0; j < rightColumns.size(); j++) {
            if (!answersFor(i, j) || rightColumns.get(j).failed()) {
                continue;
            }
            if (!Double.isFinite(sums.about(i, 0, j, 0)) || (sums.level(i, j) && !levelPasses)) {
                suppression.cellFails(i, j);
            } else if (!sums.level(i, j) && !sums.surelyEmpty(i, j)) {
                raw.doubt(j, suppression);
            }
            if ((leftPivot != 0 || rightPivots[j] != 0) && sums.peak(i, leftPivot, j, rightPivots[j]) > 0) {
                pivoted.doubt(j, suppression);
            }
        }
        openCells.add(raw);
        openCells.add(pivoted);
    }

    /** Of a symmetric pair of cells one is audited, by the sparser column, since it skips its zeros. */
    private boolean answersFor(int i, int j) {
        return !sums.symmetric() || (turns[i] == turns[j] ? i <= j : turns[i] < turns[j]);
    }

    @Override
    public Optional<int[]> columnsThatMatter() {
        return columnsThatMatter;
    }

    @Override
    public synchronized void skip(long rows) {
        rowsSeen += rows;
    }

    @Override
    public boolean settled() {
        return settled;
    }

    @Override
    public synchronized void add(Panel left, Panel right, double[] weights) {
        rowsSeen += left.rows();
        openColumnsLeft.forEach(column -> column.add(left, weights));
        openColumnsRight.forEach(column -> column.add(right, weights));
        for (CellAudit cells : openCells) {
            cells.add(left, right, weights, rowsSeen, scratchRows, scratchFactors);
        }
        dropSettled();
    }

    public synchronized Progress progress() {
        return new Progress(
                rowsSeen, allColumns(), allCells.stream().map(CellAudit::doubts).toList());
    }

    /**
     * Adds what was seen on other rows. What any rows settle is settled, whatever the others hold. A doubt that is left
     * was left on every share of the rows, so none of them stopped early, and its tally is whole.
     */
    public synchronized void merge(Progress other) {
        rowsSeen += other.rowsSeen;
        List<ColumnAudit> columns = allColumns();
        for (int i = 0; i < columns.size(); i++) {
            columns.get(i).merge(other.columns.get(i));
        }
        for (int i = 0; i < allCells.size(); i++) {
            allCells.get(i).merge(other.cells.get(i));
        }
        dropSettled();
    }

    private List<ColumnAudit> allColumns() {
        return sums.symmetric()
                ? leftColumns
                : Stream.concat(leftColumns.stream(), rightColumns.stream()).toList();
    }

    private void dropSettled() {
        openColumnsLeft.removeIf(column -> !column.open());
        openColumnsRight.removeIf(column -> !column.open());
        openCells.removeIf(cells -> !cells.open());
        settled = openColumnsLeft.isEmpty() && openColumnsRight.isEmpty() && openCells.isEmpty();
        if (openColumnsLeft.isEmpty()
                && openColumnsRight.isEmpty()
                && openCells.stream().allMatch(CellAudit::skipsZeros)) {
            columnsThatMatter = Optional.of(
                    openCells.stream().mapToInt(CellAudit::col).distinct().toArray());
        }
    }

    /** The left columns that fail by themselves, whatever they are multiplied with. Known once the table is released. */
    synchronized BitSet faultyColumns() {
        BitSet faulty = new BitSet();
        for (int i = 0; i < leftColumns.size(); i++) {
            faulty.set(i, leftColumns.get(i).failed());
        }
        return faulty;
    }

    /** What it was given. */
    public TableEvidence known() {
        return known;
    }

    /** What it was given and has learnt, if that is worth keeping. Ask once the audit is over. */
    public synchronized TableEvidence evidence() {
        requireOver();
        return known.isEmpty() && rowsSeen <= FEW_ROWS
                ? TableEvidence.NONE
                : new TableEvidence(allCells.stream().map(CellAudit::evidence).toList(), Optional.of(turns));
    }

    private void requireOver() {
        if (!settled && rowsSeen != sums.weights().rows()) {
            throw new IllegalStateException("the audit has doubts, and has not seen every row");
        }
    }

    public MomentSums sums() {
        return sums;
    }

    MomentTable table() {
        return table;
    }

    Rules rules() {
        return rules.rules();
    }

    /** What must be withheld. */
    synchronized Suppression conclude() {
        requireOver();
        openColumnsLeft.forEach(ColumnAudit::close);
        openColumnsRight.forEach(ColumnAudit::close);
        openCells.forEach(cells -> cells.close(rowsSeen, suppression));
        suppression.cover(
                i -> leftColumns.get(i).failed(), j -> rightColumns.get(j).failed());
        return suppression;
    }
}
