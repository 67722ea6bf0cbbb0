package org.larkspur.planner.rewrite;

import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/** Finds the aggregates in which the last bits of a sum within a row could decide the row's whole contribution. */
public final class Ties {
    private static final double LARGEST_DENOMINATOR = 1e6;
    private static final double NEARLY = 0x1p-48;

    /** How likely it is that some rows' sums fall on a discontinuity. */
    public enum Chance {
        NONE,
        /** The weights look fitted, so a threshold meets a sum only if it was made from them. */
        SLIGHT,
        /** The weights are simple fractions, as a scorecard's are. On codes or decimals, many rows have the same sum. */
        HIGH
    }

    /**
     * @param whole whether the script itself makes it a short dyadic number
     * @param open the chance of the sums in it, should they meet a discontinuity
     * @param met that of those which have
     */
    private record Sums(boolean whole, Chance open, Chance met) {}

    private final RowMemo<Sums> sums = new RowMemo<>(Ties::sumsOf);

    public Chance in(Fragment fragment) {
        Chance chance = Chance.NONE;
        for (RowExpr operand : fragment.operands()) {
            chance = higher(chance, sums.of(operand).met);
        }
        for (RowExpr filter : fragment.cohort().filters()) {
            chance = higher(chance, higher(sums.of(filter).met, sums.of(filter).open));
        }
        return chance;
    }

    private static Sums sumsOf(RowExpr node, List<Sums> inputs) {
        int deciding = inputsThatJump(node);
        boolean whole = true;
        boolean fitted = false;
        Chance open = Chance.NONE;
        Chance met = Chance.NONE;
        for (int i = 0; i < inputs.size(); i++) {
            Sums input = inputs.get(i);
            whole &= input.whole;
            met = higher(met, i < deciding ? higher(input.met, input.open) : input.met);
            open = higher(open, i < deciding ? Chance.NONE : input.open);
            fitted |= i >= deciding && input.open == Chance.SLIGHT;
        }
        if (Slack.mayRound(node, whole)) {
            open = hasSimpleWeights(node) ? Chance.HIGH : Chance.SLIGHT;
        }
        return new Sums(Slack.isWhole(node.op(), whole), fitted ? Chance.SLIGHT : open, met);
    }

    private static Chance higher(Chance one, Chance other) {
        return one.compareTo(other) < 0 ? other : one;
    }

    /** How many of its first inputs it is discontinuous in. */
    static int inputsThatJump(RowExpr node) {
        return jumps(node.op()) ? node.inputs().size() : node.op() instanceof RowOp.Choose ? 1 : 0;
    }

    private static boolean jumps(RowOp op) {
        return switch (op) {
            case RowOp.Unary(UnaryOp function) -> function.jumps();
            case RowOp.Binary(BinaryOp function) -> function.jumps();
            case RowOp.Fold(RowFold function) -> function == RowFold.INDEX_OF_MIN || function == RowFold.INDEX_OF_MAX;
            default -> false;
        };
    }

    /** Whether it is a row's sum, or a product in some column of which all weights are simple fractions. */
    static boolean hasSimpleWeights(RowExpr sum) {
        if (!(sum.op() instanceof RowOp.Product(Matrix factor))) {
            return true;
        }
        return IntStream.range(0, factor.cols())
                .anyMatch(col -> IntStream.range(0, factor.rows()).allMatch(row -> isFraction(factor.get(row, col))));
    }

    /** Tries the denominators of its continued fraction. */
    private static boolean isFraction(double value) {
        double size = Math.abs(value);
        double rest = size - Math.floor(size);
        double before = 0;
        double denominator = 1;
        while (denominator <= LARGEST_DENOMINATOR) {
            double multiple = size * denominator;
            if (Math.abs(multiple - Math.rint(multiple)) <= NEARLY * multiple) {
                return true;
            }
            double whole = Math.floor(1 / rest);
            rest = 1 / rest - whole;
            double next = whole * denominator + before;
            before = denominator;
            denominator = next;
        }
        return false;
    }
}
