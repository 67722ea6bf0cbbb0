package org.larkspur.gate.view;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Recognises {@link ColumnView}s. Every iteration brings the same ones, so they are remembered by lineage. */
public final class ViewFinder {
    private static final int MOST_COLUMNS_REMEMBERED = 1 << 20;
    private static final int ENTRY_OVERHEAD = 16;
    private static final Cache<Lineage, ColumnView> KNOWN = Caffeine.newBuilder()
            .maximumWeight(MOST_COLUMNS_REMEMBERED)
            .<Lineage, ColumnView>weigher((_, view) -> view.cols() + ENTRY_OVERHEAD)
            .executor(Runnable::run)
            .build();

    private final Map<RowExpr, ColumnView> found = new IdentityHashMap<>();

    /** Whether the node that is being derived has needed a shift or a scale that is not exact. */
    private boolean inexact;

    private ViewFinder() {}

    static Optional<ColumnView> find(RowExpr expr) {
        return Optional.ofNullable(among(RowExpr.inputsFirst(List.of(expr))).get(expr));
    }

    /** The views among some nodes, which are listed inputs first. The map goes by identity. */
    public static Map<RowExpr, ColumnView> among(List<RowExpr> nodes) {
        ViewFinder finder = new ViewFinder();
        for (RowExpr node : nodes) {
            finder.visit(node);
        }
        return finder.found;
    }

    private void visit(RowExpr node) {
        if (!mayBeView(node, found.keySet())) {
            return;
        }
        boolean worthRemembering = node.cols() > 1;
        ColumnView view = worthRemembering ? KNOWN.getIfPresent(node.lineage()) : null;
        if (view == null) {
            view = derive(node);
            if (view != null && worthRemembering) {
                KNOWN.put(node.lineage(), view);
            }
        }
        if (view != null) {
            found.put(node, view);
        }
    }

    /** Whether it takes memory to find out, given the earlier nodes that are views. */
    public static boolean mayBeView(RowExpr node, Set<RowExpr> views) {
        if (node.op() instanceof RowOp.Product || node.op() instanceof RowOp.Recall) {
            return false;
        }
        for (RowExpr input : node.inputs()) {
            if (!views.contains(input)) {
                return false;
            }
        }
        return true;
    }

    /** The view, or null. All the node's inputs are views. */
    private ColumnView derive(RowExpr node) {
        List<ColumnView> inputs = node.inputs().stream().map(found::get).toList();
        List<DatasetName> datasets = List.copyOf(node.datasets());
        if (datasets.size() > 1) {
            return null;
        }
        int cols = node.cols();
        ColumnView view = new ColumnView(
                datasets.stream().findFirst(), new int[cols], new double[cols], new double[cols], true, false);
        inexact = false;
        boolean affine = switch (node.op()) {
            case RowOp.Source _ -> every(cols, col -> set(view, col, col, 0, 1));
            case RowOp.Constant(Matrix row) -> every(cols, col -> constant(view, col, row.get(0, col)));
            case RowOp.Select(int[] chosen) -> every(cols, col -> copy(view, col, inputs.getFirst(), chosen[col]));
            case RowOp.Keep _ -> every(cols, col -> copy(view, col, inputs.getFirst(), col));
            case RowOp.Concat _ -> concat(view, inputs);
            case RowOp.Unary(UnaryOp function) -> every(cols, col -> map(view, col, function, inputs.getFirst()));
            case RowOp.Binary(BinaryOp function) ->
                every(cols, col -> zip(view, col, function, inputs.get(0), inputs.get(1)));
            case RowOp.Choose _,
                    RowOp.Product _,
                    RowOp.Fold _,
                    RowOp.HeldBy _,
                    RowOp.RandomFold _,
                    RowOp.Perturbed _,
                    RowOp.Recall _ -> false;
        };
        if (!affine) {
            return null;
        }
        boolean scales = node.op() instanceof RowOp.Binary(BinaryOp function)
                && (function == BinaryOp.MULTIPLY || function == BinaryOp.DIVIDE);
        return new ColumnView(
                view.dataset(),
                view.columns(),
                view.shifts(),
                view.scales(),
                !inexact && inputs.stream().allMatch(ColumnView::exact),
                scales || inputs.stream().anyMatch(ColumnView::rescaled));
    }

