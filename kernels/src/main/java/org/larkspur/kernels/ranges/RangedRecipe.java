package org.larkspur.kernels.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/** The steps of a {@link RangeCheck} that engines may round differently. The others are its leaves, which the scan computes. */
public final class RangedRecipe {
    /** A value, two ranges and a name, and as much again for what a step makes on its way. */
    private static final int DOUBLES_OF_A_CELL = 12;

    private static final int FLOPS_OF_A_CELL = 200;
    private static final int PRODUCTS_OF_A_PRODUCT = 6;
    private static final int TIMES_FOR_SAMPLES = 4;

    /** A narrower step costs little more row by row. */
    static final int FEWEST_COLUMNS_BOUNDED = 8;

    private final RangeCheck check;
    private final List<RowExpr> nodes;
    private final boolean[] rounded;
    private final boolean[] used;
    private final List<Integer> roots;
    private final RangedMatrix[] broadcasts;

    /** Null unless the check has samples of its broadcast values' errors. */
    private final SampledRanges[] sampled;

    /** Steps with one key have the same ranges, in whichever recipe. */
    private final Lineage[] keys;

    /** For a wide product whose range is known beforehand, the radius of each column. It is then a leaf. Null for other steps. */
    private final double[][] radii;

    private boolean coarse;
    private final Set<RowExpr> doubts = new LinkedHashSet<>();
    private final List<Integer> leaves = new ArrayList<>();
    private final Map<Lineage, Cost> costs = new HashMap<>();

    /** Of one step. */
    public record Cost(long flopsPerRow, long bytesPerRow, long bytes) {}

    /** The steps that any recipes have computed on the same rows. */
    public static final class Computed {
        private final Map<Lineage, RangedMatrix> values = new HashMap<>();
        private final Map<Lineage, SampledRanges> samples = new HashMap<>();
        private final Set<Lineage> withLooseZeros = new HashSet<>();
    }

    public RangedRecipe(RangeCheck check) {
        this(check, Optional.empty());
    }

    /**
     * A recipe with wider ranges that is far quicker, since only the narrow steps are taken row by row. Rows on which it
     * {@link #hasNoKink}, and in which its {@link #doubts} are zero, add nothing to the check.
     * Empty if it would be no quicker, or the check is not one of kinks in a sum.
     */
    public static Optional<RangedRecipe> coarse(
            RangeCheck check, long rows, Function<RowOp.Source, List<ColumnBounds.Column>> columns) {
        boolean applies = check.scope() == RangeCheck.Scope.KINK
                && !(check.fragment() instanceof Fragment.Extremes)
                && check.steps().stream().allMatch(step -> step.extremes().rows() == 0);
        return applies
                ? Optional.of(new RangedRecipe(check, Optional.of(new ColumnBounds(check, rows, columns))))
                        .filter(recipe -> recipe.coarse)
                : Optional.empty();
    }

