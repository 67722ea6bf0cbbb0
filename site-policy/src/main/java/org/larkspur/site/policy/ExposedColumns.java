package org.larkspur.site.policy;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Tells the owner which columns could single out a borrower although the site admits only procedures, and which outcomes are none. */
public final class ExposedColumns {
    private ExposedColumns() {}

    /** A line for each kind, each after a line break. The snapshot must be pinned. */
    public static String warnings(Snapshot snapshot, SitePolicy policy) {
        Stream<String> exposed = snapshot.tables().values().stream()
                .filter(table -> policy.needsApprovals()
                        && policy.objectionTo(table.holding()).isEmpty())
                .flatMap(table -> Stream.of(
                        nearCopies(table, snapshot, policy),
                        warning(table, "only a handful of missing cells, which you should fill", column -> {
                            long gaps = table.statistics(column).nonFinite();
                            return gaps > 0 && gaps <= RareValue.HANDFUL;
                        }),
                        warning(
                                table,
                                "a value that only a handful of rows have, which you should pool with another",
                                column -> !table.statistics(column).isFlag(table.rows())
                                        && new RareValue(table.holding().dataset(), column, true)
                                                .isFoundAmong(RareValue.valuesOf(
                                                        table, column, new Workspace(Long.MAX_VALUE)))),
                        warning(
                                table,
                                "an amount that is so often 0 that a level or a bin may hold only one, so a flag is safer",
                                column -> isSparse(table.statistics(column), table.rows()))));
        return Stream.concat(exposed, OutcomeColumn.warnings(snapshot, policy))
                .sorted()
                .collect(Collectors.joining());
    }

    private static String nearCopies(Table table, Snapshot snapshot, SitePolicy policy) {
        Segments segments = new Approvals(policy).segmentsOf(snapshot.holdings());
        DatasetName dataset = table.holding().dataset();
        if (!segments.beside(dataset).getFirst().dataset().equals(dataset)) {
            return "";
        }
        return new NearCopies(snapshot, new PartRules(policy.threshold()), new Workspace(Long.MAX_VALUE))
                .among(segments.columnsBeside(dataset)).entrySet().stream()
                        .map(pair ->
                                "\nWarning: in %s, no job can use %s, since it says what %s says in all but a few rows"
                                        .formatted(
                                                pair.getKey().dataset(),
                                                pair.getKey()
                                                        .declarationIn(snapshot)
                                                        .name(),
                                                pair.getValue()
                                                        .declarationIn(snapshot)
                                                        .name()))
                        .collect(Collectors.joining());
    }

    private static boolean isSparse(ColumnStatistics column, long rows) {
        long amounts = column.nonZero() - column.nonFinite();
        return !column.isFlag(rows) && amounts > 0 && amounts < (rows - column.nonFinite()) / 10;
    }

    private static String warning(Table table, String risk, IntPredicate applies) {
        List<Column> columns = table.holding().schema().columns();
        String names = IntStream.range(0, columns.size())
                .filter(column -> columns.get(column).kind() == Column.Kind.NUMBER && applies.test(column))
                .mapToObj(column -> columns.get(column).name())
                .collect(Collectors.joining(", "));
        return names.isEmpty()
                ? ""
                : "\nWarning: in %s, analysts may single out a borrower by %s: %s"
                        .formatted(table.holding().dataset(), risk, names);
    }
}
