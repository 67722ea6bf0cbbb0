package org.larkspur.site.executor;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.kernels.ranges.CellWidths;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.RangedRecipe;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.Shardable;
import org.larkspur.site.scan.Tile;

/**
 * Takes a {@link RangeCheck} through one pass. It always sees every row, so that its time does not tell where a kink is. A
 * width may rest on one row, so all that comes of it is whether to refuse.
 */
final class RangeConsumer implements Shardable<CellWidths> {
    private static final int ROWS_AT_ONCE = 32;
    private static final int FLOPS_OF_A_CELL = 4;
    private static final int BYTES_OF_A_CELL = 17;

    private final RangeCheck check;
    private final RangedRecipe recipe;
    private final Cohort cohort;
    private final List<RowExpr> leaves;
    private final RowProgram program;
    private CellWidths total;

    private record Plan(RangeCheck check) implements ShardPlan<CellWidths> {
        @Override
        public RangeConsumer consumer(Request request) {
            return new RangeConsumer(request, check);
        }
    }

    private RangeConsumer(Request request, RangeCheck check) {
        this.check = check;
        this.recipe = new RangedRecipe(check);
        this.cohort = recipe.cohort();
        this.leaves = recipe.leaves();
        this.program = RowProgram.compile(request, cohort, leaves);
    }

    /** The future fails with {@link Declined} if the check does. */
    static CompletableFuture<Void> run(Scan scan, Request request, RangeCheck check) {
        Request own = request.keepingNothing();
        RangeConsumer consumer = new RangeConsumer(own, check);
        return scan.submit(own, consumer.cohort, consumer).thenRun(() -> {
            if (consumer.total != null && consumer.total.exceed(check.allowance())) {
                throw Declined.because(Refusal.ROUNDING_DECIDES);
            }
        });
    }

    private long cells() {
        return (long) check.fragment().resultRows() * check.fragment().resultCols();
    }

    @Override
    public long flopsPerRow() {
        return program.flopsPerRow() + recipe.flopsPerRow() + FLOPS_OF_A_CELL * cells();
    }

    /** The first accumulator to finish becomes the total, which so needs no memory of its own. */
    @Override
    public long bytesPerAccumulator() {
        return program.bytesPerFrame() + recipe.bytesFor(ROWS_AT_ONCE) + BYTES_OF_A_CELL * cells();
    }

    @Override
    public Accumulator newAccumulator() {
        RowProgram.Frame frame = program.newFrame();
        CellWidths widths = new CellWidths(check);
        return new Visitor() {
            @Override
            public void visit(Tile tile) {
                frame.run(tile);
                for (int first = 0; first < tile.count(); first += ROWS_AT_ONCE) {
                    int rows = Math.min(ROWS_AT_ONCE, tile.count() - first);
                    widths.add(
                            roots(frame, first, rows),
                            check.fragment().operands().size(),
                            rows);
                }
            }

            @Override
            public void finish() {
                frame.finish();
                absorb(widths);
            }
        };
    }

    private RangedMatrix[] roots(RowProgram.Frame frame, int first, int rows) {
        return recipe.roots(rows, leaf -> {
            int cols = leaves.get(leaf).cols();
            return new Matrix(rows, cols, Arrays.copyOfRange(frame.values(leaf), first * cols, (first + rows) * cols));
        });
    }

    @Override
    public ShardPlan<CellWidths> shardPlan() {
        return new Plan(check);
    }

    @Override
    public CellWidths findings() {
        return total == null ? new CellWidths(check) : total;
    }

    @Override
    public void absorb(CellWidths found) {
        if (total == null) {
            total = found;
        } else {
            total.merge(found);
        }
    }
}
