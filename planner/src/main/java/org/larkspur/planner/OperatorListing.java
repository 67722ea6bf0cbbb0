package org.larkspur.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.Rehearsal;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.GramDecision;
import org.larkspur.planner.cost.GramPlace;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.rewrite.SiteGroups;

/** Lists a plan's operators with their places, once each however often a loop runs them. */
final class OperatorListing {
    private static final String CENTRAL = "central";
    private static final String PUSH_DOWN = "push-down";
    private static final String KEEP_REMOTE = "keep-remote";
    private static final String COMBINE = "combine";
    private static final int MOST_OPERATORS = 500;

    private record Key(int line, String name, String shape, String place) {}

    private final DryRun dryRun;
    private final Plan plan;
    private final SiteGroups groups;
    private final Map<Key, Explanation.Operator> listed = new LinkedHashMap<>();

    /** In a loop an operator may read one that is listed later, so central inputs are linked up last. */
    private final Map<Integer, Set<Rehearsal.Origin>> reads = new HashMap<>();

    private final Map<Rehearsal.Origin, Set<Integer>> makers = new HashMap<>();

    OperatorListing(DryRun dryRun, Plan plan, SiteGroups groups) {
        this.dryRun = dryRun;
        this.plan = plan;
        this.groups = groups;
    }

    List<Explanation.Operator> operators() {
        dryRun.specimens().forEach(this::listAggregate);
        for (Rehearsal.CentralOperator central : dryRun.rehearsal().centralOperators()) {
            Rehearsal.Origin origin = central.origin();
            Key key = new Key(origin.line(), origin.name(), origin.rows() + " x " + origin.cols(), CENTRAL);
            int id = add(key, List.of(), Set.of(), central.count());
            entry(makers, origin).add(id);
            entry(reads, id).addAll(central.inputs());
        }
        return listed.values().stream()
                .sorted(Comparator.comparingInt(Explanation.Operator::line))
                .limit(MOST_OPERATORS)
                .map(this::withCentralInputs)
                .toList();
    }

    private Explanation.Operator withCentralInputs(Explanation.Operator operator) {
        Set<Integer> inputs = new LinkedHashSet<>(operator.inputs());
        entry(reads, operator.id()).forEach(origin -> inputs.addAll(entry(makers, origin)));
        return new Explanation.Operator(
                operator.id(),
                operator.line(),
                operator.name(),
                operator.shape(),
                operator.place(),
                List.copyOf(inputs),
                operator.sites(),
                operator.times());
    }

    private void noteBroadcasts(int reader, List<RowExpr> nodes) {
        nodes.forEach(node -> dryRun.rehearsal().broadcastBy(node).ifPresent(entry(reads, reader)::add));
    }

    private static <K, V> Set<V> entry(Map<K, Set<V>> sets, K key) {
        return sets.computeIfAbsent(key, _ -> new LinkedHashSet<>());
    }

    private void listAggregate(Lowering.Lowered lowered) {
        CallSite origin = lowered.origin();
        long times = plan.timesAt(origin);
        GramPlace place = lowered.bilinear().isEmpty()
                ? GramPlace.SCAN
                : plan.decisionAt(origin).place();
        if (place == GramPlace.SITES && !lowered.canKeepItsGram()) {
            place = GramPlace.SCAN;
        }
        Fragment written = lowered.demand().fragment();
        String shape = origin.rows() + " x " + origin.cols();
        Set<DatasetName> datasets = RowExpr.datasetsOf(written.roots());
        List<Integer> inputs =
                place == GramPlace.SCAN ? listRows(written.roots(), origin.line(), times) : listTables(lowered, place);
        String name = nameOf(written);
        int id = place == GramPlace.CENTRE
                ? add(new Key(origin.line(), name + " from X'X", shape, CENTRAL), inputs, Set.of(), times)
                : add(new Key(origin.line(), name, shape, PUSH_DOWN), inputs, datasets, times);
        noteBroadcasts(
                id, place == GramPlace.SCAN ? constantsAmong(written.roots()) : RowExpr.inputsFirst(written.roots()));
        if (place != GramPlace.CENTRE) {
            id = add(new Key(origin.line(), "partials of " + name, shape, COMBINE), List.of(id), datasets, times);
        }
        entry(makers, Rehearsal.Origin.ofAggregate(origin.line(), origin.rows(), origin.cols()))
                .add(id);
    }

