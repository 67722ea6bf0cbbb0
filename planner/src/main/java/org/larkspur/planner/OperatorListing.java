package org.larkspur.planner;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.Rehearsal;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.physical.Aggregate;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.Placement;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Lists a plan's nodes for the analyst, once each however often a loop runs them. A scan is opened up into its row
 * operators, and the script's central operators are added, both as the script wrote them.
 */
final class OperatorListing {
    private static final int MOST_OPERATORS = 500;

    private record Key(int line, String name, String shape, Placement place) {}

    private static final class Row {
        final int id;
        final Set<Integer> inputs = new LinkedHashSet<>();
        final Set<SiteId> sites = new TreeSet<>();

        /** In a loop an operator may read one that is listed later, so central inputs are linked up last. */
        final Set<Rehearsal.Origin> reads = new LinkedHashSet<>();

        long times;
        Estimate estimate = Estimate.ZERO;

        Row(int id) {
            this.id = id;
        }
    }

    private final Plan plan;
    private final Rehearsal rehearsal;
    private final SiteGroups groups;
    private final Map<Key, Row> rows = new LinkedHashMap<>();
    private final Map<RowExpr, Row> values = new HashMap<>();
    private final Map<Integer, PlanNode.Materialize> kept = new HashMap<>();
    private final Map<Rehearsal.Origin, Set<Integer>> makers = new HashMap<>();

    OperatorListing(Plan plan, Rehearsal rehearsal, SiteGroups groups) {
        this.plan = plan;
        this.rehearsal = rehearsal;
        this.groups = groups;
    }

