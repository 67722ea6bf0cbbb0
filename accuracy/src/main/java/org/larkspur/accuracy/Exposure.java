package org.larkspur.accuracy;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.RowMemo;

/**
 * How a row's recipe is exposed to rounding.
 *
 * @param inexact whether engines may round some step of it differently
 * @param fractional whether it has a constant of many digits, which the centre may have rounded, and no later step makes it whole again
 * @param jumpsAfterInexact whether such a step comes before a discontinuity
 * @param discontinuities a hash of all that its discontinuities depend on, or zero if it has none
 * @param depth the steps on its longest path
 */
record Exposure(boolean inexact, boolean fractional, boolean jumpsAfterInexact, long discontinuities, int depth) {
    private static final Exposure NONE = new Exposure(false, false, false, 0, 0);

    private static final Set<UnaryOp> TO_WHOLES = Set.of(UnaryOp.SIGN, UnaryOp.ROUND, UnaryOp.FLOOR, UnaryOp.CEIL);

    /** A deeper recipe is one that a loop carries on. */
    private static final int DEEPEST_SHORT_RECIPE = 128;

    static RowMemo<Exposure> memo() {
        return new RowMemo<>(Exposure::of);
    }

    /** Tells whether a recipe has the same bits in every engine. */
    static Predicate<RowExpr> exactness() {
        RowMemo<Exposure> memo = memo();
        return recipe -> !memo.of(recipe).inexact;
    }

    static Exposure of(Fragment fragment, RowMemo<Exposure> memo) {
        Exposure all = fragment.operands().stream().map(memo::of).reduce(NONE, Exposure::and);
        return fragment.cohort().filters().stream()
                .map(filter -> memo.of(filter).jumpingAt(filter))
                .reduce(all, Exposure::and);
    }

    private static boolean looksRounded(double value) {
        double scaled = value * 256;
        return Double.isFinite(value) && (scaled != Math.rint(scaled) || Math.abs(value) > 0x1p53);
    }

    private static boolean makesWhole(RowOp op) {
        return op.isLogical()
                || (op instanceof RowOp.Fold(RowFold fold)
                        && (fold == RowFold.INDEX_OF_MIN || fold == RowFold.INDEX_OF_MAX))
                || (op instanceof RowOp.Unary(UnaryOp function) && TO_WHOLES.contains(function));
    }

    private static boolean isZerothPower(RowExpr node) {
        return node.op().equals(new RowOp.Binary(BinaryOp.POWER))
                && node.input(1).op() instanceof RowOp.Constant(Matrix exponents)
                && exponents.isZero();
    }

    /** Whether another engine may have other values here. */
    boolean mayBeRounded() {
        return inexact || fractional;
    }

    boolean jumps() {
        return discontinuities != 0;
    }

    boolean isShort() {
        return depth <= DEEPEST_SHORT_RECIPE;
    }

    private static Exposure of(RowExpr node, List<Exposure> inputs) {
        Exposure all = inputs.stream().reduce(NONE, Exposure::and);
        Exposure beneath = switch (node.op()) {
            case RowOp.Unary(UnaryOp function) when function.jumps() -> all.jumpingAt(node);
            case RowOp.Binary(BinaryOp function) when function.jumps() -> all.jumpingAt(node);
            case RowOp.Fold(RowFold function)
            when function == RowFold.INDEX_OF_MIN || function == RowFold.INDEX_OF_MAX -> all.jumpingAt(node);
            case RowOp.Choose _ -> all.and(inputs.getFirst().jumpingAt(node.input(0)));
            default -> all;
        };
        boolean fractional = node.op() instanceof RowOp.Constant(Matrix row)
                && Arrays.stream(row.values()).anyMatch(Exposure::looksRounded);
        return new Exposure(
                beneath.inexact || Perturbation.rounds(node),
                (all.fractional || fractional) && !makesWhole(node.op()) && !isZerothPower(node),
                beneath.jumpsAfterInexact,
                beneath.discontinuities,
                all.depth + 1);
    }

    private Exposure jumpingAt(RowExpr node) {
        return new Exposure(inexact, fractional, inexact, node.lineage().a(), depth);
    }

    private Exposure and(Exposure other) {
        return new Exposure(
                inexact || other.inexact,
                fractional || other.fractional,
                jumpsAfterInexact || other.jumpsAfterInexact,
                discontinuities == other.discontinuities ? discontinuities : discontinuities + other.discontinuities,
                Math.max(depth, other.depth));
    }
}
