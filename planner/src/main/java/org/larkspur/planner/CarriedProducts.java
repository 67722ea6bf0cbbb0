package org.larkspur.planner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.Rounding;
import org.larkspur.planner.physical.Aggregate;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.Lowering;

/**
 * Answers {@code t(X) %*% r} for a vector that a loop updates, as in {@code r = r - alpha * q}, from the last iteration's answer
 * and the product with the update alone.
 *
 * <p>The rows keep their rounding errors from one iteration to the next, and a solver corrects for those. A product that is taken
 * anew from X'X has new errors of the size of its terms each time, and conjugate gradients stall on them.
 */
final class CarriedProducts {
    private static final int CALL_SITES_REMEMBERED = 16;
    private static final int MOST_CELLS = 1 << 13;
    private static final double LARGEST_EXACT = 0x1p40;

    private final Lowering lowering;
    private final Rounding rounding;
    private final Lru<CallSite, Last> lasts = new Lru<>(CALL_SITES_REMEMBERED);

    /**
     * @param aggregate what to route. Its tables may give only the update's product, but a pass gives the whole
     * @param fromTables makes the script's answer of what the tables gave
     */
    record Asked(Aggregate aggregate, UnaryOperator<Matrix> fromTables) {}

    /** @param peaks the largest size that each cell has had */
    private record Last(Lineage product, Matrix value, double[] peaks) {
        /** The rows' product never sinks below the rounding of its terms, so from there on it is taken anew. */
        boolean hasDigits() {
            return IntStream.range(0, peaks.length).anyMatch(i -> Math.abs(value.values()[i]) > Math.ulp(peaks[i]));
        }
    }

    /** The step is kept apart from the change, whose product a solver has just taken to find that step. */
    private record Update(RowExpr before, double step, RowExpr change) {
        static Update of(RowExpr before, double sign, RowExpr change) {
            for (int at = 0; at < 2 && change.op().equals(new RowOp.Binary(BinaryOp.MULTIPLY)); at++) {
                if (change.input(at).op() instanceof RowOp.Constant(Matrix step)
                        && step.cols() == 1
                        && SafeRange.containsAll(step)) {
                    return new Update(before, sign * step.get(0, 0), change.input(1 - at));
                }
            }
            return new Update(before, sign, change);
        }
    }

    CarriedProducts(Lowering lowering, Rounding rounding) {
        this.lowering = lowering;
        this.rounding = rounding;
    }

    Asked of(Aggregate whole) {
        if (!(whole.rewritten() instanceof Fragment.Cross product)
                || whole.bilinear().isEmpty()
                || whole.pieces().isEmpty()
                || (long) product.resultRows() * product.resultCols() > MOST_CELLS
                || lowering.isFitted(product.left()) == lowering.isFitted(product.right())) {
            return new Asked(whole, UnaryOperator.identity());
        }
        int side = lowering.isFitted(product.left()) ? 0 : 1;
        Optional<Last> last = lasts.find(whole.origin());
        for (Update update : updatesIn(product.operands().get(side))) {
            if (last.filter(known -> known.product.equals(
                            with(product, side, update.before).lineage()))
                    .isPresent()) {
                Optional<Aggregate> change = lowering.withTablesOf(with(product, side, update.change), whole)
                        .filter(_ -> last.get().hasDigits());
                return change.isPresent()
                        ? new Asked(change.get(), value -> carried(whole, last.get(), update.step, value))
                        : new Asked(whole, value -> noted(whole, value, last.get().peaks));
            }
        }
        return new Asked(whole, value -> noted(whole, value, new double[value.values().length]));
    }

    private static Fragment with(Fragment product, int side, RowExpr operand) {
        return product.with(product.cohort(), replaced(product.operands(), side, operand));
    }

    private static List<RowExpr> replaced(List<RowExpr> values, int at, RowExpr value) {
        List<RowExpr> changed = new ArrayList<>(values);
        changed.set(at, value);
        return changed;
    }

    /** The ways to read a value as an earlier one and a change to it. Both keep the value's fixed weights. */
    private List<Update> updatesIn(RowExpr value) {
        if (!(value.op() instanceof RowOp.Binary(BinaryOp function))) {
            return List.of();
        }
        RowExpr first = value.input(0);
        RowExpr second = value.input(1);
        if (function == BinaryOp.MULTIPLY && lowering.isFitted(first) != lowering.isFitted(second)) {
            int at = lowering.isFitted(first) ? 0 : 1;
            UnaryOperator<RowExpr> weighted = part -> value.with(replaced(value.inputs(), at, part));
            return updatesIn(value.input(at)).stream()
                    .map(update ->
                            new Update(weighted.apply(update.before), update.step, weighted.apply(update.change)))
                    .toList();
        }
        if (first.cols() != second.cols() || !lowering.isFitted(first) || !lowering.isFitted(second)) {
            return List.of();
        }
        return switch (function) {
            case ADD -> List.of(Update.of(first, 1, second), Update.of(second, 1, first));
            case SUBTRACT -> List.of(Update.of(first, -1, second));
            default -> List.of();
        };
    }

    /** A perturbed run carries the error of each addition. The rows would be summed anew too, and that error is not carried. */
    private Matrix carried(Aggregate whole, Last last, double step, Matrix change) {
        double[] before = last.value.values();
        double[] kept = new double[before.length];
        double[] told = new double[before.length];
        Rounding own = rounding.of(whole.written());
        for (int i = 0; i < kept.length; i++) {
            double added = step * change.values()[i];
            double sum = before[i] + added;
            boolean exact = isWhole(before[i]) && isWhole(step) && isWhole(change.values()[i]) && isWhole(added);
            Rounding ofCell = exact ? Rounding.NONE : own.ofCell(i / change.cols(), i % change.cols());
            kept[i] = ofCell.disturb(sum, Math.abs(sum));
            told[i] = toLastPlaceOf(last.peaks[i], ofCell.disturb(kept[i], last.peaks[i]));
        }
        noted(whole, new Matrix(change.rows(), change.cols(), kept), last.peaks);
        return new Matrix(change.rows(), change.cols(), told);
    }

    /**
     * A sum over the rows has no finer digits than its terms. With finer ones a gradient can meet its penalty exactly, and a solver that
     * goes on then divides zero by zero.
     */
    private static double toLastPlaceOf(double peak, double value) {
        double rounded = Math.abs(value) < peak ? Math.ulp(peak) * Math.rint(value / Math.ulp(peak)) : value;
        return rounded == 0 ? value : rounded;
    }

    private static boolean isWhole(double value) {
        return value == Math.rint(value) && Math.abs(value) < LARGEST_EXACT;
    }

    private Matrix noted(Aggregate whole, Matrix value, double[] earlierPeaks) {
        double[] peaks = new double[earlierPeaks.length];
        Arrays.setAll(peaks, i -> Math.max(earlierPeaks[i], Math.abs(value.values()[i])));
        lasts.keep(whole.origin(), new Last(whole.rewritten().lineage(), value, peaks));
        return value;
    }
}
