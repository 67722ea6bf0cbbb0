package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PartRules;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Finds which sets are thin in one table of one version, and remembers that. */
final class PartCounts {
    private static final int MOST_PARTS = 1 << 16;
    private static final int MOST_FINDINGS = 1 << 14;

    /** A code or a count has no more different values than this, and all are whole numbers of up to two digits. */
    private static final int MOST_CODES = 12;

    private static final int LARGEST_CODE = 99;

    /** Bounds the memory of the counts that are under way. */
    private static final Semaphore READERS =
            new Semaphore(Math.min(4, Runtime.getRuntime().availableProcessors()), true);

    record Census(int partsHeld, Optional<PartTally.Thin> thin) {}

    private record Question(Lineage subject, int threshold) {}

    private final Map<Question, Census> censuses = new ConcurrentHashMap<>();
    private final Map<Question, Optional<PartTally.Thin>> findings = new ConcurrentHashMap<>();
    private final Map<Question, Optional<PartTally.Thin>> unions = new ConcurrentHashMap<>();
    private final Map<Question, Set<StoredColumn>> nearCopies = new ConcurrentHashMap<>();
    private final Map<Question, Set<Set<StoredColumn>>> rarePairs = new ConcurrentHashMap<>();
    private final Map<Question, Long> ends = new ConcurrentHashMap<>();
    private final Map<Integer, Boolean> amounts = new ConcurrentHashMap<>();

    /** Whether each part has no rows or so many, in all and since each earlier version. */
    Census census(Division division, int least) {
        if (division.withAllSegments().count() > MOST_PARTS) {
            return new Census(0, Optional.of(new PartTally.Thin(0, 0, false)));
        }
        return withRoom(censuses).computeIfAbsent(new Question(division.lineage(), least), _ -> {
            PartTally all = new PartTally(SummedSet.ALL, division, new PartRules(least), 0);
            read(() -> division.count(List.of(all), (int) division.parts().mostHeld(division.snapshot())));
            return new Census(all.partsWithRows().cardinality(), all.thin());
        });
    }

    /** @param sets with the lowest row that must be counted of each */
    Map<SummedSet, PartTally.Thin> thinAmong(
            Map<SummedSet, Long> sets, Division division, PartRules rules, int partsHeld) {
        Lineage context = division.lineage();
        Map<SummedSet, PartTally.Thin> thin = new HashMap<>();
        Map<Question, PartTally> open = new LinkedHashMap<>();
        sets.forEach((set, lowestRow) -> {
            Question question = new Question(set.nameWithin(context), rules.threshold());
            Optional.ofNullable(findings.get(question))
                    .ifPresentOrElse(
                            known -> known.ifPresent(place -> thin.put(set, place)),
                            () -> open.put(question, new PartTally(set, division, rules, lowestRow)));
        });
        if (!open.isEmpty()) {
            read(() -> division.count(List.copyOf(open.values()), partsHeld));
        }
        open.forEach((question, tally) -> {
            withRoom(findings).put(question, tally.thin());
            tally.thin().ifPresent(place -> thin.put(tally.set(), place));
        });
        return thin;
    }

    /** Those of the splits that some part does not allow. */
    Map<Split, PartTally.Thin> refusedAmong(Set<Split> splits, Division division, int threshold, int partsHeld) {
        Lineage context = division.ofAllParts().lineage();
        Function<Split, Question> questionOf = split -> new Question(
                Lineage.of("split").add(context).add(split.lineage()).build(), threshold);
        Map<Split, PartTally.Thin> refused = new HashMap<>();
        Map<RowExpr, List<Split>> open = new HashMap<>();
        for (Split split : splits) {
            Optional.ofNullable(findings.get(questionOf.apply(split)))
                    .ifPresentOrElse(
                            known -> known.ifPresent(place -> refused.put(split, place)),
                            () -> open.computeIfAbsent(split.variable(), _ -> new ArrayList<>())
                                    .add(split));
        }
        open.values()
                .forEach(own -> read(() -> {
                    SplitTally tally = new SplitTally(own, division, threshold, partsHeld);
                    for (Split split : own) {
                        Optional<PartTally.Thin> found = tally.objectionTo(split);
                        withRoom(findings).put(questionOf.apply(split), found);
                        found.ifPresent(place -> refused.put(split, place));
                    }
                }));
        return refused;
    }

