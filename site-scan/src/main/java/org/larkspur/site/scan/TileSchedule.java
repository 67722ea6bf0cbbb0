package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What one thread does on each tile for the consumers of one cohort: their products, then their steps, then their sums.
 * Accumulators state it once for many tiles. A tile pushes everything else out of the processor's cache, so each object that
 * lay between the sweep and the arithmetic would be fetched again for every tile.
 */
public final class TileSchedule {
    private final Tile tile;
    private final Map<PanelSource, TableStacks> stacks;
    private final Map<Class<?>, Runnable> jointSteps;
    private final List<Step> steps = new ArrayList<>();

    /** A step of {@link #afterAllCohorts} that holds rows back from one tile to the next. */
    public interface BlockStep extends Runnable {
        /** Any consumer's pass may be over after this block. */
        void endBlock();
    }

    /** Both maps are shared with the other cohorts on the thread. */
    TileSchedule(Tile tile, Map<PanelSource, TableStacks> stacks, Map<Class<?>, Runnable> jointSteps) {
        this.jointSteps = jointSteps;
        this.tile = tile;
        this.stacks = stacks;
    }

    /** Asks for each row's product with the weights, before any step runs. */
    void multiply(FoldedView view, double[] weights, double[] out) {
        stacksOn(view).products(tile).push(weights, out, view.firstCol(), view.endCol());
    }

    /** Steps run in the order in which they were added, and never on a tile of no rows. */
    void add(Step step) {
        steps.add(step);
    }

    /** As {@link #add}. */
    public void visit(Consumer<Tile> visitor) {
        add(visitor::accept);
    }

    /** The thread's one step of this kind, which runs on each tile after every cohort's own. If it fails, all consumers do. */
    public <T extends Runnable> T afterAllCohorts(Class<T> kind, Supplier<T> first) {
        return kind.cast(jointSteps.computeIfAbsent(kind, _ -> first.get()));
    }

    /** Asks for the rows, each less the view's shifts and times its weight, to be added to {@code into} once the steps have run. */
    void accumulate(FoldedView view, double[] weights, double[] into) {
        double[] shifts = view.columns().split().coarse();
        if (view.isShifted()) {
            stacksOn(view).shiftedSums(tile).push(weights, shifts, into, view.firstCol(), view.endCol());
        } else {
            stacksOn(view).sums(tile).push(weights, into, view.firstCol(), view.endCol());
        }
    }

    List<Step> steps() {
        return steps;
    }

    private TableStacks stacksOn(FoldedView view) {
        TableStacks onSource = stacks.computeIfAbsent(view.source(), TableStacks::new);
        onSource.need(view.needed());
        return onSource;
    }
}
