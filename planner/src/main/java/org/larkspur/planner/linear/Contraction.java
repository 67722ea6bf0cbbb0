package org.larkspur.planner.linear;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.language.Rounding;
import org.larkspur.planner.linear.Bilinear.Part;

/** Adds up a {@link Bilinear}'s blocks from their tables, and notes what balanced or cancelled in the latest sum. */
final class Contraction {
    /** Whole numbers below this add up exactly, in any order. */
    private static final double LARGEST_EXACT = 0x1p53;

    /** Above this a double may be whole only for lack of digits. */
    private static final double LARGEST_SURE_INTEGER = 0x1p44;

    /** Terms that are up to so many times a result round away less than 1e-9 of it. */
    private static final double HARMLESS_BALANCE = 0x1p20;

    /**
     * A site adds up to 128 rows plainly. Where terms repeat, those roundings lean one way, and a cell is
     * dozens of last places off. With their margin the perturbed runs cover that if their errors are so many times the usual.
     */
    private static final double LEANING = 3;

    /** The same for a sum of squares, which may rest on a product across sites, and then errs most. */
    private static final double LEANING_OF_SQUARES = 12;

    /** A result that keeps this share of its terms is within 1e-9 all the same. */
    private static final double LEAST_KEPT = 0x1p-11;

    /** One that keeps less than this fails by the usual errors if it is written, and is a gradient or a residual otherwise. */
    private static final double FEW_DIGITS = 0x1p-21;

    private final List<Block> blocks;
    private final Part part;
    private final boolean sumOfSquares;
    private final int leftCols;
    private final int rightCols;
    private Rounding rounding = Rounding.NONE;
    private double[] balances = {};
    private boolean believedAZero;
    private Predicate<Coverage> canBeCounted = _ -> false;
    private ExactZeros zeros = new ExactZeros(canBeCounted);

    /** @param blocks read anew for each sum */
    Contraction(List<Block> blocks, Part part, boolean sumOfSquares, int leftCols, int rightCols) {
        this.blocks = blocks;
        this.part = part;
        this.sumOfSquares = sumOfSquares;
        this.leftCols = leftCols;
        this.rightCols = rightCols;
    }

    void roundAs(Rounding perturbed) {
        rounding = perturbed;
    }

    void countSharedRowsOf(Predicate<Coverage> tables) {
        canBeCounted = tables;
    }

    ExactZeros zeros() {
        return zeros;
    }

    double[] balances() {
        return balances;
    }

    boolean believedAZero() {
        return believedAZero;
    }

    double[] withGaps(List<GramTable> tables) {
        double[] cells = new double[leftCols * rightCols];
        for (int b = 0; b < blocks.size(); b++) {
            Block block = blocks.get(b);
            tables.get(b)
                    .contract(
                            block.first(),
                            block.second(),
                            false,
                            false,
                            (i, j, value, _, _) -> cells[cellOf(block, i, j)] += value);
        }
        return cells;
    }

