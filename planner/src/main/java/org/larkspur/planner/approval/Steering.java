package org.larkspur.planner.approval;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.approval.Approval;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * Finds where a value that an approval leaves open can single out rows. Such a value comes of sums to which every member
 * adds, so any member can move it by publishing other data.
 *
 * <p>A sum that is a polynomial of low degree in the open values follows from a few sums that the script fixes, wherever
 * those values are moved, and {@link TermShape} tells whether the gate has judged those. Everything else is reported: a
 * steep sigmoid, a clamp or a pole is as good as a comparison. A member can also choose the path that the script takes.
 */
final class Steering {
    /** Enough for a kurtosis. A polynomial of high degree can be made into a spike. */
    private static final int MOST_DEGREE = 4;

    /**
     * @param open whether it depends on an open value
     * @param degree 0 if it is the same in all rows, 1 if the script fixes it, and otherwise its degree in such values
     */
    private record Dependence(boolean open, int degree) {
        static final Dependence NONE = new Dependence(false, 0);

        Dependence or(Dependence other) {
            return new Dependence(open || other.open, Math.max(degree, other.degree));
        }
    }

    private record Use(RowExpr node, boolean open, int line) {}

    private record Selection(int value, int line) {}

    /** @param rehearsals those that sent it */
    private record Request(int line, BitSet rehearsals) {}

    private final Map<Approval.Aggregate, Request> requests = new LinkedHashMap<>();
    private final Map<Integer, TermShape> shapes = new HashMap<>();
    private final Map<Approval.Step, Use> steps = new LinkedHashMap<>();
    private final Map<Selection, String> selections = new LinkedHashMap<>();
    private final Map<Integer, Dependence> values = new HashMap<>();

    /** @param open whether the step's own broadcast value is left open */
    void add(Approval.Step step, RowExpr node, boolean open, int line) {
        steps.putIfAbsent(step, new Use(node, open, line));
    }

    void add(Approval.Aggregate aggregate, Fragment fragment, int line, int rehearsal) {
        requests.computeIfAbsent(aggregate, _ -> new Request(line, new BitSet()))
                .rehearsals
                .set(rehearsal);
        aggregate.filters().forEach(filter -> selections.put(new Selection(filter, line), "a filter"));
        if (fragment instanceof Fragment.Extremes) {
            aggregate
                    .operands()
                    .forEach(operand -> selections.put(new Selection(operand, line), "a minimum or maximum"));
        } else if (fragment instanceof Fragment.Groups) {
            aggregate.operands().forEach(operand -> selections.put(new Selection(operand, line), "a list of groups"));
        }
    }

    SortedSet<Approver.Hazard> hazards() {
        // How often a loop turns is as open as any value, although no step spells it.
        recurring().forEach(value -> values.put(value, new Dependence(true, 0)));
        // A loop is a cycle of steps. Degrees only rise, and stop just past the limit.
        for (boolean changed = true; changed; ) {
            changed = false;
            for (Map.Entry<Approval.Step, Use> step : steps.entrySet()) {
                Dependence before = of(step.getKey().value());
                Dependence after = before.or(resultOf(step.getKey(), step.getValue()));
                values.put(step.getKey().value(), after);
                changed |= !after.equals(before);
            }
        }
        SortedSet<Approver.Hazard> hazards = new TreeSet<>();
        steps.forEach(
                (step, use) -> hazardOf(step, use).ifPresent(what -> hazards.add(new Approver.Hazard(use.line, what))));
        selections.forEach((selection, what) -> {
            if (isSteered(of(selection.value))) {
                hazards.add(new Approver.Hazard(selection.line, what));
            }
        });
        findShapes();
        requests.forEach((aggregate, request) -> {
            if (aggregate.operands().stream().anyMatch(operand -> of(operand).open)
                    && !TermShape.isJudged(operandsOf(aggregate))
                    && !isLeastSquares(aggregate)) {
                hazards.add(new Approver.Hazard(request.line, "a sum that mixes several columns"));
            }
        });
        alternatives().forEach(request -> hazards.add(new Approver.Hazard(request.line, "the choice of an aggregate")));
        return hazards;
    }

    private void findShapes() {
        for (boolean changed = true; changed; ) {
            changed = false;
            for (Map.Entry<Approval.Step, Use> entry : steps.entrySet()) {
                Approval.Step step = entry.getKey();
                RowExpr node = entry.getValue().node;
                OptionalInt exponent = node.op().unperturbed().equals(new RowOp.Binary(BinaryOp.POWER))
                        ? wholeExponent(step, entry.getValue())
                        : OptionalInt.empty();
                List<TermShape> inputs = step.inputs().stream().map(shapes::get).toList();
                TermShape found = TermShape.of(node, step.value(), inputs, of(step.value()).open, exponent);
                TermShape before = shapes.get(step.value());
                changed |= !shapes.merge(step.value(), found, TermShape::or).equals(before);
            }
        }
    }

    private List<TermShape> operandsOf(Approval.Aggregate aggregate) {
        return aggregate.operands().stream().map(shapes::get).toList();
    }

    /** Such a fit shows a member the cells of X'X, even those that the gate would withhold. That is a known issue. */
    private boolean isLeastSquares(Approval.Aggregate aggregate) {
        TermShape terms = TermShape.ofTerms(operandsOf(aggregate));
        return terms.weighted() && terms.isQuadratic();
    }

