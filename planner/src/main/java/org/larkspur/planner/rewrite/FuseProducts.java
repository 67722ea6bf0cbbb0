package org.larkspur.planner.rewrite;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.Rounding;

/**
 * Turns {@code X %*% a + c * (X %*% b)} into {@code X %*% (a + c * b)}. A score that a loop updates in this way is then
 * one product however many iterations made it, and need not exist between passes at all.
 *
 * <p>The result equals the script's up to rounding if X is finite and nothing underflows or overflows: with an infinite cell, the two
 * products may be Inf and -Inf, whose sum is NaN, where the fused product is infinite. The sites confirm that ({@link
 * #premises}). Coefficients that leave the safe range or cancel each other are not fused. Where only one cancels, its column has
 * rounded the script's rows and not the fused ones, so a premise must show that the column is not large.
 *
 * <p>Nor is a product moved past any other term but a zero. In {@code start + X %*% a + X %*% b} each sum is rounded to the
 * last place of {@code start}, alike in every engine, and no perturbed run would show that one rounding is missing.
 *
 * <p>A fused score that is zero may have lost its sign, so a step that divides by one is left as written.
 */
public final class FuseProducts implements Rule {
    /** The product of such a cell and such a coefficient keeps all its digits. */
    private static final double SMALLEST_CELL = 0x1p-400;

    private static final double SMALLEST_COEFFICIENT = 0x1p-600;

    /** A coefficient that keeps this share of its peak still brings a perturbed run rounding errors of the script's size. */
    private static final double LEAST_SHARE_OF_PEAK = 0x1p-6;

    /** Standardized columns are within this, and amounts and time stamps are not. */
    private static final double LARGEST_MODEST_CELL = 0x1p10;

    /** The coefficients decide to which of these a premise holds the cells. */
    public static final List<Double> CELL_LIMITS = List.of(SafeRange.LARGEST, LARGEST_MODEST_CELL, 0.0);

    private final RowMemo<Rewritten> nodes = new RowMemo<>(this::rewrite, Rewritten::cells);
    private final Rounding rounding;
    private double understatement = 1;

    public FuseProducts(Rounding rounding) {
        this.rounding = rounding;
    }

    @Override
    public void forget() {
        nodes.forget();
    }

    @Override
    public RowExpr apply(RowExpr expr) {
        return nodes.of(expr).sum.expr;
    }

    long cellsRemembered() {
        return nodes.cells();
    }

    /** At most how many times larger a term of the script's products has been than the fused term, and so its rounding. */
    public double understatement() {
        return understatement;
    }

    /** What must hold of the rows for {@link #apply} to leave the fragment's value as it is. */
    @Override
    public Set<Bound> premises(Fragment fragment) {
        Set<Bound> bounds = new LinkedHashSet<>();
        for (RowExpr operand : fragment.operands()) {
            for (Bound regrouped : nodes.of(operand).regrouped) {
                bounds.add(regrouped);
                bounds.add(Bound.awayFromZero(regrouped.value(), SMALLEST_CELL));
            }
        }
        return bounds;
    }

    /**
     * @param regrouped the values whose coefficients were merged, anywhere in the node's recipe, and how large each may be
     * @param signInDoubt whether a zero may have another sign than the script's
     */
    private record Rewritten(Sum sum, Set<Bound> regrouped, boolean signInDoubt) {
        long cells() {
            return (long) regrouped.size() + (sum.product == null ? 0 : 2L * sum.product.factor.values().length);
        }
    }

    private Rewritten rewrite(RowExpr node, List<Rewritten> inputs) {
        boolean inheritsDoubt = false;
        for (int i = 0; i < inputs.size(); i++) {
            if (inputs.get(i).signInDoubt && ZeroSigns.showIn(node, i)) {
                return new Rewritten(Sum.opaque(node), Set.of(), false);
            }
            inheritsDoubt |= inputs.get(i).signInDoubt;
        }
        Sum sum = sumOf(node, inputs.stream().map(Rewritten::sum).toList());
        Set<Bound> regrouped = new LinkedHashSet<>();
        inputs.forEach(input -> regrouped.addAll(input.regrouped));
        if (sum.fused) {
            regrouped.add(new Bound(sum.product.view, sum.product.largestHarmlessCell()));
            understatement = Math.max(understatement, sum.product.shrinkage());
        }
        return new Rewritten(sum, regrouped, sum.fused || (inheritsDoubt && ZeroSigns.passThrough(node)));
    }

