package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Takes a column of weights off a wide matrix that is only multiplied out: {@code (X * c) %*% w} becomes
 * {@code (X %*% w) * c}, {@code t(X * c) %*% r} becomes {@code t(X) %*% (r * c)}, and {@code colSums(X * r)} becomes
 * {@code t(r) %*% X}. The sites then read X in place, stacked with other jobs, and build no weighted copy of each tile.
 *
 * <p>Each cell has the same terms as before, and the weight is still a factor, so the gate still sees it as one.
 *
 * <p>The value equals the script's up to rounding if neither the weight nor the matrix is huge or infinite, which the
 * sites confirm ({@link #premises}). Column sums under one bare weight need no premise, since their terms are the
 * very same products. The other side of a product changes in each iteration and is not asked about. Instead, a result
 * outside the safe range is taken again as written.
 */
public final class MoveWeights implements Rule {
    /** The sites stack nothing narrower. */
    static final int FEWEST_COLUMNS = 8;

    private final Poles poles = new Poles();
    private final RowMemo<Form> forms = new RowMemo<>(this::formOf);
    private final RowMemo<Set<RowExpr>> moved = new RowMemo<>(this::movedIn);

    /**
     * @param expr the node with the products beneath it rewritten, which is {@code matrix * weight}
     * @param regrouped whether the script multiplies those factors in another order
     */
    private record Form(RowExpr expr, RowExpr matrix, Optional<RowExpr> weight, boolean regrouped) {
        static Form plain(RowExpr expr) {
            return new Form(expr, expr, Optional.empty(), false);
        }

        List<RowExpr> factors() {
            List<RowExpr> weights = regrouped ? Factors.of(weight.orElseThrow()) : List.of(weight.orElseThrow());
            return Stream.concat(weights.stream(), Stream.of(matrix)).toList();
        }

        RowExpr weigh(RowExpr narrow) {
            return weight.map(by -> narrow.zip(BinaryOp.MULTIPLY, by)).orElse(narrow);
        }

        /** A sum of terms is never -0, but a score times a weight may be. Adding zero takes that sign off. */
        RowExpr score(Matrix factor) {
            return weigh(matrix.times(factor)).zip(BinaryOp.ADD, PushFilter.ZERO);
        }
    }

    @Override
    public RowExpr apply(RowExpr expr) {
        return forms.of(expr).expr;
    }

    @Override
    public Fragment apply(Fragment fragment) {
        List<Form> sides = fragment.operands().stream().map(forms::of).toList();
        Form first = sides.getFirst();
        Form last = sides.getLast();
        Cohort cohort = fragment.cohort();
        return switch (fragment) {
            case Fragment.Sums _
            when first.weight.isPresent() -> new Fragment.Cross(cohort, first.weigh(RowExpr.ONE), first.matrix);
            case Fragment.Cross _
            when isWorthMoving(first, last) -> new Fragment.Cross(cohort, first.matrix, first.weigh(last.expr));
            case Fragment.Cross _
            when isWorthMoving(last, first) -> new Fragment.Cross(cohort, last.weigh(first.expr), last.matrix);
            default -> {
                List<RowExpr> operands = sides.stream().map(Form::expr).toList();
                yield operands.equals(fragment.operands()) ? fragment : fragment.with(cohort, operands);
            }
        };
    }

    /** A weight that is moved past another factor, and its matrix, must be of a sane size. */
    @Override
    public Set<Bound> premises(Fragment fragment) {
        Set<RowExpr> values = new LinkedHashSet<>();
        fragment.operands().forEach(operand -> values.addAll(moved.of(operand)));
        if (fragment instanceof Fragment.Cross(Cohort _, RowExpr left, RowExpr right)) {
            Form first = forms.of(left);
            Form last = forms.of(right);
            values.addAll(isWorthMoving(first, last) ? first.factors() : List.of());
            values.addAll(isWorthMoving(last, first) ? last.factors() : List.of());
        } else if (fragment instanceof Fragment.Sums sums && forms.of(sums.input()).regrouped) {
            values.addAll(forms.of(sums.input()).factors());
        }
        return values.stream()
                .map(value -> new Bound(value, SkippedRows.SANE))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private static boolean isWorthMoving(Form from, Form to) {
        return from.weight.isPresent() && 2 * to.expr.cols() <= from.expr.cols();
    }

    private Form formOf(RowExpr node, List<Form> inputs) {
        List<RowExpr> rewritten = inputs.stream().map(Form::expr).toList();
        RowExpr expr = rewritten.equals(node.inputs()) ? node : node.with(rewritten);
        if (node.op() instanceof RowOp.Product(Matrix factor)) {
            Form input = inputs.getFirst();
            return Form.plain(leavesScore(input, factor) ? input.score(factor) : expr);
        }
        if (node.cols() < FEWEST_COLUMNS) {
            return Form.plain(expr);
        }
        return switch (node.op()) {
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NEGATE -> beneathWeight(expr, inputs, 0);
            case RowOp.Select _ -> beneathWeight(expr, inputs, 0);
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.DIVIDE && isConstant(node.input(1)) -> beneathWeight(expr, inputs, 0);
            case RowOp.Binary(BinaryOp function) when function == BinaryOp.MULTIPLY -> multiplied(expr, inputs);
            default -> Form.plain(expr);
        };
    }

    /** Under an infinite weight, terms of both signs add up to NaN. Their sum times the weight is infinite. */
    private boolean leavesScore(Form input, Matrix factor) {
        return 2 * factor.cols() <= factor.rows()
                && SafeRange.containsAll(factor)
                && input.weight.filter(by -> !poles.in(by)).isPresent();
    }

    private Set<RowExpr> movedIn(RowExpr node, List<Set<RowExpr>> inputs) {
        Set<RowExpr> all = new LinkedHashSet<>();
        inputs.forEach(all::addAll);
        if (node.op() instanceof RowOp.Product(Matrix factor) && leavesScore(forms.of(node.input(0)), factor)) {
            all.addAll(forms.of(node.input(0)).factors());
        }
        return all;
    }

    private static Form multiplied(RowExpr expr, List<Form> inputs) {
        int wide = expr.input(0).cols() > 1 && !isConstant(expr.input(0)) ? 0 : 1;
        RowExpr other = expr.input(1 - wide);
        if (isConstant(other)) {
            return beneathWeight(expr, inputs, wide);
        }
        Form input = inputs.get(wide);
        return other.cols() == 1 && !isConstant(input.expr)
                ? new Form(expr, input.matrix, Optional.of(input.weigh(other)), input.weight.isPresent())
                : Form.plain(expr);
    }

    /** For an operator that may as well come before the weight of one of its inputs. */
    private static Form beneathWeight(RowExpr expr, List<Form> inputs, int which) {
        Form input = inputs.get(which);
        if (input.weight.isEmpty() || !expr.inputs().stream().allMatch(MoveWeights::isSafeIfConstant)) {
            return Form.plain(expr);
        }
        List<RowExpr> unweighted = new ArrayList<>(expr.inputs());
        unweighted.set(which, input.matrix);
        return new Form(
                expr, expr.with(unweighted), input.weight, input.regrouped || expr.op() instanceof RowOp.Binary);
    }

    private static boolean isSafeIfConstant(RowExpr node) {
        return !(node.op() instanceof RowOp.Constant(Matrix row)) || SafeRange.containsAll(row);
    }

    private static boolean isConstant(RowExpr node) {
        return node.op() instanceof RowOp.Constant;
    }
}
