package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.library.Signature;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Verdict;

/**
 * Matches fragments against one call of a procedure. A fragment must lie within the call's cohort, and be made of the call's
 * columns and conditions, by the kinds of operator that the procedure declares.
 */
final class ProcedureShapes implements Screen {
    private static final Optional<Verdict> MISFIT = Optional.of(new Verdict.Refused(Refusal.NOT_OF_THE_PROCEDURE));

    private final Signature signature;
    private final Set<RowExpr> cohort;
    private final List<Probe> probes;
    private final List<Rarity> rarities;
    private final Roles roles;
    private final Optional<Splits> splits;
    private final Set<RowExpr> conditions;
    private final List<List<RowExpr>> conjunctions;
    private final boolean onlyCounts;

    /** What the arguments hand to the script, with the steps of each derived column. */
    private final Set<RowExpr> given;

    private final Map<DatasetName, Set<Integer>> storedColumns = new HashMap<>();

    /** @param plain the recipe without its keeping and its perturbed rounding */
    private record Reading(RowExpr plain, boolean admitted) {}

    /** @param cohort those of the conditions that every row must meet */
    ProcedureShapes(
            Signature signature,
            List<RowExpr> columns,
            List<List<RowExpr>> conjunctions,
            Set<RowExpr> cohort,
            List<Probe> probes,
            List<Rarity> rarities,
            Roles roles,
            Optional<Splits> splits,
            boolean onlyCounts) {
        this.onlyCounts = onlyCounts;
        this.roles = roles;
        this.splits = splits;
        this.conjunctions = conjunctions;
        this.conditions = conjunctions.stream().flatMap(List::stream).collect(Collectors.toSet());
        this.rarities = rarities;
        this.signature = signature;
        this.cohort = cohort.stream().map(ProcedureShapes::plainOf).collect(Collectors.toSet());
        this.probes = probes;
        this.given = conditions.stream().map(ProcedureShapes::plainOf).collect(Collectors.toCollection(HashSet::new));
        for (RowExpr step : RowExpr.inputsFirst(columns, node -> node.op() instanceof RowOp.Source)) {
            given.add(plainOf(step));
            if (step.op() instanceof RowOp.Select(int[] picked) && step.input(0).op() instanceof RowOp.Source source) {
                storedColumns
                        .computeIfAbsent(source.dataset(), _ -> new HashSet<>())
                        .add(picked[0]);
            }
        }
    }

    @Override
    public List<Probe> probes() {
        return probes;
    }

    @Override
    public List<Rarity> rarities() {
        return rarities;
    }

    @Override
    public Roles roles() {
        return roles;
    }

    @Override
    public Optional<Set<RowExpr>> conditions() {
        return Optional.of(conditions);
    }

    @Override
    public Set<RowExpr> cohort() {
        return cohort;
    }

    @Override
    public List<List<RowExpr>> conjunctions() {
        return conjunctions;
    }

    @Override
    public boolean onlyCounts() {
        return onlyCounts;
    }

    @Override
    public Optional<Splits> splits() {
        return splits;
    }

    @Override
    public boolean blursBands() {
        return splits.isPresent() && signature.blursBands();
    }

    @Override
    public Optional<Verdict> objectionTo(Fragment fragment, Set<RowExpr> mustBeOpen) {
        List<RowExpr> nodes = RowExpr.inputsFirst(fragment.roots());
        boolean premise = Bound.countedBy(fragment).isPresent()
                && nodes.stream().noneMatch(node -> node.op() instanceof RowOp.Keep);
        Map<RowExpr, Reading> readings = new IdentityHashMap<>();
        for (RowExpr node : nodes) {
            readings.put(
                    node, read(node, node.inputs().stream().map(readings::get).toList(), premise));
            // What is recalled later is admitted unseen, so nothing else may be kept.
            if (node.op() instanceof RowOp.Keep && !readings.get(node).admitted) {
                return MISFIT;
            }
        }
        boolean table = fragment instanceof Fragment.Moments || fragment instanceof Fragment.KeptGramProduct;
        List<Reading> filters =
                fragment.cohort().filters().stream().map(readings::get).toList();
        boolean fits = isOfDeclaredKind(fragment)
                && filters.stream().allMatch(Reading::admitted)
                && (premise
                        || (filters.stream().allMatch(filter -> filter.plain.op() instanceof RowOp.HeldBy)
                                && (fragment instanceof Fragment.Groups
                                        || fragment.operands().stream()
                                                .allMatch(operand -> isTest(readings.get(operand).plain)))
                                && signature.comparisons())
                        || filters.stream()
                                .flatMap(filter -> conjuncts(filter.plain))
                                .toList()
                                .containsAll(cohort))
                && fragment.operands().stream()
                        .allMatch(operand -> readings.get(operand).admitted || (table && isSharedTable(operand)));
        return fits ? Optional.empty() : MISFIT;
    }

