package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.kernels.gram.CellChanges;
import org.larkspur.kernels.gram.RowBatch;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.scan.TileSchedule;
import org.larkspur.site.scan.WideRows;

/**
 * One thread's rows of a {@link CurveBasis}, for all the jobs that correct its tables. Each row is computed and searched once. A job's
 * sums are far larger than a cache, so many rows are gathered before it adds to them.
 */
final class CorrectionBatch {
    /** Each job pays for so many of its rows. */
    private static final int ROWS_OF_A_MEMBER = 48;

    /** Each job has room on each thread for its changes to so many, so with more rows fewer jobs would share a pass. */
    private static final int MOST_ROWS = 512;

    /** With more odd cells than this share, it is added before all its rows are there. */
    private static final int ODD_IS_ONE_IN = 16;

    private final CorrectionConsumer.Source source;
    private final List<CorrectionConsumer.Member> members = new ArrayList<>();

    // The cohorts on the present tile, and each member's index among them, or -1.
    private final List<Tile> tiles = new ArrayList<>();
    private int[] tileOf = {};
    private boolean[][] inCohort;

    private WideRows.Reader columns;
    private WideRows.Reader curves;
    private RowBatch rows;
    private OddCells odd;

    /** For each member, the rows of its cohort. */
    private boolean[][] wanted;

    private CorrectionBatch(CorrectionConsumer.Source source) {
        this.source = source;
    }

    /** Its part of the rows, and its own changes to a whole batch. */
    static long bytesForAMember(CorrectionConsumer.Source source) {
        int odd = source.curves().cols() / ODD_IS_ONE_IN + 1;
        return ROWS_OF_A_MEMBER
                        * (RowBatch.bytesOfARow(source.columns().cols() + 1) + 2L * odd * OddCells.BYTES_OF_A_CELL)
                + (long) MOST_ROWS * odd * CellChanges.BYTES_OF_A_CELL;
    }

    /** All of a thread's. */
    static final class Batches implements TileSchedule.BlockStep {
        private final Map<CurveBasis, CorrectionBatch> byBasis = new IdentityHashMap<>();

        CorrectionBatch of(CorrectionConsumer.Source source) {
            return byBasis.computeIfAbsent(source.basis(), _ -> new CorrectionBatch(source));
        }

        @Override
        public void run() {
            byBasis.values().forEach(CorrectionBatch::takeTile);
        }

        @Override
        public void endBlock() {
            byBasis.values().forEach(CorrectionBatch::addToMembers);
        }
    }

    /** Before the first tile. Returns the member's index. */
    int enrol(CorrectionConsumer.Member member) {
        members.add(member);
        tileOf = new int[members.size()];
        Arrays.fill(tileOf, -1);
        return members.size() - 1;
    }

    /** The member's rows on the present tile. The members of one cohort come one after another. */
    @SuppressWarnings("ReferenceEquality")
    void offer(int member, Tile tile) {
        if (tiles.isEmpty() || tiles.getLast() != tile) {
            tiles.add(tile);
        }
        tileOf[member] = tiles.size() - 1;
    }

    private void allocate() {
        int capacity = Math.min(MOST_ROWS, ROWS_OF_A_MEMBER * members.size());
        int cols = source.curves().cols();
        columns = source.columns().newReader();
        curves = source.curves().newReader();
        rows = new RowBatch(source.columns().cols() + 1, capacity);
        odd = new OddCells(
                source.basis(),
                members.stream().map(member -> member.job().choice).toList(),
                capacity * (cols / ODD_IS_ONE_IN + 1));
        wanted = new boolean[members.size()][capacity];
        inCohort = new boolean[members.size()][Tile.ROWS];
    }

    /** Takes each row once. The largest cohort comes first, since rows are quickest to read in order. */
    private void takeTile() {
        if (rows == null) {
            allocate();
        }
        for (int cohort = 0; cohort < tiles.size(); cohort++) {
            Tile tile = tiles.get(cohort);
            Arrays.fill(inCohort[cohort], false);
            for (int i = 0; i < tile.count(); i++) {
                inCohort[cohort][tile.rows()[i] % Tile.ROWS] = true;
            }
        }
        boolean[] taken = new boolean[Tile.ROWS];
        tiles.sort(Comparator.comparingInt(tile -> -tile.count()));
        for (Tile tile : tiles) {
            for (int i = 0; i < tile.count(); i++) {
                int position = tile.rows()[i] % Tile.ROWS;
                if (!taken[position]) {
                    taken[position] = true;
                    take(tile, i, position);
                }
            }
        }
        tiles.clear();
        Arrays.fill(tileOf, -1);
    }

    private void take(Tile tile, int i, int position) {
        double[] row = columns.row(tile, i);
        if (odd.find(curves.row(tile, i), row, rows.rows())) {
            for (int member = 0; member < tileOf.length; member++) {
                wanted[member][rows.rows()] = tileOf[member] >= 0 && inCohort[tileOf[member]][position];
            }
            rows.add(row);
            if (rows.isFull() || odd.isFull()) {
                addToMembers();
            }
        }
    }

    private void addToMembers() {
        if (rows == null || rows.rows() == 0) {
            return;
        }
        odd.sort();
        for (int member = 0; member < members.size(); member++) {
            members.get(member).list(odd, wanted[member]);
        }
        for (int strip = 0; strip < rows.strips(); strip++) {
            for (CorrectionConsumer.Member member : members) {
                if (!member.changes.isEmpty()) {
                    member.job().correction().add(rows, strip, member.changes);
                }
            }
        }
        rows.clear();
    }
}
