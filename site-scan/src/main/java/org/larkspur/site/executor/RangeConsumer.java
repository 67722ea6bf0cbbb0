package org.larkspur.site.executor;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.ranges.CellWidths;
import org.larkspur.kernels.ranges.ColumnBounds;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.RangedRecipe;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.Shardable;
import org.larkspur.site.scan.SlowPaths;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.store.Table;

/**
 * Takes a {@link CheckGroup} through one pass. It never leaves early, so that its time does not tell where a kink is. A
 * width may rest on one row, so all that comes of it is whether to refuse.
 */
final class RangeConsumer implements Shardable<CellWidths[]> {
    private final CheckGroup group = new CheckGroup();
    private final List<RangeCheck> checks;
    private final RecipeGroup fine;
    /** Where it finds no kink, the fine recipes are not needed. Null if it would be no quicker. */
    private final RecipeGroup coarse;

    /** The blocks for which the coarse recipes do not hold. */
    private final BitSet doubtful;

    private final List<RangedRecipe> coarseRecipes = new ArrayList<>();
    private CellWidths[] totals;

    private record Plan(List<RangeCheck> checks, BitSet doubtful) implements ShardPlan<CellWidths[]> {
        @Override
        public RangeConsumer consumer(Request request) {
            return new RangeConsumer(request, checks, doubtful);
        }
    }

    private RangeConsumer(Request request, List<RangeCheck> checks, BitSet doubtful) {
        this.checks = checks;
        this.doubtful = doubtful;
        List<RangedRecipe> recipes = checks.stream().map(RangedRecipe::new).toList();
        for (int i = 0; i < checks.size(); i++) {
            group.add(checks.get(i), recipes.get(i));
            RangedRecipe.coarse(
                            checks.get(i),
                            request.rows(recipes.get(i).cohort().base()),
                            source -> columnsOf(request, source))
                    .ifPresent(coarseRecipes::add);
        }
        fine = new RecipeGroup(request, recipes);
        coarse = coarseRecipes.size() == checks.size() ? new RecipeGroup(request, coarseRecipes) : null;
    }

    private static List<ColumnBounds.Column> columnsOf(Request request, RowOp.Source source) {
        return IntStream.range(0, source.cols())
                .mapToObj(col -> request.statistics(source.dataset(), col))
                .map(column -> new ColumnBounds.Column(column.size(), column.nonFinite() == 0))
                .toList();
    }

    /**
     * Gives the checks that fail.
     *
     * @param cleared gives the value that would leave for a check's fragment
     */
    static CompletableFuture<List<RangeCheck>> run(
            Scan scan,
            DoubtfulBlocks doubtful,
            SlowPaths slowPaths,
            Request request,
            CheckGroup group,
            Function<RangeCheck, Matrix> cleared) {
        Request own = request.keepingNothing();
        List<RangeCheck> checks = group.checks();
        RangeConsumer consumer = new RangeConsumer(own, checks, new BitSet());
        Cohort cohort = consumer.fine.cohort();
        long rows = request.rows(cohort.base());
        return doubtful.of(own, cohort.base(), consumer.doubts())
                .thenCompose(blocks -> {
                    consumer.doubtful.or(blocks);
                    slowPaths.countRangedRows(
                            consumer.coarse == null
                                    ? rows
                                    : Math.min(rows, (long) Table.BLOCK_ROWS * blocks.cardinality()));
                    return consumer.needsRows()
                            ? scan.submit(own, cohort, consumer)
                            : CompletableFuture.completedFuture(null);
                })
                .thenApply(_ -> IntStream.range(0, checks.size())
                        .filter(i -> consumer.totals != null
                                && fails(checks.get(i), consumer.totals[i], cleared.apply(checks.get(i))))
                        .mapToObj(checks::get)
                        .toList());
    }

    private List<RowExpr> doubts() {
        return coarse == null
                ? List.of()
                : coarseRecipes.stream()
                        .flatMap(recipe -> recipe.doubts().stream())
                        .distinct()
                        .toList();
    }

    private boolean needsRows() {
        return coarse == null
                || !doubtful.isEmpty()
                || coarseRecipes.stream().anyMatch(recipe -> !recipe.costs().isEmpty());
    }

    private static boolean fails(RangeCheck check, CellWidths widths, Matrix cleared) {
        return widths.exceed(check.allowance()) || widths.disagreeWith(cleared, check.allowance());
    }

    @Override
    public long flopsPerRow() {
        return fine.program().flopsPerRow() + group.flopsPerRow();
    }

    /** The first accumulator to finish becomes the total, which so needs no memory of its own. */
    @Override
    public long bytesPerAccumulator() {
        return programs().mapToLong(RowProgram::bytesPerFrame).sum() + group.bytes();
    }

    @Override
    public BufferNeeds footprint() {
        BufferNeeds footprint = new BufferNeeds();
        programs().map(RowProgram::footprint).forEach(footprint::addAll);
        return footprint;
    }

    private Stream<RowProgram> programs() {
        return Stream.of(fine, coarse).filter(Objects::nonNull).map(RecipeGroup::program);
    }

    @Override
    public Accumulator newAccumulator() {
        RowProgram.Frame fineFrame = fine.program().newFrame();
        RowProgram.Frame coarseFrame = coarse == null ? null : coarse.program().newFrame();
        CellWidths[] widths = noWidths();
        return new Visitor() {
            @Override
            public void visit(Tile tile) {
                boolean bounded = coarse != null && !doubtful.get(tile.block());
                if (bounded) {
                    coarseFrame.run(tile);
                }
                boolean ran = false;
                for (int first = 0; first < tile.count(); first += CheckGroup.ROWS_AT_ONCE) {
                    tile.checkCancelled();
                    int rows = Math.min(CheckGroup.ROWS_AT_ONCE, tile.count() - first);
                    if (!bounded || mayHaveAKink(coarse.roots(coarseFrame, first, rows))) {
                        if (!ran) {
                            fineFrame.run(tile);
                            ran = true;
                        }
                        add(widths, fine.roots(fineFrame, first, rows), rows);
                    }
                }
            }

            @Override
            public void finish() {
                absorb(widths);
            }
        };
    }

    private boolean mayHaveAKink(List<RangedMatrix[]> roots) {
        return !IntStream.range(0, roots.size())
                .allMatch(i -> coarseRecipes.get(i).hasNoKink(roots.get(i)));
    }

    private void add(CellWidths[] widths, List<RangedMatrix[]> roots, int rows) {
        for (int i = 0; i < widths.length; i++) {
            widths[i].add(roots.get(i), checks.get(i).fragment().operands().size(), rows);
        }
    }

    private CellWidths[] noWidths() {
        return checks.stream().map(CellWidths::new).toArray(CellWidths[]::new);
    }

    @Override
    public ShardPlan<CellWidths[]> shardPlan() {
        return new Plan(checks, doubtful);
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