    /** @param squares receives what each sum of squares would be if its parts did not cancel */
    double[] sum(List<GramTable> tables, Map<Patch, Matrix> patched, double[] squares, boolean hasFallback) {
        Map<Integer, Matrix> fromRows = new HashMap<>();
        patched.forEach((patch, value) -> fromRows.put(patch.block(), patch.cells(value)));
        double[] cells = new double[part == Part.TRACE ? 1 : part == Part.WHOLE ? leftCols * rightCols : leftCols];
        double[] inexact = new double[cells.length];
        boolean[] hasTerms = new boolean[cells.length];
        int[] products = new int[cells.length];
        balances = new double[cells.length];
        believedAZero = false;
        Map<LinePair, ExactZeros.Zero> found = new LinkedHashMap<>();
        Map<LinePair, Double> spreadsOfZeros = new HashMap<>();
        RowSizes leftSizes = new RowSizes(leftCols);
        RowSizes rightSizes = new RowSizes(rightCols);
        Iterator<GramTable> unpatched = tables.iterator();
        for (int b = 0; b < blocks.size(); b++) {
            int number = b;
            Block block = blocks.get(b);
            LinearColumn[] first = block.first();
            BitSet firstsAbsent = absentAmong(first);
            BitSet secondsAbsent = absentAmong(block.second());
            GramTable.CellSink sink = (i, j, value, pivots, fractional) -> {
                int at = cellOf(block, i, j);
                products[at] += rounding.isExact() || firstsAbsent.get(i) || secondsAbsent.get(j) ? 0 : 1;
                hasTerms[at] |= value != 0 && !SafeRange.cancels(value, pivots);
                cells[at] += fractional && value == Math.rint(value) ? rounding.disturb(value, Math.abs(value)) : value;
                inexact[at] += pivots + (isSurelyWhole(value, Math.abs(value)) ? 0 : Math.abs(value));
            };
            if (fromRows.containsKey(b)) {
                pour(block, fromRows.get(b), sink);
                continue;
            }
            GramTable table = unpatched.next();
            if ((part == Part.WHOLE || first.length == 1) && table.surelyLacksACellBetween(first, block.second())) {
                Arrays.fill(cells, Double.NaN);
                return cells;
            }
            boolean notesZeros = !rounding.isExact() || canBeCounted.test(block.needs());
            RowSizes.Size[] firsts = notesZeros ? table.sizesOf(first, true) : null;
            RowSizes.Size[] seconds = notesZeros ? table.sizesOf(block.second(), false) : null;
            table.contract(
                    first,
                    block.second(),
                    part != Part.WHOLE,
                    !rounding.isExact(),
                    notesZeros ? notingZeros(number, firsts, seconds, table.rootOfWeight(), sink, found) : sink);
            if (!rounding.isExact()) {
                table.balancesBetween(first, block.second(), part != Part.WHOLE, (i, j, size) -> {
                    if (size > 0 && found.containsKey(new LinePair(number, i, j))) {
                        spreadsOfZeros.put(new LinePair(number, i, j), size);
                    } else {
                        balances[cellOf(block, i, j)] += size;
                    }
                });
                boolean hasSquares =
                        block.leftTerm().atom().equals(block.rightTerm().atom());
                leftSizes.add(block.leftTerm(), block.swapped() ? seconds : firsts, hasSquares);
                rightSizes.add(block.rightTerm(), block.swapped() ? firsts : seconds, hasSquares);
            }
            boolean inDoubt = table.mayHaveVanished(first, block.second(), part != Part.WHOLE);
            boolean believed = inDoubt && !hasFallback && block.premisesSettleItsZeros();
            believedAZero |= believed;
            if ((inDoubt && !believed) || (hasFallback && table.exposesRounding(first, block.second()))) {
                Arrays.fill(cells, Double.NaN);
            }
            if (sumOfSquares
                    && block.needs().key().left().equals(block.needs().key().right())) {
                double[] ofLines = table.squaresWithoutCancellation(first);
                for (int col = 0; col < leftCols; col++) {
                    squares[col % cells.length] += ofLines[col];
                }
            }
        }
        zeros = new ExactZeros(canBeCounted);
        found.forEach((pair, zero) -> {
            // Only the script's own run confirms premises, so nothing that a perturbation changes may decide this.
            boolean disjoint = hasTerms[zero.cell()] && zeros.takesForDisjoint(zero, cells[zero.cell()]);
            if (!disjoint && !rounding.isExact()) {
                balances[zero.cell()] += zero.size() + spreadsOfZeros.getOrDefault(pair, 0.0);
            }
        });
        if (!rounding.isExact()) {
            disturbWhatCancelled(cells, inexact, products, leftSizes, rightSizes);
        }
        return cells;
    }

    /** @param products how many were added up in each cell */
    private void disturbWhatCancelled(
            double[] cells, double[] inexact, int[] products, RowSizes leftSizes, RowSizes rightSizes) {
        double[] lefts = leftSizes.ofEachColumn();
        double[] rights = rightSizes.ofEachColumn();
        for (int i = 0; i < cells.length; i++) {
            double excess = switch (part) {
                case WHOLE -> lefts[i / rightCols] + rights[i % rightCols];
                case DIAGONAL -> lefts[i] + rights[i];
                case TRACE -> leftSizes.ofAllColumns() + rightSizes.ofAllColumns();
            };
            balances[i] += switch (part) {
                case WHOLE -> leftSizes.hiddenByBalance(i / rightCols, rightSizes, i % rightCols);
                case DIAGONAL -> leftSizes.hiddenByBalance(i, rightSizes, i);
                case TRACE ->
                    IntStream.range(0, leftCols)
                            .mapToDouble(col -> leftSizes.hiddenByBalance(col, rightSizes, col))
                            .sum();
            };
            inexact[i] += excess * Math.abs(cells[i])
                    + (passesForExact(cells[i], balances[i], products[i]) ? 0 : balances[i]);
            // A pivot rounds away the digits of much smaller cells, and may leave a whole number that looks exact.
            double size = sizeOfError(Math.abs(cells[i]), inexact[i]);
            cells[i] = size > 0 ? rounding.disturb(cells[i], size) : cells[i];
        }
    }