    private List<Integer> listTables(Lowering.Lowered lowered, GramPlace place) {
        List<Integer> ids = new ArrayList<>();
        boolean atSites = place == GramPlace.SITES;
        GramDecision decision = atSites ? GramDecision.at(GramPlace.CENTRE) : plan.decisionAt(lowered.origin());
        for (Coverage need : lowered.bilinear().orElseThrow().needs()) {
            boolean kept = atSites
                    && (lowered.keptGram().isPresent()
                            || lowered.split().orElseThrow().kept().contains(need));
            Coverage table = kept ? need.whole() : decision.tableFor(need, groups);
            Fragment.Moments moments = table.fragment();
            int line = Math.max(1, lineOf(table.key().left(), lowered.origin().line()));
            String shape = moments.resultRows() + " x " + moments.resultCols();
            Set<DatasetName> datasets = RowExpr.datasetsOf(moments.roots());
            List<RowExpr> roots = moments.roots().stream()
                    .filter(root -> !root.equals(RowExpr.ONE))
                    .toList();
            int built = add(
                    new Key(
                            line,
                            groups.together(datasets) ? "X'X" : "masked cross product",
                            shape,
                            kept ? KEEP_REMOTE : PUSH_DOWN),
                    listRows(roots, line, 1),
                    datasets,
                    1);
            ids.add(kept ? built : add(new Key(line, "partials of X'X", shape, COMBINE), List.of(built), datasets, 1));
        }
        return ids;
    }

    private List<Integer> listRows(List<RowExpr> roots, int usedAt, long times) {
        Map<RowExpr, Integer> ids = new HashMap<>();
        Set<RowExpr> unnamed = usedOnTheirOwnLine(roots, usedAt);
        for (RowExpr node : RowExpr.inputsFirst(roots, node -> node.op() instanceof RowOp.Constant)) {
            int line = lineOf(node, usedAt);
            boolean kept = dryRun.keepsValueOf(line, plan.residence()) && !unnamed.contains(node);
            Key key = new Key(line, nameOf(node.op()), "n x " + node.cols(), kept ? KEEP_REMOTE : PUSH_DOWN);
            int id = add(key, idsOf(node.inputs(), ids), node.datasets(), times);
            ids.put(node, id);
            noteBroadcasts(id, List.of(node));
            noteBroadcasts(id, constantsAmong(node.inputs()));
        }
        return idsOf(roots, ids);
    }

    /** Of a statement's operators only the last has a name in the script, so only that can be kept. */
    private Set<RowExpr> usedOnTheirOwnLine(List<RowExpr> roots, int usedAt) {
        return RowExpr.inputsFirst(roots).stream()
                .limit(MOST_OPERATORS)
                .flatMap(user -> user.inputs().stream()
                        .filter(node -> lineOf(user, 0) == lineOf(node, usedAt)
                                && !user.op().equals(node.op())))
                .collect(Collectors.toSet());
    }

    private int lineOf(RowExpr node, int otherwise) {
        int line = dryRun.rehearsal().lineOf(node);
        return line == LarkspurException.NO_LINE ? otherwise : line;
    }

    private static List<RowExpr> constantsAmong(List<RowExpr> nodes) {
        return nodes.stream()
                .filter(node -> node.op() instanceof RowOp.Constant)
                .toList();
    }

    private static List<Integer> idsOf(List<RowExpr> nodes, Map<RowExpr, Integer> ids) {
        return nodes.stream().map(ids::get).filter(Objects::nonNull).distinct().toList();
    }

    private int add(Key key, List<Integer> inputs, Set<DatasetName> datasets, long times) {
        Explanation.Operator known = listed.get(key);
        int id = known == null ? listed.size() + 1 : known.id();
        List<String> sites = datasets.stream()
                .flatMap(dataset -> groups.of(dataset).sites().stream())
                .map(SiteId::name)
                .distinct()
                .sorted()
                .toList();
        listed.put(
                key,
                new Explanation.Operator(
                        id,
                        key.line,
                        key.name,
                        key.shape,
                        key.place,
                        known == null
                                ? inputs
                                : Stream.concat(known.inputs().stream(), inputs.stream())
                                        .filter(input -> input != id)
                                        .distinct()
                                        .toList(),
                        known == null ? sites : known.sites(),
                        known == null ? times : Math.max(times, known.times())));
        return id;
    }

    private static String nameOf(Fragment fragment) {
        return switch (fragment) {
            case Fragment.Sums _ -> "sums";
            case Fragment.Extremes extremes -> extremes.greatest() ? "maxima" : "minima";
            case Fragment.Cross _, Fragment.Moments _, Fragment.KeptGramProduct _ -> "cross product";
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
            case RowOp.HeldBy _ -> "sites' rows";
            case RowOp.Keep _, RowOp.Recall _ -> "kept value";
        };
    }
}
