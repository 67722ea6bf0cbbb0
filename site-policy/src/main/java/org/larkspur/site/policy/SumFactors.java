package org.larkspur.site.policy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.filter.Exemptions;
import org.larkspur.site.survey.RowTest;

/**
 * Splits the columns of one sum into {@link RowClass}es, and notes which of them meet in a product. Shifts, scales and curves of one
 * column change no class, since an analyst can undo them. Whatever cannot be split, such as a logit's score, counts as every pair of the
 * classes beneath it. The certified fill and an approved script's fills and caps make no classes, since no analyst can vary them.
 */
final class SumFactors {
    /** A larger product counts as the pairs of its classes, and is not multiplied out. */
    private static final int MOST_CELLS = 256;

    /** An analyst can isolate each of so few values of a column, by its bins, its curves and itself. */
    private static final int FEW_VALUES = 4;

    /**
     * The classes of one column, by their numbers.
     *
     * @param exposed all but those that lie only beneath the link of a fitted model's score. No two of those meet
     * @param isMixed whether a product with it counts only as pairs
     */
    record Value(BitSet classes, BitSet exposed, boolean isMixed) {
        static final Value NONE = new Value(new BitSet(), new BitSet(), false);

        Value plus(Value other) {
            BitSet all = union(classes, other.classes);
            boolean isAllExposed = exposed.equals(classes) && other.exposed.equals(other.classes);
            return new Value(all, isAllExposed ? all : union(exposed, other.exposed), isMixed || other.isMixed);
        }

        Value mixed() {
            return new Value(classes, exposed, true);
        }

        private static BitSet union(BitSet some, BitSet more) {
            BitSet all = (BitSet) some.clone();
            all.or(more);
            return all;
        }
    }

    private final CheckedRows site;
    private final Screen.Roles roles;
    private final boolean isProcedure;
    private final BiPredicate<RowExpr, Double> isFixedFill;
    private final Set<RowExpr> joints;
    private final Set<Split> splits;

    /** Those of a fitted model's score. Analysts see only blurred sums by them. */
    private final Set<RowExpr> bands = new HashSet<>();

    private final Map<RecipeColumn, Value> values = new HashMap<>();
    private final Map<RowClass, Integer> numbers = new HashMap<>();
    private final List<RowClass> classes = new ArrayList<>();

    /** By the columns that they read. */
    private final Map<Set<StoredColumn>, Set<RowTest>> tests = new LinkedHashMap<>();

    /** For each class, those that it meets. */
    private final List<BitSet> partners = new ArrayList<>();

    /** @param isFixedFill whether a value's gaps take the one fill that the site has certified */
    SumFactors(List<RowExpr> roots, CheckedRows site, BiPredicate<RowExpr, Double> isFixedFill) {
        this.isFixedFill = isFixedFill;
        this.site = site;
        this.roles = site.screen().roles();
        this.isProcedure = site.screen().conditions().isPresent();
        this.joints = Exemptions.jointsIn(roots);
        this.splits = new HashSet<>(
                splitsBeneath(roots.stream().flatMap(RecipeColumn::allOf).toList()));
        Set<RowExpr> scores = new HashSet<>();
        for (RowExpr step : roles.scoresAModel() ? RowExpr.inputsFirst(roots) : List.<RowExpr>of()) {
            if (step.op() instanceof RowOp.Product || step.inputs().stream().anyMatch(scores::contains)) {
                (step.op().isLogical() ? bands : scores).add(step);
            }
        }
    }

    List<RowClass> classes() {
        return classes;
    }

    /** Or -1. */
    int numberOf(RowClass rows) {
        return numbers.getOrDefault(rows, -1);
    }

    BitSet partnersOf(int number) {
        return partners.get(number);
    }

    void meet(Value one, Value other) {
        meet(one.exposed, other.classes);
        meet(other.exposed, one.classes);
    }

    private void meet(BitSet some, BitSet others) {
        some.stream().forEach(own -> partners.get(own).or(others));
        others.stream().forEach(own -> partners.get(own).or(some));
    }

    /** The bin that a one-hot encoding leaves out follows from the others, and so does each sum over it. */
    void addOmittedBins() {
        tests.forEach((read, bins) -> {
            BitSet met = new BitSet();
            Set<RowTest> outside = new HashSet<>();
            for (RowTest bin : bins) {
                BitSet own = partnersOf(numberOf(classOf(read, bin)));
                met.or(own);
                if (!own.isEmpty()) {
                    outside.add(bin.opposite());
                }
            }
            if (outside.size() > 1) {
                meet(of(Stream.of(RowClass.of(read, outside, isLabel(read)))).classes, met);
            }
        });
    }

