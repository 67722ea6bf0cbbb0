package org.larkspur.site.survey;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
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
import org.larkspur.site.survey.Histogram.Stratum;

/** Counts the rows that two sets share, in each part and batch. It takes 64 rows of a stratum at a time, as one word for each set. */
public final class PairSurvey implements Shardable<Map<Stratum, long[]>> {
    /**
     * @param sets each has the rows that pass all its tests
     * @param leading a pair is counted if it has one of so many first sets
     * @param strata no row before its first batch is counted
     * @param firstPart only the {@code strata.mostParts()} parts from this one on are counted, unless it is negative
     */
    public record Plan(Cohort cohort, List<List<RowTest>> sets, int leading, GroupSurvey.Strata strata, int firstPart)
            implements ShardPlan<Map<Stratum, long[]>> {
        @Override
        public PairSurvey consumer(Request request) {
            return new PairSurvey(this, request);
        }

        /** Where a pair lies in its stratum's counts. */
        public int cellOf(int one, int other) {
            return Math.toIntExact(pairsAmong(Math.max(one, other), leading) + Math.min(one, other));
        }

        private boolean counts(int part, long row) {
            return row >= strata.batches()[0]
                    && (firstPart < 0 || (part >= firstPart && part < firstPart + strata.mostParts()));
        }

        public long bytes() {
            return strata.most() * bytesOf(sets.size(), leading);
        }
    }

    private final Plan plan;
    private final RowProgram program;
    private final RowTest[] tests;
    private final int[] columnOfTest;
    private final int[][] testsOfSet;
    private final int columns;
    private final Map<Stratum, long[]> total = new HashMap<>();

    private PairSurvey(Plan plan, Request request) {
        Map<RowTest, Integer> numbers = new LinkedHashMap<>();
        Map<RowExpr, Integer> values = new LinkedHashMap<>(Map.of(RowExpr.ONE, 0));
        this.plan = plan;
        this.testsOfSet = plan.sets.stream()
                .map(set -> set.stream()
                        .mapToInt(test -> numbers.computeIfAbsent(test, _ -> numbers.size()))
                        .toArray())
                .toArray(int[][]::new);
        this.tests = numbers.keySet().toArray(RowTest[]::new);
        this.columnOfTest = Arrays.stream(tests)
                .mapToInt(test -> values.computeIfAbsent(test.value(), _ -> values.size()))
                .toArray();
        this.columns = values.size();
        this.program = RowProgram.compile(
                request, plan.cohort, List.of(RowExpr.concat(List.copyOf(values.keySet())), plan.strata.part()));
    }

    private static long pairsAmong(long sets, long leading) {
        long first = Math.min(sets, leading);
        return first * (first + 1) / 2 + (sets - first) * leading;
    }

    /** Of one stratum's counts. */
    public static long bytesOf(int sets, int leading) {
        return 128 + Long.BYTES * (pairsAmong(sets, leading) + 4L * sets);
    }

    @Override
    public long flopsPerRow() {
        return program.flopsPerRow() + tests.length + pairsAmong(testsOfSet.length, plan.leading) / Long.SIZE;
    }

    @Override
    public long bytesPerAccumulator() {
        return program.bytesPerFrame() + plan.bytes();
    }

    @Override
    public long sharedBytes() {
        return program.sharedBytes() + plan.bytes();
    }

    @Override
    public BufferNeeds footprint() {
        return program.footprint();
    }

    @Override
    public Accumulator newAccumulator() {
        RowProgram.Frame frame = program.newFrame();
        Map<Stratum, Words> strata = new HashMap<>();
        return new Visitor() {
            @Override
            public void visit(Tile tile) {
                frame.run(tile);
                long first = (long) tile.block() * Table.BLOCK_ROWS;
                int[] rows = tile.rows();
                for (int i = 0; i < tile.count() && first + rows[i] < plan.strata.end(); i++) {
                    int part = (int) frame.values(1)[i];
                    if (plan.counts(part, first + rows[i])) {
                        strata.computeIfAbsent(
                                        new Stratum(part, plan.strata.batchOf(first + rows[i]), 0), _ -> new Words())
                                .add(frame.values(0), i * columns);
                    }
                }
            }

            @Override
            public void finish() {
                strata.forEach((stratum, words) -> {
                    words.countPairs();
                    absorb(Map.of(stratum, words.shared));
                });
            }
        };
    }

    private final class Words {
        private final long[] shared = new long[plan.cellOf(testsOfSet.length, 0)];
        private final long[] taken = new long[tests.length];
        private final long[] members = new long[testsOfSet.length];
        private int rows;

        void add(double[] cells, int first) {
            for (int test = 0; test < tests.length; test++) {
                taken[test] |= (tests[test].takes(cells[first + columnOfTest[test]]) ? 1L : 0L) << rows;
            }
            if (++rows == Long.SIZE) {
                countPairs();
            }
        }

        void countPairs() {
            for (int higher = 0; rows > 0 && higher < members.length; higher++) {
                long own = -1L >>> (Long.SIZE - rows);
                for (int test : testsOfSet[higher]) {
                    own &= taken[test];
                }
                members[higher] = own;
                int first = plan.cellOf(higher, 0);
                int end = own == 0 ? 0 : Math.min(higher + 1, plan.leading);
                for (int lower = 0; lower < end; lower++) {
                    shared[first + lower] += Long.bitCount(own & members[lower]);
                }
            }
            Arrays.fill(taken, 0);
            rows = 0;
        }
    }

    @Override
    public Plan shardPlan() {
        return plan;
    }

    @Override
    public Map<Stratum, long[]> findings() {
        return total;
    }

    @Override
    public void absorb(Map<Stratum, long[]> other) {
        other.forEach((stratum, more) -> total.merge(stratum, more, (sum, _) -> {
            Arrays.setAll(sum, cell -> sum[cell] + more[cell]);
            return sum;
        }));
    }
}
