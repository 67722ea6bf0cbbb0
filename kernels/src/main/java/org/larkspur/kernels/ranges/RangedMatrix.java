package org.larkspur.kernels.ranges;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;

/**
 * A matrix with two ranges for each cell. Ranges forget that errors are related, so the full one is far too wide to vouch
 * by. It only tells whether a step is nearly linear. Where one is not, the kink becomes the full range, since a perturbed
 * run may pass such a step by luck. One object stands for one value, so that its difference from itself is zero.
 *
 * @param names the {@link CellNames} of the cells whose ranges are open, or null if none has one
 */
@SuppressWarnings("ArrayRecordComponent")
public record RangedMatrix(Matrix value, Ends full, Ends kink, double[] names) {
    public RangedMatrix(Matrix value, Ends full, Ends kink) {
        this(value, full, kink, null);
    }

    /** The ranges of all cells. They are points if both arrays are the same object. */
    public record Ends(double[] low, double[] high) {
        public static Ends at(Matrix value) {
            return new Ends(value.values(), value.values());
        }

        public boolean arePoints() {
            return low == high;
        }

        public Range get(int cell) {
            return new Range(low[cell], high[cell]);
        }
    }

    /** Ranges that are points until they are set. */
    public static final class Builder {
        private final Matrix value;
        private Ends full;
        private Ends kink;
        private double[] names;

        public Builder(Matrix value) {
            this.value = value;
            this.full = Ends.at(value);
            this.kink = full;
        }

        public void full(int cell, Range range) {
            full = set(full, cell, range);
        }

        public void kink(int cell, Range range) {
            kink = set(kink, cell, range);
        }

        public void both(int cell, Range range) {
            full(cell, range);
            kink(cell, range);
        }

        public void name(int cell, double name) {
            if (name != CellNames.NONE) {
                names = names == null ? new double[value.values().length] : names;
                names[cell] = name;
            }
        }

        /** Makes the cell the same value as one of another matrix. */
        public void copy(int cell, RangedMatrix source, int from) {
            full(cell, source.full.get(from));
            kink(cell, source.kink.get(from));
            name(cell, source.name(from));
        }

        private Ends set(Ends ends, int cell, Range range) {
            if (!range.isOpen()) {
                return ends;
            }
            Ends own = ends.arePoints() ? new Ends(ends.low.clone(), ends.low.clone()) : ends;
            Range around = range.with(value.values()[cell]);
            own.low[cell] = around.low();
            own.high[cell] = around.high();
            return own;
        }

        public RangedMatrix build() {
            return new RangedMatrix(value, full, kink, full.arePoints() ? null : names);
        }
    }

    public static RangedMatrix exact(Matrix value) {
        Ends points = Ends.at(value);
        return new RangedMatrix(value, points, points);
    }

    /** Each cell is within its column's radius, and has no kink. */
    static RangedMatrix within(Matrix value, double[] radii) {
        double[] cells = value.values();
        Ends full = new Ends(new double[cells.length], new double[cells.length]);
        Arrays.setAll(full.low, cell -> cells[cell] - radii[cell % radii.length]);
        Arrays.setAll(full.high, cell -> cells[cell] + radii[cell % radii.length]);
        return new RangedMatrix(value, full, Ends.at(value));
    }

    /** A value of which nothing is sure. */
    public static RangedMatrix anything(Matrix value) {
        Ends ends = new Ends(
                Matrix.filled(value.rows(), value.cols(), Double.NEGATIVE_INFINITY)
                        .values(),
                Matrix.filled(value.rows(), value.cols(), Double.POSITIVE_INFINITY)
                        .values());
        return new RangedMatrix(value, ends, ends);
    }

    public boolean isExact() {
        return full.arePoints();
    }

    /** Whether no engine has an infinity or NaN in any cell. */
    public boolean isFinite() {
        return IntStream.range(0, size())
                .allMatch(cell -> Double.isFinite(full.get(cell).size()));
    }

    /** Whether it is nothing but rounding: it is not exact, and every cell that is not may be zero. */
    public boolean isNoise() {
        return !isExact()
                && IntStream.range(0, size())
                        .mapToObj(full::get)
                        .allMatch(range -> !range.isOpen() || (range.holds(0) && !range.isUnbounded()));
    }

    public double name(int cell) {
        if (!(full.low[cell] < full.high[cell])) {
            return CellNames.ofExact(value.values()[cell]);
        }
        return names == null ? CellNames.NONE : names[cell];
    }

    /** Whether every engine has one value in the two cells. */
    public boolean isSame(int cell, RangedMatrix other, int otherCell) {
        return Double.compare(value.values()[cell] + 0.0, other.value.values()[otherCell] + 0.0) == 0
                && name(cell) != CellNames.NONE
                && name(cell) == other.name(otherCell);
    }

