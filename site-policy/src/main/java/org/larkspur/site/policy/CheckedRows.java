package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.OutcomeRules;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.Rules;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** One version's rows under one job's terms, with all that one check of the policy learns of them. */
final class CheckedRows {
    private static final Findings.Kind<Map<Double, Long>> VALUES =
            new Findings.Kind<>("values", rows -> 96L * rows.size());

    private final Snapshot snapshot;
    private final Segments segments;
    private final Screen screen;
    private final Passes passes;
    private final Rules rules;
    private final Certificates certificates;
    private final PolicyChecks checks;
    private final Workspace workspace;
    private final Divisions divisions;
    private final ColumnRule columns;
    private final Map<Table, PartCounts> counts = new HashMap<>();

    CheckedRows(
            Segments segments,
            Screen screen,
            Passes passes,
            Certificates certificates,
            PolicyChecks checks,
            Workspace workspace) {
        this.snapshot = passes.request().snapshot();
        this.segments = segments;
        this.screen = screen;
        this.passes = passes;
        this.rules = passes.request().rules();
        this.certificates = certificates;
        this.checks = checks;
        this.workspace = workspace;
        this.divisions = new Divisions(snapshot, segments, screen, rules(), this::countsOf);
        this.columns = new ColumnRule(snapshot, segments, rules(), this::countsOf);
    }

    Snapshot snapshot() {
        return snapshot;
    }

    Segments segments() {
        return segments;
    }

    Screen screen() {
        return screen;
    }

    PartRules rules() {
        return new PartRules(rules.threshold());
    }

    OutcomeRules outcomeRules() {
        return new OutcomeRules(rules, segments.binsOfAnOutcome());
    }

    Certificates certificates() {
        return certificates;
    }

    Workspace workspace() {
        return workspace;
    }

    Divisions divisions() {
        return divisions;
    }

    ColumnRule columns() {
        return columns;
    }

    Findings findingsOn(Table table) {
        return checks.findingsOn(table, workspace);
    }

    PartCounts countsOf(Table table) {
        return counts.computeIfAbsent(table, _ -> new PartCounts(findingsOn(table), segments, passes));
    }

    Passes passes() {
        return passes;
    }

    boolean has(Rarity rarity) {
        return switch (rarity) {
            case Rarity.SparseFactor factor ->
                factor.column().tableIn(snapshot) != null
                        && (factor.isFoundIn(snapshot)
                                || commonAmong(2, factor.column()).size() == 2);
            case RareValue value -> {
                Table table = snapshot.tables().get(value.dataset());
                yield table != null && value.isFoundAmong(valuesOf(table, value.column()));
            }
        };
    }

    /** The values that enough rows have, if the column has no more than so many in all. */
    List<Double> commonAmong(int most, StoredColumn column) {
        Map<Double, Long> rows = valuesOf(column.tableIn(snapshot), column.index());
        List<Double> known =
                rows.keySet().stream().filter(value -> !value.isNaN()).sorted().toList();
        return known.stream()
                .filter(value -> known.size() <= most && rows.get(value) >= rules.threshold())
                .toList();
    }

    private Map<Double, Long> valuesOf(Table table, int column) {
        return findingsOn(table).read(VALUES.about(column, 0), () -> RareValue.valuesOf(table, column, workspace));
    }

    GroupedVariable subjectOf(RowExpr variable, Optional<Codes> codes, Division division, CountedClasses classes) {
        Cohort all = Cohort.allOf(division.table().holding().dataset());
        List<Double> cuts = codes.isEmpty() ? segments.cutsOf(variable) : List.of();
        return new GroupedVariable(division, all, rules, true, classes, variable, codes, cuts, List.of());
    }

    /** At a site that admits any script, where only a cohort's own rows matter. */
    GroupedVariable subjectOf(RowExpr variable, Optional<Codes> codes, Cohort cohort, CountedClasses classes) {
        Division whole = Division.wholeOf(snapshot, snapshot.tables().get(cohort.base()));
        return new GroupedVariable(whole, cohort, rules, false, classes, variable, codes, List.of(), List.of());
    }
}
