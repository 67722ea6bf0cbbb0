package org.larkspur.algebra.rows;

import java.util.Arrays;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;

/**
 * Another way to round the row operators that correct engines round differently: library functions, and sums and products
 * of several terms. The rest of IEEE arithmetic gives the same bits everywhere, and is never perturbed.
 *
 * <p>Each result moves by a few units in its last place. Like real rounding that is a function of the operands, so equal
 * rows stay equal, and a step that is repeated comes out the same.
 *
 * @param draw an odd one errs to the other side from the even one before it. There are few, so that a coordinator cannot
 *     split tied rows in ever new ways.
 * @param amplified whether all errors are {@link #AMPLIFICATION} times larger
 * @param byTerms whether every product is judged row by row, which is slow but spares the rows whose sum is exact
 */
public record Perturbation(int draw, boolean amplified, boolean byTerms) {
    public static final int DRAWS = 4;

    /** Two different computations then end on the same double once in hundreds of times, and not once in five. */
    public static final int AMPLIFICATION = 256;

    private static final int MOST_UNITS_OF_A_RESULT = 4;

    /** A weight's error is the same in every row, and a sum's is in units of its partial sums, so both count for more. */
    private static final int MOST_UNITS_OF_A_SUM = 2;

    /** A library may err to one side on average, which adds up over the rows. So 17 errors in 32 go one way. */
    public static final int UPWARD_OF_32 = 17;

    /** Far more than two amplified runs differ in, if their result is anywhere near the tolerance. */
    public static final int LAST_BITS = 38;

    /** Values that differ by this share, some 64 last places, may be equal in another engine. */
    private static final double NEARLY_EQUAL = 0x1p-46;

    private static final long INFINITE = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    /** The multiplier of the hash that picks an error. */
    public static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    public Perturbation {
        if (draw < 0 || draw >= DRAWS) {
            throw new IllegalArgumentException("no such draw of rounding errors");
        }
    }

    /** Whether engines may disagree on the operator's result. */
    public static boolean appliesTo(RowOp op) {
        return switch (op) {
            case RowOp.Unary(UnaryOp function) -> function.isTranscendental();
            case RowOp.Binary(BinaryOp function) -> function == BinaryOp.POWER || function.equates() || function.adds();
            case RowOp.Fold(RowFold function) -> function == RowFold.SUM || function == RowFold.PRODUCT;
            case RowOp.Product _ -> true;
            default -> false;
        };
    }

    /** Whether engines may disagree on this very step. */
    public static boolean rounds(RowExpr node) {
        return appliesTo(node.op())
                && switch (node.op()) {
                    case RowOp.Binary(BinaryOp function) ->
                        function == BinaryOp.POWER
                                && !(node.input(1).op() instanceof RowOp.Constant(Matrix exponents)
                                        && Arrays.stream(exponents.values()).allMatch(power -> power == 2));
                    case RowOp.Fold _ ->
                        node.input(0).cols() > 1 && !node.input(0).op().isLogical();
                    case RowOp.Product(Matrix factor) ->
                        Arrays.stream(factor.values())
                                .anyMatch(weight -> weight != 0 && (factor.rows() > 1 || weight != 1));
                    default -> true;
                };
    }

    /**
     * The form for a recipe with discontinuities. If it is amplified, its errors ignore their operands' last bits. So they
     * are exactly opposite to its mirror image's through any chain of steps, and one of the two crosses each tie.
     */
    public Perturbation forTies(boolean rowByRow) {
        return new Perturbation(amplified ? draw % 2 : draw, amplified, rowByRow);
    }

    public Perturbation mirrored() {
        return new Perturbation(draw ^ 1, amplified, byTerms);
    }

    /** @param result what this engine's library gives for {@code x} */
    public double function(UnaryOp function, double x, double result) {
        if (function == UnaryOp.SIGMOID) {
            return 1 / (1 + function(UnaryOp.EXP, -x, Math.exp(-x)));
        }
        double moved = moved(function.offPeak(x, result), key(function.ordinal(), x));
        return switch (function) {
            case SIN, COS, TANH -> Math.abs(moved) > 1 ? Math.signum(moved) : moved;
            case COSH -> moved < 1 ? 1 : moved;
            default -> moved;
        };
    }

