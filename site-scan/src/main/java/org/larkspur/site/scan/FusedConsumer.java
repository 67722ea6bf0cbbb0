package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.filter.FilterTallies;

/** The summations of one step on one cohort, as one consumer, so that what their operands share is computed once. */
final class FusedConsumer implements Shardable<FusedConsumer.Found> {
    /** What a thread needs to tell one cohort's rows from another's. */
    private static final int BYTES_OF_A_TILE = 8 << 10;

    private final RowProgram program;
    private final List<Summation> sums;
    private final Plan plan;
    private final SequencedSet<PreparedTable> prepared;

    record Found(List<Summation.Findings> sums, FilterTallies filters) {}

    private record Plan(Cohort cohort, List<Summation> sums, List<RowExpr> operands) implements ShardPlan<Found> {
        @Override
        public FusedConsumer consumer(Request request) {
            return new FusedConsumer(request, cohort, sums, operands);
        }
    }

    /** @param operands the fragments' operands, for the sake of the keeps and filters inside them */
    FusedConsumer(Request request, Cohort cohort, List<Summation> sums, List<RowExpr> operands) {
        List<RowExpr> roots = new ArrayList<>();
        sums.forEach(sum -> roots.addAll(sum.roots()));
        List<RowExpr> compared = sums.stream()
                .filter(ExtremeSearch.class::isInstance)
                .flatMap(search -> search.roots().stream())
                .toList();
        this.program = RowProgram.compile(request, cohort, roots, operands, compared);
        this.sums = sums;
        this.prepared = new LinkedHashSet<>(program.preparedTables());
        sums.forEach(sum -> prepared.addAll(sum.preparedTables()));
        this.plan = new Plan(cohort, sums, operands);
    }

    RowProgram program() {
        return program;
    }

    @Override
    public long flopsPerRow() {
        return program.flopsPerRow()
                + sums.stream().mapToLong(Summation::flopsPerRow).sum()
                + prepared.stream().mapToLong(PreparedTable::flopsPerRow).sum()
                + curves().distinct().mapToLong(DerivedTable::flopsPerRow).sum();
    }

    private Stream<DerivedTable> curves() {
        return prepared.stream().flatMap(table -> table.curves().stream());
    }

    @Override
    public Optional<DerivedTable> derivedTable() {
        return curves().findFirst();
    }

    @Override
    public long bytesPerAccumulator() {
        return BYTES_OF_A_TILE
                + program.bytesPerFrame()
                + sums.stream().mapToLong(Summation::bytesPerAccumulator).sum();
    }

    @Override
    public long sharedBytes() {
        return program.sharedBytes()
                + sums.stream().mapToLong(Summation::sharedBytes).sum();
    }

    @Override
    public BufferNeeds footprint() {
        BufferNeeds footprint = new BufferNeeds();
        footprint.addAll(program.footprint());
        sums.forEach(sum -> sum.addTo(footprint));
        return footprint;
    }

    @Override
    public Accumulator newAccumulator() {
        RowProgram.Frame frame = program.newFrame();
        Accumulator[] accumulators = new Accumulator[sums.size()];
        Arrays.setAll(accumulators, i -> sums.get(i).newAccumulator(frame));
        return new Accumulator() {
            @Override
            public void join(TileSchedule schedule) {
                frame.join(schedule);
                for (Accumulator accumulator : accumulators) {
                    accumulator.join(schedule);
                }
            }

            @Override
            public void finish() {
                frame.finish();
                for (Accumulator accumulator : accumulators) {
                    accumulator.finish();
                }
            }
        };
    }

    @Override
    public ShardPlan<Found> shardPlan() {
        return plan;
    }

    @Override
    public Found findings() {
        return new Found(sums.stream().map(Summation::findings).toList(), program.tallies());
    }

    @Override
    public void absorb(Found found) {
        program.tallies().merge(found.filters());
        for (int i = 0; i < sums.size(); i++) {
            sums.get(i).absorb(found.sums().get(i));
        }
    }
}
