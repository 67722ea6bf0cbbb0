package org.larkspur.planner.linear;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.Factors;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Finds the {@link LinearForm} of a row expression, where it has one.
 *
 * <p>A step whose coefficients leave the safe range, or cancel, gets no form: it is computed in the rows, as written.
 * No site could compute a fit over several sites' columns, whose steps shrink and cancel as it converges. Such a step
 * keeps its form, which is spoiled only if it is far out of range or takes off an offset that dwarfs the rest.
 */
final class LinearForms {
    private static final int MOST_TERMS = 8;
    private static final int MOST_WEIGHTS = 8;
    private static final long MOST_COEFFICIENTS = 1 << 20;
    private static final long LARGEST_FORM = 4 * MOST_COEFFICIENTS;

    /** 256 MiB, which holds two of the largest forms. */
    private static final long MOST_CELLS = 8 * LARGEST_FORM;

    /** A usable table's columns are within 2^300, so no row's term can leave the range of doubles. */
    private static final double LARGEST_ACROSS_SITES = 0x1p700;

    private final RowMemo<RowTraits> traits;
    private final SiteGroups groups;
    private final boolean addsMatricesInTheRows;
    private final RowMemo<Optional<LinearForm>> forms = new RowMemo<>(
            this::formOf,
            form -> form.map(LinearForm::bytes).orElse(0L) / Double.BYTES,
            LinearForms::isNonlinearFunction);

    /** @param addsMatricesInTheRows see {@link #areComputedMatrices} */
    LinearForms(RowMemo<RowTraits> traits, SiteGroups groups, boolean addsMatricesInTheRows) {
        this.addsMatricesInTheRows = addsMatricesInTheRows;
        this.traits = traits;
        this.groups = groups;
    }

    Optional<LinearForm> of(RowExpr expr) {
        return forms.of(expr);
    }

    long cellsRemembered() {
        return forms.cells();
    }

    void forget() {
        forms.forget();
    }

    /** The score inside a link needs no form, which would cost a pass over its coefficients in every iteration. */
    private static boolean isNonlinearFunction(RowExpr node) {
        return node.op() instanceof RowOp.Unary(UnaryOp function) && function != UnaryOp.NEGATE;
    }

    private Optional<LinearForm> formOf(RowExpr node, List<Optional<LinearForm>> inputs) {
        Optional<LinearForm> form = switch (node.op()) {
            case RowOp.Constant(Matrix row) -> Optional.of(LinearForm.constant(row));
            case RowOp.Select(int[] columns) -> inputs.getFirst().map(input -> input.select(columns));
            case RowOp.Concat _ ->
                inputs.stream().allMatch(Optional::isPresent)
                        ? Optional.of(LinearForm.concat(
                                inputs.stream().map(Optional::get).toList()))
                        : Optional.empty();
            case RowOp.Product(Matrix factor) ->
                inputs.getFirst()
                        .filter(input -> factor.values().length <= MOST_COEFFICIENTS
                                && input.mostColumnsInUse() * factor.cols() <= LARGEST_FORM)
                        .map(input -> input.times(factor));
            case RowOp.Fold(RowFold function)
            when function == RowFold.SUM ->
                inputs.getFirst().map(input -> input.times(Matrix.filled(input.cols(), 1, 1)));
            case RowOp.Unary(UnaryOp function)
            when function == UnaryOp.NEGATE -> inputs.getFirst().map(LinearForm::negated);
            case RowOp.Binary(BinaryOp function) -> binary(function, node, inputs.get(0), inputs.get(1));
            case RowOp.Source _,
                    RowOp.Unary _,
                    RowOp.Fold _,
                    RowOp.HeldBy _,
                    RowOp.RandomFold _,
                    RowOp.Perturbed _,
                    RowOp.Choose _,
                    RowOp.Keep _,
                    RowOp.Recall _ -> Optional.empty();
        };
        return form.filter(found -> isSmall(found) && (forms.hasRoomFor(MOST_CELLS) || found.isConstant()))
                .flatMap(found -> found.isConstant() ? Optional.of(found) : inRange(node, found))
                .or(() -> traits.of(node).fitted() ? Optional.empty() : Optional.of(atomsOf(node)));
    }

