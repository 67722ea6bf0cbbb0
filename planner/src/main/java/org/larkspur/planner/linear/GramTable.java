package org.larkspur.planner.linear;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.dense.RowCombination;

/** The consortium's table of moments for two atoms, from which products of their linear forms are read. */
public final class GramTable {
    /** A zero that is scaled up by more is taken from the rows if it can be. Any other rests on a premise, or is refused. */
    static final double LARGEST_HARMLESS_SCALE = 0x1p80;

    private final double[] cells;

    /** Copies of cells that every product reads, and that lie far apart in the table. */
    private final double[] lastRow;

    private final double[] lastColumn;
    private final double[] squares;
    private final BalancedCells balanced;
    private final int width;
    private final Axis left;
    private final Axis right;
    private final boolean symmetric;
    private final boolean weighted;
    private final TypicalCells[] leftCells;
    private final TypicalCells[] rightCells;

    /** What the table tells of one column: how far its mean is from its pivot, and the rest as in {@link RowSizes.Size}. */
    private record TypicalCells(double beyondPivot, double deviation, double balanced) {}

    /** @param balances the size of the terms of each whole cell that has cancelled */
    public GramTable(Coverage coverage, MomentTable table, Optional<Matrix> balances) {
        // With no weight to underflow, a table of zeros is an empty cohort's.
        boolean isEmpty =
                coverage.key().weight().equals(RowExpr.ONE) && table.cells().isZero();
        this.cells = isEmpty ? table.cells().values() : usableCells(table);
        this.width = table.cells().cols();
        this.left = Axis.of(coverage.left(), table.leftPivot());
        this.right = Axis.of(coverage.right(), table.rightPivot());
        this.symmetric = coverage.key().left().equals(coverage.key().right());
        this.lastRow = Arrays.copyOfRange(cells, left.ones() * width, cells.length);
        this.lastColumn = new double[left.ones() + 1];
        this.squares = new double[Math.min(left.ones(), right.ones())];
        Arrays.setAll(lastColumn, at -> cells[at * width + right.ones()]);
        Arrays.setAll(squares, at -> cells[at * width + at]);
        this.balanced = new BalancedCells(table.cells(), balances, symmetric);
        this.weighted = !coverage.key().weight().equals(RowExpr.ONE);
        this.leftCells = typicalCells(true, balances);
        this.rightCells = typicalCells(false, balances);
    }

    /** A cell that is out of range is treated as withheld, so whatever needs it is taken from the rows. */
    private static double[] usableCells(MomentTable table) {
        double[] shared = table.cells().values();
        if (table.isPlainlyInRange()) {
            return shared;
        }
        double[] usable = shared;
        int cols = table.cells().cols();
        for (int row = 0; row < table.cells().rows(); row++) {
            for (int col = 0; col < cols; col++) {
                if (table.isOutOfRange(row, col)) {
                    usable = usable == shared ? shared.clone() : usable;
                    usable[row * cols + col] = Double.NaN;
                }
            }
        }
        return usable;
    }

    interface CellSink {
        /**
         * @param pivots the size of the terms that put the pivots back, or that the script would have rounded
         * @param fractional whether the rows are known to hold fractions, so that even a whole sum has been rounded
         */
        void add(int first, int second, double value, double pivots, boolean fractional);
    }

