package org.larkspur.language.builtin;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.RowSet;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/** The functions that tell where a row value lies, and that take one site's part of it, without being given any site's name. */
final class RowLocations {
    private RowLocations() {}

    static void defineIn(Library library) {
        library.define("siteRows", "X", RowLocations::siteRows);
        library.define("atSite", "X, k", RowLocations::atSite);
        library.define("is.local", "X, ...", RowLocations::isLocal);
        library.define("localCohort", "X, beside?", RowLocations::localCohort);
        library.define("subset", "X, select", RowLocations::subset);
        library.define("foldCombinations", "X", RowLocations::foldCombinations);
    }

    private static Value siteRows(Call call) {
        List<Holding> holders = holders(call, rows(call, call.value("X")));
        List<Column> names = holders.stream()
                .map(holding -> new Column(holding.site().name(), Column.Kind.NUMBER, List.of()))
                .toList();
        return new Labels(List.of(), names)
                .on(Central.of(
                        Matrix.row(holders.stream().mapToDouble(Holding::rows).toArray())));
    }

    private static Value atSite(Call call) {
        Graph graph = call.graph();
        Rows all = rows(call, call.value("X"));
        List<Holding> holders = holders(call, all);
        long k = call.size("k");
        if (k < 1 || k > holders.size()) {
            throw Errors.script("these rows lie at " + holders.size() + " sites", "Count them with siteRows.");
        }
        if (holders.size() == 1) {
            return all;
        }
        RowExpr held = graph.placeOf(homeOf(graph, all))
                .heldBy(List.of(holders.get((int) k - 1).site()));
        return new Rows(all.set().and(graph.describe(() -> held)), all.columns(), false);
    }

    private static Value isLocal(Call call) {
        Graph graph = call.graph();
        if (call.all().stream().allMatch(value -> Conversions.unwrapped(value) instanceof Central)) {
            return Central.truth(true);
        }
        FederationMap home = homeOf(graph, rows(call, call.value("X")));
        return Central.truth(call.all().stream()
                .map(value -> rows(call, value))
                .flatMap(rows -> Stream.concat(Stream.of(recipe(graph, rows)), conditions(graph, rows)))
                .allMatch(part -> liesAt(graph, part, home)));
    }

    private static Value localCohort(Call call) {
        Graph graph = call.graph();
        Rows rows = rows(call, call.value("X"));
        FederationMap home = homeOf(graph, rows(call, call.optional("beside").orElse(rows)));
        if (conditions(graph, rows).allMatch(part -> liesAt(graph, part, home))) {
            return rows;
        }
        RowSet wider = new RowSet(home, List.of());
        for (RowExpr condition : conditions(graph, rows).toList()) {
            wider = liesAt(graph, condition, home) ? wider.and(graph.describe(() -> condition)) : wider;
        }
        return new Rows(wider, rows.columns(), false);
    }

    /** A filter of a cohort that the sites judge together with the cohort's own, as if they were joined by {@code &}. */
    private static Value subset(Call call) {
        Graph graph = call.graph();
        Rows all = rows(call, call.value("X"));
        Rows select = rows(call, call.value("select"));
        all.set().requireSame(graph, select.set());
        if (select.width() != 1) {
            throw Errors.script("select has " + select.width() + " columns", "Give one condition.");
        }
        RowSet unfiltered = new RowSet(all.set().base(), List.of());
        Value both = new Rows(unfiltered, select.columns(), false);
        for (Lazy<RowExpr> filter : all.set().filters()) {
            both = call.apply(BinaryOp.AND, both, new Rows(unfiltered, Columns.of(graph, 1, filter), false));
        }
        return new Rows(unfiltered.and(((Rows) both).columns().expr(graph)), all.columns(), false);
    }

    private static Value foldCombinations(Call call) {
        Rows rows = rows(call, call.value("X"));
        return Central.number(Stream.concat(Stream.of(recipe(call.graph(), rows)), conditions(call.graph(), rows))
                .flatMap(part -> RowExpr.inputsFirst(List.of(part)).stream())
                .map(RowExpr::op)
                .flatMap(op -> op instanceof RowOp.RandomFold fold ? Stream.of(fold) : Stream.empty())
                .distinct()
                .mapToDouble(RowOp.RandomFold::count)
                .reduce(1, (product, count) -> product * count));
    }

    /** The sites that the cohort may have rows at, the largest first. */
    private static List<Holding> holders(Call call, Rows rows) {
        List<RowExpr> conditions = conditions(call.graph(), rows).toList();
        return homeOf(call.graph(), rows).holdings().stream()
                .filter(holding -> holding.rows() > 0)
                .filter(holding -> conditions.stream()
                        .noneMatch(condition -> condition.op() instanceof RowOp.HeldBy chosen
                                && !chosen.sites().contains(holding.site())))
                .sorted(Comparator.comparingLong(Holding::rows).reversed())
                .toList();
    }

    private static Stream<RowExpr> conditions(Graph graph, Rows rows) {
        Deque<RowExpr> open =
                new ArrayDeque<>(rows.set().filters().stream().map(graph::need).toList());
        Set<RowExpr> seen = new LinkedHashSet<>();
        while (!open.isEmpty()) {
            RowExpr condition = open.pop();
            if (seen.add(condition) && isConjunction(condition)) {
                open.addAll(condition.inputs());
            }
        }
        graph.meter().work(seen.size());
        return seen.stream().filter(condition -> !isConjunction(condition));
    }

    private static boolean isConjunction(RowExpr condition) {
        return condition.op() instanceof RowOp.Binary(BinaryOp function) && function == BinaryOp.AND;
    }

    private static boolean liesAt(Graph graph, RowExpr part, FederationMap home) {
        return mapsOf(graph, part).allMatch(home::liesWith);
    }

    /** Of a value that spans lenders and a partner, it is the side of its first operand. */
    private static FederationMap homeOf(Graph graph, Rows rows) {
        RowExpr first = recipe(graph, rows);
        while (first.datasets().size() > 1) {
            first = first.inputs().stream()
                    .filter(RowExpr::variesByRow)
                    .findFirst()
                    .orElseThrow();
        }
        return mapsOf(graph, first).findFirst().orElse(rows.set().base());
    }

    private static Stream<FederationMap> mapsOf(Graph graph, RowExpr part) {
        return part.datasets().stream()
                .map(dataset -> ((Rows) graph.read(dataset)).set().base());
    }

    private static RowExpr recipe(Graph graph, Rows rows) {
        return graph.need(rows.columns().expr(graph));
    }

    static Rows rows(Call call, Value value) {
        if (Conversions.unwrapped(value) instanceof Rows rows && !rows.transposed()) {
            return rows;
        }
        throw Errors.script(
                call.name() + " takes rows at the sites, not " + value.description(), "A pooled run has no sites.");
    }
}