    private LinearForm atomsOf(RowExpr node) {
        return ColumnsBySite.of(node, groups).orElseGet(() -> LinearForm.atom(node));
    }

    private Optional<LinearForm> binary(
            BinaryOp function, RowExpr node, Optional<LinearForm> first, Optional<LinearForm> second) {
        Optional<LinearForm> left =
                first.map(form -> form.widenedTo(node.cols())).filter(LinearForms::isSmall);
        Optional<LinearForm> right =
                second.map(form -> form.widenedTo(node.cols())).filter(LinearForms::isSmall);
        return switch (function) {
            case ADD -> sum(node, left, right);
            case SUBTRACT -> sum(node, left, right.map(LinearForm::negated));
            case MULTIPLY ->
                scaled(function, left, right)
                        .or(() -> scaled(function, right, left))
                        .or(() -> left.filter(_ -> weighs(node.input(1), node.input(0)))
                                .map(form -> form.weightedBy(Factors.of(node.input(1)))))
                        .or(() -> right.filter(_ -> weighs(node.input(0), node.input(1)))
                                .map(form -> form.weightedBy(Factors.of(node.input(0)))));
            case DIVIDE ->
                scaled(function, left, right)
                        .or(() -> left.filter(_ -> weighs(node.input(1), node.input(0)))
                                .map(form -> form.weightedBy(List.of(RowExpr.ONE.zip(function, node.input(1))))));
            default -> Optional.empty();
        };
    }

    /**
     * Two plain columns are added in the rows, where one site has both. A row's end less its start is exact, but the
     * same difference of their sums may lose most of its digits, and alike in every perturbed run.
     */
    private Optional<LinearForm> sum(RowExpr node, Optional<LinearForm> left, Optional<LinearForm> right) {
        if (left.isEmpty() || right.isEmpty()) {
            return Optional.empty();
        }
        boolean inTheRows = !traits.of(node).fitted()
                && ((left.get().isPlain() && right.get().isPlain())
                        || (addsMatricesInTheRows && areComputedMatrices(left.get(), right.get())))
                && groups.together(node.datasets());
        if (inTheRows) {
            return Optional.empty();
        }
        // What the script adds to each row and takes off again has rounded the row, and algebra would not show that.
        LinearForm sum = left.get().plus(right.get());
        if (isFitAcrossSites(node)) {
            return Optional.of(sum.shedsOffsetOf(left.get(), right.get()) ? sum.spoiled() : sum);
        }
        return sum.isRemnantOf(left.get(), right.get()) ? Optional.empty() : Optional.of(sum);
    }

    /**
     * As in {@code X + gaps * means}. As two atoms, that sum needs four times the cells for its X'X, and no site could multiply with
     * the table between the two.
     */
    private static boolean areComputedMatrices(LinearForm one, LinearForm other) {
        return one.isComputedMatrix() && other.isComputedMatrix() && !one.hasAtomsOf(other);
    }

    private Optional<LinearForm> inRange(RowExpr node, LinearForm form) {
        if (form.isWithin(SafeRange.LARGEST)) {
            return Optional.of(form);
        }
        return isFitAcrossSites(node)
                ? Optional.of(form.isWithin(LARGEST_ACROSS_SITES) ? form : form.spoiled())
                : Optional.empty();
    }

    private boolean isFitAcrossSites(RowExpr node) {
        return traits.of(node).fitted() && !groups.together(node.datasets());
    }

    private static Optional<LinearForm> scaled(BinaryOp function, Optional<LinearForm> form, Optional<LinearForm> by) {
        return by.filter(LinearForm::isConstant)
                .flatMap(constant -> form.map(scaled -> scaled.scaled(function, constant)));
    }

    /** Of two factors, the weight is the single column, or else the one that is not a product with the model. */
    private boolean weighs(RowExpr weight, RowExpr other) {
        return weight.cols() == 1 && (other.cols() > 1 || traits.of(other).fitted());
    }

    private static boolean isSmall(LinearForm form) {
        return form.terms().size() <= MOST_TERMS
                && form.coefficients() <= LARGEST_FORM
                && form.terms().keySet().stream()
                        .allMatch(term -> term.weights().size() <= MOST_WEIGHTS);
    }
}
