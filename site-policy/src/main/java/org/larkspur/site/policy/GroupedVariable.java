package org.larkspur.site.policy;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Rules;
import org.larkspur.site.store.Snapshot;

/**
 * What one {@link CertifiedGroups} is about.
 *
 * @param rows all of a table's, unless the site admits any script
 * @param codes empty for a number
 * @param cuts where a number's declared segments begin
 * @param asked edges to be judged besides those that the rows suggest
 */
record GroupedVariable(
        Division division,
        Cohort rows,
        Rules rules,
        boolean isGuarded,
        CountedClasses classes,
        RowExpr variable,
        Optional<Codes> codes,
        List<Double> cuts,
        List<Double> asked) {

    GroupedVariable withoutClasses() {
        return new GroupedVariable(division, rows, rules, isGuarded, CountedClasses.NONE, variable, codes, cuts, asked);
    }

    GroupedVariable in(Division other) {
        return new GroupedVariable(other, rows, rules, isGuarded, classes, variable, codes, cuts, asked);
    }

    GroupedVariable asking(List<Double> edges) {
        return new GroupedVariable(division, rows, rules, isGuarded, classes, variable, codes, cuts, edges);
    }

    /** Whether enough rows have crossed the edge, if a partner has refreshed this column. */
    boolean allowsAfterRefresh(double edge) {
        Snapshot snapshot = division.snapshot();
        return StoredColumn.of(variable)
                .map(column -> column.tableIn(snapshot)
                        .history()
                        .edges()
                        .get(column.declarationIn(snapshot).name()))
                .map(span -> span.has(edge))
                .orElse(true);
    }

    /** Equal for the subjects that one survey can count. */
    Lineage ofSurvey() {
        return Lineage.of("survey")
                .add(division.snapshot().version().name())
                .add(division.parts().lineage())
                .add(division.end() + " " + division.batches() + " " + division.changes())
                .add(rows.lineage())
                .add(rules + " " + isGuarded)
                .add(classes.lineage())
                .build();
    }

    Lineage lineage() {
        return Lineage.of("certified groups")
                .add(ofSurvey())
                .add(variable.lineage())
                .add(codes + " " + cuts + " " + asked)
                .build();
    }
}