    /** Tests may be counted, and groups listed, in all of a site's rows, which no cohort moves. */
    private static boolean isTest(RowExpr value) {
        return switch (value.op()) {
            case RowOp.Concat _, RowOp.Select _ ->
                value.inputs().stream().allMatch(input -> input.op().isLogical());
            case RowOp.Recall _ -> true;
            default -> value.op().isLogical() || !value.variesByRow();
        };
    }

    /** Jobs share one X'X of a whole dataset, and the premises of it, from which each takes the cells of its own columns. */
    private boolean isSharedTable(RowExpr value) {
        return value.op() instanceof RowOp.Source source && storedColumns.containsKey(source.dataset());
    }

    private Reading read(RowExpr node, List<Reading> inputs, boolean premise) {
        RowOp op = node.op().unperturbed();
        if (op instanceof RowOp.Keep) {
            return inputs.getFirst();
        }
        RowExpr plain = plainOf(node, inputs.stream().map(Reading::plain).toList());
        boolean admitted = switch (op) {
            case RowOp _ when given.contains(plain) -> true;
            case RowOp.Source source ->
                areGiven(source, IntStream.range(0, source.cols())) || (premise && isSharedTable(node));
            case RowOp.Select(int[] picked)
            when node.input(0).op() instanceof RowOp.Source source -> areGiven(source, IntStream.of(picked));
            // Their input only names a dataset.
            case RowOp.HeldBy _, RowOp.RandomFold _ -> signature.comparisons();
            default -> inputs.stream().allMatch(Reading::admitted) && (premise || isDeclared(op));
        };
        return new Reading(plain, admitted);
    }

    static RowExpr plainOf(RowExpr recipe) {
        Map<RowExpr, RowExpr> plain = new HashMap<>();
        for (RowExpr node : RowExpr.inputsFirst(List.of(recipe))) {
            plain.put(node, plainOf(node, node.inputs().stream().map(plain::get).toList()));
        }
        return plain.get(recipe);
    }

    /** A plan leaves out the selection of a dataset's only column. */
    private static RowExpr plainOf(RowExpr node, List<RowExpr> inputs) {
        return switch (node.op()) {
            case RowOp.Perturbed perturbed -> RowExpr.of(perturbed.op(), inputs);
            case RowOp.Select _ when node.cols() == 1 && node.input(0).cols() == 1 -> inputs.getFirst();
            default -> node.with(inputs);
        };
    }

    private boolean areGiven(RowOp.Source source, IntStream columns) {
        return columns.allMatch(storedColumns.getOrDefault(source.dataset(), Set.of())::contains);
    }

    /** As far down as {@code &} joins them. */
    private static Stream<RowExpr> conjuncts(RowExpr filter) {
        RowOp and = new RowOp.Binary(BinaryOp.AND);
        return Stream.concat(
                Stream.of(filter),
                RowExpr.inputsFirst(List.of(filter), node -> !node.op().equals(and)).stream()
                        .flatMap(node -> node.inputs().stream()));
    }

    private boolean isOfDeclaredKind(Fragment fragment) {
        return switch (fragment) {
            case Fragment.Sums _, Fragment.Cross _, Fragment.Moments _, Fragment.KeptGramProduct _ -> true;
            case Fragment.LogisticPath _, Fragment.Curvature _, Fragment.LogitFit _ -> signature.curves();
            case Fragment.Extremes _, Fragment.Groups _ -> signature.comparisons();
        };
    }

    private boolean isDeclared(RowOp op) {
        return switch (op) {
            case RowOp.Unary(UnaryOp function) ->
                switch (function) {
                    case NEGATE -> true;
                    case ABS, SQRT, EXP, LOG, SIGMOID, TANH, SIN, COS -> signature.curves();
                    case NOT, IS_NAN, IS_INFINITE, SIGN -> signature.comparisons();
                    case ROUND, FLOOR, CEIL, TAN, ASIN, ACOS, ATAN, SINH, COSH -> false;
                };
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case ADD, SUBTRACT, MULTIPLY, DIVIDE, POWER, AND -> true;
                    case MIN, MAX -> signature.curves();
                    case MODULO, INTEGER_DIVIDE -> false;
                    default -> signature.comparisons();
                };
            case RowOp.Choose _ -> signature.comparisons();
            case RowOp.Fold(RowFold function) -> function == RowFold.SUM || signature.comparisons();
            default -> true;
        };
    }
}
