package org.larkspur.algebra.fragment;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * Asks a site to refuse a fragment that its gate has cleared, if rounding within its rows could move a cell too far.
 * The fragment stays as it is. The steps only unfold its recipe, since a literal and a rounded value
 * with the same bits have one lineage, and different ranges.
 *
 * @param steps each after its inputs
 * @param roots the step of each of the fragment's {@link Fragment#roots}
 * @param allowance how far each cell may move, or one number for all of them
 */
public record RangeCheck(Fragment fragment, Scope scope, List<Step> steps, List<Integer> roots, Matrix allowance) {
    public static final int MOST_STEPS = 16_384;

    /** The allowance of a cell that is not finite. It is so in every engine, unless some row's range is unbounded or a sum overflows. */
    public static final double ANY_FINITE_WIDTH = 1e280;

    /** Of the errors of a broadcast value, where they are related. */
    public static final int SAMPLES = 8;

    /** Each costs a site a slow pass. */
    public static final int MOST_IN_A_STEP = 128;

    /** Which of a cell's ranges must be within the allowance. */
    public enum Scope {
        /** What comes through jumps, poles and clamps. */
        KINK,
        /** The same, for a sum. The allowance is a share of the total of its terms' sizes. */
        SHARE_OF_KINK,
        /** All of it, with the rounding of the sum over the rows. */
        FULL
    }

    /**
     * @param ends for a broadcast value that was rounded, a row each for its cells' least and greatest values, and perhaps
     *     two more for their kinks, and after those perhaps the {@link #SAMPLES}. Otherwise it has no rows.
     * @param names no rows, or one with a name for each cell of a broadcast value that was rounded. Cells with one name are one value.
     * @param extremes pairs of rows: a value for each column that was found as its extreme, and the name that it goes by
     */
    public record Step(List<Integer> inputs, Matrix ends, Matrix names, Matrix extremes) {
        public static final Matrix EXACT = new Matrix(0, 0, new double[0]);
        public static final int MOST_EXTREMES = 8;

        public Step(List<Integer> inputs, Matrix ends) {
            this(inputs, ends, EXACT, EXACT);
        }

        public boolean isRanged() {
            return ends.rows() > 0;
        }

        public boolean hasKink() {
            return ends.rows() >= 4
                    && IntStream.range(0, ends.cols()).anyMatch(cell -> ends.get(2, cell) < ends.get(3, cell));
        }

        /** How many of its inputs are marked. */
        private int countInputs(boolean[] marked) {
            int count = 0;
            for (int input : inputs) {
                count += marked[input] ? 1 : 0;
            }
            return count;
        }

        private boolean excludesZero() {
            return IntStream.range(0, ends.cols()).allMatch(cell -> ends.get(0, cell) > 0 || ends.get(1, cell) < 0);
        }

        public boolean isSampled() {
            return ends.rows() == 4 + SAMPLES;
        }
    }

    /** @throws IllegalArgumentException if the steps are not those of the fragment */
    public RangeCheck {
        require(!(fragment instanceof Fragment.Moments
                || fragment instanceof Fragment.KeptGramProduct
                || fragment instanceof Fragment.LogisticPath
                || fragment instanceof Fragment.Groups
                || fragment instanceof Fragment.Curvature));
        require(allowance.values().length == 1
                || (allowance.rows() == fragment.resultRows() && allowance.cols() == fragment.resultCols()));
        require(scope != Scope.SHARE_OF_KINK || fragment instanceof Fragment.Sums);
        List<RowExpr> _ = nodesOf(fragment, steps, roots);
    }

    /** For one of so many sites, which share the allowance, and may know the fragment under another base. */
    public RangeCheck forEachOf(int sites, Fragment local) {
        double[] share =
                Arrays.stream(allowance.values()).map(cell -> cell / sites).toArray();
        return new RangeCheck(local, scope, steps, roots, new Matrix(allowance.rows(), allowance.cols(), share));
    }