    List<Explanation.Operator> operators() {
        plan.roots().forEach(root -> list(root, null, 0));
        // The specimen of an early iteration may not show a value that later ones keep.
        rows.keySet().stream().filter(key -> key.place == Placement.KEEP_REMOTE).forEach(key -> kept.remove(key.line));
        kept.forEach(
                (line, node) -> row(line, nameOf(node.op()), "n x " + node.cols(), node.placement(), node.map(), 1));
        for (Rehearsal.CentralOperator central : rehearsal.centralOperators()) {
            Rehearsal.Origin origin = central.origin();
            Row row = row(
                    origin.line(),
                    origin.name(),
                    origin.rows() + " x " + origin.cols(),
                    Placement.CENTRAL,
                    List.of(),
                    central.count());
            row.reads.addAll(central.inputs());
            makersOf(origin).add(row.id);
        }
        return rows.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> entry.getKey().line))
                .limit(MOST_OPERATORS)
                .map(entry -> operator(entry.getKey(), entry.getValue()))
                .toList();
    }

    private Explanation.Operator operator(Key key, Row row) {
        row.reads.forEach(origin -> row.inputs.addAll(makersOf(origin)));
        row.inputs.remove(row.id);
        List<String> sites = row.sites.stream().map(SiteId::name).toList();
        return new Explanation.Operator(
                row.id,
                key.line,
                key.name,
                key.shape,
                key.place.toString(),
                List.copyOf(row.inputs),
                sites,
                row.times,
                row.estimate);
    }

    private Set<Integer> makersOf(Rehearsal.Origin origin) {
        return makers.computeIfAbsent(origin, _ -> new LinkedHashSet<>());
    }

    /** Returns the rows that stand for the node's output. */
    private List<Row> list(PlanNode node, Aggregate aggregate, int line) {
        PlanningBudget.check();
        return switch (node) {
            case PlanNode.Result result -> {
                CallSite origin = result.aggregate().origin();
                List<Row> made = list(result.input(), result.aggregate(), origin.line());
                made.forEach(row -> makersOf(origin.inScript()).add(row.id));
                yield made;
            }
            case PlanNode.Loop loop -> {
                inputsOf(loop, aggregate, line);
                yield add(loop, loop.line(), "loop: step", "", List.of(), 1);
            }
            case PlanNode.Materialize value -> {
                kept.put(value.line(), value);
                yield List.of();
            }
            case PlanNode.Wrapper _, PlanNode.Assemble _, PlanNode.Refuse _ -> inputsOf(node, aggregate, line);
            case PlanNode.Table table ->
                inputsOf(table, aggregate, lineOf(table.need().key().left(), line));
            case PlanNode.KeptTable table -> {
                int made = lineOf(table.table().key().left(), line);
                yield add(
                        table,
                        made,
                        "X'X",
                        shapeOf(table.inputs().getFirst().fragment()),
                        inputsOf(table, aggregate, made),
                        1);
            }
            case PlanNode.Combine combine -> {
                Fragment fragment = combine.partials().fragment();
                List<Row> made = add(
                        combine,
                        line,
                        nameOf(fragment),
                        shapeOf(fragment),
                        inputsOf(combine, aggregate, line),
                        timesOf(fragment, aggregate));
                made.getFirst().sites.addAll(combine.sites());
                yield made;
            }
            case PlanNode.Scan scan -> {
                Fragment fragment = scan.fragment();
                long times = timesOf(fragment, aggregate);
                List<RowExpr> roots = (fragment instanceof Fragment.Moments ? fragment : aggregate.written()).roots();
                List<Row> made =
                        add(scan, line, nameOf(fragment), shapeOf(fragment), listRows(roots, line, times), times);
                readsBroadcasts(
                        made.getFirst(),
                        roots.stream()
                                .filter(root -> root.op() instanceof RowOp.Constant)
                                .toList());
                yield made;
            }
            case PlanNode.JoinedPass pass -> {
                long times = timesOf(pass.fragment(), aggregate);
                times *= pass.gradients();
                List<Row> steps = listRows(aggregate.written().roots(), line, times);
                yield add(pass, line, "joined sum", shapeOf(pass.fragment()), steps, times);
            }
            case PlanNode.Multiply _, PlanNode.Contract _ -> {
                Fragment written = aggregate.written();
                List<Row> made = add(
                        node,
                        line,
                        nameOf(written) + " from X'X",
                        shapeOf(written),
                        inputsOf(node, aggregate, line),
                        timesOf(written, aggregate));
                // The newest broadcasts are near the top, and a recipe may be thousands of steps deep.
                int[] steps = {0};
                readsBroadcasts(
                        made.getFirst(), RowExpr.inputsFirst(written.roots(), _ -> steps[0]++ > MOST_OPERATORS));
                yield made;
            }
        };
    }

    private List<Row> inputsOf(PlanNode node, Aggregate aggregate, int line) {
        return node.inputs().stream()
                .flatMap(input -> list(input, aggregate, line).stream())
                .toList();
    }

    /** A table is built once, unless its cost shows otherwise. */
    private long timesOf(Fragment fragment, Aggregate aggregate) {
        return fragment instanceof Fragment.Moments
                ? 1
                : plan.at(aggregate.origin()).times();
    }

    private List<Row> add(PlanNode node, int line, String name, String shape, List<Row> inputs, long times) {
        Row row = row(line, name, shape, node.placement(), node.map(), times);
        inputs.forEach(input -> row.inputs.add(input.id));
        Plan.Usage usage = plan.usages().get(node);
        if (usage != null) {
            row.estimate = row.estimate.plus(usage.estimate());
            row.times = Math.max(Math.max(row.times, usage.times()), row.estimate.passes());
        }
        return List.of(row);
    }

    private List<Row> listRows(List<RowExpr> roots, int usedAt, long times) {
        List<RowExpr> steps = RowExpr.inputsFirst(
                roots,
                step -> step.op() instanceof RowOp.Constant
                        || (values.containsKey(step) && values.get(step).times >= times));
        for (RowExpr step : steps) {
            int line = lineOf(step, usedAt);
            boolean isKept = kept.containsKey(line)
                    && kept.get(line).cols() == step.cols()
                    && nameOf(kept.get(line).op()).equals(nameOf(step.op()));
            Row row = row(
                    line,
                    nameOf(step.op()),
                    "n x " + step.cols(),
                    isKept ? Placement.KEEP_REMOTE : Placement.PUSH_DOWN,
                    groups.mapOf(step.datasets()),
                    times);
            values.put(step, row);
            rowsOf(step.inputs()).forEach(input -> row.inputs.add(input.id));
            readsBroadcasts(
                    row,
                    Stream.concat(
                                    Stream.of(step),
                                    step.inputs().stream().filter(input -> input.op() instanceof RowOp.Constant))
                            .toList());
        }
        return rowsOf(roots);
    }

    private List<Row> rowsOf(List<RowExpr> steps) {
        return steps.stream().map(values::get).filter(Objects::nonNull).toList();
    }

    private void readsBroadcasts(Row row, List<RowExpr> steps) {
        steps.forEach(step -> rehearsal.broadcastBy(step).ifPresent(row.reads::add));
    }

    private int lineOf(RowExpr step, int otherwise) {
        int line = rehearsal.lineOf(step);
        return line == LarkspurException.NO_LINE ? otherwise : line;
    }

    private Row row(int line, String name, String shape, Placement place, List<FederationMap> map, long times) {
        Row row = rows.computeIfAbsent(new Key(line, name, shape, place), _ -> new Row(rows.size() + 1));
        map.forEach(group -> row.sites.addAll(group.sites()));
        row.times = Math.max(row.times, times);
        return row;
    }

    private static String shapeOf(Fragment fragment) {
        return fragment.resultRows() + " x " + fragment.resultCols();
    }

    private String nameOf(Fragment fragment) {
        return switch (fragment) {
            case Fragment.Sums _ -> "sums";
            case Fragment.Extremes extremes -> extremes.greatest() ? "maxima" : "minima";
            case Fragment.Moments _ -> groups.mapOf(fragment).size() == 1 ? "X'X" : "masked cross product";
            case Fragment.Cross _, Fragment.KeptGramProduct _ -> "cross product";
            case Fragment.LogisticPath _ -> "gradients along a path";
            case Fragment.Curvature _ -> "bound on the curvature";
            case Fragment.LogitFit _ -> "logit fit";
            case Fragment.Groups _ -> "certified groups";
        };
    }

    private static String nameOf(RowOp op) {
        return switch (op) {
            case RowOp.Source source -> "read " + source.dataset();
            case RowOp.Constant _ -> "constant";
            case RowOp.Select _ -> "columns";
            case RowOp.Concat _ -> "cbind";
            case RowOp.Unary(UnaryOp function) -> function.name().toLowerCase(Locale.ROOT);
            case RowOp.Binary(BinaryOp function) -> function.symbol();
            case RowOp.Choose _ -> "ifelse";
            case RowOp.Product _ -> "%*%";
            case RowOp.Fold(RowFold function) ->
                "row " + function.name().toLowerCase(Locale.ROOT).replace('_', ' ');
            case RowOp.RandomFold _ -> "random fold";
            case RowOp.Perturbed _ -> "perturbed";
            case RowOp.HeldBy _ -> "sites' rows";
            case RowOp.Keep _, RowOp.Recall _ -> "kept value";
        };
    }
}