    /**
     * {@code view %*% factor}.
     *
     * @param peaks for each column, the largest {@link #mass} of the terms that went into it, whose rounding the rows keep
     * @param cellPeaks the same for each coefficient
     */
    private record Product(RowExpr view, Matrix factor, double[] peaks, double[] cellPeaks) {
        Product(RowExpr view, Matrix factor) {
            this(view, factor, new double[factor.cols()], new double[factor.values().length]);
            Arrays.setAll(cellPeaks, i -> Math.abs(factor.values()[i]));
            Arrays.setAll(peaks, this::mass);
        }

        /** The sum of the coefficients' magnitudes in one column. */
        double mass(int col) {
            double mass = 0;
            for (int row = 0; row < factor.rows(); row++) {
                mass += Math.abs(factor.get(row, col));
            }
            return mass;
        }

        boolean isInSafeRange() {
            return IntStream.range(0, factor.cols()).allMatch(col -> SafeRange.contains(mass(col)))
                    && Arrays.stream(factor.values())
                            .allMatch(cell -> cell == 0 || Math.abs(cell) >= SMALLEST_COEFFICIENT);
        }

        /** Zero once next to nothing is left of a coefficient. The run then starts again, and keeps its score. */
        double largestHarmlessCell() {
            double largest = SafeRange.LARGEST;
            double[] cells = factor.values();
            for (int i = 0; i < cells.length; i++) {
                if (SafeRange.cancels(cells[i], cellPeaks[i])) {
                    return 0;
                }
                largest = Math.abs(cells[i]) < LEAST_SHARE_OF_PEAK * cellPeaks[i] ? LARGEST_MODEST_CELL : largest;
            }
            return largest;
        }

        /** A coefficient of which next to nothing is left does not count, since its premise ends the fusing. */
        double shrinkage() {
            double[] cells = factor.values();
            return IntStream.range(0, cells.length)
                    .filter(i -> cells[i] != 0 && !SafeRange.cancels(cells[i], cellPeaks[i]))
                    .mapToDouble(i -> cellPeaks[i] / Math.abs(cells[i]))
                    .max()
                    .orElse(1);
        }

        boolean isRemnant() {
            return IntStream.range(0, factor.cols()).anyMatch(col -> SafeRange.cancels(mass(col), peaks[col]));
        }
    }

    /**
     * A node as a product plus a zero, either of which may be null. A node with neither is no such sum.
     *
     * @param zero what a loop starts its score from, such as {@code 0 * y}, which may also be NaN
     * @param fused whether several products went into it; if not, it is left as the script wrote it
     */
    private record Sum(RowExpr expr, Product product, RowExpr zero, boolean fused) {
        static Sum opaque(RowExpr expr) {
            boolean timesZero = expr.op().equals(new RowOp.Binary(BinaryOp.MULTIPLY))
                    && expr.inputs().stream().anyMatch(Sum::isZero);
            return new Sum(expr, null, timesZero || isZero(expr) ? expr : null, false);
        }

        private static boolean isZero(RowExpr expr) {
            return expr.op() instanceof RowOp.Constant(Matrix row) && row.isZero();
        }

        boolean fits(int cols) {
            return product == null ? zero != null : product.factor.cols() == cols;
        }

        boolean isInSafeRange() {
            return product == null || product.isInSafeRange();
        }
    }

