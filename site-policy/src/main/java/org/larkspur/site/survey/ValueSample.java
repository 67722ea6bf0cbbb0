package org.larkspur.site.survey;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.Shardable;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.store.Table;

/** Takes some columns in the rows whose positions have the lowest hashes, so every way of dividing the pass finds the same rows. */
public final class ValueSample implements Shardable<ValueSample.Drawn> {
    private static final int ROWS = 8192;
    private static final int BYTES_OF_AN_ENTRY = 88;

    /** @param end no row from this one on is taken */
    public record Plan(Cohort cohort, RowExpr columns, long end) implements ShardPlan<Drawn> {
        @Override
        public ValueSample consumer(Request request) {
            return new ValueSample(this, RowProgram.compile(request, cohort, List.of(columns)));
        }
    }

    /** Some of the rows that have been seen, by their hashes. */
    public static final class Drawn {
        private final NavigableMap<Long, double[]> rows = new TreeMap<>();
        private long highest = Long.MAX_VALUE;
        private long seen;

        private void add(long hash, double[] row) {
            rows.put(hash, row);
            if (rows.size() > ROWS) {
                rows.pollLastEntry();
                highest = rows.lastKey();
            }
        }
    }

    private final Plan plan;
    private final RowProgram program;
    private final Drawn total = new Drawn();

    private ValueSample(Plan plan, RowProgram program) {
        this.plan = plan;
        this.program = program;
    }

    /** Ask once the pass is over. See {@link Grid#of}. */
    public Grid gridOf(int column, int threshold, List<Double> cuts) {
        double[] values = total.rows.values().stream()
                .mapToDouble(row -> row[column] + 0.0)
                .filter(value -> !Double.isNaN(value))
                .sorted()
                .toArray();
        return Grid.of(values, (double) threshold * total.rows.size() / Math.max(1, total.seen), cuts);
    }

    @Override
    public long flopsPerRow() {
        return program.flopsPerRow() + 1;
    }

    @Override
    public long bytesPerAccumulator() {
        return program.bytesPerFrame() + bytesOfASample();
    }

    @Override
    public long sharedBytes() {
        return program.sharedBytes() + bytesOfASample();
    }

    private long bytesOfASample() {
        return Math.min(ROWS, plan.end) * (BYTES_OF_AN_ENTRY + (long) Double.BYTES * plan.columns.cols());
    }

    @Override
    public BufferNeeds footprint() {
        return program.footprint();
    }

    @Override
    public Accumulator newAccumulator() {
        RowProgram.Frame frame = program.newFrame();
        Drawn own = new Drawn();
        int cols = plan.columns.cols();
        return new Visitor() {
            @Override
            public void visit(Tile tile) {
                long first = (long) tile.block() * Table.BLOCK_ROWS;
                int[] rows = tile.rows();
                boolean computed = false;
                for (int i = 0; i < tile.count() && first + rows[i] < plan.end; i++) {
                    own.seen++;
                    long hash = hashOf(first + rows[i]);
                    if (hash <= own.highest) {
                        if (!computed) {
                            frame.run(tile);
                            computed = true;
                        }
                        own.add(hash, Arrays.copyOfRange(frame.values(0), i * cols, (i + 1) * cols));
                    }
                }
            }

            @Override
            public void finish() {
                absorb(own);
            }
        };
    }

    /** No two positions have the same. */
    private static long hashOf(long position) {
        long bits = position * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 32)) * 0xD6E8FEB86659FD93L;
        return bits ^ (bits >>> 32);
    }

    @Override
    public Plan shardPlan() {
        return plan;
    }

    @Override
    public Drawn findings() {
        return total;
    }

    @Override
    public void absorb(Drawn other) {
        total.seen += other.seen;
        other.rows.forEach(total::add);
    }
}
