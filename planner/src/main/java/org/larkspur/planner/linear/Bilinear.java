package org.larkspur.planner.linear;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Rounding;
import org.larkspur.planner.rewrite.Factors;

/** An aggregate as {@code t(left) %*% right} over a cohort, with both sides linear in their atoms. */
public final class Bilinear {
    /** A sum of squares that has lost more than five digits to cancellation is taken from the rows instead. */
    private static final double WORST_CANCELLATION = 1e5;

    /** The terms of a smaller sum may have been subnormal, and so have lost digits in the rows. */
    private static final double SMALLEST_RESULT = 0x1p-900;

    /** Whole numbers below this add up exactly, in any order. */
    private static final double LARGEST_EXACT = 0x1p53;

    /** Terms that are up to so many times a result round away less than 1e-9 of it. */
    private static final double HARMLESS_BALANCE = 0x1p20;

    /** A site multiplies its X'X with at most this many columns, and a table with no more on one side is small. */
    static final int NARROW = 16;

    /** The blocks as products with an X'X that each site keeps, and the small tables that the others need. */
    public record Split(List<Patch> products, List<Coverage> kept, List<Coverage> tables) {}

    enum Part {
        WHOLE,
        DIAGONAL,
        TRACE
    }

    private record Block(
            Coverage needs, Term leftTerm, LinearColumn[] left, Term rightTerm, LinearColumn[] right, boolean swapped) {
        /** The lines over the table's left atom. */
        LinearColumn[] first() {
            return swapped ? right : left;
        }

        LinearColumn[] second() {
            return swapped ? left : right;
        }

        /** Two columns and a weight of at most two factors, none of them tiny, cannot underflow in any order. */
        boolean premisesSettleItsZeros() {
            List<RowExpr> factors = Factors.of(needs.key().weight());
            return factors.size() <= 2 && factors.stream().allMatch(RowExpr::variesByRow);
        }

        boolean scalesUpAZero(double[] cells, Part part) {
            boolean weighted = Factors.of(needs.key().weight()).stream()
                    .anyMatch(factor ->
                            !factor.equals(RowExpr.ONE) && !factor.op().isLogical());
            double[] lefts = scalesOf(left, weighted);
            double[] rights = scalesOf(right, weighted);
            return IntStream.range(0, part == Part.WHOLE ? cells.length : left.length)
                    .anyMatch(i -> cells[i % cells.length] == 0
                            && lefts[part == Part.WHOLE ? i / right.length : i] * rights[i % right.length] > 1);
        }

        /**
         * Zero for a constant line without a weight, which meets only a plain sum. Under a weight a large cell scales a product up
         * as a coefficient does, and no sum tells how large the cells are that have hardly any weight.
         */
        private static double[] scalesOf(LinearColumn[] lines, boolean weighted) {
            return Arrays.stream(lines)
                    .mapToDouble(line -> !weighted
                            ? line.slopes()
                            : line.slopes() > 0 ? Double.POSITIVE_INFINITY : Math.abs(line.offset()))
                    .toArray();
        }
    }

    private final List<Block> blocks = new ArrayList<>();
    private final List<Coverage> needs;
    private final Part part;
    private final boolean sumOfSquares;
    private final boolean symmetric;
    private final int leftCols;
    private final int rightCols;
    private Rounding rounding = Rounding.NONE;
    private double[] balances = {};
    private boolean believedAZero;
    private Predicate<Coverage> canBeCounted = _ -> false;
    private ExactZeros zeros = new ExactZeros(canBeCounted);