    private RangedRecipe(RangeCheck check, Optional<ColumnBounds> bounds) {
        this.check = check;
        this.nodes = check.nodes();
        this.rounded = check.rounded();
        this.broadcasts = new RangedMatrix[nodes.size()];
        this.radii = new double[nodes.size()][];
        this.sampled = bounds.isEmpty() && check.steps().stream().anyMatch(RangeCheck.Step::isSampled)
                ? new SampledRanges[nodes.size()]
                : null;
        this.used = new boolean[nodes.size()];
        this.roots = new ArrayList<>(check.roots());
        // An engine may add the cells of a whole matrix in any order, so those that cancel in a row need not meet
        // first.
        if (check.scope() == RangeCheck.Scope.FULL
                && check.fragment() instanceof Fragment.Sums sums
                && sums.input().op().equals(new RowOp.Fold(RowFold.SUM))) {
            roots.set(0, check.steps().get(roots.getFirst()).inputs().getFirst());
        }
        for (int root = 0; root < check.roots().size(); root++) {
            boolean operand = root < check.fragment().operands().size();
            boolean bounded = operand && bounds.isPresent() && passesOver(bounds.get(), roots.get(root));
            used[roots.get(root)] |= (operand && !bounded) || (!operand && isRounded(root));
        }
        boolean broadcastsRanges = check.steps().stream().anyMatch(RangeCheck.Step::isRanged);
        this.keys = new Lineage[nodes.size()];
        for (int at = 0; at < keys.length; at++) {
            keys[at] = keyOf(at, broadcastsRanges);
        }
        for (int at = nodes.size() - 1; at >= 0; at--) {
            RowOp op = nodes.get(at).op();
            if (!used[at]) {
                continue;
            }
            if (rounded[at] && op instanceof RowOp.Product) {
                radii[at] = radiiIfWide(bounds, at, nodes.get(at).input(0));
            }
            if (radii[at] == null && (rounded[at] || op instanceof RowOp.Constant)) {
                RangeCheck.Step step = check.steps().get(at);
                step.inputs().forEach(input -> used[input] = true);
                long origin = ~keys[at].a();
                broadcasts[at] = CanonicalText.broadcastOf(op)
                        .map(value -> ranged(value, step).named(origin, cell -> cell))
                        .orElse(null);
                // An extreme has the bits that the scan gave its row. It matters only beside a broadcast value.
                if (broadcastsRanges && step.extremes().rows() > 0) {
                    leaves.add(at);
                }
                if (sampled != null && broadcasts[at] != null) {
                    sampled[at] = withSamples(broadcasts[at], at);
                }
            } else {
                leaves.add(at);
            }
            costs.put(keys[at], costOf(nodes.get(at).cols(), broadcasts[at] == null ? 0 : broadcasts[at].size()));
        }
    }

    private double[] radiiIfWide(Optional<ColumnBounds> bounds, int at, RowExpr wide) {
        Optional<double[]> found =
                bounds.filter(_ -> wide.cols() >= FEWEST_COLUMNS_BOUNDED).flatMap(known -> known.radiiOf(at));
        found.ifPresent(_ -> restOn(bounds.orElseThrow(), at));
        return found.orElse(null);
    }

    private boolean passesOver(ColumnBounds bounds, int operand) {
        boolean harmless = bounds.isHarmless(operand);
        if (harmless) {
            restOn(bounds, operand);
        }
        return harmless;
    }

    private void restOn(ColumnBounds bounds, int at) {
        coarse |= rounded[at] || nodes.get(at).cols() >= FEWEST_COLUMNS_BOUNDED;
        doubts.addAll(bounds.doubtsOf(at));
    }

    /** See {@link ColumnBounds#doubtsOf}. */
    public Set<RowExpr> doubts() {
        return doubts;
    }

    private Lineage keyOf(int at, boolean broadcastsRanges) {
        RangeCheck.Step step = check.steps().get(at);
        Lineage.Builder key = Lineage.of(sampled == null ? "ranged step" : "sampled step")
                .add(check.scope() == RangeCheck.Scope.FULL ? 1 : 0)
                .add(nodes.get(at).lineage())
                .add(step.ends().lineage())
                .add(step.names().lineage())
                .add((broadcastsRanges ? step.extremes() : RangeCheck.Step.EXACT).lineage());
        step.inputs().forEach(input -> key.add(keys[input]));
        return key.build();
    }

    private Cost costOf(long cells, long factorCells) {
        long times = sampled == null ? 1 : TIMES_FOR_SAMPLES;
        long bytesOfACell = times * Double.BYTES * DOUBLES_OF_A_CELL;
        return new Cost(
                times * (FLOPS_OF_A_CELL * cells + 2 * PRODUCTS_OF_A_PRODUCT * factorCells),
                bytesOfACell * cells,
                bytesOfACell * factorCells);
    }

    private static RangedMatrix ranged(Matrix value, RangeCheck.Step step) {
        Matrix ends = step.ends();
        IntFunction<double[]> row = at -> Arrays.copyOfRange(ends.values(), at * ends.cols(), (at + 1) * ends.cols());
        RangedMatrix.Ends points = RangedMatrix.Ends.at(value);
        return new RangedMatrix(
                value,
                ends.rows() < 2 ? points : new RangedMatrix.Ends(row.apply(0), row.apply(1)),
                ends.rows() < 4 ? points : new RangedMatrix.Ends(row.apply(2), row.apply(3)),
                step.names().rows() == 0 ? null : step.names().values());
    }

