package org.larkspur.planner.masked;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * How many masked products one table costs. The accuracy check asks for it again, rounded otherwise, wherever engines may
 * disagree on its rows, and each such table is a product of its own.
 */
public final class CheckedCopies {
    /** The check probes a larger table only for ties. */
    public static final int LARGE_TABLE = 1024;

    /** Those of a script with few passes. */
    public static final int MOST_PERTURBED_RUNS = 2;

    private static final int PROBES = 2;

    /** A script's literals are short. What the centre computes is not, and nor is its placeholder in a rehearsal. */
    private static final int MOST_DIGITS_OF_A_LITERAL = 12;

    private CheckedCopies() {}

    /** With the script's own. A close call, which only the rows can show, takes more. */
    public static int of(Fragment.Moments table, int perturbedRuns) {
        List<RowExpr> nodes = RowExpr.inputsFirst(table.roots());
        List<RowExpr> beforeJumps = RowExpr.inputsFirst(nodes.stream()
                .filter(node -> jumps(node) || table.cohort().filters().contains(node))
                .toList());
        boolean probed = mayDiffer(beforeJumps)
                || (nodes.stream().anyMatch(Perturbation::rounds)
                        && (long) table.resultRows() * table.resultCols() <= LARGE_TABLE);
        return 1 + (mayDiffer(nodes) ? perturbedRuns : 0) + (probed ? PROBES : 0);
    }

    private static boolean mayDiffer(List<RowExpr> nodes) {
        return nodes.stream().anyMatch(node -> Perturbation.rounds(node) || isComputed(node));
    }

    private static boolean isComputed(RowExpr node) {
        return node.op() instanceof RowOp.Constant(Matrix row)
                && Arrays.stream(row.values())
                        .anyMatch(value -> Double.isFinite(value)
                                && BigDecimal.valueOf(value).precision() > MOST_DIGITS_OF_A_LITERAL);
    }

    private static boolean jumps(RowExpr node) {
        return (node.op() instanceof RowOp.Unary(UnaryOp unary) && unary.jumps())
                || (node.op() instanceof RowOp.Binary(BinaryOp binary) && binary.jumps());
    }
}
