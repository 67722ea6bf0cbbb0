package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Shifts, scales and negates the parts of a {@code cbind} one by one. Sites read a dataset's own columns in place, even
 * shifted and scaled, and compute only the other parts. But {@code -cbind(X, X[, 1] ^ 2)} as a whole they would have to build.
 * Every cell goes through the same operations as before.
 */
public final class ScaleEachPart implements Rule {
    /** The sites stack nothing narrower. */
    private static final int FEWEST_COLUMNS = 8;

    private static final int MOST_PARTS = 64;
    private static final Set<BinaryOp> AFFINE =
            Set.of(BinaryOp.ADD, BinaryOp.SUBTRACT, BinaryOp.MULTIPLY, BinaryOp.DIVIDE);

    private final RowMemo<Form> forms = new RowMemo<>(ScaleEachPart::formOf);

    /**
     * @param inPlace whether a site can read it straight off one dataset
     * @param parts empty unless it joins a wide part that can be read in place with others that cannot
     */
    private record Form(RowExpr expr, boolean inPlace, List<RowExpr> parts) {}

    @Override
    public void forget() {
        forms.forget();
    }

    @Override
    public RowExpr apply(RowExpr expr) {
        return forms.of(expr).expr;
    }

    private static Form formOf(RowExpr node, List<Form> inputs) {
        int scaled = scaledInput(node);
        if (scaled >= 0 && !inputs.get(scaled).parts.isEmpty()) {
            List<RowExpr> parts = eachPart(node, scaled, inputs.get(scaled).parts);
            return new Form(RowExpr.concat(parts), false, parts);
        }
        List<RowExpr> rewritten = inputs.stream().map(Form::expr).toList();
        RowExpr expr = rewritten.equals(node.inputs()) ? node : node.with(rewritten);
        boolean joins = node.op() instanceof RowOp.Concat;
        boolean inPlace = (scaled >= 0 || joins || inputs.isEmpty() || node.op() instanceof RowOp.Select)
                && inputs.stream().allMatch(Form::inPlace)
                && node.datasets().size() <= 1;
        return new Form(expr, inPlace, joins && !inPlace ? partsOf(inputs) : List.of());
    }

    private static List<RowExpr> partsOf(List<Form> joined) {
        boolean pays = joined.stream()
                .anyMatch(part -> !part.parts.isEmpty() || (part.inPlace && part.expr.cols() >= FEWEST_COLUMNS));
        List<RowExpr> parts = joined.stream()
                .flatMap(part -> part.parts.isEmpty() ? Stream.of(part.expr) : part.parts.stream())
                .toList();
        return pays && parts.size() <= MOST_PARTS ? parts : List.of();
    }

    /** The input that the node only shifts, scales or negates, or -1. */
    private static int scaledInput(RowExpr node) {
        if (node.op() instanceof RowOp.Binary(BinaryOp function) && AFFINE.contains(function)) {
            if (node.input(1).op() instanceof RowOp.Constant) {
                return 0;
            }
            return function != BinaryOp.DIVIDE && node.input(0).op() instanceof RowOp.Constant ? 1 : -1;
        }
        return node.op() instanceof RowOp.Unary(UnaryOp function) && function == UnaryOp.NEGATE ? 0 : -1;
    }

    private static List<RowExpr> eachPart(RowExpr node, int scaled, List<RowExpr> parts) {
        List<RowExpr> results = new ArrayList<>();
        int first = 0;
        for (RowExpr part : parts) {
            List<RowExpr> inputs = new ArrayList<>(node.inputs());
            inputs.set(scaled, part);
            if (inputs.size() == 2
                    && inputs.get(1 - scaled).op() instanceof RowOp.Constant(Matrix row)
                    && row.cols() > 1) {
                inputs.set(
                        1 - scaled,
                        RowExpr.constant(Matrix.row(Arrays.copyOfRange(row.values(), first, first + part.cols()))));
            }
            results.add(node.with(inputs));
            first += part.cols();
        }
        return results;
    }
}
