package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnView;

/**
 * Tells which products must have the script's own terms. Folding takes {@code 36 * (-7 / 12)} for {@code (36 / 12) * -7}, and
 * so rounds a score that every other engine has exactly. The accuracy check judges the recipe as it was written, and cannot see that.
 */
final class ExactScores {
    private final Set<RowExpr> deciding;

    /**
     * @param nodes all those of a program
     * @param compared those that are compared outside the program, as a filter or an extreme is
     */
    ExactScores(List<RowExpr> nodes, List<RowExpr> compared) {
        List<RowExpr> tops = new ArrayList<>(compared);
        for (RowExpr node : nodes) {
            if (node.op() instanceof RowOp.Choose) {
                tops.add(node.input(0));
            } else if (jumps(node.op().unperturbed()) || node.op() instanceof RowOp.Keep) {
                // A later step may compare what is kept.
                tops.add(node);
            }
        }
        deciding = new HashSet<>(RowExpr.inputsFirst(tops));
    }

    /** Not if it changes the terms of a score that reaches a jump, or of one in whole points, which may well be exact. */
    boolean allows(SplitOperand split, RowExpr product, Matrix factor) {
        boolean inPoints = !factor.isZero()
                && Arrays.stream(factor.values()).allMatch(weight -> RangeCheck.addsExactly(Math.abs(weight)));
        return !(inPoints || deciding.contains(product)) || keepsTheTerms(split);
    }

    private static boolean jumps(RowOp op) {
        return switch (op) {
            case RowOp.Unary(UnaryOp function) -> function.jumps();
            case RowOp.Binary(BinaryOp function) -> function.jumps();
            case RowOp.Fold(RowFold function) -> function == RowFold.INDEX_OF_MIN || function == RowFold.INDEX_OF_MAX;
            default -> false;
        };
    }

    private static boolean keepsTheTerms(SplitOperand split) {
        return split.folded().stream().allMatch(part -> keepsTheTerms(part.view()))
                && split.rest().stream()
                        .allMatch(
                                piece -> !(piece.operand() instanceof Operand.Gathered other) || isPlain(other.view()));
    }

    /** The weights of a column that is used twice would be added first. */
    private static boolean keepsTheTerms(FoldedView folded) {
        int[] stored = Arrays.stream(folded.view().columns())
                .filter(col -> col != ColumnView.CONSTANT)
                .toArray();
        return isPlain(folded.view())
                && !(folded.source() instanceof PreparedTable table
                        && table.layout().rescaled())
                && Arrays.stream(folded.columns().shifts()).allMatch(shiftOrPivot -> shiftOrPivot == 0)
                && Arrays.stream(stored).distinct().count() == stored.length;
    }

    private static boolean isPlain(ColumnView view) {
        return !view.shifted()
                && !view.rescaled()
                && IntStream.range(0, view.cols())
                        .allMatch(
                                column -> view.columns()[column] == ColumnView.CONSTANT || view.scales()[column] == 1);
    }
}
