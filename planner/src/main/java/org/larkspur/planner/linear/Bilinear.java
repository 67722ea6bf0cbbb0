package org.larkspur.planner.linear;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;

/** An aggregate as {@code t(left) %*% right} over a cohort, with both sides linear in their atoms. */
public final class Bilinear {
    /** A sum of squares that has lost more than five digits to cancellation is taken from the rows instead. */
    private static final double WORST_CANCELLATION = 1e5;

    /** The terms of a smaller sum may have been subnormal, and so have lost digits in the rows. */
    private static final double SMALLEST_RESULT = 0x1p-900;

    /** A site multiplies its X'X with at most this many columns, and a table with no more on one side is small. */
    static final int NARROW = 16;

    /** The blocks as products with an X'X that each site keeps, and the small tables that the others need. */
    public record Split(List<Patch> products, List<Coverage> kept, List<Coverage> tables) {}

    enum Part {
        WHOLE,
        DIAGONAL,
        TRACE
    }

    private final List<Block> blocks = new ArrayList<>();
    private final List<Coverage> needs;
    private final Part part;
    private final boolean sumOfSquares;
    private final boolean symmetric;
    private final int leftCols;
    private final int rightCols;
    private final Contraction contraction;

    Bilinear(Cohort cohort, LinearForm left, LinearForm right, Part part, boolean sameSides) {
        this.part = part;
        this.sumOfSquares = sameSides && (part != Part.WHOLE || left.cols() == 1);
        this.symmetric = sameSides && part == Part.WHOLE;
        this.leftCols = left.cols();
        this.rightCols = right.cols();
        left.terms()
                .forEach((l, leftLines) -> right.terms().forEach((r, rightLines) -> {
                    if (part == Part.WHOLE || overlap(leftLines, rightLines)) {
                        blocks.add(Block.of(cohort, l, leftLines, r, rightLines));
                    }
                }));
        if (part != Part.WHOLE) {
            LinearColumn[] none = new LinearColumn[leftCols];
            Arrays.fill(none, LinearColumn.ZERO);
            termsThatMeetOnlyZeros(left, right)
                    .forEach(l -> blocks.add(Block.of(cohort, l, left.terms().get(l), Term.CONSTANT, none)));
            termsThatMeetOnlyZeros(right, left)
                    .forEach(r -> blocks.add(Block.of(
                            cohort, Term.CONSTANT, none, r, right.terms().get(r))));
        }
        this.needs = blocks.stream().map(Block::needs).toList();
        this.contraction = new Contraction(blocks, part, sumOfSquares, leftCols, rightCols);
    }

    /** What its coefficients take of the heap, without those in the set, to which it adds its own. */
    public long bytesBeyond(Set<Object> counted) {
        return blocks.stream()
                .flatMap(block -> Stream.of(block.left(), block.right()))
                .filter(counted::add)
                .mapToLong(LinearColumn::bytesOf)
                .sum();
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
        contraction.roundAs(errors.rounding);
        blocks.replaceAll(block -> new Block(
                block.needs(),
                block.leftTerm(),
                errors.of(block.left()),
                block.rightTerm(),
                errors.of(block.right()),
                block.swapped()));
    }

    /** Multiplies it by a constant, and returns it. */
    public Bilinear times(double scale) {
        if (scale != 1) {
            blocks.replaceAll(block -> new Block(
                    block.needs(),
                    block.leftTerm(),
                    Arrays.stream(block.left())
                            .map(line -> line.scaled(BinaryOp.MULTIPLY, scale))
                            .toArray(LinearColumn[]::new),
                    block.rightTerm(),
                    block.right(),
                    block.swapped()));
        }
        return this;
    }

    /** Lets a zero in such a table rest on a premise, {@link #premisesOfDisjointColumns}. Otherwise it is taken to have balanced. */
    public void countSharedRowsOf(Predicate<Coverage> tables) {
        contraction.countSharedRowsOf(tables);
    }

    /** Whether the value last evaluated has {@link #premisesOfDisjointColumns}. */
    public boolean restsOnDisjointColumns() {
        return contraction.zeros().hasPremises();
    }

    public List<Bound> premisesOfDisjointColumns(Coverage need) {
        return contraction.zeros().premisesOf(need.key());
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
                patches.add(new Patch(b, block.needs().key(), block.first(), block.second()));
            }
        }
        return patches;
    }

    /** Empty unless some block is a product with one atom's X'X, and each of the others has a small table. */
    public Optional<Split> split() {
        Split split = new Split(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int b = 0; b < blocks.size(); b++) {
            Block block = blocks.get(b);
            TableKey key = block.needs().key();
            if (key.left().cols() > 1 && key.left().equals(key.right())) {
                if (Math.min(leftCols, rightCols) > NARROW) {
                    return Optional.empty();
                }
                split.products.add(new Patch(b, key, block.first(), block.second()));
                split.kept.add(block.needs());
            } else if (Math.min(
                            block.needs().left().cardinality(),
                            block.needs().right().cardinality())
                    <= NARROW) {
                split.tables.add(block.needs());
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
        double[] cells = contraction.sum(tables, patched, squares, hasFallback);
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
        return shaped(contraction.withGaps(tables));
    }

    private Matrix shaped(double[] cells) {
        return part == Part.WHOLE ? new Matrix(leftCols, rightCols, cells) : Matrix.row(cells);
    }

    /** For each cell of the value last evaluated, the size of the whole numbers that have balanced in it. */
    public Matrix balances() {
        return shaped(contraction.balances());
    }

    /** Whether a zero in the value last evaluated may stand for products that underflowed at the sites, but not in the script. */
    public boolean scalesUpAZero(Matrix value) {
        double[] cells = value.values();
        if (contraction.believedAZero()) {
            return true;
        } else if (!value.hasCell(0)) {
            return false;
        }
        return blocks.stream().anyMatch(block -> block.scalesUpAZero(cells, part));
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

    /** On the diagonal, two terms that make different columns never meet, as with a lender's and a partner's. */
    private static boolean overlap(LinearColumn[] left, LinearColumn[] right) {
        return IntStream.range(0, left.length).anyMatch(col -> isUsed(left[col]) && isUsed(right[col]));
    }

    private static boolean isUsed(LinearColumn line) {
        return line.index().length > 0 || line.offset() != 0;
    }
}
