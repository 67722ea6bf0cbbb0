package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.policy.Findings.Kind;
import org.larkspur.site.policy.Findings.Question;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.larkspur.site.survey.Grid;
import org.larkspur.site.survey.GroupSurvey;

/** Finds, for one check, which sets are thin in one table of one version. It reads only what no earlier check has found. */
final class PartCounts {
    private static final int MOST_PARTS = 1 << 16;

    /** A code or a count has no more different values than this, and all are whole numbers of up to two digits. */
    private static final int MOST_CODES = 12;

    private static final int LARGEST_CODE = 99;

    private static final int BYTES_OF_A_COLUMN = 96;

    private static final Kind<Census> CENSUS = Kind.small("census");
    private static final Kind<Optional<Thin>> THIN = Kind.small("thin");
    private static final Kind<Long> END = Kind.small("end");
    private static final Kind<BitSet> CODES = new Kind<>("codes", columns -> columns.size() / Byte.SIZE);
    private static final Kind<ColumnOrder> ORDER = new Kind<>("order", ColumnOrder::bytes);
    private static final Kind<Set<StoredColumn>> NEAR_COPIES =
            new Kind<>("near copies", columns -> (long) BYTES_OF_A_COLUMN * columns.size());

    record Census(int partsHeld, Optional<Thin> thin) {}

    private final Findings findings;
    private final Workspace workspace;
    private final Passes passes;
    private final Segments segments;
    private final Lineage declared;
    private final Map<Division, PairLookup> pairs = new HashMap<>();

    PartCounts(Findings findings, Segments segments, Passes passes) {
        this.passes = passes;
        this.findings = findings;
        this.workspace = findings.workspace();
        this.segments = segments;
        this.declared = segments.lineage();
    }

    /** Whether each part has no rows or so many, in all and since each earlier version. */
    Census census(Division division, int least) {
        if (division.withAllSegments().count() > MOST_PARTS) {
            return new Census(0, Optional.of(new Thin(0, 0, false)));
        }
        return findings.read(CENSUS.about(division.lineage(), least), () -> {
            PartTally all = new PartTally(SummedSet.ALL, division, new PartRules(least), 0);
            count(division, List.of(all), (int) division.parts().mostHeld(division.snapshot()));
            return new Census(all.partsWithRows().cardinality(), all.thin());
        });
    }

    /** @param lowestRow the lowest that must be counted of each set */
    Map<SummedSet, Thin> thinAmong(
            Set<SummedSet> sets,
            ToLongFunction<SummedSet> lowestRow,
            Division division,
            PartRules rules,
            int partsHeld) {
        Lineage context = division.lineage();
        Map<SummedSet, Thin> thin = new HashMap<>();
        Map<PartTally, Question<Optional<Thin>>> open = new LinkedHashMap<>();
        for (SummedSet set : sets) {
            Question<Optional<Thin>> question = THIN.about(set.nameWithin(context), rules.threshold());
            findings.known(question)
                    .ifPresentOrElse(
                            known -> known.ifPresent(place -> thin.put(set, place)),
                            () -> open.put(new PartTally(set, division, rules, lowestRow.applyAsLong(set)), question));
        }
        count(division, List.copyOf(open.keySet()), partsHeld);
        open.forEach((tally, question) -> {
            findings.keep(question, tally.thin());
            tally.thin().ifPresent(place -> thin.put(tally.set(), place));
        });
        return thin;
    }

    void count(Division division, List<? extends Division.Tally> tallies, int partsHeld) {
        division.count(tallies, partsHeld, workspace, pairsOf(division)::insteadOf);
    }

    private PairLookup pairsOf(Division division) {
        return pairs.computeIfAbsent(division.plain(), plain -> new PairLookup(findings, plain, segments, passes));
    }

    /** Without the batches that came after the cohort's last row. */
    Division endingWithCohort(Division division) {
        if (division.batches().isEmpty() || division.cohort().equals(SummedSet.ALL)) {
            return division;
        }
        return division.endingAt(findings.read(END.about(division.lineage(), 0), () -> division.findEnd(workspace)));
    }

    /** Of the table's borrowers. */
    ColumnOrder order(Table table, Snapshot snapshot) {
        Question<ColumnOrder> question = ORDER.about(declared, 0);
        return findings.known(question).orElseGet(() -> {
            List<StoredColumn> columns = segments.columnsBeside(table.holding().dataset());
            workspace.take((long) ColumnOrder.BYTES_OF_A_COLUMN * columns.size());
            ColumnOrder order = new ColumnOrder(columns, snapshot);
            findings.keep(question, order);
            return order;
        });
    }

    /** The columns of the table's borrowers that nearly repeat an earlier one. */
    Set<StoredColumn> nearCopies(Table table, Snapshot snapshot, PartRules rules) {
        return findings.read(
                NEAR_COPIES.about(declared, rules.threshold()),
                () -> new NearCopies(snapshot, rules, workspace)
                        .among(segments.columnsBeside(table.holding().dataset()))
                        .keySet());
    }

    boolean isAmount(StoredColumn column, Snapshot snapshot) {
        return !column.hasLevelsIn(snapshot)
                && !(mayBeCode(column, snapshot)
                        && findings.read(CODES.about(0, 0), () -> codesIn(column.tableIn(snapshot), snapshot))
                                .get(column.index()));
    }

    private static boolean mayBeCode(StoredColumn column, Snapshot snapshot) {
        ColumnStatistics cells = column.tableIn(snapshot).statistics(column.index());
        return !column.hasLevelsIn(snapshot)
                && (cells.nonFinite() == column.tableIn(snapshot).rows()
                        || (cells.size() <= LARGEST_CODE && cells.min() % 1 == 0 && cells.max() % 1 == 0));
    }

    /** One pass settles all the table's columns. */
    private BitSet codesIn(Table table, Snapshot snapshot) {
        List<StoredColumn> columns = StoredColumn.allOf(table.holding())
                .filter(column -> mayBeCode(column, snapshot))
                .toList();
        Grid grid = Grid.ofWholeNumbers(LARGEST_CODE);
        Cohort all = Cohort.allOf(table.holding().dataset());
        GroupSurvey survey = passes.take(
                all,
                new GroupSurvey.Plan(
                        all,
                        StoredColumn.sideBySide(columns),
                        new ArrayList<>(Collections.nCopies(columns.size(), grid)),
                        List.of(),
                        Division.wholeOf(snapshot, table).strata())::consumer);
        BitSet codes = new BitSet();
        for (int at = 0; at < columns.size(); at++) {
            Distribution rows =
                    Layer.Counts.of(survey.histogramOf(at), _ -> true).rows();
            int[] held = IntStream.range(0, grid.cells())
                    .filter(cell -> rows.in(cell, cell + 1) > 0)
                    .toArray();
            codes.set(
                    columns.get(at).index(),
                    held.length <= MOST_CODES
                            && IntStream.of(held).allMatch(cell -> cell == grid.gapsCell() || grid.isOneValue(cell)));
        }
        return codes;
    }
}
