package org.larkspur.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    OperatorListing(DryRun dryRun, Plan plan, SiteGroups groups) {
        this.dryRun = dryRun;
        this.plan = plan;
        this.groups = groups;
    }

    List<Explanation.Operator> operators() {
        dryRun.specimens().forEach(this::listAggregate);
        for (Rehearsal.CentralOperator central : dryRun.rehearsal().centralOperators()) {
            add(
                    new Key(central.line(), central.name(), central.rows() + " x " + central.cols(), CENTRAL),
                    List.of(),
                    Set.of(),
                    central.count());
        }
        return listed.values().stream()
                .sorted(Comparator.comparingInt(Explanation.Operator::line))
                .limit(MOST_OPERATORS)
                .toList();
    }

    private void listAggregate(Lowering.Lowered lowered) {
        CallSite origin = lowered.origin();
        long times = plan.timesAt(origin);
        GramPlace place = lowered.bilinear().isEmpty()
                ? GramPlace.SCAN
                : plan.decisionAt(origin).place();
        if (place == GramPlace.SITES && lowered.keptGram().isEmpty()) {
            place = GramPlace.SCAN;
        }
        Fragment written = lowered.demand().fragment();
        String shape = origin.rows() + " x " + origin.cols();
        Set<DatasetName> datasets = RowExpr.datasetsOf(written.roots());
        List<Integer> inputs =
                place == GramPlace.SCAN ? listRows(written.roots(), origin.line(), times) : listTables(lowered, place);
        if (place == GramPlace.CENTRE) {
            add(new Key(origin.line(), nameOf(written) + " from X'X", shape, CENTRAL), inputs, Set.of(), times);
        } else {
            int partial = add(new Key(origin.line(), nameOf(written), shape, PUSH_DOWN), inputs, datasets, times);
            add(
                    new Key(origin.line(), "partials of " + nameOf(written), shape, COMBINE),
                    List.of(partial),
                    datasets,
                    times);
        }
    }

    private List<Integer> listTables(Lowering.Lowered lowered, GramPlace place) {
        List<Integer> ids = new ArrayList<>();
        for (Coverage need : lowered.bilinear().orElseThrow().needs()) {
            Coverage table = place == GramPlace.SITES
                    ? need.whole()
                    : plan.decisionAt(lowered.origin()).tableFor(need, groups);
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
                            place == GramPlace.SITES ? KEEP_REMOTE : PUSH_DOWN),
                    listRows(roots, line, 1),
                    datasets,
                    1);
            ids.add(
                    place == GramPlace.SITES
                            ? built
                            : add(new Key(line, "partials of X'X", shape, COMBINE), List.of(built), datasets, 1));
        }
        return ids;
    }

    private List<Integer> listRows(List<RowExpr> roots, int usedAt, long times) {
        Map<RowExpr, Integer> ids = new HashMap<>();
        for (RowExpr node : RowExpr.inputsFirst(roots, node -> node.op() instanceof RowOp.Constant)) {
            int line = lineOf(node, usedAt);
            boolean kept = dryRun.keepsValueOf(line, plan.residence()) && isLastOnItsLine(node, line, roots);
            Key key = new Key(line, nameOf(node.op()), "n x " + node.cols(), kept ? KEEP_REMOTE : PUSH_DOWN);
            ids.put(node, add(key, idsOf(node.inputs(), ids), node.datasets(), times));
        }
        return idsOf(roots, ids);
    }

    /** Of a statement's operators only the last has a name in the script, so only that can be kept. */
    private boolean isLastOnItsLine(RowExpr node, int line, List<RowExpr> roots) {
        return RowExpr.inputsFirst(roots).stream()
                .limit(MOST_OPERATORS)
                .noneMatch(user -> user.inputs().contains(node)
                        && lineOf(user, 0) == line
                        && !user.op().equals(node.op()));
    }

    private int lineOf(RowExpr node, int otherwise) {
        int line = dryRun.rehearsal().lineOf(node);
        return line == LarkspurException.NO_LINE ? otherwise : line;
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
                        known == null ? inputs : known.inputs(),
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
            case RowOp.Keep _, RowOp.Recall _ -> "kept value";
        };
    }
}
