package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.survey.GroupSurvey;
import org.larkspur.site.survey.Histogram.Stratum;
import org.larkspur.site.survey.PairSurvey;
import org.larkspur.site.survey.RowTest;

/** Counts all the cells of some {@link RowClass}es in the shared scan, and finds those that are thin in some part or in its new rows. */
final class CellCounts {
    private static final long BYTES_OF_A_PASS = 24L << 20;

    /** Two classes, by their positions. */
    record Pair(int one, int other) {}

    /** @param thin the lower position comes first in each pair */
    record Found(List<RowClass> classes, Map<Pair, Thin> thin) {
        long bytes() {
            return 1024L * classes.size() + 72L * thin.size();
        }
    }

    /**
     * The numbers of a class's sets in the survey.
     *
     * @param ofSplit those of the rows up to each bound in its edge's tree, or else of the rows with each code of its levels
     */
    private record Sets(int rows, int nonZero, int half, Optional<Edge> edge, NavigableMap<Double, Integer> ofSplit) {}

    private final CheckedRows site;
    private final PartRules rules;
    private final Division division;
    private final List<RowExpr> filters;
    private final List<RowClass> classes;
    private final Map<Set<RowTest>, Integer> numbers = new LinkedHashMap<>(Map.of(Set.of(), 0));
    private final List<Sets> sets = new ArrayList<>();
    private final Map<Pair, Thin> thin = new HashMap<>();

    /** Cells in which the counts cannot rule out that the first class's amount has one value in all but a few rows. */
    private final Set<Pair> doubtful = new HashSet<>();

    /** @param filters only the rows that pass them are counted */
    CellCounts(Set<RowClass> classes, List<RowExpr> filters, Division division, CheckedRows site) {
        this.site = site;
        this.rules = site.rules();
        this.division = division;
        this.filters = filters;
        this.classes = classes.stream()
                .sorted(Comparator.comparing(own -> !own.isSecret()))
                .toList();
    }

    /** Whether the rule binds their cell. Counts of the rows that features share are exempt, or no one-hot model could be fitted. */
    static boolean isJudged(RowClass one, RowClass other, boolean isFiltered) {
        return (one.isSecret() || other.isSecret())
                && (!one.isValue() || other.hasSelectedAmount())
                && (!other.isValue() || one.hasSelectedAmount())
                && (isFiltered
                        || !(one.readsOneColumnWith(other)
                                || (one.nonZero().isEmpty() && other.nonZero().isEmpty())));
    }

    Found count() {
        classes.stream().filter(RowClass::isSecret).forEach(this::addSets);
        int leading = numbers.size();
        classes.stream().filter(own -> !own.isSecret()).forEach(this::addSets);
        List<List<RowTest>> counted =
                numbers.keySet().stream().map(List::copyOf).toList();

        // A wide table is counted in a few parts at a time, or even in a few batches, the newest first.
        GroupSurvey.Strata all = division.strata();
        long[] batches = all.batches();
        long strata = BYTES_OF_A_PASS / PairSurvey.bytesOf(counted.size(), leading);
        int parts = Math.clamp(strata / batches.length, 1, all.mostParts());
        int window = Math.clamp(strata, 1, batches.length);
        boolean hasAllParts = parts == all.mostParts();
        Cohort cohort = Cohort.allOf(division.table().holding().dataset()).and(filters);
        for (int first = 0; first < (hasAllParts ? 1 : division.parts().count()); first += parts) {
            Map<Integer, long[]> later = new HashMap<>();
            for (int to = batches.length; to > 0; to -= window) {
                GroupSurvey.Strata some = new GroupSurvey.Strata(
                        all.part(),
                        parts,
                        Arrays.copyOfRange(batches, Math.max(0, to - window), to),
                        List.of(),
                        to == batches.length ? all.end() : batches[to]);
                PairSurvey.Plan plan = new PairSurvey.Plan(cohort, counted, leading, some, hasAllParts ? -1 : first);
                try (var _ = site.workspace().hold(to == batches.length ? plan.bytes() : 2 * plan.bytes())) {
                    judgeEachStratum(site.passes().take(cohort, plan::consumer).findings(), plan, later);
                }
            }
        }
        readDoubtful();
        return new Found(classes, thin);
    }

    private void addSets(RowClass own) {
        NavigableMap<Double, Integer> ofSplit = new TreeMap<>();
        Optional<Edge> edge = Optional.empty();
        if (own.split().orElse(null) instanceof Split.AtEdge(RowExpr value, double at)) {
            edge = Optional.of(new Edge(at, site.segments().cutsOf(value)));
            Optional<ColumnStatistics> cells = StoredColumn.of(value)
                    .map(column -> column.tableIn(site.snapshot()).statistics(column.index()));
            double least = cells.map(ColumnStatistics::min).orElse(Double.NEGATIVE_INFINITY);
            double most = cells.map(ColumnStatistics::max).orElse(Double.POSITIVE_INFINITY);
            DoubleStream.concat(edge.get().bounds(), edge.get().declared())
                    .filter(bound -> bound >= least && bound < most)
                    .forEach(bound -> ofSplit.put(bound + 0.0, numberOf(Set.of(RowTest.upTo(value, bound + 0.0)))));
            ofSplit.put(most + 0.0, numberOf(Set.of(RowTest.known(value))));
        } else if (own.split().orElse(null) instanceof Split.ByLevels(RowExpr value, Codes codes, var _)) {
            for (int code = codes.first(); code <= codes.gaps(); code++) {
                RowTest level =
                        code == codes.gaps() ? RowTest.known(value).opposite() : RowTest.between(value, code, code);
                ofSplit.put((double) code, numberOf(Set.of(level)));
            }
        }
        sets.add(new Sets(
                numberOf(own.rows()), numberOf(own.nonZero()), numberOf(own.half(site.snapshot())), edge, ofSplit));
    }