    Bilinear(Cohort cohort, LinearForm left, LinearForm right, Part part, boolean sameSides) {
        this.part = part;
        this.sumOfSquares = sameSides && (part != Part.WHOLE || left.cols() == 1);
        this.symmetric = sameSides && part == Part.WHOLE;
        this.leftCols = left.cols();
        this.rightCols = right.cols();
        left.terms()
                .forEach((l, leftLines) -> right.terms().forEach((r, rightLines) -> {
                    if (part == Part.WHOLE || overlap(leftLines, rightLines)) {
                        blocks.add(block(cohort, l, leftLines, r, rightLines));
                    }
                }));
        if (part != Part.WHOLE) {
            LinearColumn[] none = new LinearColumn[leftCols];
            Arrays.fill(none, LinearColumn.ZERO);
            termsThatMeetOnlyZeros(left, right)
                    .forEach(l -> blocks.add(block(cohort, l, left.terms().get(l), Term.CONSTANT, none)));
            termsThatMeetOnlyZeros(right, left)
                    .forEach(r -> blocks.add(
                            block(cohort, Term.CONSTANT, none, r, right.terms().get(r))));
        }
        this.needs = blocks.stream().map(Block::needs).toList();
    }

    /** Such a term adds nothing, but zero times a missing cell is missing. Any block that it is in shows that. */
    private static List<Term> termsThatMeetOnlyZeros(LinearForm form, LinearForm other) {
        return form.terms().entrySet().stream()
                .filter(term -> !term.getKey().weights().isEmpty()
                        || Arrays.stream(term.getValue()).anyMatch(line -> line.index().length > 0))
                .filter(term -> other.terms().values().stream().noneMatch(lines -> overlap(term.getValue(), lines)))
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Gives the coefficients a perturbed run's rounding errors. Tables of whole numbers have none of their own, so digits that
     * cancel between the terms would otherwise be lost alike in every run.
     */
    public void disturb(LineRounding errors) {
        this.rounding = errors.rounding;
        blocks.replaceAll(block -> new Block(
                block.needs,
                block.leftTerm,
                errors.of(block.left),
                block.rightTerm,
                errors.of(block.right),
                block.swapped));
    }

    /** Multiplies it by a constant, and returns it. */
    public Bilinear times(double scale) {
        if (scale != 1) {
            blocks.replaceAll(block -> new Block(
                    block.needs,
                    block.leftTerm,
                    Arrays.stream(block.left)
                            .map(line -> line.scaled(BinaryOp.MULTIPLY, scale))
                            .toArray(LinearColumn[]::new),
                    block.rightTerm,
                    block.right,
                    block.swapped));
        }
        return this;
    }

    /** Lets a zero in such a table rest on a premise, {@link #premisesOfDisjointColumns}. Otherwise it is taken to have balanced. */
    public void countSharedRowsOf(Predicate<Coverage> tables) {
        canBeCounted = tables;
    }

    /** Whether the value last evaluated has {@link #premisesOfDisjointColumns}. */
    public boolean restsOnDisjointColumns() {
        return zeros.hasPremises();
    }

    public List<Bound> premisesOfDisjointColumns(Coverage need) {
        return zeros.premisesOf(need.key());
    }

    /** The tables that it needs, one for each pair of terms. */
    public List<Coverage> needs() {
        return needs;
    }

    public Coverage largestNeed() {
        return Collections.max(needs(), Comparator.comparingLong(Coverage::cells));
    }

    /** The blocks that need a cell which their table lacks. */
    public List<Patch> patches(List<GramTable> tables) {
        List<Patch> patches = new ArrayList<>();
        for (int b = 0; b < blocks.size(); b++) {
            Block block = blocks.get(b);
            double[] sum = {0};
            tables.get(b)
                    .contract(
                            block.first(),
                            block.second(),
                            part != Part.WHOLE,
                            false,
                            (_, _, value, _, _) -> sum[0] += value);
            if (Double.isNaN(sum[0])) {
                patches.add(new Patch(b, block.needs.key(), block.first(), block.second()));
            }
        }
        return patches;
    }

    /** Empty unless some block is a product with one atom's X'X, and each of the others has a small table. */
    public Optional<Split> split() {
        Split split = new Split(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int b = 0; b < blocks.size(); b++) {
            Block block = blocks.get(b);
            TableKey key = block.needs.key();
            if (key.left().cols() > 1 && key.left().equals(key.right())) {
                if (Math.min(leftCols, rightCols) > NARROW) {
                    return Optional.empty();
                }
                split.products.add(new Patch(b, key, block.first(), block.second()));
                split.kept.add(block.needs);
            } else if (block.needs.right().cardinality() <= NARROW) {
                split.tables.add(block.needs);
            } else {
                return Optional.empty();
            }
        }
        boolean multiplies =
                split.products.stream().allMatch(patch -> patch.fragment() instanceof Fragment.KeptGramProduct);
        return multiplies && !split.products.isEmpty() ? Optional.of(split) : Optional.empty();
    }

    /**
     * @param tables one for each block that is not patched, in order
     * @param patched the value of each patch's fragment
     * @param hasFallback whether a pass could compute it as written
     */
    public Optional<Matrix> evaluate(List<GramTable> tables, Map<Patch, Matrix> patched, boolean hasFallback) {
        if (hasFallback
                && sumOfSquares
                && patched.keySet().stream().anyMatch(patch -> patch.cancelsAgain(patched.get(patch)))) {
            return Optional.empty();
        }
        if (patched.values().stream().anyMatch(Patch::mayHaveUnderflowed)) {
            return Optional.empty();
        }
        double[] squares = new double[leftCols];
        double[] cells = contract(tables, patched, squares, hasFallback);
        for (int i = 0; i < cells.length; i++) {
            if (!Double.isFinite(cells[i])
                    || (cells[i] != 0 && Math.abs(cells[i]) < SMALLEST_RESULT)
                    || (sumOfSquares && Math.abs(cells[i]) * WORST_CANCELLATION < squares[i])) {
                return Optional.empty();
            }
        }
        return Optional.of(shaped(symmetric ? mirrored(cells) : cells));
    }

    /** Its value with no guard against lost digits, and NaN in the cells that rest on a withheld one. */
    Matrix cellsWithGaps(List<GramTable> tables) {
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
        return shaped(cells);
    }

    private Matrix shaped(double[] cells) {
        return part == Part.WHOLE ? new Matrix(leftCols, rightCols, cells) : Matrix.row(cells);
    }

    /** For each cell of the value last evaluated, the size of the whole numbers that have balanced in it. */
    public Matrix balances() {
        return shaped(balances);
    }

    /** Whether a zero in the value last evaluated may stand for products that underflowed at the sites, but not in the script. */
    public boolean scalesUpAZero(Matrix value) {
        double[] cells = value.values();
        if (believedAZero) {
            return true;
        } else if (!value.hasCell(0)) {
            return false;
        }
        return blocks.stream().anyMatch(block -> block.scalesUpAZero(cells, part));
    }

    /** @param squares receives what each sum of squares would be if its parts did not cancel */
    private double[] contract(
            List<GramTable> tables, Map<Patch, Matrix> patched, double[] squares, boolean hasFallback) {
        Map<Integer, Matrix> fromRows = new HashMap<>();
        patched.forEach((patch, value) -> fromRows.put(patch.block(), patch.cells(value)));
        double[] cells = new double[part == Part.TRACE ? 1 : part == Part.WHOLE ? leftCols * rightCols : leftCols];
        double[] inexact = new double[cells.length];
        boolean[] hasTerms = new boolean[cells.length];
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
            GramTable.CellSink sink = (i, j, value, pivots, fractional) -> {
                int at = cellOf(block, i, j);
                hasTerms[at] |= value != 0 && !SafeRange.cancels(value, pivots);
                cells[at] += fractional && value == Math.rint(value) ? rounding.disturb(value, Math.abs(value)) : value;
                inexact[at] += pivots + (value == Math.rint(value) && Math.abs(value) < 0x1p44 ? 0 : Math.abs(value));
            };
            if (fromRows.containsKey(b)) {
                pour(block, fromRows.get(b), sink);
                continue;
            }
            GramTable table = unpatched.next();
            boolean notesZeros = !rounding.isExact() || canBeCounted.test(block.needs);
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
                boolean hasSquares = block.leftTerm.atom().equals(block.rightTerm.atom());
                leftSizes.add(block.leftTerm, block.swapped ? seconds : firsts, hasSquares);
                rightSizes.add(block.rightTerm, block.swapped ? firsts : seconds, hasSquares);
            }
            boolean inDoubt = table.mayHaveVanished(first, block.second(), part != Part.WHOLE);
            boolean believed = inDoubt && !hasFallback && block.premisesSettleItsZeros();
            believedAZero |= believed;
            if ((inDoubt && !believed) || (hasFallback && table.exposesRounding(first, block.second()))) {
                Arrays.fill(cells, Double.NaN);
            }
            if (sumOfSquares
                    && block.needs.key().left().equals(block.needs.key().right())) {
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
            disturbWhatCancelled(cells, inexact, leftSizes, rightSizes);
        }
        return cells;
    }

