package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.gate.WeightProfile;
import org.larkspur.kernels.gram.ColumnProfile;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.scan.TileSchedule;
import org.larkspur.site.scan.WideRows;

/**
 * Takes a {@link TableConsumer}'s pass in its place, for an X'X without weights, as one of some {@link OverlappingTables}. The
 * cohort, the profile and the gate's verdict are still the table's own.
 */
final class OverlapConsumer implements ScanConsumer {
    private final TableConsumer table;
    private final WideRows columns;
    private final TableOverlaps overlaps;
    private final long siteRows;
    private volatile OverlappingTables.Member member;

    OverlapConsumer(TableConsumer table, WideRows columns, TableOverlaps overlaps, long siteRows) {
        this.table = table;
        this.columns = columns;
        this.overlaps = overlaps;
        this.siteRows = siteRows;
    }

    /** What it costs alone. */
    @Override
    public long flopsPerRow() {
        return table.flopsPerRow();
    }

    /** Beside other tables it does less. But the planner wants to know how long a table takes, and that falls as much. */
    @Override
    public boolean countsFlopsExactly() {
        return true;
    }

    @Override
    public long bytesPerAccumulator() {
        return table.rows.bytesPerReader();
    }

    @Override
    public long sharedBytes() {
        long width = Panel.widthFor(columns.cols() + 1);
        return table.sharedBytes()
                + Double.BYTES * width * (width / 2 + (long) Panel.ROWS * OverlappingTables.panelsPerTable(siteRows));
    }

    @Override
    public BufferNeeds footprint() {
        return table.footprint();
    }

    @Override
    public Accumulator newAccumulator() {
        return new CohortRows();
    }

    /** Call it once the pass is over, even if it failed. Only then has the table all its rows. */
    void leave() {
        if (member != null) {
            table.adopt(new TableConsumer.Origin(
                    member.tables().pivots(), member.tables().pivots()));
            overlaps.leave(member);
        }
    }

    private synchronized void joinOthers(List<double[]> sample) {
        if (member == null) {
            member = overlaps.join(
                    columns,
                    sample,
                    table.origin().map(TableConsumer.Origin::left),
                    siteRows,
                    table.findings().sum());
        }
    }

    /** One table's rows on one thread. */
    private final class CohortRows implements Accumulator {
        private final MomentRows.Reader reader = table.rows.newReader();
        private final ColumnProfile seen = new ColumnProfile(columns.cols() + 1);
        private final WeightProfile weights = new WeightProfile();
        private OverlappingTables.Member place;
        private int[] positions;
        private int count;
        private int next;

        @Override
        public void join(TileSchedule schedule) {
            RowMerge merge = schedule.afterAllCohorts(RowMerge.class, RowMerge::new);
            schedule.visit(tile -> {
                load(tile);
                merge.cohorts.add(this);
            });
        }

        private void load(Tile tile) {
            reader.load(tile);
            if (member == null) {
                joinOthers(IntStream.range(0, Math.min(tile.count(), TableConsumer.SAMPLE_ROWS))
                        .mapToObj(row -> reader.left(row).clone())
                        .toList());
            }
            place = member;
            positions = tile.rows();
            count = tile.count();
            next = 0;
        }

        /** Of its next row in the block. */
        int position() {
            return next < count ? positions[next] : Integer.MAX_VALUE;
        }

        void pass(double[] row) {
            seen.add(row, place.tables().pivots(), 1);
            weights.add(1);
            next++;
        }

        @Override
        public void finish() {
            table.findings().left().merge(seen);
            table.findings().weights().merge(weights);
            reader.finish();
        }
    }

    /** Goes through the cohorts' rows of a tile side by side, to find which of the overlapping tables want each. */
    private static final class RowMerge implements Runnable {
        /** The first to want a row reads it, and rows are quickest to read in order. */
        private static final Comparator<CohortRows> LARGEST_FIRST = Comparator.comparingInt(cohort -> -cohort.count);

        private final List<CohortRows> cohorts = new ArrayList<>();

        @Override
        public void run() {
            while (!cohorts.isEmpty()) {
                OverlappingTables tables = cohorts.getFirst().place.tables();
                merge(
                        tables,
                        cohorts.stream()
                                .filter(cohort -> cohort.place.tables() == tables)
                                .sorted(LARGEST_FIRST)
                                .toArray(CohortRows[]::new));
                cohorts.removeIf(cohort -> cohort.place.tables() == tables);
            }
        }

        private static void merge(OverlappingTables tables, CohortRows[] members) {
            for (CohortRows first = earliest(members); first.next < first.count; first = earliest(members)) {
                int position = first.position();
                double[] row = first.reader.left(first.next);
                int wanting = 0;
                for (CohortRows member : members) {
                    if (member.position() == position) {
                        wanting |= member.place.bit();
                        member.pass(row);
                    }
                }
                tables.add(row, wanting);
            }
        }

        private static CohortRows earliest(CohortRows[] members) {
            CohortRows first = members[0];
            for (CohortRows member : members) {
                first = member.position() < first.position() ? member : first;
            }
            return first;
        }
    }
}