    private int numberOf(Set<RowTest> set) {
        return numbers.computeIfAbsent(set, _ -> numbers.size());
    }

    /** The rows that are new since a version are those of its batch and of all later ones. */
    private void judgeEachStratum(Map<Stratum, long[]> counts, PairSurvey.Plan plan, Map<Integer, long[]> later) {
        counts.keySet().stream()
                .sorted(Comparator.comparingLong(Stratum::batch).reversed().thenComparingInt(Stratum::part))
                .forEach(stratum -> {
                    long[] own = counts.get(stratum);
                    Optional.ofNullable(later.put(stratum.part(), own))
                            .ifPresent(more -> Arrays.setAll(own, cell -> own[cell] + more[cell]));
                    // No comparison tells a count beyond the largest int from a larger one.
                    IntBinaryOperator shared =
                            (one, other) -> (int) Math.min(own[plan.cellOf(one, other)], Integer.MAX_VALUE);
                    judge(shared, new Thin(stratum.part(), stratum.batch(), stratum.batch() > 0));
                });
    }

    private void judge(IntBinaryOperator shared, Thin place) {
        for (int one = 0; one < classes.size() && classes.get(one).isSecret(); one++) {
            for (int other = one; other < classes.size(); other++) {
                if (!isJudged(classes.get(one), classes.get(other), !filters.isEmpty())) {
                    continue;
                }
                if (rules.isThin(shared.applyAsInt(sets.get(one).nonZero, sets.get(other).nonZero))
                        || isOffTheTree(one, other, shared)
                        || isOffTheTree(other, one, shared)
                        || movesAThinLevel(one, other, shared)
                        || movesAThinLevel(other, one, shared)) {
                    thin.put(new Pair(one, other), place);
                } else {
                    doubtAmount(one, other, shared);
                    doubtAmount(other, one, shared);
                }
            }
        }
    }

    /** Two edges that pass differ by none of the other class's rows or by enough, so two jobs' bins or clips cannot be subtracted. */
    private boolean isOffTheTree(int one, int other, IntBinaryOperator shared) {
        Sets own = sets.get(one);
        int with = sets.get(other).nonZero;
        if (own.edge.isEmpty() || with == 0) {
            return false;
        }
        Edge.Rows rows = bound -> Optional.ofNullable(own.ofSplit.floorEntry(bound + 0.0))
                .map(set -> shared.applyAsInt(set.getValue(), with))
                .orElse(0);
        return !own.edge.get().isAllowedBy(rows, rows, rules.threshold());
    }

    /** A level with a few of the other class's amounts stays with the first that has enough, or two jobs could give it other company. */
    private boolean movesAThinLevel(int one, int other, IntBinaryOperator shared) {
        if (!(classes.get(one).split().orElse(null) instanceof Split.ByLevels levels)
                || !classes.get(other).hasSelectedAmount()) {
            return false;
        }
        int with = sets.get(other).nonZero;
        Map<Double, Integer> byCode = sets.get(one).ofSplit;
        return byCode.keySet().stream()
                .filter(code -> shared.applyAsInt(byCode.get(code), with) >= rules.threshold())
                .limit(1)
                .anyMatch(first -> byCode.keySet().stream()
                        .filter(code -> levels.taken().get(code.intValue())
                                != levels.taken().get(first.intValue()))
                        .map(byCode::get)
                        // A level of a few rows has its company from the certified groups.
                        .anyMatch(set -> rules.isThin(shared.applyAsInt(set, with))
                                && !rules.isThin(shared.applyAsInt(set, 0))));
    }

    /** The rows that share a value all lie among the zeros, or in one half of the others. */
    private void doubtAmount(int one, int other, IntBinaryOperator shared) {
        Sets own = sets.get(one);
        int with = sets.get(other).nonZero;
        long rows = shared.applyAsInt(own.rows, with);
        long nonZero = shared.applyAsInt(own.nonZero, with);
        long half = shared.applyAsInt(own.half, with);
        long most = Math.max(half, nonZero - half);
        if (classes.get(one).amount().isPresent() && rows - most < rules.threshold() && 2 * most > rows) {
            doubtful.add(new Pair(one, other));
        }
    }

    private void readDoubtful() {
        Map<PartTally, Pair> tallies = new LinkedHashMap<>();
        for (Pair pair : doubtful) {
            Pair sorted = new Pair(Math.min(pair.one, pair.other), Math.max(pair.one, pair.other));
            RowClass cell = classes.get(pair.one).within(classes.get(pair.other));
            if (!thin.containsKey(sorted)) {
                Set<RowExpr> rows = cell.rows().stream().map(RowTest::recipe).collect(Collectors.toSet());
                boolean hasAmount = IntStream.of(pair.one, pair.other)
                        .anyMatch(own -> classes.get(own)
                                .amount()
                                .filter(site.columns()::isAmount)
                                .isPresent());
                SummedSet set = SummedSet.where(RowClass.union(rows, Set.copyOf(filters)))
                        .summing(
                                cell.amount().orElseThrow().recipe(),
                                hasAmount ? PartRules.Term.COLUMN : PartRules.Term.CODE,
                                ColumnOrder.Earlier.NONE);
                site.workspace().take(ThinSets.BYTES_OF_A_SET);
                tallies.put(new PartTally(set, division, rules, 0), sorted);
            }
        }
        site.countsOf(division.table())
                .count(division, List.copyOf(tallies.keySet()), site.divisions().partsHeldIn(division));
        tallies.forEach((tally, pair) -> tally.thin().ifPresent(place -> thin.put(pair, place)));
    }
}