    private void disturbWhatCancelled(double[] cells, double[] inexact, RowSizes leftSizes, RowSizes rightSizes) {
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
            inexact[i] += excess * Math.abs(cells[i]) + (passesForExact(cells[i], balances[i]) ? 0 : balances[i]);
            // A pivot rounds away the digits of much smaller cells, and may leave a whole number that looks exact.
            cells[i] = SafeRange.cancels(cells[i], inexact[i]) ? rounding.disturb(cells[i], inexact[i]) : cells[i];
        }
    }

    /**
     * Every large double is whole, and so is many a sum of stored fractions. So that says nothing of what is left of large
     * terms, or of what they have rounded away.
     */
    private static boolean passesForExact(double cell, double balanced) {
        return cell == 0
                || (cell == Math.rint(cell) && balanced < Math.min(LARGEST_EXACT, HARMLESS_BALANCE * Math.abs(cell)));
    }

    /** A line of each side of a block. */
    private record LinePair(int block, int first, int second) {}

    private int cellOf(Block block, int first, int second) {
        return switch (part) {
            case WHOLE -> block.swapped ? second * rightCols + first : first * rightCols + second;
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
                                    block.needs,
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

    /** A script may rely on X'X being symmetric to the last bit. */
    private double[] mirrored(double[] cells) {
        for (int row = 0; row < leftCols; row++) {
            for (int col = 0; col < row; col++) {
                cells[row * rightCols + col] = cells[col * rightCols + row];
            }
        }
        return cells;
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

    private static Block block(Cohort cohort, Term l, LinearColumn[] leftLines, Term r, LinearColumn[] rightLines) {
        RowExpr weight = Factors.product(l.weightedBy(r.weights()).weights());
        TableKey key = TableKey.of(cohort, l.atom(), r.atom(), weight);
        boolean swapped = !key.left().equals(l.atom());
        BitSet first = columnsOf(swapped ? rightLines : leftLines);
        BitSet second = columnsOf(swapped ? leftLines : rightLines);
        if (l.atom().equals(r.atom())) {
            first = Coverage.union(first, second);
            second = first;
        }
        return new Block(new Coverage(key, first, second), l, leftLines, r, rightLines, swapped);
    }

    /** On the diagonal, two terms that make different columns never meet, as with a lender's and a partner's. */
    private static boolean overlap(LinearColumn[] left, LinearColumn[] right) {
        return IntStream.range(0, left.length).anyMatch(col -> isUsed(left[col]) && isUsed(right[col]));
    }

    private static boolean isUsed(LinearColumn line) {
        return line.index().length > 0 || line.offset() != 0;
    }

    private static BitSet columnsOf(LinearColumn[] lines) {
        BitSet columns = new BitSet();
        // Columns come in long runs, and a run is set at once.
        int from = 0;
        int to = 0;
        for (LinearColumn line : lines) {
            for (int index : line.index()) {
                if (index != to) {
                    columns.set(from, to);
                    from = index;
                }
                to = index + 1;
            }
        }
        columns.set(from, to);
        // A table has at least one column on each side.
        if (columns.isEmpty()) {
            columns.set(0);
        }
        return columns;
    }
}
