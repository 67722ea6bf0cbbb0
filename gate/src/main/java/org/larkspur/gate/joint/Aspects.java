package org.larkspur.gate.joint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.filter.InnerFilter;
import org.larkspur.gate.view.ColumnView;

/**
 * Each row of an operand in all the forms that the rules look at, side by side in one array:
 *
 * <ol>
 *   <li>the operand's cells, of which the last is the row's weight;
 *   <li>the raw cells of those columns that have a pivot, or a shift that the coordinator has put on them;
 *   <li>the plain columns, with no weight or pivot;
 *   <li>the factors that may be filters inside the operand;
 *   <li>the datasets' own columns behind the shifts. Undoing a shift by arithmetic would leave dust for zeros;
 *   <li>the label, if there is one;
 *   <li>whether each of some stored columns has a value;
 *   <li>the row's part, and its position in the product.
 * </ol>
 */
public final class Aspects {
    private static final int MOST_FACTORS = 8192;

    private final MaskedOperand operand;
    private final RowParts parts;
    private final List<RowExpr> extras;
    private final int factors;
    private final int beforePresence;
    private final int[] raw;

    /** For each raw cell, the position of its value, counted from the first plain column. */
    private final int[] origins;

    Aspects(MaskedOperand operand, RowParts parts) {
        this.parts = parts;
        this.operand = operand;
        this.extras = new ArrayList<>(InnerFilter.vectorsIn(
                List.of(operand.side().left(), operand.side().weight())));
        this.factors = extraCols();
        if (factors > MOST_FACTORS) {
            throw Declined.because(Refusal.TOO_LARGE);
        }
        int[] unshifted = unshift();
        parts.label().ifPresent(extras::add);
        this.beforePresence = extraCols();
        extras.addAll(parts.present());
        extras.add(parts.number());
        int[] moved = IntStream.range(0, columns())
                .filter(col -> unshifted[col] != col || operand.pivots()[col] != 0)
                .toArray();
        this.origins = Arrays.stream(moved).map(col -> unshifted[col]).toArray();
        this.raw = IntStream.range(0, operand.cols()).toArray();
        for (int index = 0; index < moved.length; index++) {
            raw[moved[index]] = operand.cols() + index;
        }
    }

    /** The operand's, without the column of ones. This is also the position of the weight. */
    int columns() {
        return operand.cols() - 1;
    }

    /** How many cells a row begins with, raw ones included. The plain columns come next. */
    int cells() {
        return operand.cols() + origins.length;
    }

    /** The position of each of the operand's raw cells, and then of each about its pivot. */
    IntStream judged() {
        return IntStream.concat(Arrays.stream(raw), IntStream.range(0, operand.cols()));
    }

    IntStream plainColumns() {
        return IntStream.range(cells(), cells() + columns());
    }

    /** The weight is one of them. */
    IntStream factors() {
        int first = cells() + columns();
        return IntStream.concat(IntStream.of(columns()), IntStream.range(first, first + factors));
    }

    OptionalInt label() {
        return parts.label().isPresent()
                ? OptionalInt.of(cells() + columns() + beforePresence - 1)
                : OptionalInt.empty();
    }

    IntStream presences() {
        int first = cells() + columns();
        return IntStream.range(first + beforePresence, first + extraCols() - 1);
    }

    static int partOf(double[] row) {
        return (int) row[row.length - 2];
    }

    static long positionOf(double[] row) {
        return (long) row[row.length - 1];
    }

    public AspectReader read() {
        return new AspectReader();
    }

    /** One pass, for one thread. */
    public final class AspectReader implements AutoCloseable {
        private final MaskedOperand.RowReader rows = operand.read(extras);
        private final double[] row = new double[cells() + columns() + extraCols() + 1];
        private double position;

        /** The next call overwrites it. */
        public double[] next() {
            System.arraycopy(rows.next(), 0, row, 0, operand.cols());
            rows.copy(row, cells());
            row[row.length - 2] = 2 * row[row.length - 2] + (parts.isNew().test((long) position) ? 1 : 0);
            row[row.length - 1] = position++;
            double weight = row[columns()];
            for (int index = 0; index < origins.length; index++) {
                row[operand.cols() + index] = weight == 0 ? 0 : weight * row[cells() + origins[index]];
            }
            return row;
        }

        Optional<Refusal> refusal() {
            return rows.refusal();
        }

        @Override
        public void close() {
            rows.close();
        }
    }

    /** Adds the columns behind the shifts to the extras. Returns each column's origin, which is itself if it has none. */
    private int[] unshift() {
        int[] unshifted = IntStream.range(0, columns()).toArray();
        int first = 0;
        for (RowExpr part : partsOf(operand.side().left())) {
            Optional<ColumnView> shifted = ColumnView.of(part).filter(ColumnView::shifted);
            if (shifted.isPresent()) {
                ColumnView view = shifted.get();
                int[] moved = IntStream.range(0, part.cols())
                        .filter(col -> view.shifts()[col] != 0)
                        .toArray();
                int next = columns() + extraCols();
                for (int col : moved) {
                    unshifted[first + col] = next++;
                }
                extras.add(ColumnView.behindShifts(part).select(moved));
            }
            first += part.cols();
        }
        return unshifted;
    }

    private int extraCols() {
        return extras.stream().mapToInt(RowExpr::cols).sum();
    }

    private static List<RowExpr> partsOf(RowExpr whole) {
        List<RowExpr> parts = new ArrayList<>();
        Deque<RowExpr> open = new ArrayDeque<>(List.of(whole));
        while (!open.isEmpty()) {
            RowExpr part = open.pop();
            if (part.op() instanceof RowOp.Concat) {
                part.inputs().reversed().forEach(open::push);
            } else {
                parts.add(part);
            }
        }
        return parts;
    }
}