    /** The size in whose last place a cell errs beyond what its table's own errors do, or zero. */
    private double sizeOfError(double cell, double terms) {
        if (cell < LEAST_KEPT * terms && cell >= FEW_DIGITS * terms && !isSurelyWhole(cell, terms)) {
            return (sumOfSquares ? LEANING_OF_SQUARES : LEANING) * terms;
        }
        return SafeRange.cancels(cell, terms) ? terms : 0;
    }

    private static boolean isSurelyWhole(double cell, double terms) {
        return cell == Math.rint(cell) && terms < LARGEST_SURE_INTEGER;
    }

    /**
     * Every large double is whole, and so is many a sum of stored fractions. So that says nothing of what is left of large
     * terms, or of what they have rounded away. A single product that is zero has had no other term to round.
     */
    private static boolean passesForExact(double cell, double balanced, int products) {
        return (cell == 0 && products <= 1)
                || (cell == Math.rint(cell)
                        && balanced < Math.min(LARGEST_EXACT, HARMLESS_BALANCE * Math.max(1, Math.abs(cell))));
    }

    private static BitSet absentAmong(LinearColumn[] lines) {
        BitSet absent = new BitSet();
        for (int i = 0; i < lines.length; i++) {
            absent.set(i, lines[i].slopes() == 0 && lines[i].level() == 0);
        }
        return absent;
    }

    /** A line of each side of a block. */
    private record LinePair(int block, int first, int second) {}

    private int cellOf(Block block, int first, int second) {
        return switch (part) {
            case WHOLE -> block.swapped() ? second * rightCols + first : first * rightCols + second;
            case DIAGONAL -> first;
            case TRACE -> 0;
        };
    }

    /** A product that is exactly zero may have balanced. The lines' levels count here, and their spreads in {@link BalancedCells}. */
    private GramTable.CellSink notingZeros(
            int number,
            RowSizes.Size[] firsts,
            RowSizes.Size[] seconds,
            double rootOfWeight,
            GramTable.CellSink sink,
            Map<LinePair, ExactZeros.Zero> found) {
        Block block = blocks.get(number);
        return (i, j, value, pivots, fractional) -> {
            double size = firsts[i].added() * seconds[j].added() * rootOfWeight;
            if (size > 0 && Double.isFinite(size) && (value == 0 || SafeRange.cancels(value, size))) {
                LinearColumn first = block.first()[i];
                LinearColumn second = block.second()[j];
                boolean firstVanishes = first.vanishesWithItsColumns(firsts[i].added());
                boolean secondVanishes = second.vanishesWithItsColumns(seconds[j].added());
                // A small constant that the script adds to a column is all that is left of such a zero.
                if (value == 0 || (firstVanishes && first.level() != 0) || (secondVanishes && second.level() != 0)) {
                    found.put(
                            new LinePair(number, i, j),
                            new ExactZeros.Zero(
                                    block.needs(),
                                    first,
                                    second,
                                    firstVanishes && secondVanishes,
                                    cellOf(block, i, j),
                                    size));
                }
            }
            sink.add(i, j, value, pivots, fractional);
        };
    }

    /** A zero is not believed under coefficients that could have kept the script's terms from vanishing. */
    private void pour(Block block, Matrix cells, GramTable.CellSink sink) {
        for (int i = 0; i < cells.rows(); i++) {
            for (int j = 0; j < cells.cols(); j++) {
                if (part == Part.WHOLE || i == j) {
                    boolean inDoubt = cells.get(i, j) == 0
                            && block.first()[i].slopes() * block.second()[j].slopes()
                                    > GramTable.LARGEST_HARMLESS_SCALE;
                    sink.add(i, j, inDoubt ? Double.NaN : cells.get(i, j), 0, false);
                }
            }
        }
    }
}