    /**
     * The weighted sum over the rows of each first line times each second line, or only of those that face.
     *
     * @param sizesTerms whether the sink is also told the size of the terms that have a fractional coefficient
     */
    void contract(LinearColumn[] first, LinearColumn[] second, boolean diagonal, boolean sizesTerms, CellSink sink) {
        if (symmetric && second.length < first.length) {
            contract(
                    second,
                    first,
                    diagonal,
                    sizesTerms,
                    (j, i, value, pivots, fractional) -> sink.add(i, j, value, pivots, fractional));
            return;
        }
        double[] offsets = new double[second.length];
        double[] terms = new double[second.length];
        double[] norms = new double[second.length];
        boolean[] fractions = new boolean[second.length];
        double[] totals = new double[second.length];
        for (int j = 0; j < second.length; j++) {
            offsets[j] = right.offsetOf(second[j]);
            terms[j] = right.termsOf(second[j]);
            norms[j] = normOf(second[j]);
            fractions[j] = right.hasFractions(second[j]);
            totals[j] = dot(second[j], offsets[j], lastRow);
        }
        RowCombination rows = new RowCombination(cells, width);
        for (int i = 0; i < first.length; i++) {
            rows.clear();
            LinearColumn line = first[i];
            for (int e = 0; e < line.index().length; e++) {
                int at = left.position[line.index()[e]];
                double coef = line.coef()[e];
                // Skipping a zero also skips any cell of its row that was withheld. But zero times a column with a gap
                // is NaN, on either side, and the columns' sums show the gaps.
                if (coef != 0 || !Double.isFinite(cells[at * width + right.ones()])) {
                    rows.add(at, coef, sizesTerms && !isWhole(coef));
                }
            }
            double offset = left.offsetOf(line);
            double ownTerms = left.termsOf(line);
            double ownNorm = normOf(line);
            boolean ownFractions = left.hasFractions(line);
            rows.add(left.ones(), offset, false);
            double[] sums = rows.sums();
            double[] rounded = rows.sizes();
            for (int j = diagonal ? i : 0; j < (diagonal ? i + 1 : second.length); j++) {
                // The script's rows would each have been rounded at the size of their terms, alike or at random.
                double pivots = terms[j] * (Math.abs(sums[right.ones()]) + ownNorm)
                        + ownTerms * (Math.abs(totals[j]) + norms[j])
                        + (sizesTerms ? roundedTerms(second[j], sums, rounded) : 0);
                boolean fractional = ownFractions || fractions[j];
                double value = dot(second[j], offsets[j], sums);
                pivots +=
                        value == 0 && line.slopes() != 0 && second[j].slopes() != 0 ? roundedTerms(line, second[j]) : 0;
                sink.add(i, j, value, Double.isNaN(pivots) ? 0 : pivots, fractional);
            }
        }
    }

    /**
     * The size of the terms with fractions that two lines take from the table. They may cancel to exactly zero in a perturbed run
     * too. Two levels of one column have no such terms, and keep their true zero.
     */
    private double roundedTerms(LinearColumn one, LinearColumn other) {
        double size = 0;
        for (int e = 0; e < one.index().length; e++) {
            int row = left.position[one.index()[e]] * width;
            for (int f = 0; f < other.index().length; f++) {
                double term = one.coef()[e] * other.coef()[f] * cells[row + right.position[other.index()[f]]];
                size += Double.isFinite(term) && term != Math.rint(term) ? Math.abs(term) : 0;
            }
        }
        return size;
    }

    interface SizeSink {
        void add(int first, int second, double size);
    }

    /** For each first line and each second line, or only those that face: the size of the whole terms that balance between them. */
    void balancesBetween(LinearColumn[] first, LinearColumn[] second, boolean diagonal, SizeSink sink) {
        if (symmetric && second.length < first.length) {
            balancesBetween(second, first, diagonal, (j, i, size) -> sink.add(i, j, size));
            return;
        }
        double[] sizes = new double[width];
        for (int i = 0; i < first.length && !balanced.isEmpty(); i++) {
            Arrays.fill(sizes, 0);
            for (int e = 0; e < first[i].index().length; e++) {
                balanced.addRow(left.position[first[i].index()[e]], first[i].coef()[e], sizes);
            }
            for (int j = diagonal ? i : 0; j < (diagonal ? i + 1 : second.length); j++) {
                double size = 0;
                for (int e = 0; e < second[j].index().length; e++) {
                    size += Math.abs(second[j].coef()[e])
                            * sizes[right.position[second[j].index()[e]]];
                }
                sink.add(i, j, Double.isFinite(size) ? size : 0);
            }
        }
    }

