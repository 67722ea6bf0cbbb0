package org.larkspur.site.survey;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.Shardable;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.store.RowHistory;
import org.larkspur.site.store.Table;
import org.larkspur.site.survey.Histogram.Stratum;

/** Counts a {@link Histogram} for each of some columns. Its counts add up over threads and workers. */
public final class GroupSurvey implements Shardable<Map<Stratum, long[][]>> {
    private static final int FLOPS_OF_A_CELL = 32;

    /**
     * @param part numbers each row's part. No more than {@code mostParts} have rows
     * @param batches the first row of each batch, in order and from 0
     * @param end no row from this one on is counted
     */
    public record Strata(RowExpr part, int mostParts, long[] batches, List<RowHistory> rewrites, long end) {
        public long most() {
            return ((long) mostParts * batches.length) << rewrites.size();
        }

        long batchOf(long row) {
            int found = Arrays.binarySearch(batches, row);
            return batches[found >= 0 ? found : -found - 2];
        }

        private int hiddenBy(long row) {
            int hides = 0;
            for (int i = 0; i < rewrites.size(); i++) {
                hides |= rewrites.get(i).hidesChanges(row) ? 1 << i : 0;
            }
            return hides;
        }
    }

    /** @param flags each has one column */
    public record Plan(Cohort cohort, RowExpr columns, List<Grid> grids, List<RowExpr> flags, Strata strata)
            implements ShardPlan<Map<Stratum, long[][]>> {
        @Override
        public GroupSurvey consumer(Request request) {
            RowExpr marks = flags.isEmpty() ? RowExpr.ONE : RowExpr.concat(flags);
            return new GroupSurvey(this, RowProgram.compile(request, cohort, List.of(columns, strata.part, marks)));
        }
    }

    private final Plan plan;
    private final RowProgram program;
    /** By stratum, and then by column. */
    private final Map<Stratum, long[][]> total = new HashMap<>();

    private GroupSurvey(Plan plan, RowProgram program) {
        this.plan = plan;
        this.program = program;
    }

    /** What a column with so many cells takes, in each thread. */
    public static long bytesOf(int cells, int flags, Strata strata) {
        return strata.most() * (64 + Long.BYTES * (1L + flags) * cells);
    }

    /** Ask once the pass is over. */
    public Histogram histogramOf(int column) {
        return new Histogram(
                plan.grids.get(column),
                plan.flags.size(),
                total.entrySet().stream().collect(Collectors.toMap(Map.Entry::getKey, own -> own.getValue()[column])));
    }

    @Override
    public long flopsPerRow() {
        return program.flopsPerRow() + (long) FLOPS_OF_A_CELL * plan.grids.size();
    }

    @Override
    public long bytesPerAccumulator() {
        return program.bytesPerFrame() + bytesOfCounts();
    }

    @Override
    public long sharedBytes() {
        return program.sharedBytes() + bytesOfCounts();
    }

    private long bytesOfCounts() {
        return plan.grids.stream()
                .mapToLong(grid -> bytesOf(grid.cells(), plan.flags.size(), plan.strata))
                .sum();
    }

    @Override
    public BufferNeeds footprint() {
        return program.footprint();
    }

    @Override
    public Accumulator newAccumulator() {
        return new Counter();
    }

    private final class Counter implements Visitor {
        private final RowProgram.Frame frame = program.newFrame();
        private final Map<Stratum, long[][]> own = new HashMap<>();
        private final long[][][] countsOfRow = new long[Tile.ROWS][][];

        @Override
        public void visit(Tile tile) {
            frame.run(tile);
            int rows = findStrata(tile);
            double[] values = frame.values(0);
            double[] marks = frame.values(2);
            int cols = plan.grids.size();
            int flags = plan.flags.size();
            for (int col = 0; col < cols; col++) {
                Grid grid = plan.grids.get(col);
                for (int row = 0; row < rows; row++) {
                    long[] counts = countsOfRow[row][col];
                    int cell = grid.cellOf(values[row * cols + col]);
                    counts[cell]++;
                    for (int flag = 0; flag < flags; flag++) {
                        counts[(1 + flag) * grid.cells() + cell] += marks[row * flags + flag] == 0 ? 0 : 1;
                    }
                }
            }
        }

        /** Gives the number of the tile's rows that come before the end. */
        private int findStrata(Tile tile) {
            Strata strata = plan.strata;
            double[] parts = frame.values(1);
            long first = (long) tile.block() * Table.BLOCK_ROWS;
            int[] rows = tile.rows();
            int i = 0;
            for (; i < tile.count() && first + rows[i] < strata.end; i++) {
                long row = first + rows[i];
                countsOfRow[i] = own.computeIfAbsent(
                        new Stratum((int) parts[i], strata.batchOf(row), strata.hiddenBy(row)), _ -> newCounts());
            }
            return i;
        }

        @Override
        public void finish() {
            absorb(own);
        }
    }

    private long[][] newCounts() {
        return plan.grids.stream()
                .map(grid -> new long[(1 + plan.flags.size()) * grid.cells()])
                .toArray(long[][]::new);
    }

    @Override
    public Plan shardPlan() {
        return plan;
    }

    @Override
    public Map<Stratum, long[][]> findings() {
        return total;
    }

    @Override
    public void absorb(Map<Stratum, long[][]> other) {
        other.forEach((stratum, more) -> total.merge(stratum, more, (sum, _) -> {
            for (int col = 0; col < sum.length; col++) {
                long[] own = sum[col];
                long[] added = more[col];
                Arrays.setAll(own, cell -> own[cell] + added[cell]);
            }
            return sum;
        }));
    }
}