    private SampledRanges withSamples(RangedMatrix broadcast, int at) {
        RangeCheck.Step step = check.steps().get(at);
        if (!step.isSampled()) {
            return SampledRanges.unrelated(broadcast, keys[at].a());
        }
        double[] ends = step.ends().values();
        double[] errors = Arrays.copyOfRange(ends, ends.length - RangeCheck.SAMPLES * broadcast.size(), ends.length);
        return new SampledRanges(broadcast, new Matrix(RangeCheck.SAMPLES, broadcast.size(), errors));
    }

    /** Whether engines may disagree on one of the fragment's roots. */
    private boolean isRounded(int root) {
        return rounded[check.roots().get(root)];
    }

    /** The rows to evaluate it on: those that pass the filters on which all engines agree. */
    public Cohort cohort() {
        Fragment fragment = check.fragment();
        List<RowExpr> all = fragment.roots();
        return new Cohort(
                fragment.cohort().base(),
                IntStream.range(fragment.operands().size(), all.size())
                        .filter(root -> !isRounded(root))
                        .mapToObj(all::get)
                        .toList());
    }

    public List<RowExpr> leaves() {
        return leaves.stream().map(nodes::get).toList();
    }

    /** Those that must have the bits of the script's own steps. */
    public List<RowExpr> exactLeaves() {
        return leaves.stream().filter(at -> radii[at] == null).map(nodes::get).toList();
    }