    /** Whether a line's terms cancel in a typical row. The script has rounded each, and no table knows those errors. */
    boolean exposesRounding(LinearColumn[] first, LinearColumn[] second) {
        return Arrays.stream(first).anyMatch(left::cancels)
                || Arrays.stream(second).anyMatch(right::cancels);
    }

    /**
     * Whether two lines have only zeros between them in the table, which their coefficients or their other cells would scale
     * up. The script scales first, so its terms need not have vanished.
     */
    boolean mayHaveVanished(LinearColumn[] first, LinearColumn[] second, boolean diagonal) {
        double[] lefts = new double[first.length];
        double[] rights = new double[second.length];
        Arrays.setAll(lefts, i -> scaleOf(first[i], left, lastColumn));
        Arrays.setAll(rights, j -> scaleOf(second[j], right, lastRow));
        for (int i = 0; i < first.length; i++) {
            for (int j = diagonal ? i : 0; j < (diagonal ? i + 1 : second.length); j++) {
                if (lefts[i] * rights[j] > LARGEST_HARMLESS_SCALE && meetOnlyInZeros(first[i], second[j])) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Zero for a line whose columns are all zeros or constants, of which nothing can have vanished. */
    private double scaleOf(LinearColumn line, Axis axis, double[] sums) {
        double largest = 0;
        for (int col : line.index()) {
            largest = Math.max(largest, Math.abs(sums[axis.position[col]]));
        }
        double slopes = line.slopes();
        return largest == 0 || slopes == 0 ? 0 : Math.max(1, slopes) * (weighted ? Math.max(1, largest) : 1);
    }

    private boolean meetOnlyInZeros(LinearColumn one, LinearColumn other) {
        return Arrays.stream(one.index())
                .allMatch(row -> Arrays.stream(other.index())
                        .allMatch(col -> cells[left.position[row] * width + right.position[col]] == 0));
    }

    /** @param first whether the lines are over the table's left atom */
    RowSizes.Size[] sizesOf(LinearColumn[] lines, boolean first) {
        Axis axis = first ? left : right;
        TypicalCells[] typical = first ? leftCells : rightCells;
        RowSizes.Size[] sizes = new RowSizes.Size[lines.length];
        for (int i = 0; i < lines.length; i++) {
            LinearColumn line = lines[i];
            double added = Math.abs(line.offset());
            double mean = axis.offsetOf(line);
            double spread = 0;
            double balanced = 0;
            for (int e = 0; e < line.index().length; e++) {
                int at = axis.position[line.index()[e]];
                double beyondPivot = typical[at].beyondPivot;
                added += line.mass()[e] * Math.abs(axis.pivot[at] + beyondPivot - line.shift()[e]);
                mean += line.coef()[e] * beyondPivot;
                spread += Math.abs(line.coef()[e] * typical[at].deviation);
                balanced += Math.abs(line.coef()[e]) * typical[at].balanced;
            }
            sizes[i] = new RowSizes.Size(added, mean, spread, balanced);
        }
        return sizes;
    }

    /** Terms of random signs add up to so many times the size of one. */
    double rootOfWeight() {
        return Math.sqrt(Math.abs(cells[cells.length - 1]));
    }

    private TypicalCells[] typicalCells(boolean first, Optional<Matrix> balances) {
        TypicalCells[] typical = new TypicalCells[(first ? left : right).ones()];
        double weight = cells[cells.length - 1];
        for (int at = 0; at < typical.length; at++) {
            int sum = first ? at * width + right.ones() : left.ones() * width + at;
            double beyondPivot = cells[sum] / weight;
            // Without squares: a pivot is a few deviations from the mean at most, and mostly nearer.
            double deviation = symmetric ? Math.sqrt(Math.abs(cells[at * width + at] / weight)) : beyondPivot;
            double ofSigns = beyondPivot == 0 && isBalanced(at, first) ? rootOfWeight() : 0;
            double told = balances.isPresent() ? balances.get().values()[sum] : 0;
            typical[at] = new TypicalCells(beyondPivot, deviation, Math.max(ofSigns, told));
        }
        return typical;
    }

    /** Of a column that adds up to its pivot exactly: whether that is zero although its cells are not, and no squares tell their size. */
    private boolean isBalanced(int at, boolean first) {
        return !symmetric
                && (first ? left : right).pivot[at] == 0
                && IntStream.range(0, (first ? right : left).ones())
                        .anyMatch(other -> Math.abs(cells[first ? at * width + other : other * width + at]) > 0);
    }

    /** What a line's sum of squares would be if its parts did not cancel each other. */
    double squaresWithoutCancellation(LinearColumn line) {
        double offset = left.offsetOf(line);
        double sum = offset * offset * Math.abs(cells[cells.length - 1]);
        for (int e = 0; e < line.index().length; e++) {
            int at = left.position[line.index()[e]];
            sum += line.coef()[e] * line.coef()[e] * Math.abs(squares[at]);
        }
        return sum;
    }

    /** Roughly, and zero where the table does not tell. */
    private double normOf(LinearColumn line) {
        double squares = symmetric ? squaresWithoutCancellation(line) : 0;
        return Double.isFinite(squares) ? Math.sqrt(squares) : 0;
    }

    /** As {@code value % 1 == 0}, which is slow. */
    private static boolean isWhole(double value) {
        return value - Math.rint(value) == 0;
    }

    /** Where they cancel, what is left is a few of their last places. It may well be the same under a perturbed run's coefficients. */
    private double roundedTerms(LinearColumn line, double[] sums, double[] roundedInSums) {
        double size = 0;
        for (int e = 0; e < line.index().length; e++) {
            int at = right.position[line.index()[e]];
            double coef = line.coef()[e];
            size += Math.abs(coef) * Math.max(roundedInSums[at], isWhole(coef) ? 0 : Math.abs(sums[at]));
        }
        return Double.isFinite(size) ? size : 0;
    }

    private double dot(LinearColumn line, double offset, double[] sums) {
        double sum = 0;
        for (int e = 0; e < line.index().length; e++) {
            sum += line.coef()[e] * sums[right.position[line.index()[e]]];
        }
        return sum + offset * sums[right.ones()];
    }

    /** One side of the table: where each of the atom's columns is, and the pivot that was taken off it. */
    private record Axis(int[] position, double[] pivot) {
        static Axis of(BitSet columns, Matrix pivot) {
            int[] position = new int[columns.length()];
            int[] covered = columns.stream().toArray();
            for (int at = 0; at < covered.length; at++) {
                position[covered[at]] = at;
            }
            return new Axis(position, pivot.values());
        }

        int ones() {
            return pivot.length;
        }

        boolean cancels(LinearColumn line) {
            return SafeRange.cancels(offsetOf(line), termsOf(line));
        }

        /** The size of what is added up, and so rounded, in a row that equals the pivots. */
        double termsOf(LinearColumn line) {
            double terms = Math.abs(line.offset());
            for (int e = 0; e < line.index().length; e++) {
                terms += Math.abs(line.coef()[e] * (pivot[position[line.index()[e]]] - line.shift()[e]));
            }
            return terms;
        }

        /** Whether a row that equals the pivots has fractions in the line's columns, or in its value. */
        boolean hasFractions(LinearColumn line) {
            for (int col : line.index()) {
                if (!isWhole(pivot[position[col]])) {
                    return true;
                }
            }
            return !isWhole(offsetOf(line));
        }

        /** The line's value in a row that equals the pivots. */
        double offsetOf(LinearColumn line) {
            double offset = line.offset();
            for (int e = 0; e < line.index().length; e++) {
                offset += line.coef()[e] * (pivot[position[line.index()[e]]] - line.shift()[e]);
            }
            return offset;
        }
    }
}
