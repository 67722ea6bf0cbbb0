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
import org.larkspur.kernels.dense.SymmetricProduct;

/** The consortium's table of moments for two atoms, from which products of their linear forms are read. Not for several threads. */
public final class GramTable {
    /** A zero that is scaled up by more is taken from the rows if it can be. Any other rests on a premise, or is refused. */
    static final double LARGEST_HARMLESS_SCALE = 0x1p80;

    /** For a line of fewer columns, reading half the table saves nothing. */
    private static final int FEWEST_FOR_A_TRIANGLE = 64;

    private static final int MOST_GAPS_NOTED = 64;

    private final double[] cells;

    /** Some of the cells that are withheld or out of range, once they have been looked for. */
    private int[] gaps;

    private final BalancedCells balanced;
    private final int width;
    private final boolean symmetric;
    private final TableSide left;

    /** The very same object, if the table is its own transpose. */
    private final TableSide right;

    private final RecentLines<PlacedLines> onTheLeft;
    private final RecentLines<PlacedLines> onTheRight;

    /** A line's products with each of the table's columns, and the sizes of their terms that have a fractional coefficient. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Combination(double[] sums, double[] sizes) {}

    /** @param balances the size of the terms of each whole cell that has cancelled */
    public GramTable(Coverage coverage, MomentTable table, Optional<Matrix> balances) {
        // With no weight to underflow, a table of zeros is an empty cohort's.
        boolean isEmpty =
                coverage.key().weight().equals(RowExpr.ONE) && table.cells().isZero();
        this.cells = isEmpty ? table.cells().values() : usableCells(table);
        this.width = table.cells().cols();
        this.symmetric = coverage.key().left().equals(coverage.key().right());
        this.balanced = new BalancedCells(table.cells(), balances, symmetric);
        this.left = side(coverage, table.leftPivot().values(), balances, true);
        TableSide other = side(coverage, table.rightPivot().values(), balances, false);
        boolean mirrored = symmetric && left.isLike(other);
        this.right = mirrored ? left : other;
        this.onTheLeft = placedOn(left);
        this.onTheRight = mirrored ? onTheLeft : placedOn(right);
    }

    private static RecentLines<PlacedLines> placedOn(TableSide side) {
        return new RecentLines<>(lines -> new PlacedLines(side, lines), 4 * side.ones());
    }

    private TableSide side(Coverage coverage, double[] pivot, Optional<Matrix> balances, boolean first) {
        BitSet columns = first ? coverage.left() : coverage.right();
        int[] position = new int[columns.length()];
        for (int col = columns.nextSetBit(0), at = 0; col >= 0; col = columns.nextSetBit(col + 1)) {
            position[col] = at++;
        }
        double weight = cells[cells.length - 1];
        double[] sums = new double[pivot.length + 1];
        double[] squares = new double[symmetric ? pivot.length : 0];
        double[] deviations = new double[pivot.length];
        double[] ofBalances = new double[pivot.length];
        Arrays.setAll(squares, at -> cells[at * width + at]);
        sums[pivot.length] = weight;
        for (int at = 0; at < pivot.length; at++) {
            int sum = first ? at * width + width - 1 : cells.length - width + at;
            double beyondPivot = cells[sum] / weight;
            sums[at] = cells[sum];
            // Without squares: a pivot is a few deviations from the mean at most, and mostly nearer.
            deviations[at] = symmetric ? Math.sqrt(Math.abs(squares[at] / weight)) : beyondPivot;
            double ofSigns = beyondPivot == 0 && pivot[at] == 0 && isBalanced(at, first) ? rootOfWeight() : 0;
            ofBalances[at] =
                    Math.max(ofSigns, balances.isPresent() ? balances.get().values()[sum] : 0);
        }
        boolean weighted = !coverage.key().weight().equals(RowExpr.ONE);
        return new TableSide(position, pivot, sums, squares, deviations, ofBalances, weighted);
    }