    /** Those of the tests that nearly coincide with another column's groups in some part. */
    Map<RowExpr, PartTally.Thin> coincidingAmong(
            Set<RowExpr> tests, Division division, Segments segments, int threshold, Supplier<Coincidences> search) {
        Function<RowExpr, Question> ofUnionsOf = questionsOf("unions", division, segments, threshold);
        return remembered(tests, questionsOf("test", division, segments, threshold), open -> {
            Coincidences coincidences = search.get();
            Function<StoredColumn, Optional<PartTally.Thin>> ofUnions = column -> withRoom(unions)
                    .computeIfAbsent(ofUnionsOf.apply(column.recipe()), _ -> coincidences.ofUnions(column));
            Map<RowExpr, Optional<PartTally.Thin>> near = coincidences.ofTests(open);
            near.replaceAll((test, found) ->
                    found.or(() -> Optional.of(RecipeColumn.of(test, 0).storedBeneath())
                            .filter(tested -> tested.size() == 1)
                            .flatMap(tested -> ofUnions.apply(tested.iterator().next()))));
            return near;
        });
    }

    /** Those of the tests of curves and ratios that nearly coincide with their own columns' groups. */
    Map<RowExpr, PartTally.Thin> nearTheirOperands(
            Set<RowExpr> tests, Division division, Segments segments, int threshold, Supplier<Coincidences> search) {
        return remembered(
                tests,
                questionsOf("curve", division, segments, threshold),
                open -> search.get().ofCurves(open));
    }

    private static Function<RowExpr, Question> questionsOf(
            String kind, Division division, Segments segments, int threshold) {
        Lineage context =
                Lineage.of(kind).add(division.lineage()).add(segments.lineage()).build();
        return recipe -> new Question(
                Lineage.of("coincidence").add(context).add(recipe.lineage()).build(), threshold);
    }

    private Map<RowExpr, PartTally.Thin> remembered(
            Set<RowExpr> tests,
            Function<RowExpr, Question> questionOf,
            Function<List<RowExpr>, Map<RowExpr, Optional<PartTally.Thin>>> search) {
        Map<RowExpr, PartTally.Thin> near = new HashMap<>();
        List<RowExpr> open = new ArrayList<>();
        for (RowExpr test : tests) {
            Optional.ofNullable(findings.get(questionOf.apply(test)))
                    .ifPresentOrElse(known -> known.ifPresent(place -> near.put(test, place)), () -> open.add(test));
        }
        if (!open.isEmpty()) {
            read(() -> search.apply(open).forEach((test, found) -> found.ifPresent(place -> near.put(test, place))));
            open.forEach(test -> withRoom(findings).put(questionOf.apply(test), Optional.ofNullable(near.get(test))));
        }
        return near;
    }

    /** Without the batches that came after the cohort's last row. */
    Division endingWithCohort(Division division) {
        if (division.batches().isEmpty() || division.cohort().equals(SummedSet.ALL)) {
            return division;
        }
        return division.endingAt(
                withRoom(ends).computeIfAbsent(new Question(division.lineage(), 0), _ -> division.findEnd()));
    }

    /** The columns of the table's borrowers that nearly repeat an earlier one. */
    Set<StoredColumn> nearCopies(Table table, Snapshot snapshot, Segments segments, PartRules rules) {
        return withRoom(nearCopies)
                .computeIfAbsent(
                        new Question(segments.lineage(), rules.threshold()),
                        _ -> new NearCopies(snapshot, rules)
                                .among(segments.columnsBeside(table.holding().dataset()))
                                .keySet());
    }

    Set<Set<StoredColumn>> rarePairs(Segments segments, PartRules rules, Supplier<Set<Set<StoredColumn>>> search) {
        return withRoom(rarePairs)
                .computeIfAbsent(new Question(segments.lineage(), rules.threshold()), _ -> search.get());
    }

    boolean isAmount(Table table, int column) {
        return amounts.computeIfAbsent(column, _ -> {
            Set<Double> values = new HashSet<>();
            if (!Segments.hasLevels(table.holding().schema().columns().get(column))
                    && !table.statistics(column).isFlag(table.rows())) {
                ColumnReader.readWhile(table, List.of(column), cells -> {
                    DoubleStream.of(cells.get(column)).forEach(values::add);
                    return areCodes(values);
                });
            }
            return !areCodes(values);
        });
    }

    private static boolean areCodes(Set<Double> values) {
        return values.size() <= MOST_CODES
                && values.stream()
                        .allMatch(value -> value.isNaN() || (value % 1 == 0 && Math.abs(value) <= LARGEST_CODE));
    }

    private static void read(Runnable count) {
        READERS.acquireUninterruptibly();
        try {
            count.run();
        } finally {
            READERS.release();
        }
    }

    private static <T> Map<Question, T> withRoom(Map<Question, T> known) {
        if (known.size() > MOST_FINDINGS) {
            known.clear();
        }
        return known;
    }
}