    /** Itself, if it has no kinks or one without a bound. */
    public RangedMatrix withoutBoundedKinks() {
        boolean kept = kink.arePoints()
                || IntStream.range(0, size()).anyMatch(cell -> kink.get(cell).isUnbounded());
        return kept ? this : new RangedMatrix(value, full, Ends.at(value), names);
    }

    public RangedMatrix withNames(double[] given) {
        return new RangedMatrix(value, full, kink, given);
    }

    /**
     * Gives each open cell that has no name a new one. The others get their values, so that an operator can be run on the names.
     *
     * @param position is the same for cells that are one value
     */
    public RangedMatrix named(long origin, IntUnaryOperator position) {
        if (isExact()) {
            return this;
        }
        double[] all = value.values().clone();
        for (int cell = 0; cell < all.length; cell++) {
            if (full.low[cell] < full.high[cell]) {
                all[cell] = name(cell) == CellNames.NONE ? CellNames.of(origin, position.applyAsInt(cell)) : name(cell);
            }
        }
        return Arrays.equals(all, names) ? this : withNames(all);
    }

    /** Likewise by each cell's place, which in a symmetric matrix it shares with its mirror image. */
    public RangedMatrix named(long origin, boolean symmetric) {
        if (symmetric || isExact()) {
            return named(origin, this::inUpperTriangle);
        }
        double[] all = new double[size()];
        for (int cell = 0; cell < all.length; cell++) {
            all[cell] = !(full.low[cell] < full.high[cell])
                    ? value.values()[cell]
                    : names == null || names[cell] == CellNames.NONE ? CellNames.of(origin, cell) : names[cell];
        }
        return Arrays.equals(all, names) ? this : withNames(all);
    }

    /** The cell, or its mirror image if that comes first. */
    private int inUpperTriangle(int cell) {
        return Math.min(cell, cell % cols() * cols() + cell / cols());
    }

    public int rows() {
        return value.rows();
    }

    public int cols() {
        return value.cols();
    }

    public int size() {
        return value.values().length;
    }

    /** The cell that stands at this place when a single row or column is repeated. */
    public int repeatedAt(int row, int col) {
        return (rows() == 1 ? 0 : row * cols()) + (cols() == 1 ? 0 : col);
    }

    /** After a step that only moves, drops or repeats cells. */
    public RangedMatrix rearranged(UnaryOperator<Matrix> step) {
        Matrix moved = step.apply(value);
        return new RangedMatrix(
                moved,
                rearranged(full, moved, step),
                rearranged(kink, moved, step),
                names == null ? null : step.apply(shaped(names)).values());
    }

    private Ends rearranged(Ends ends, Matrix moved, UnaryOperator<Matrix> step) {
        return ends.arePoints()
                ? Ends.at(moved)
                : new Ends(
                        step.apply(shaped(ends.low)).values(),
                        step.apply(shaped(ends.high)).values());
    }

    /** Likewise for a step that joins several matrices. */
    static RangedMatrix rearranged(RangedMatrix[] parts, Function<Matrix[], Matrix> step) {
        Function<Function<RangedMatrix, double[]>, Matrix> on = cells -> step.apply(
                Arrays.stream(parts).map(part -> part.shaped(cells.apply(part))).toArray(Matrix[]::new));
        Matrix moved = on.apply(part -> part.value.values());
        Function<Function<RangedMatrix, Ends>, Ends> ends =
                which -> Arrays.stream(parts).map(which).allMatch(Ends::arePoints)
                        ? Ends.at(moved)
                        : new Ends(
                                on.apply(which.andThen(Ends::low)).values(),
                                on.apply(which.andThen(Ends::high)).values());
        Matrix names = on.apply(part -> part.names == null ? new double[part.size()] : part.names);
        return new RangedMatrix(moved, ends.apply(RangedMatrix::full), ends.apply(RangedMatrix::kink), names.values());
    }

    public Matrix shaped(double[] cells) {
        return new Matrix(rows(), cols(), cells);
    }

    /** How far each cell's range reaches from its value. */
    public Matrix radii(Ends ends) {
        double[] radii = new double[size()];
        for (int cell = 0; cell < radii.length && !ends.arePoints(); cell++) {
            radii[cell] = ends.get(cell).radiusAbout(value.values()[cell]);
        }
        return shaped(radii);
    }

    /** The cells' sizes, with zero for those that are not finite. */
    public Matrix sizes() {
        double[] sizes = new double[size()];
        for (int cell = 0; cell < sizes.length; cell++) {
            sizes[cell] = Double.isFinite(value.values()[cell]) ? Math.abs(value.values()[cell]) : 0;
        }
        return shaped(sizes);
    }
}