    /** Whether these {@link #roots} have no kink, no NaN and nothing that might overflow in an operand, and no filter that is undecided. */
    public boolean hasNoKink(RangedMatrix[] found) {
        int operands = check.fragment().operands().size();
        for (int root = 0; root < found.length; root++) {
            for (int cell = 0; found[root] != null && cell < found[root].size(); cell++) {
                Range full = found[root].full().get(cell);
                if (root < operands
                        ? !(full.size() <= SafeRange.LARGEST)
                                || found[root].kink().get(cell).isOpen()
                        : full.holds(0)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Of each step, by a key that it has in every recipe that shares it. */
    public Map<Lineage, Cost> costs() {
        return costs;
    }

    /**
     * The fragment's roots on some rows. Those that are the same in all of them may have a single row, and exact filters are null.
     *
     * @param leaf gives the values of each of the {@link #leaves}
     * @param computed is used and added to
     */
    public RangedMatrix[] roots(int rows, Function<RowExpr, Matrix> leaf, Computed computed) {
        RangedMatrix[] values = new RangedMatrix[nodes.size()];
        SampledRanges[] samples = new SampledRanges[nodes.size()];
        boolean[] needed = new boolean[nodes.size()];
        roots.forEach(root -> needed[root] = used[root]);
        for (int at = values.length - 1; at >= 0; at--) {
            if (needed[at]) {
                values[at] = computed.values.get(keys[at]);
                samples[at] = computed.samples.get(keys[at]);
                if (values[at] == null && rounded[at] && radii[at] == null) {
                    check.steps().get(at).inputs().forEach(input -> needed[input] = true);
                }
            }
        }
        for (int at = 0; at < values.length; at++) {
            if (needed[at] && values[at] == null) {
                compute(at, values, samples, rows, leaf, computed.withLooseZeros);
                computed.values.put(keys[at], values[at]);
                computed.samples.put(keys[at], samples[at]);
            }
        }
        return roots.stream().map(root -> values[root]).toArray(RangedMatrix[]::new);
    }

    private void compute(
            int at,
            RangedMatrix[] values,
            SampledRanges[] samples,
            int rows,
            Function<RowExpr, Matrix> leaf,
            Set<Lineage> withLooseZeros) {
        RowExpr node = nodes.get(at);
        if (node.op() instanceof RowOp.Constant) {
            values[at] = broadcasts[at];
            samples[at] = sampled == null ? null : sampled[at];
            return;
        } else if (!rounded[at]) {
            values[at] = RangedMatrix.exact(leaf.apply(node));
            return;
        } else if (radii[at] != null) {
            values[at] =
                    RangedMatrix.within(leaf.apply(node), radii[at]).named(keys[at].a(), cell -> cell % node.cols());
            return;
        }
        RangeCheck.Step step = check.steps().get(at);
        RangedMatrix[] inputs =
                step.inputs().stream().map(input -> values[input]).toArray(RangedMatrix[]::new);
        values[at] = RangedSteps.apply(node, inputs, broadcasts[at], rows);
        values[at] = followingZeros(at, inputs, values[at], withLooseZeros);
        if (check.scope() == RangeCheck.Scope.FULL
                ? meetsPole(at, values[at].value()) || isLongProduct(node)
                : coarse && ColumnBounds.hasRivals(node, inputs[0], values[at])) {
            values[at] = RangedMatrix.anything(values[at].value());
        }
        if (sampled != null && !values[at].isExact()) {
            relate(at, values, samples, rows);
        }
        // Only cells of one row ever meet, so all rows can use the same names.
        values[at] = values[at].named(keys[at].a(), cell -> cell % node.cols());
        if (step.extremes().rows() > 0 && leaves.contains(at)) {
            values[at] = RangedSteps.atExtremes(values[at], leaf.apply(node), step.extremes());
        }
    }

    /** @param loose the keys of the steps that have {@link LooseZeros} on these rows, which is added to */
    private RangedMatrix followingZeros(int at, RangedMatrix[] inputs, RangedMatrix result, Set<Lineage> loose) {
        Object operator = switch (nodes.get(at).op()) {
            case RowOp.Unary(UnaryOp function) -> function;
            case RowOp.Binary(BinaryOp function) -> function;
            case RowOp other -> other;
        };
        List<Lineage> from = check.steps().get(at).inputs().stream()
                .map(input -> keys[input])
                .toList();
        if (LooseZeros.ariseIn(operator, inputs, result.value())
                || (from.stream().anyMatch(loose::contains) && LooseZeros.passThrough(operator, result.value()))) {
            loose.add(keys[at]);
        }
        int divisor = LooseZeros.divisorOf(operator);
        return divisor >= 0 && loose.contains(from.get(divisor)) ? LooseZeros.dividedBy(result) : result;
    }

    /** A zero that was computed from a rounded value may have either sign, and the infinity that it gives has that sign. */
    private boolean meetsPole(int at, Matrix result) {
        return nodes.get(at).op() instanceof RowOp.Binary(BinaryOp function)
                && function.hasPole()
                && rounded[check.steps().get(at).inputs().get(function == BinaryOp.POWER ? 0 : 1)]
                && Arrays.stream(result.values()).anyMatch(Double::isInfinite);
    }

    /** Its partial products may overflow or underflow in one order only. */
    private static boolean isLongProduct(RowExpr node) {
        return node.op().equals(new RowOp.Fold(RowFold.PRODUCT))
                && node.input(0).cols() > 2;
    }

    /** Narrows a step's ranges by its samples, which are null where a value is exact. One that is its own input stays so. */
    @SuppressWarnings("ReferenceEquality")
    private void relate(int at, RangedMatrix[] values, SampledRanges[] samples, int rows) {
        List<Integer> inputs = check.steps().get(at).inputs();
        for (int input : inputs) {
            if (values[input] == values[at]) {
                samples[at] = samples[input];
                return;
            }
        }
        RowExpr node = nodes.get(at);
        RangedMatrix own = RangedSteps.apply(
                node,
                inputs.stream()
                        .map(input -> RangedMatrix.exact(values[input].value()))
                        .toArray(RangedMatrix[]::new),
                broadcasts[at] == null ? null : RangedMatrix.exact(broadcasts[at].value()),
                rows);
        IntFunction<Matrix> rerun = sample -> RangedSteps.valueOf(
                node,
                inputs.stream()
                        .map(input -> samples[input] == null ? values[input].value() : samples[input].sample(sample))
                        .toArray(Matrix[]::new),
                sampled[at] == null ? null : sampled[at].sample(sample),
                rows);
        samples[at] = SampledRanges.after(values[at], own.radii(own.full()), rerun, ~keys[at].a());
        values[at] = samples[at].ranges();
    }
}