    /** Whether terms of this size, and a thousand sums of this size, have so few bits that every order adds them exactly. */
    public static boolean addsExactly(double size) {
        return size < 0x1p35 && size * 256 == Math.rint(size * 256);
    }

    public Lineage lineage() {
        Lineage.Builder hash = Lineage.of("range check")
                .add(fragment.lineage())
                .add(scope.name())
                .add(allowance.lineage());
        roots.forEach(root -> hash.add((long) root));
        for (Step step : steps) {
            step.inputs.forEach(input -> hash.add((long) input));
            hash.add(step.ends.lineage()).add(step.names.lineage()).add(step.extremes.lineage());
        }
        return hash.build();
    }

    /** The part of the fragment's recipe that each step is. */
    public List<RowExpr> nodes() {
        return nodesOf(fragment, steps, roots);
    }

    /** The parts of the fragment's recipe to whose broadcast values some check gives a range, which is to choose them. */
    public static Set<RowExpr> rangedIn(Fragment fragment, List<RangeCheck> checks) {
        Set<RowExpr> ranged = new HashSet<>();
        for (RangeCheck check : checks) {
            List<RowExpr> nodes = check.fragment.equals(fragment) ? check.nodes() : List.of();
            IntStream.range(0, nodes.size())
                    .filter(at -> check.steps.get(at).isRanged())
                    .forEach(at -> ranged.add(nodes.get(at)));
        }
        return ranged;
    }

    /** For each step, whether engines may hold different values there. */
    public boolean[] rounded() {
        List<RowExpr> nodes = nodes();
        boolean[] rounded = new boolean[steps.size()];
        boolean[] zero = new boolean[steps.size()];
        boolean[] steady = new boolean[steps.size()];
        // To tell a steady step takes a look at each of its cells, and it matters to nothing else.
        boolean hasZeroFactor = nodes.stream().anyMatch(node -> multipliesByZeros(node.op()));
        for (int at = 0; at < rounded.length; at++) {
            Step step = steps.get(at);
            boolean inherits = step.isRanged() || step.countInputs(rounded) > 0;
            int zeros = step.countInputs(zero);
            RowOp op = nodes.get(at).op();
            steady[at] = hasZeroFactor
                    && (!inherits || (step.countInputs(steady) == step.inputs.size() && isLinear(at, nodes)));
            if (steady[at] && !step.isRanged() && multipliesByZeros(op)) {
                // However its columns were rounded, as when they are standardized, their product with zeros is not.
                inherits = false;
            }
            zero[at] = !inherits && isZero(op, zeros);
            boolean exactAtZero = zeros == 1 && op instanceof RowOp.Unary unary && unary.function() != UnaryOp.ACOS;
            rounded[at] = inherits || (rounds(nodes.get(at)) && !zero[at] && !exactAtZero);
        }
        return rounded;
    }

    private static boolean multipliesByZeros(RowOp op) {
        return op instanceof RowOp.Product(Matrix factor) && factor.isZero();
    }

    /** Whether no rounding of a step's inputs can decide if it is finite, short of an overflow. */
    private boolean isLinear(int at, List<RowExpr> nodes) {
        Step step = steps.get(at);
        return switch (nodes.get(at).op()) {
            case RowOp.Constant _, RowOp.Product _ ->
                Arrays.stream(step.ends.values()).allMatch(SafeRange::contains);
            case RowOp.Select _, RowOp.Concat _ -> true;
            case RowOp.Unary(UnaryOp function) -> function == UnaryOp.NEGATE;
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.DIVIDE -> {
                int divisor = step.inputs.getLast();
                yield nodes.get(divisor).op() instanceof RowOp.Constant(Matrix row)
                        && Arrays.stream(row.values()).allMatch(cell -> cell != 0)
                        && steps.get(divisor).excludesZero();
            }
            case RowOp.Binary(BinaryOp function) -> function.adds() || function == BinaryOp.MULTIPLY;
            default -> false;
        };
    }

