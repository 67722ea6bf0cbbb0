package org.larkspur.accuracy.ranges;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Judges a recipe that no site checks, since it is too long or they refuse. Amplified runs can stand in for the sites, because they
 * cross every threshold within rounding. They cannot where one particular rounding matters, which a run meets only by luck.
 */
final class UncheckedRecipes {
    private static final int LEAST_ROOM = 1 << 16;

    private final Function<RowExpr, RangeCheck.Step> endsOf;

    /** A loop's recipe grows by a few steps in each turn, and only those are looked at. */
    private final Map<RowExpr, Traits> known = new IdentityHashMap<>();

    private final NarrowWindows windows = new NarrowWindows();
    private final Map<RowExpr, NarrowWindows.Traits> windowsOf = new IdentityHashMap<>();

    private int room = LEAST_ROOM;

    /**
     * @param blurred whether rounding moves it by a little, and not only by whole jumps, as it does the outcome of a test
     * @param noisy whether it is a multiple of a broadcast value that is nothing but rounding, give or take a constant
     * @param needsRanges whether it tests a blurred value for equality, tests a noisy one or divides by it, or broadcasts a kink
     */
    record Traits(boolean rounded, boolean blurred, boolean noisy, Hazard hazard, boolean needsRanges) {}

    UncheckedRecipes(Function<RowExpr, RangeCheck.Step> endsOf) {
        this.endsOf = endsOf;
    }

    Traits of(Fragment aggregate) {
        if (known.size() > room) {
            known.clear();
            windowsOf.clear();
        }
        List<RowExpr> nodes = RowExpr.inputsFirst(aggregate.roots(), known::containsKey);
        room = Math.max(room, 2 * nodes.size());
        nodes.forEach(node -> known.put(node, of(node)));
        List<Traits> roots = aggregate.roots().stream().map(known::get).toList();
        boolean filtersJump = roots.stream().skip(aggregate.operands().size()).anyMatch(Traits::rounded);
        return after(roots, new Traits(false, false, false, filtersJump ? Hazard.JUMP : Hazard.NONE, false));
    }

    /** Whether no run can stand in for the sites. */
    boolean needsTheSites(Fragment aggregate) {
        return of(aggregate).needsRanges()
                || aggregate.roots().stream()
                        .anyMatch(root -> windowsOf.get(root).hasWindow())
                || aggregate.cohort().filters().stream().anyMatch(filter -> known.get(filter).blurred);
    }

    private Traits of(RowExpr node) {
        RangeCheck.Step step = endsOf.apply(node);
        List<Traits> inputs = node.inputs().stream().map(known::get).toList();
        Hazard hazard = Hazard.ofStep(
                node,
                step,
                input -> inputs.get(input).rounded,
                () -> endsOf.apply(node.inputs().getLast()));
        boolean rounds = step.isRanged() || RangeCheck.rounds(node);
        boolean meetsBlur = inputs.stream().anyMatch(Traits::blurred);
        boolean needsRanges = switch (node.op()) {
            case RowOp.Binary(BinaryOp function) when function == BinaryOp.DIVIDE -> inputs.getLast().noisy;
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.EQUAL || function == BinaryOp.NOT_EQUAL -> meetsBlur;
            default ->
                hazard == Hazard.KINK
                        || (hazard == Hazard.JUMP && inputs.stream().anyMatch(Traits::noisy));
        };
        boolean blurred = rounds || (meetsBlur && (hazard != Hazard.JUMP || node.op() instanceof RowOp.Choose));
        boolean noisy =
                Turns.isOnlyRounding(step) || (hazard != Hazard.SMOOTH && hazard != Hazard.JUMP && passesOnNoise(node));
        windowsOf.put(
                node,
                windows.of(
                        node,
                        step,
                        hazard,
                        node.inputs().stream().map(windowsOf::get).toList(),
                        inputs.stream().map(Traits::blurred).toList(),
                        blurred));
        return after(inputs, new Traits(rounds, blurred, noisy, hazard, needsRanges));
    }

    /** Noise is lost in a sum with a column. */
    private boolean passesOnNoise(RowExpr node) {
        boolean adds = node.op() instanceof RowOp.Binary(BinaryOp function) && function.adds();
        return node.inputs().stream().anyMatch(input -> known.get(input).noisy)
                && !(adds && node.inputs().stream().anyMatch(input -> input.variesByRow() && !known.get(input).noisy));
    }

    private static Traits after(List<Traits> inputs, Traits own) {
        List<Traits> all = Stream.concat(inputs.stream(), Stream.of(own)).toList();
        return new Traits(
                all.stream().anyMatch(Traits::rounded),
                own.blurred,
                own.noisy,
                all.stream().map(Traits::hazard).max(Comparator.naturalOrder()).orElseThrow(),
                all.stream().anyMatch(Traits::needsRanges));
    }
}
