package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.kernels.gram.CellChanges;
import org.larkspur.kernels.gram.RowBatch;
import org.larkspur.site.scan.DerivedTable;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.scan.TileSchedule;
import org.larkspur.site.store.Table;

/**
 * One thread's rows of a {@link CurveBasis}, for all the jobs that correct its tables. Each row is computed and searched once. A job's
 * sums are far larger than a cache, so many rows are gathered before it adds to them.
 */
final class CorrectionBatch {
    /** Each job pays for so many of its rows. */
    private static final int ROWS_OF_A_MEMBER = 96;

    /** With more odd cells than this share, it is added before all its rows are there. */
    private static final int ODD_IS_ONE_IN = 16;

    private final CorrectionConsumer.Source source;
    private final List<CorrectionConsumer.Member> members = new ArrayList<>();

    // The cohorts on the present tile, and each member's index among them, or -1.
    private final List<Tile> tiles = new ArrayList<>();
    private int[] tileOf = {};

    private DerivedTable.Reader columns;
    private CurveRows.Reader curves;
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
                + (long) Table.BLOCK_ROWS * odd * CellChanges.BYTES_OF_A_CELL;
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
        int capacity = Math.min(Table.BLOCK_ROWS, ROWS_OF_A_MEMBER * members.size());
        int cols = source.curves().cols();
        columns = source.columns().new Reader();
        curves = source.curves().new Reader();
        rows = new RowBatch(source.columns().cols() + 1, capacity);
        odd = new OddCells(
                source.basis(),
                members.stream().map(member -> member.job().choice).toList(),
                capacity * (cols / ODD_IS_ONE_IN + 1));
        wanted = new boolean[members.size()][capacity];
    }

    /** Goes through the cohorts' rows side by side. */
    private void takeTile() {
        if (rows == null) {
            allocate();
        }
        int[] next = new int[tiles.size()];
        boolean[] has = new boolean[tiles.size()];
        for (int first = earliest(next); first >= 0; first = earliest(next)) {
            Tile tile = tiles.get(first);
            int index = next[first];
            int position = tile.rows()[index];
            for (int cohort = 0; cohort < next.length; cohort++) {
                has[cohort] = positionOf(cohort, next) == position;
                next[cohort] += has[cohort] ? 1 : 0;
            }
            if (odd.find(curves.row(tile, index), rows.rows())) {
                take(columns.row(tile, index), has);
            }
        }
        tiles.clear();
        Arrays.fill(tileOf, -1);
    }

    private int positionOf(int cohort, int[] next) {
        Tile tile = tiles.get(cohort);
        return next[cohort] < tile.count() ? tile.rows()[next[cohort]] : Integer.MAX_VALUE;
    }

    /** The cohort whose next row comes first, or -1 if none has one. */
    private int earliest(int[] next) {
        int first = -1;
        int least = Integer.MAX_VALUE;
        for (int cohort = 0; cohort < next.length; cohort++) {
            int position = positionOf(cohort, next);
            first = position < least ? cohort : first;
            least = Math.min(least, position);
        }
        return first;
    }

    private void take(double[] row, boolean[] inCohort) {
        for (int member = 0; member < tileOf.length; member++) {
            wanted[member][rows.rows()] = tileOf[member] >= 0 && inCohort[tileOf[member]];
        }
        rows.add(row);
        if (rows.isFull() || odd.isFull()) {
            addToMembers();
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