    /**
     * A power, a test for equality or a difference. Noise moves a value across another but seldom onto it, so the last two take
     * nearly equal operands for equal.
     */
    public double binary(BinaryOp function, double left, double right) {
        if (function == BinaryOp.POWER) {
            return power(left, right);
        }
        double tied = function == BinaryOp.ADD ? -left : left;
        double reach = NEARLY_EQUAL * (amplified ? AMPLIFICATION : 1) * Math.min(Math.abs(left), Math.abs(right));
        boolean near = Math.abs(tied - right) < reach && !(isWhole(left) && isWhole(right));
        return function.apply(left, near ? tied : right);
    }

    private double power(double base, double exponent) {
        double result = BinaryOp.POWER.apply(base, exponent);
        boolean exact = exponent == 2 || exponent == 1 || (isWhole(result) && isWhole(base));
        return exact ? result : moved(result, key(key(0, base), exponent));
    }

    /** The product of the {@code count} cells that start at {@code from}. */
    public double product(double[] cells, int from, int count) {
        double product = 1;
        long key = 0;
        for (int i = from; i < from + count; i++) {
            product *= cells[i];
            key = key(key, cells[i]);
        }
        return isWhole(product) ? product : moved(product, key);
    }

    /**
     * The sum of the cells that start at {@code from}, times a column of weights. It moves by units in the last place of
     * its likely partial sums, unless no order of adding them could change it.
     */
    public double sum(double[] cells, int from, Matrix weights, int col) {
        double sum = 0;
        double size = 0;
        double finestBit = Double.POSITIVE_INFINITY;
        int terms = 0;
        int roundedTerms = 0;
        long key = 0;
        boolean plain = true;
        for (int i = 0; i < weights.rows(); i++) {
            double weight = weights.get(i, col);
            plain &= weight == 1;
            double term = cells[from + i] * weight;
            if (term != 0) {
                sum += term;
                size += Math.abs(term);
                terms++;
                roundedTerms += Math.fma(cells[from + i], weight, -term) == 0 ? 0 : 1;
                finestBit = Math.min(finestBit, lowestBit(term));
                key = key(key + i, term);
            }
        }
        if (Double.isInfinite(size)
                && SafeRange.overflowsEitherWay(weights.rows(), i -> cells[from + i], i -> weights.get(i, col))) {
            return SafeRange.otherOverflow(sum);
        }
        // One term is rounded once, and so are two exact ones. With a rounded term, a fused multiply-add would differ.
        // And a row's plain sum may be part of a total, where terms that cancel need not meet each other first.
        boolean meetLater = plain && SafeRange.cancels(sum, size) && size > 0x1p40 * finestBit;
        boolean anyOrder = terms < 2 || (roundedTerms == 0 && !meetLater && (terms == 2 || size < 0x1p53 * finestBit));
        double partialSums = Math.max(Math.abs(sum), Math.min(size, Double.MAX_VALUE) / Math.sqrt(terms));
        return anyOrder || !Double.isFinite(sum) ? sum : sum + Math.ulp(partialSums) * units(key, MOST_UNITS_OF_A_SUM);
    }

    /** Whether a product is to be taken with other {@link #weights}, and not by {@link #sum}. That costs no more. */
    public boolean movesWeights(Matrix factor) {
        return !byTerms
                && Arrays.stream(factor.values()).anyMatch(weight -> !isShort(weight))
                && Arrays.stream(factor.values()).allMatch(weight -> Math.abs(weight) <= SafeRange.LARGEST);
    }

    /** The {@link #weights}, halved, so that partial sums at the end of the range overflow otherwise. */
    public Matrix halvedWeights(Matrix factor) {
        double[] weights = weights(factor).values();
        Arrays.setAll(weights, i -> weights[i] / 2);
        return new Matrix(factor.rows(), factor.cols(), weights);
    }

