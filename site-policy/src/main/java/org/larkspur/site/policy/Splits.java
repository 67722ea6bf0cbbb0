package org.larkspur.site.policy;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.library.Curve;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.store.Snapshot;

/** Reads the edges and the sets of levels from the recipes of one call of the library. */
final class Splits {
    /** The library moves the image of an edge by this share, so that no row on it is left to rounding. */
    private static final double NUDGE = 1e-10;

    private static final int MOST_DIGITS = 15;

    private record Base(RowExpr recipe, Curve.Kind kind) {}

    private final Set<RowExpr> listed = new HashSet<>();
    private final Map<RowExpr, Base> bases = new HashMap<>();

    /** The tests within a formula that the policy lists are the owner's own. */
    void trust(RowExpr formula) {
        listed.add(ProcedureShapes.plainOf(formula));
    }

    void noteCurve(RowExpr curve, Curve.Kind kind, RowExpr base) {
        bases.put(ProcedureShapes.plainOf(curve), new Base(base, kind));
    }

    /** Whether it is a listed formula, a curve or a curve's base. */
    boolean isNamed(RowExpr variable) {
        return listed.contains(variable)
                || bases.containsKey(variable)
                || bases.values().stream().anyMatch(base -> base.recipe.equals(variable));
    }

    /** Whether it is a curve or a ratio, either way up, for which the owner has not vouched. */
    boolean isCurve(RowExpr variable) {
        return isNamed(variable)
                && !listed.contains(variable)
                && StoredColumn.of(variable).isEmpty();
    }

    /** A curve has those of its base. */
    boolean hasOwnBins(RowExpr variable) {
        return isNamed(variable) && !bases.containsKey(variable);
    }

    boolean isListed(RecipeColumn step) {
        return !listed.isEmpty() && listed.contains(step.recipe());
    }

    List<Split> beneath(List<RecipeColumn> roots, Snapshot snapshot) {
        List<Split> found = new ArrayList<>();
        var _ = RecipeColumn.beneath(roots, step -> {
            if (isListed(step)) {
                return true;
            }
            Optional<Split> split = levelsOf(step, snapshot).or(() -> edgeOf(step));
            clipOf(step).ifPresent(found::add);
            split.ifPresent(found::add);
            // The bands of a score tell rows apart by that score, and not by the bins beneath it.
            return split.isPresent()
                    || (step.step().op().isLogical()
                            && step.inputs().stream()
                                    .noneMatch(input -> input.step().op().isLogical()));
        });
        return found;
    }

    private Optional<Split> edgeOf(RecipeColumn test) {
        boolean closedAbove = test.is(BinaryOp.LESS_OR_EQUAL) || test.is(BinaryOp.GREATER);
        if (closedAbove || test.is(BinaryOp.LESS) || test.is(BinaryOp.GREATER_OR_EQUAL)) {
            return edgeOf(test.inputs(), closedAbove)
                    .or(() -> edgeOf(test.inputs().reversed(), !closedAbove));
        }
        return Optional.empty();
    }

    /** A clip's limit is an edge: with and without it, a sum differs by the rows beyond. The library's curves bend any score at 0. */
    Optional<Split> clipOf(RecipeColumn clip) {
        if (!isClip(clip) || clip.inputs().getLast().isZero()) {
            return Optional.empty();
        }
        RecipeColumn value = clip;
        while (isClip(value)) {
            value = value.inputs().getFirst();
        }
        if (value.step().op() instanceof RowOp.Choose
                && value.inputs().getFirst().testsGaps()) {
            value = value.inputs().getLast();
        }
        return value.stored().isPresent() || isNamed(value.recipe())
                ? edgeOf(List.of(value, clip.inputs().getLast()), true)
                : Optional.empty();
    }

    static boolean isClip(RecipeColumn step) {
        return step.is(BinaryOp.MIN) || step.is(BinaryOp.MAX);
    }

    private Optional<Split> edgeOf(List<RecipeColumn> sides, boolean closedAbove) {
        RowExpr variable = sides.getFirst().recipe();
        double given = sides.getLast().step().op() instanceof RowOp.Constant(Matrix row)
                ? row.get(0, sides.getLast().index())
                : Double.NaN;
        // The library bins no magnitude. It compares one only with numbers that stand in its text.
        boolean isMagnitude = variable.op().equals(new RowOp.Unary(UnaryOp.ABS)) && !listed.contains(variable);
        if (isMagnitude
                || !(Math.abs(given) < 1e308)
                || !variable.variesByRow()
                || variable.op().isLogical()) {
            return Optional.empty();
        }
        return Optional.ofNullable(bases.get(variable))
                .<Split>flatMap(base -> originOf(given, base.kind).map(at -> new Split.AtEdge(base.recipe, at)))
                .or(() -> Optional.of(new Split.AtEdge(variable, closedAbove ? given : Math.nextDown(given))));
    }

    /** The edge of a curve's base of which this is the image, if that is the rounder of the two. */
    private static Optional<Double> originOf(double nudged, Curve.Kind kind) {
        double image = nudged / (1 + (kind == Curve.Kind.INVERSE ? -NUDGE : NUDGE) * Math.signum(nudged));
        double origin = kind.inverseOf(image);
        int digits = BigDecimal.valueOf(nudged).stripTrailingZeros().precision();
        return IntStream.rangeClosed(1, Double.isFinite(origin) ? Math.min(digits - 1, MOST_DIGITS) : 0)
                .mapToObj(kept -> new BigDecimal(origin, new MathContext(kept)).doubleValue())
                .filter(edge -> Math.abs(kind.of(edge) / image - 1) < NUDGE / 100)
                .findFirst();
    }

    /** Empty unless the step only tests one column's levels. A fill may look for gaps, however few they are. */
    private static Optional<Split> levelsOf(RecipeColumn test, Snapshot snapshot) {
        if (!test.step().op().isLogical() || test.testsGaps()) {
            return Optional.empty();
        }
        List<RecipeColumn> tested = test.logic().stream()
                .filter(step -> !step.step().op().isLogical() && step.step().variesByRow())
                .toList();
        return tested.stream()
                .flatMap(step -> step.stored().stream())
                .filter(column -> tested.size() == 1 && Segments.hasLevels(column.declarationIn(snapshot)))
                .findFirst()
                .map(column -> levelsOf(test.recipe(), column, column.declarationIn(snapshot)));
    }

    /** Tries the test on a row for each code. */
    private static Split levelsOf(RowExpr test, StoredColumn column, Column declared) {
        Codes codes = Codes.of(declared).orElseThrow();
        int gaps = codes.gaps();
        double[] passes = PlainEvaluator.values(
                        List.of(test), ColumnReader::isRead, step -> codes(gaps, step.cols()), gaps + 1)
                .get(test)
                .values();
        BitSet taken = new BitSet();
        IntStream.rangeClosed(0, gaps).filter(code -> passes[code] != 0).forEach(taken::set);
        return new Split.ByLevels(column.recipe(), codes, taken);
    }

    private static Matrix codes(int gaps, int cols) {
        double[] cells = new double[(gaps + 1) * cols];
        for (int code = 0; code <= gaps; code++) {
            Arrays.fill(cells, code * cols, (code + 1) * cols, code == gaps ? Double.NaN : code);
        }
        return new Matrix(gaps + 1, cols, cells);
    }
}