    private static boolean every(int cols, IntPredicate derived) {
        return IntStream.range(0, cols).allMatch(derived);
    }

    private static boolean concat(ColumnView view, List<ColumnView> parts) {
        int at = 0;
        for (ColumnView part : parts) {
            for (int col = 0; col < part.cols(); col++) {
                copy(view, at++, part, col);
            }
        }
        return true;
    }

    private static boolean map(ColumnView view, int col, UnaryOp function, ColumnView input) {
        if (input.columns()[col] == ColumnView.CONSTANT) {
            return constant(view, col, function.apply(input.scales()[col]));
        }
        return function == UnaryOp.NEGATE
                && set(view, col, input.columns()[col], input.shifts()[col], -input.scales()[col]);
    }

    private boolean zip(ColumnView view, int col, BinaryOp function, ColumnView left, ColumnView right) {
        int l = left.cols() == 1 ? 0 : col;
        int r = right.cols() == 1 ? 0 : col;
        boolean leftConstant = left.columns()[l] == ColumnView.CONSTANT;
        boolean rightConstant = right.columns()[r] == ColumnView.CONSTANT;
        if (leftConstant == rightConstant) {
            return leftConstant && constant(view, col, function.apply(left.scales()[l], right.scales()[r]));
        }
        double c = leftConstant ? left.scales()[l] : right.scales()[r];
        int column = leftConstant ? right.columns()[r] : left.columns()[l];
        double shift = leftConstant ? right.shifts()[r] : left.shifts()[l];
        double scale = leftConstant ? right.scales()[r] : left.scales()[l];
        return switch (function) {
            case ADD -> !undoes(shift, -c / scale) && set(view, col, column, shifted(shift, -c, scale), scale);
            case SUBTRACT ->
                !undoes(shift, c / scale)
                        && set(view, col, column, shifted(shift, c, scale), leftConstant ? -scale : scale);
            case MULTIPLY -> set(view, col, column, shift, rescaled(scale, scale * c));
            case DIVIDE -> rightConstant && set(view, col, column, shift, rescaled(scale, scale / c));
            default -> false;
        };
    }

    /** A tiny cell that has been scaled down may have underflowed, and scaling it up again does not bring it back. */
    private double rescaled(double before, double after) {
        inexact |= Math.abs(before) < Math.min(1, Math.abs(after));
        return after;
    }

    /** Adding a large offset rounds each cell, and taking it off again does not bring the digits back. */
    private static boolean undoes(double shift, double more) {
        return SafeRange.cancels(shift + more, Math.abs(shift));
    }

    /** The shift that also takes a constant off the scaled value, which the script has rounded unless it is a cell. */
    private double shifted(double shift, double less, double scale) {
        double more = less / scale;
        boolean unrounded = shift == 0 && Math.abs(scale) == Math.scalb(1.0, Math.getExponent(scale));
        inexact |= less != 0 && !(unrounded && more * scale == less);
        return shift + more;
    }

    private static boolean copy(ColumnView view, int col, ColumnView input, int from) {
        set(view, col, input.columns()[from], input.shifts()[from], input.scales()[from]);
        return true;
    }

    private static boolean constant(ColumnView view, int col, double value) {
        set(view, col, ColumnView.CONSTANT, 0, value);
        return true;
    }

    /** Returns whether the shift and the scale are tame enough to be applied in another order than the script's. */
    private static boolean set(ColumnView view, int col, int column, double shift, double scale) {
        view.columns()[col] = column;
        view.shifts()[col] = shift;
        view.scales()[col] = scale;
        return Math.abs(shift) <= SafeRange.LARGEST && scale != 0 && SafeRange.contains(scale);
    }
}