    private Sum sumOf(RowExpr node, List<Sum> inputs) {
        List<RowExpr> rewritten = inputs.stream().map(Sum::expr).toList();
        RowExpr plain = rewritten.equals(node.inputs()) ? node : node.with(rewritten);
        Optional<Sum> linear = switch (node.op()) {
            // A single term is the same in every engine, so no perturbed run would show what fusing it has changed.
            case RowOp.Product(Matrix factor)
            when factor.rows() > 1 -> Optional.of(new Sum(plain, new Product(plain.input(0), factor), null, false));
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NEGATE -> scaled(plain, inputs.getFirst(), -1);
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case ADD -> added(node, plain, inputs.get(0), inputs.get(1), 1);
                    case SUBTRACT -> added(node, plain, inputs.get(0), inputs.get(1), -1);
                    case MULTIPLY ->
                        scalarOf(node.input(1))
                                .flatMap(by -> scaled(plain, inputs.get(0), by))
                                .or(() -> scalarOf(node.input(0)).flatMap(by -> scaled(plain, inputs.get(1), by)));
                    case DIVIDE -> scalarOf(node.input(1)).flatMap(by -> scaled(plain, inputs.get(0), 1 / by));
                    default -> Optional.empty();
                };
            default -> Optional.empty();
        };
        return linear.filter(sum -> nodes.hasRoom() && sum.isInSafeRange()).orElseGet(() -> Sum.opaque(plain));
    }

    private Optional<Sum> scaled(RowExpr plain, Sum sum, double by) {
        if (sum.product == null || !SafeRange.contains(by)) {
            return Optional.empty();
        }
        return Optional.of(build(plain, plus(null, sum.product, by), sum.zero, sum.fused));
    }

    private Optional<Sum> added(RowExpr written, RowExpr plain, Sum left, Sum right, double sign) {
        boolean both = left.product != null && right.product != null;
        if ((left.product == null && right.product == null)
                || !(left.fits(plain.cols()) && right.fits(plain.cols()))
                || (left.zero != null && right.zero != null && !left.zero.equals(right.zero))
                || (both && !left.product.view.equals(right.product.view))) {
            return Optional.empty();
        }
        Product product = right.product == null ? left.product : plus(left.product, right.product, sign);
        if (both && product.isRemnant()) {
            // All that is left is the rounding of the terms, so they are computed as the script wrote them.
            return Optional.of(Sum.opaque(written));
        }
        RowExpr zero = left.zero == null ? right.zero : left.zero;
        return Optional.of(build(plain, product, zero, both || left.fused || right.fused));
    }

    private Product plus(Product left, Product right, double scale) {
        double[] added = right.factor.values();
        double[] cells =
                left == null ? new double[added.length] : left.factor.values().clone();
        double[] cellPeaks = new double[added.length];
        for (int i = 0; i < cells.length; i++) {
            cellPeaks[i] = Math.max(left == null ? 0 : left.cellPeaks[i], Math.abs(scale) * right.cellPeaks[i]);
            double terms = Math.abs(cells[i]) + Math.abs(scale * added[i]);
            cells[i] += scale * added[i];
            // The script's rows keep the rounding of both terms, which may outweigh all the other columns.
            cells[i] = SafeRange.cancels(cells[i], terms) ? rounding.disturb(cells[i], terms) : cells[i];
        }
        double[] peaks = new double[right.peaks.length];
        Arrays.setAll(peaks, col -> Math.max(left == null ? 0 : left.peaks[col], Math.abs(scale) * right.peaks[col]));
        return new Product(right.view, new Matrix(right.factor.rows(), right.factor.cols(), cells), peaks, cellPeaks);
    }

    private static Sum build(RowExpr plain, Product product, RowExpr zero, boolean fused) {
        if (!fused) {
            return new Sum(plain, product, zero, false);
        }
        RowExpr expr = product.view.times(product.factor);
        return new Sum(zero == null ? expr : expr.zip(BinaryOp.ADD, zero), product, zero, true);
    }

    private static Optional<Double> scalarOf(RowExpr node) {
        return node.op() instanceof RowOp.Constant(Matrix row) && row.cols() == 1
                ? Optional.of(row.get(0, 0))
                : Optional.empty();
    }
}