    Value times(Value one, Value other) {
        meet(one, other);
        Value both = one.plus(other);
        if (both.isMixed || one.classes.cardinality() * other.classes.cardinality() > MOST_CELLS) {
            return both.mixed();
        }
        List<RowClass> cells = new ArrayList<>();
        one.classes.stream()
                .mapToObj(classes::get)
                .forEach(own -> other.classes.stream()
                        .mapToObj(classes::get)
                        .filter(with -> !own.readsOneColumnWith(with))
                        .forEach(with -> Stream.of(own.within(with), with.within(own))
                                .filter(cell -> cell.amount().isPresent()
                                        || (own.amount().isEmpty()
                                                && with.amount().isEmpty()))
                                .forEach(cells::add)));
        return both.plus(of(cells.stream()));
    }

    Value of(Stream<RowClass> some) {
        BitSet own = new BitSet();
        some.forEach(rows -> own.set(numbers.computeIfAbsent(rows, _ -> {
            classes.add(rows);
            partners.add(new BitSet());
            return classes.size() - 1;
        })));
        return new Value(own, own, false);
    }

    /** A loop may have carried it through thousands of steps, so this does not recur. */
    Value of(RecipeColumn root) {
        Deque<RecipeColumn> open = new ArrayDeque<>(List.of(root));
        while (!open.isEmpty()) {
            RecipeColumn column = open.peek();
            List<RecipeColumn> inputs =
                    bands.contains(column.step()) || values.containsKey(column) ? List.of() : column.inputs();
            inputs.stream().filter(input -> !values.containsKey(input)).forEach(open::push);
            if (open.peek().equals(column) && !values.containsKey(open.pop())) {
                Value own = find(column, inputs);
                boolean isWeight = !roles.weights().isEmpty() && roles.weights().contains(column.recipe());
                values.put(column, isWeight ? own.mixed() : own);
            }
        }
        return values.get(root);
    }

    private Value find(RecipeColumn column, List<RecipeColumn> inputs) {
        List<Value> parts = inputs.stream().map(values::get).toList();
        Value all = parts.stream().reduce(Value.NONE, Value::plus);
        RowOp op = column.step().op();
        if (op instanceof RowOp.Source) {
            return ofStored(column.stored().orElseThrow());
        } else if (op instanceof RowOp.Product || op instanceof RowOp.Recall || op instanceof RowOp.Fold) {
            return all.mixed();
        } else if (all.classes.isEmpty() || op.equals(new RowOp.Unary(UnaryOp.NEGATE))) {
            return all;
        } else if (column.is(BinaryOp.ADD) || column.is(BinaryOp.SUBTRACT)) {
            // The weights of a label's classes, a * (1 - y) + b * y, are no third factor in every cell.
            boolean weighsClasses = parts.getFirst().equals(parts.getLast())
                    && all.classes.stream()
                            .allMatch(own -> classes.get(own).amount().isEmpty());
            return weighsClasses ? all.mixed() : all;
        } else if (column.is(BinaryOp.MULTIPLY)
                || column.is(BinaryOp.DIVIDE)
                || (column.is(BinaryOp.AND) && readDifferentColumns(parts))) {
            if (column.is(BinaryOp.MULTIPLY)
                    && isProcedure
                    && !all.isMixed
                    && inputs.stream().allMatch(input -> input.stored().isPresent())) {
                // The product lacks one factor's amounts where the other is missing.
                meet(gapsOf(inputs.getFirst()), parts.getLast());
                meet(gapsOf(inputs.getLast()), parts.getFirst());
            }
            return times(parts.getFirst(), parts.getLast());
        } else if (op instanceof RowOp.Choose) {
            return ofChoice(inputs, parts);
        } else if (op.isLogical() && all.isMixed) {
            // A score's bands, and the rows that weigh something, are left to the summed sets. A weight's own bins are
            // not.
            return ofEdges(
                            splitsBeneath(List.of(column)).stream()
                                    .filter(split -> split instanceof Split.AtEdge(RowExpr value, double edge)
                                            && edge != 0
                                            && StoredColumn.of(value).isPresent()),
                            false)
                    .mixed();
        } else if (op.isLogical()) {
            boolean isFixed = joints.contains(column.step()) || (column.testsGaps() && !isProcedure);
            return isFixed ? Value.NONE : ofTest(column, columnsOf(all));
        }
        if (roles.scoresAModel() && all.isMixed && !column.is(BinaryOp.POWER)) {
            return new Value(all.classes, new BitSet(), true);
        }
        meet(all, all);
        return times(all, ofEdges(site.screen().splits().flatMap(own -> own.clipOf(column)).stream(), true));
    }

