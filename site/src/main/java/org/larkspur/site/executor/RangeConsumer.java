package org.larkspur.site.executor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.ranges.CellWidths;
import org.larkspur.kernels.ranges.RangedRecipe;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.Shardable;
import org.larkspur.site.scan.Tile;

/**
 * Takes a {@link CheckGroup} through one pass. It always sees every row, so that its time does not tell where a kink is. A
 * width may rest on one row, so all that comes of it is whether to refuse.
 */
final class RangeConsumer implements Shardable<CellWidths[]> {
    private final CheckGroup group = new CheckGroup();
    private final List<RangeCheck> checks;
    private final List<RangedRecipe> recipes = new ArrayList<>();
    private final Map<RowExpr, Integer> leaves = new HashMap<>();
    private final Cohort cohort;
    private final RowProgram program;
    private CellWidths[] totals;

    private record Plan(List<RangeCheck> checks) implements ShardPlan<CellWidths[]> {
        @Override
        public RangeConsumer consumer(Request request) {
            return new RangeConsumer(request, checks);
        }
    }

    private RangeConsumer(Request request, List<RangeCheck> checks) {
        this.checks = checks;
        for (RangeCheck check : checks) {
            recipes.add(new RangedRecipe(check));
            group.add(check, recipes.getLast());
        }
        List<RowExpr> scanned = recipes.stream()
                .flatMap(recipe -> recipe.leaves().stream())
                .distinct()
                .toList();
        scanned.forEach(leaf -> leaves.put(leaf, leaves.size()));
        this.cohort = recipes.getFirst().cohort();
        this.program = RowProgram.compile(request, cohort, scanned);
    }

    /** Gives the checks that fail. */
    static CompletableFuture<List<RangeCheck>> run(Scan scan, Request request, CheckGroup group) {
        Request own = request.keepingNothing();
        List<RangeCheck> checks = group.checks();
        RangeConsumer consumer = new RangeConsumer(own, checks);
        return scan.submit(own, consumer.cohort, consumer)
                .thenApply(_ -> IntStream.range(0, checks.size())
                        .filter(i -> consumer.totals != null
                                && consumer.totals[i].exceed(checks.get(i).allowance()))
                        .mapToObj(checks::get)
                        .toList());
    }

    @Override
    public long flopsPerRow() {
        return program.flopsPerRow() + group.flopsPerRow();
    }

    @Override
    public boolean checksEarlierSteps() {
        return true;
    }

    /** The first accumulator to finish becomes the total, which so needs no memory of its own. */
    @Override
    public long bytesPerAccumulator() {
        return program.bytesPerFrame() + group.bytes();
    }

    @Override
    public Accumulator newAccumulator() {
        RowProgram.Frame frame = program.newFrame();
        CellWidths[] widths = noWidths();
        return new Visitor() {
            @Override
            public void visit(Tile tile) {
                frame.run(tile);
                for (int first = 0; first < tile.count(); first += CheckGroup.ROWS_AT_ONCE) {
                    add(widths, frame, first, Math.min(CheckGroup.ROWS_AT_ONCE, tile.count() - first));
                }
            }

            @Override
            public void finish() {
                frame.finish();
                absorb(widths);
            }
        };
    }

    private void add(CellWidths[] widths, RowProgram.Frame frame, int first, int rows) {
        Function<RowExpr, Matrix> scanned = leaf -> new Matrix(
                rows,
                leaf.cols(),
                Arrays.copyOfRange(
                        frame.values(leaves.get(leaf).intValue()), first * leaf.cols(), (first + rows) * leaf.cols()));
        RangedRecipe.Computed computed = new RangedRecipe.Computed();
        for (int i = 0; i < widths.length; i++) {
            widths[i].add(
                    recipes.get(i).roots(rows, scanned, computed),
                    checks.get(i).fragment().operands().size(),
                    rows);
        }
    }

    private CellWidths[] noWidths() {
        return checks.stream().map(CellWidths::new).toArray(CellWidths[]::new);
    }

    @Override
    public ShardPlan<CellWidths[]> shardPlan() {
        return new Plan(checks);
    }

    @Override
    public CellWidths[] findings() {
        return totals == null ? noWidths() : totals;
    }

    @Override
    public void absorb(CellWidths[] found) {
        if (totals == null) {
            totals = found;
        } else {
            IntStream.range(0, found.length).forEach(i -> totals[i].merge(found[i]));
        }
    }
}