    /** From a product with the {@link #halvedWeights}. They shift all rows alike, which centring undoes, so each row errs alone too. */
    public double doubled(double product) {
        double result = 2 * product;
        return isShort(result) ? result : result + Math.ulp(result) * units(key(0, result), MOST_UNITS_OF_A_SUM);
    }

    public Matrix weights(Matrix factor) {
        double[] weights = factor.values().clone();
        for (int i = 0; i < weights.length; i++) {
            if (weights[i] != 0 && Double.isFinite(weights[i])) {
                weights[i] += Math.ulp(weights[i]) * units(key(i, weights[i]), MOST_UNITS_OF_A_SUM);
            }
        }
        return new Matrix(factor.rows(), factor.cols(), weights);
    }

    /** A result with few bits, such as exp(0), is exact. No error changes a result's sign. */
    private double moved(double result, long key) {
        if (isShort(result)) {
            return result;
        }
        long size = Double.doubleToRawLongBits(result) & Long.MAX_VALUE;
        long moved = size + units(key, MOST_UNITS_OF_A_RESULT);
        return Math.copySign(Double.longBitsToDouble(moved < 0 ? 0 : moved > INFINITE ? INFINITE : moved), result);
    }

    /**
     * How errors of one kind are drawn from the hash of their operands. A vector kernel does the same with these numbers.
     *
     * @param ignoredBits the last so many of an operand's, which are rounded away
     * @param side 1 or -1, by which a draw differs from its mirror image
     * @param shareAt the place in the hash of the 16 bits that give an error's size
     * @param least the smallest error, in units in the last place
     * @param spread how much larger the largest is
     */
    public record Errors(int ignoredBits, long salt, long side, int shareAt, long least, long spread) {
        /** What the operands so far add to the key of the next. */
        public long keyAfter(long earlier) {
            return Long.rotateLeft((earlier + 1) * GOLDEN_RATIO, 31);
        }

        public long halfOfIgnored() {
            return 1L << ignoredBits >>> 1;
        }

        private long key(long earlier, double operand) {
            return keyAfter(earlier) + ((Double.doubleToRawLongBits(operand) + halfOfIgnored()) >>> ignoredBits);
        }

        private long units(long key) {
            long random = mix(key + salt);
            long share = random >>> shareAt & 0xffff;
            return side * (((random & 31) - UPWARD_OF_32) >> 63 | 1) * (least + ((spread * share + 0x8000) >> 16));
        }
    }

    public Errors ofResults() {
        return errors(MOST_UNITS_OF_A_RESULT);
    }

    public Errors ofSums() {
        return errors(MOST_UNITS_OF_A_SUM);
    }

    private Errors errors(int most) {
        boolean forTies = amplified && draw < 2;
        long least = amplified ? AMPLIFICATION : 1;
        return new Errors(
                forTies ? LAST_BITS : 0,
                (draw / 2 + (amplified ? DRAWS : 1)) * GOLDEN_RATIO,
                2L * (draw & 1) - 1,
                forTies ? 16 : 16 + 16 * (draw & 1),
                least,
                (most - 1) * least);
    }

    /** From 1 to {@code most} in size, before it is amplified. */
    private long units(long key, int most) {
        return errors(most).units(key);
    }

    /** Adds an operand to the hash that picks an error. */
    private long key(long earlier, double operand) {
        return ofSums().key(earlier, operand);
    }

    private static long mix(long seed) {
        long bits = (seed ^ (seed >>> 32)) * GOLDEN_RATIO;
        bits = (bits ^ (bits >>> 29)) * GOLDEN_RATIO;
        return bits ^ (bits >>> 32);
    }

    /** Whether it has at most 21 significant bits, as infinities and NaN have. */
    private static boolean isShort(double value) {
        return ((int) Double.doubleToRawLongBits(value) == 0 || Double.isNaN(value))
                && !(Math.abs(value) < Double.MIN_NORMAL && value != 0);
    }

    private static boolean isWhole(double value) {
        return Math.abs(value) < 0x1p53 && value == Math.rint(value);
    }

    private static double lowestBit(double value) {
        return Math.ulp(value) * Long.lowestOneBit(Double.doubleToRawLongBits(value) | (1L << 52));
    }
}