    Value ofStored(StoredColumn column) {
        Set<StoredColumn> read = Set.of(column);
        if (column.holdsFlagsIn(site.snapshot())) {
            return of(Stream.of(0, 1).map(side -> classOf(read, RowTest.between(column.recipe(), side, side))));
        }
        List<Double> common =
                isProcedure && !column.hasLevelsIn(site.snapshot()) ? site.commonAmong(FEW_VALUES, column) : List.of();
        return of(Stream.concat(
                Stream.of(RowClass.ofAmount(column, site.snapshot())),
                common.stream().map(value -> RowClass.ofValue(column, value))));
    }

    private Value gapsOf(RecipeColumn factor) {
        return of(factor.stored().stream()
                .filter(column -> column.gapsIn(site.snapshot()) > 0)
                .map(column ->
                        classOf(Set.of(column), RowTest.known(column.recipe()).opposite())));
    }

    private Value ofTest(RecipeColumn test, Set<StoredColumn> read) {
        RowTest passes = RowTest.nonZero(test.recipe());
        tests.computeIfAbsent(read, _ -> new HashSet<>()).add(passes);
        List<Split> own = splitsBeneath(List.of(test));
        Stream<RowClass> ofLevels = own.stream()
                .filter(split -> split instanceof Split.ByLevels && splits.contains(split))
                .map(classOf(read, passes)::at);
        return of(Stream.concat(Stream.of(passes, passes.opposite()).map(side -> classOf(read, side)), ofLevels))
                .plus(ofEdges(own.stream(), false));
    }

    private Value ofChoice(List<RecipeColumn> inputs, List<Value> parts) {
        Value chosen = parts.get(1).plus(parts.get(2));
        if (!(inputs.get(1).step().op() instanceof RowOp.Constant(Matrix fill))) {
            return times(parts.getFirst(), chosen);
        } else if (Double.isNaN(fill.get(0, inputs.get(1).index()))) {
            // Whatever fills these rows tests them again.
            return chosen;
        } else if (inputs.getFirst().testsGaps() && !parts.getFirst().isMixed) {
            RowExpr value = inputs.getFirst().inputs().getFirst().recipe();
            RowTest known = RowTest.known(value);
            Set<StoredColumn> read = columnsOf(parts.getFirst());
            return read.isEmpty()
                            || site.screen().splits().isEmpty()
                            || isFixedFill.test(value, fill.get(0, inputs.get(1).index()))
                    ? chosen
                    : chosen.plus(of(Stream.of(known, known.opposite()).map(side -> classOf(read, side))));
        }
        return times(parts.getFirst(), chosen);
    }

    /** @param isClip a sum with and without it then differs by the amounts on one side */
    private Value ofEdges(Stream<Split> found, boolean isClip) {
        return of(found.filter(split -> split instanceof Split.AtEdge && splits.contains(split))
                .map(Split.AtEdge.class::cast)
                .flatMap(split -> {
                    RowExpr value = split.variable();
                    Set<StoredColumn> read = RecipeColumn.of(value, 0).storedBeneath();
                    boolean isSecret = isClip || isLabel(read);
                    RowTest above = RowTest.between(value, Math.nextUp(split.edge()), Double.POSITIVE_INFINITY);
                    return Stream.of(
                            RowClass.of(read, Set.of(RowTest.upTo(value, split.edge())), isSecret)
                                    .at(split),
                            RowClass.of(read, Set.of(above), isSecret));
                }));
    }

    private List<Split> splitsBeneath(List<RecipeColumn> roots) {
        return site.screen()
                .splits()
                .map(own -> own.beneath(roots, site.snapshot()))
                .orElse(List.of());
    }

    private RowClass classOf(Set<StoredColumn> read, RowTest rows) {
        return RowClass.of(read, Set.of(rows), isLabel(read));
    }

    private boolean isLabel(Set<StoredColumn> read) {
        return roles.label().containsAll(read);
    }

    private boolean readDifferentColumns(List<Value> sides) {
        return sides.stream()
                        .map(this::columnsOf)
                        .filter(read -> !read.isEmpty())
                        .distinct()
                        .count()
                > 1;
    }

    private Set<StoredColumn> columnsOf(Value value) {
        return value.classes.stream()
                .mapToObj(own -> classes.get(own).columns())
                .reduce(Set.of(), RowClass::union);
    }
}