    /** As the scores are in a fit's first turn. A row that is not finite gives NaN, which is as exact. */
    private static boolean isZero(RowOp op, long zeroInputs) {
        return switch (op) {
            case RowOp.Constant(Matrix row) -> Arrays.stream(row.values()).allMatch(cell -> cell == 0);
            case RowOp.Product(Matrix factor) ->
                zeroInputs == 1 || Arrays.stream(factor.values()).allMatch(cell -> cell == 0);
            case RowOp.Unary(UnaryOp function) -> function == UnaryOp.NEGATE && zeroInputs == 1;
            case RowOp.Binary(BinaryOp function) ->
                function == BinaryOp.MULTIPLY ? zeroInputs > 0 : function.adds() && zeroInputs == 2;
            default -> false;
        };
    }

    /** Whether engines may hold different values after this step, though its inputs are exact. */
    public static boolean rounds(RowExpr node) {
        return switch (node.op()) {
            case RowOp.Unary(UnaryOp function) -> function.isTranscendental();
            case RowOp.Binary(BinaryOp function) -> function == BinaryOp.POWER && !isSquare(node);
            case RowOp.Fold(RowFold function) ->
                (function == RowFold.SUM || function == RowFold.PRODUCT)
                        && node.input(0).cols() > 2
                        && !isTest(node.input(0));
            case RowOp.Product(Matrix factor) -> factor.rows() > 1;
            default -> false;
        };
    }

    private static boolean isTest(RowExpr node) {
        return (node.op() instanceof RowOp.Unary unary && unary.function().isLogical())
                || (node.op() instanceof RowOp.Binary binary
                        && binary.function().isLogical());
    }

    public static boolean isSquare(RowExpr node) {
        return node.op() instanceof RowOp.Binary(BinaryOp function)
                && function == BinaryOp.POWER
                && node.input(1).op() instanceof RowOp.Constant(Matrix exponents)
                && Arrays.stream(exponents.values()).allMatch(exponent -> exponent == 2);
    }

    private static List<RowExpr> nodesOf(Fragment fragment, List<Step> steps, List<Integer> roots) {
        require(steps.size() <= MOST_STEPS);
        RowExpr[] nodes = new RowExpr[steps.size()];
        assign(nodes, nodes.length, roots, fragment.roots());
        for (int at = nodes.length - 1; at >= 0; at--) {
            require(nodes[at] != null);
            RowOp op = nodes[at].op();
            require(!(op instanceof RowOp.Keep || op instanceof RowOp.Recall || op instanceof RowOp.Perturbed));
            Matrix ends = steps.get(at).ends;
            int cells = switch (op) {
                case RowOp.Constant(Matrix row) -> row.values().length;
                case RowOp.Product(Matrix factor) -> factor.values().length;
                default -> -1;
            };
            boolean ranged =
                    ends.rows() == 2 || ends.rows() == 4 || steps.get(at).isSampled();
            require(ends.rows() == 0 || (ranged && ends.cols() == cells));
            Matrix names = steps.get(at).names;
            require(names.rows() == 0 || (names.rows() == 1 && ends.rows() > 0 && names.cols() == cells));
            Matrix extremes = steps.get(at).extremes;
            require(extremes.rows() == 0
                    || (extremes.rows() % 2 == 0
                            && extremes.rows() <= 2 * Step.MOST_EXTREMES
                            && extremes.cols() == nodes[at].cols()
                            && !nodes[at].inputs().isEmpty()));
            assign(nodes, at, steps.get(at).inputs, nodes[at].inputs());
        }
        return List.of(nodes);
    }

    private static void assign(RowExpr[] nodes, int before, List<Integer> positions, List<RowExpr> values) {
        require(positions.size() == values.size());
        for (int i = 0; i < values.size(); i++) {
            int at = positions.get(i);
            require(at >= 0 && at < before);
            nodes[at] = Objects.requireNonNullElse(nodes[at], values.get(i));
            require(nodes[at].equals(values.get(i)));
        }
    }

    private static void require(boolean holds) {
        if (!holds) {
            throw new IllegalArgumentException("the ranges do not fit their fragment");
        }
    }
}