    /** Of a column that adds up to exactly zero: whether its cells are not zeros, and no squares tell their size. */
    private boolean isBalanced(int at, boolean first) {
        return !symmetric
                && IntStream.range(0, (first ? width : cells.length / width) - 1)
                        .anyMatch(other -> Math.abs(cells[first ? at * width + other : other * width + at]) > 0);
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

    /** A solver asks in each turn for a product that a withheld cell spoils. This tells so without reading the table. */
    boolean surelyLacksACellBetween(LinearColumn[] first, LinearColumn[] second) {
        if (gaps == null) {
            gaps = IntStream.range(0, cells.length)
                    .filter(at -> Double.isNaN(cells[at]))
                    .limit(MOST_GAPS_NOTED)
                    .toArray();
        }
        if (gaps.length == 0) {
            return false;
        }
        BitSet rows = placesOf(first, left);
        BitSet cols = placesOf(second, right);
        return Arrays.stream(gaps).anyMatch(at -> rows.get(at / width) && cols.get(at % width));
    }

    private static BitSet placesOf(LinearColumn[] lines, TableSide side) {
        BitSet places = new BitSet();
        for (LinearColumn line : lines) {
            for (int e = 0; e < line.index().length; e++) {
                if (line.coef()[e] != 0) {
                    places.set(side.position()[line.index()[e]]);
                }
            }
        }
        return places;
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
        boolean turned = symmetric && second.length < first.length;
        PlacedLines ones = onTheLeft.of(turned ? second : first);
        PlacedLines others = onTheRight.of(turned ? first : second);
        RowCombination rows = new RowCombination(cells, width);
        for (int i = 0; i < ones.lines.length; i++) {
            LinearColumn line = ones.lines[i];
            Optional<Combination> quick = sizesTerms ? fromTheTriangle(ones, i, others) : Optional.empty();
            Combination product =
                    quick.isPresent() ? quick.get() : fromTheRows(line, ones.offsets[i], sizesTerms, rows);
            double[] sums = product.sums;
            double ownSize = Math.abs(sums[right.ones()]) + ones.norms[i];
            for (int j = diagonal ? i : 0; j < (diagonal ? i + 1 : others.lines.length); j++) {
                // The script's rows would each have been rounded at the size of their terms, alike or at random.
                double pivots = others.terms[j] * ownSize
                        + ones.terms[i] * (Math.abs(others.totals[j]) + others.norms[j])
                        + (sizesTerms ? others.roundedTerms(j, sums, product.sizes) : 0);
                double value = others.dot(j, sums);
                if (value == 0 && line.slopes() != 0 && others.lines[j].slopes() != 0) {
                    pivots += roundedTerms(line, others.lines[j]);
                }
                boolean fractional = ones.fractions[i] || others.fractions[j];
                sink.add(turned ? j : i, turned ? i : j, value, Double.isNaN(pivots) ? 0 : pivots, fractional);
            }
        }
    }

    private Combination fromTheRows(LinearColumn line, double offset, boolean sizesTerms, RowCombination rows) {
        rows.clear();
        for (int e = 0; e < line.index().length; e++) {
            int at = left.position()[line.index()[e]];
            double coef = line.coef()[e];
            // Skipping a zero also skips any cell of its row that was withheld. But zero times a column with a gap
            // is NaN, on either side, and the columns' sums show the gaps.
            if (coef != 0 || !Double.isFinite(left.sums()[at])) {
                rows.add(at, coef, sizesTerms && !PlacedLines.isWhole(coef));
            }
        }
        rows.add(left.ones(), offset, false);
        return new Combination(rows.sums(), rows.sizes());
    }

    /** The same in another order, and only where the other lines read it. Empty if that does not pay, or meets a withheld cell. */
    @SuppressWarnings("ReferenceEquality")
    private Optional<Combination> fromTheTriangle(PlacedLines ones, int i, PlacedLines others) {
        LinearColumn line = ones.lines[i];
        int from = Math.min(ones.from(), others.from());
        int to = Math.max(ones.to(), others.to());
        if (left != right || line.index().length < FEWEST_FOR_A_TRIANGLE || 2 * line.index().length < to - from) {
            return Optional.empty();
        }
        double[] factors = new double[width];
        double[] fractional = new double[width];
        for (int e = 0; e < line.index().length; e++) {
            int at = left.position()[line.index()[e]];
            factors[at] += line.coef()[e];
            fractional[at] += PlacedLines.isWhole(line.coef()[e]) ? 0 : Math.abs(line.coef()[e]);
        }
        SymmetricProduct product = new SymmetricProduct(cells, factors, fractional, from, to);
        double[] sums = product.sums();
        sums[right.ones()] = ones.totals[i];
        for (int at = from; at < to; at++) {
            sums[at] += ones.offsets[i] * right.sums()[at];
            if (!Double.isFinite(sums[at])) {
                return Optional.empty();
            }
        }
        return Optional.of(new Combination(sums, product.sizes()));
    }

    /**
     * The size of the terms with fractions that two lines take from the table. They may cancel to exactly zero in a perturbed run
     * too. Two levels of one column have no such terms, and keep their true zero.
     */
    private double roundedTerms(LinearColumn one, LinearColumn other) {
        double size = 0;
        for (int e = 0; e < one.index().length; e++) {
            int row = left.position()[one.index()[e]] * width;
            for (int f = 0; f < other.index().length; f++) {
                double term = one.coef()[e] * other.coef()[f] * cells[row + right.position()[other.index()[f]]];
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
            boolean any = false;
            for (int e = 0; e < first[i].index().length; e++) {
                any |= balanced.addRow(left.position()[first[i].index()[e]], first[i].coef()[e], sizes);
            }
            for (int j = diagonal ? i : 0; any && j < (diagonal ? i + 1 : second.length); j++) {
                double size = 0;
                for (int e = 0; e < second[j].index().length; e++) {
                    size += Math.abs(second[j].coef()[e])
                            * sizes[right.position()[second[j].index()[e]]];
                }
                sink.add(i, j, Double.isFinite(size) ? size : 0);
            }
        }
    }

    /** Whether a line's terms cancel in a typical row. The script has rounded each, and no table knows those errors. */
    boolean exposesRounding(LinearColumn[] first, LinearColumn[] second) {
        return someCancels(onTheLeft.of(first)) || someCancels(onTheRight.of(second));
    }

    private boolean someCancels(PlacedLines lines) {
        return lines.cancelling().anyMatch(i -> !cancelsByChance(lines, i));
    }

    /** Of a solver's thousands of long lines, one is likely to cancel at the pivots. Its squares show that it does not in the rows. */
    @SuppressWarnings("ReferenceEquality")
    private boolean cancelsByChance(PlacedLines lines, int i) {
        if (left != right || left.weighted() || lines.lines[i].index().length <= Bilinear.NARROW) {
            return false;
        }
        Combination product = fromTheRows(lines.lines[i], lines.offsets[i], false, new RowCombination(cells, width));
        double typical = Math.sqrt(lines.dot(i, product.sums) / left.weight());
        return Double.isFinite(typical) && !SafeRange.cancels(typical, lines.terms[i]);
    }

    /**
     * Whether two lines have only zeros between them in the table, which their coefficients or their other cells would scale
     * up. The script scales first, so its terms need not have vanished.
     */
    boolean mayHaveVanished(LinearColumn[] first, LinearColumn[] second, boolean diagonal) {
        double[] lefts = onTheLeft.of(first).scales;
        double[] rights = onTheRight.of(second).scales;
        for (int i = 0; i < first.length; i++) {
            for (int j = diagonal ? i : 0; j < (diagonal ? i + 1 : second.length); j++) {
                if (lefts[i] * rights[j] > LARGEST_HARMLESS_SCALE && meetOnlyInZeros(first[i], second[j])) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean meetOnlyInZeros(LinearColumn one, LinearColumn other) {
        return Arrays.stream(one.index())
                .allMatch(row -> Arrays.stream(other.index())
                        .allMatch(col -> cells[left.position()[row] * width + right.position()[col]] == 0));
    }

    /** @param first whether the lines are over the table's left atom */
    RowSizes.Size[] sizesOf(LinearColumn[] lines, boolean first) {
        return (first ? onTheLeft : onTheRight).of(lines).sizes;
    }

    /** Terms of random signs add up to so many times the size of one. */
    double rootOfWeight() {
        return Math.sqrt(Math.abs(cells[cells.length - 1]));
    }

    /** What each line's sum of squares would be if its parts did not cancel each other. */
    double[] squaresWithoutCancellation(LinearColumn[] lines) {
        return onTheLeft.of(lines).squares;
    }
}
