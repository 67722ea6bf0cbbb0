package org.larkspur.site.survey;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.Shardable;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.store.Table;

/**
 * Counts the rows that any two of some sets share, in each part. A set is the rows in which a column is missing, or those in which it is
 * not zero. It takes 64 rows of a part at a time, as one word for each set.
 */
public final class PairSurvey implements Shardable<Map<Integer, long[]>> {
    /** The number of the set of all rows. The plan's own follow it. */
    public static final int ALL = 0;

    /**
     * @param columnOfSet for each set, its position among the columns
     * @param isGaps for each set, whether it is of the missing cells
     * @param part numbers each row's part. No more than {@code mostParts} have rows
     * @param end no row from this one on is counted
     */
    public record Plan(
            Cohort all, RowExpr columns, int[] columnOfSet, boolean[] isGaps, RowExpr part, long mostParts, long end)
            implements ShardPlan<Map<Integer, long[]>> {
        @Override
        public PairSurvey consumer(Request request) {
            return new PairSurvey(this, RowProgram.compile(request, all, List.of(columns, part)));
        }
    }

    private final Plan plan;
    private final RowProgram program;
    private final int sets;
    /** For each part that has rows, a lower triangle. */
    private final Map<Integer, long[]> total = new HashMap<>();

    private PairSurvey(Plan plan, RowProgram program) {
        this.plan = plan;
        this.program = program;
        this.sets = 1 + plan.columnOfSet.length;
    }

    /** Where a pair lies in its part's counts. */
    public static int cellOf(int one, int other) {
        int higher = Math.max(one, other);
        return Math.toIntExact((long) higher * (higher + 1) / 2 + Math.min(one, other));
    }

    /** Of one part's counts, where the plan has so many sets. */
    public static long bytesOf(int sets) {
        return 128 + (long) Long.BYTES * (cellOf(1 + sets, 0) + sets);
    }

    @Override
    public long flopsPerRow() {
        return program.flopsPerRow() + sets + (long) sets * sets / Long.SIZE;
    }

    @Override
    public long bytesPerAccumulator() {
        return program.bytesPerFrame() + plan.mostParts * bytesOf(sets - 1);
    }

    @Override
    public long sharedBytes() {
        return program.sharedBytes() + plan.mostParts * bytesOf(sets - 1);
    }

    @Override
    public BufferNeeds footprint() {
        return program.footprint();
    }

    @Override
    public Accumulator newAccumulator() {
        RowProgram.Frame frame = program.newFrame();
        Map<Integer, Part> parts = new HashMap<>();
        return new Visitor() {
            @Override
            public void visit(Tile tile) {
                frame.run(tile);
                long first = (long) tile.block() * Table.BLOCK_ROWS;
                int[] rows = tile.rows();
                for (int i = 0; i < tile.count() && first + rows[i] < plan.end; i++) {
                    parts.computeIfAbsent((int) frame.values(1)[i], _ -> new Part())
                            .add(frame.values(0), i * plan.columns.cols());
                }
            }

            @Override
            public void finish() {
                parts.forEach((number, part) -> {
                    part.countPairs();
                    absorb(Map.of(number, part.shared));
                });
            }
        };
    }

    private final class Part {
        private final long[] shared = new long[cellOf(sets, 0)];
        private final long[] members = new long[sets];
        private int rows;

        void add(double[] cells, int first) {
            members[ALL] |= 1L << rows;
            for (int set = 1; set < sets; set++) {
                long size = Double.doubleToRawLongBits(cells[first + plan.columnOfSet[set - 1]]) & Long.MAX_VALUE;
                long most = plan.isGaps[set - 1] ? Double.doubleToRawLongBits(Double.POSITIVE_INFINITY) : 0;
                // Without a branch, which sparse columns would mispredict.
                members[set] |= ((most - size) >>> 63) << rows;
            }
            if (++rows == Long.SIZE) {
                countPairs();
            }
        }

        void countPairs() {
            for (int higher = 0; higher < sets; higher++) {
                long own = members[higher];
                int first = cellOf(higher, 0);
                int end = own == 0 ? 0 : higher + 1;
                for (int lower = 0; lower < end; lower++) {
                    shared[first + lower] += Long.bitCount(own & members[lower]);
                }
            }
            Arrays.fill(members, 0);
            rows = 0;
        }
    }

    @Override
    public Plan shardPlan() {
        return plan;
    }

    @Override
    public Map<Integer, long[]> findings() {
        return total;
    }

    @Override
    public void absorb(Map<Integer, long[]> other) {
        other.forEach((part, more) -> total.merge(part, more, (sum, _) -> {
            Arrays.setAll(sum, cell -> sum[cell] + more[cell]);
            return sum;
        }));
    }
}