    /**
     * The aggregates of which no one run asks for all. A member can have them all, by choosing the arm of a branch or the
     * exit of a loop, and two of them may differ by one row. Plain sums of stored columns and their products select no rows.
     */
    private List<Request> alternatives() {
        List<Request> selective = requests.entrySet().stream()
                .filter(request -> !request.getKey().filters().isEmpty()
                        || !TermShape.ofTerms(operandsOf(request.getKey())).isQuadratic())
                .map(Map.Entry::getValue)
                .toList();
        BitSet any = new BitSet();
        selective.forEach(request -> any.or(request.rehearsals));
        BitSet all = (BitSet) any.clone();
        selective.forEach(request -> all.and(request.rehearsals));
        return selective.stream()
                .filter(request -> all.isEmpty() && !request.rehearsals.equals(any))
                .toList();
    }

    /** The values that a cycle of steps can make in endless ways, and those that are made from them. */
    private Set<Integer> recurring() {
        List<Approval.Step> left = new ArrayList<>(steps.keySet());
        Set<Integer> unsettled;
        do {
            unsettled = left.stream().map(Approval.Step::value).collect(Collectors.toSet());
        } while (dropSettled(left, unsettled));
        return unsettled;
    }

    private static boolean dropSettled(List<Approval.Step> left, Set<Integer> unsettled) {
        return left.removeIf(step -> step.inputs().stream().noneMatch(unsettled::contains));
    }

    private Dependence of(int value) {
        return values.getOrDefault(value, Dependence.NONE);
    }

    /** What is the same in all rows cannot tell them apart. */
    private static boolean isSteered(Dependence value) {
        return value.open && value.degree > 0;
    }

    private Dependence resultOf(Approval.Step step, Use use) {
        List<Dependence> inputs = step.inputs().stream().map(this::of).toList();
        Dependence any = inputs.stream().reduce(new Dependence(use.open, 0), Dependence::or);
        int degree = switch (use.node.op().unperturbed()) {
            case RowOp.Source _, RowOp.HeldBy _, RowOp.RandomFold _ -> 1;
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.MULTIPLY || function == BinaryOp.DIVIDE ->
                inputs.getFirst().degree + inputs.getLast().degree;
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.POWER ->
                any.degree * Math.max(1, wholeExponent(step, use).orElse(1));
            default -> any.degree;
        };
        return new Dependence(any.open, Math.min(degree, any.open ? MOST_DEGREE + 1 : 1));
    }

    private Optional<String> hazardOf(Approval.Step step, Use use) {
        Dependence result = resultOf(step, use);
        if (!isSteered(result)) {
            return Optional.empty();
        }
        Optional<String> hazard = switch (use.node.op().unperturbed()) {
            case RowOp.Unary(UnaryOp function) -> named(function.name(), function != UnaryOp.NEGATE);
            case RowOp.Fold(RowFold function) -> named("row-wise " + function.name(), function != RowFold.SUM);
            case RowOp.Choose _ ->
                named("the condition of an ifelse", isSteered(of(step.inputs().getFirst())));
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case ADD, SUBTRACT, MULTIPLY -> Optional.empty();
                    case DIVIDE -> named("a divisor", isSteered(of(step.inputs().getLast())));
                    case POWER -> named("a power", wholeExponent(step, use).isEmpty());
                    case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, EQUAL, NOT_EQUAL ->
                        Optional.of("a comparison");
                    case MODULO, INTEGER_DIVIDE, MIN, MAX, AND, OR, XOR -> named(function.name(), true);
                };
            case RowOp.Source _,
                    RowOp.Constant _,
                    RowOp.Select _,
                    RowOp.Concat _,
                    RowOp.Product _,
                    RowOp.HeldBy _,
                    RowOp.RandomFold _,
                    RowOp.Perturbed _,
                    RowOp.Keep _,
                    RowOp.Recall _ -> Optional.empty();
        };
        return hazard.or(() -> named("a column's missing cells", marksGaps(use.node)))
                .or(() -> named("a polynomial of high degree", result.degree > MOST_DEGREE));
    }

    /** The gate lets missing cells be filled however few they are, so moving what fills them moves those rows alone. */
    private static boolean marksGaps(RowExpr node) {
        return node.inputs().stream()
                .anyMatch(input -> input.op().unperturbed().equals(new RowOp.Unary(UnaryOp.IS_NAN)));
    }

    private static Optional<String> named(String what, boolean isHazard) {
        return isHazard ? Optional.of(what.toLowerCase(Locale.ROOT).replace('_', ' ')) : Optional.empty();
    }

    /** Of a power, if the script fixes it as a small whole number. */
    private OptionalInt wholeExponent(Approval.Step step, Use use) {
        return !of(step.inputs().getLast()).open
                        && use.node.input(1).op().unperturbed() instanceof RowOp.Constant(Matrix row)
                        && row.values().length == 1
                        && row.get(0, 0) == Math.clamp(Math.rint(row.get(0, 0)), 0, MOST_DEGREE)
                ? OptionalInt.of((int) row.get(0, 0))
                : OptionalInt.empty();
    }
}
