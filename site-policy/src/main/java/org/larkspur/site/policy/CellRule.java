package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.policy.SumFactors.Value;

/**
 * Every cell that a sum's {@link SumFactors} can form must have no rows in a part, or enough. No amount may have one value in all but a few of a
 * cell's rows. For {@code sum(fees * secured)} the cells are the secured loans with a fee, and the unsecured ones with a fee.
 */
final class CellRule {
    /**
     * An approved sum with more classes is counted with those of all the stored columns, so that a version's wide jobs share one pass,
     * unless those are {@link #WIDE_SHARE} times as many.
     */
    private static final int WIDE = 96;

    private static final int WIDE_SHARE = 6;

    /** The classes of several sums share a pass, up to so many. */
    static final int CLASSES_OF_A_PASS = 256;

    private static final Findings.Kind<CellCounts.Found> CELLS = new Findings.Kind<>("cells", CellCounts.Found::bytes);

    /** Of two classes, by their numbers among the factors. */
    record ThinCell(int one, int other, Set<StoredColumn> columns, Thin place) {}

    private final CheckedRows site;
    private final SumFactors factors;
    private final Value allRows;

    /** An approved script's own. Nobody can ask for the rows outside them, so they make no classes. */
    private final List<RowExpr> filters;

    private Value common = Value.NONE;

    /** @param others the filters that are no declared segments */
    private CellRule(Fragment sum, List<RowExpr> others, CheckedRows site, BiPredicate<RowExpr, Double> isFixedFill) {
        boolean isProcedure = site.screen().conditions().isPresent();
        this.site = site;
        this.factors = new SumFactors(
                Stream.concat(sum.operands().stream(), others.stream()).toList(), site, isFixedFill);
        this.allRows = factors.of(Stream.of(RowClass.ALL));
        this.filters = others.stream()
                .filter(filter -> !isProcedure && !valueOf(filter).isMixed())
                .sorted(Comparator.comparing(RowExpr::lineage))
                .toList();
        others.stream().filter(filter -> !filters.contains(filter)).forEach(this::weighBy);
    }

    static CellRule of(
            Fragment fragment, List<RowExpr> others, CheckedRows site, BiPredicate<RowExpr, Double> isFixedFill) {
        Fragment sum = fragment instanceof Fragment.KeptGramProduct product ? product.asCross() : fragment;
        CellRule rule = new CellRule(sum, others, site, isFixedFill);
        switch (sum) {
            case Fragment.Sums sums -> rule.multiply(sums.input(), RowExpr.ONE, RowExpr.ONE);
            case Fragment.Cross cross -> rule.multiply(cross.left(), cross.right(), RowExpr.ONE);
            case Fragment.Moments table -> rule.multiply(table.left(), table.right(), table.weight());
            case Fragment.Curvature bound -> rule.multiply(bound.design(), bound.design(), bound.weight());
            case Fragment.LogisticPath path -> {
                RowExpr all = RowExpr.concat(path.operands());
                rule.multiply(all, all, RowExpr.ONE);
            }
            case Fragment.Groups asked -> {
                RowExpr all = RowExpr.concat(asked.operands());
                rule.multiply(all, all, RowExpr.ONE);
            }
            // No difference of two extremes gives a sum, and no site is sent a whole fit.
            case Fragment.Extremes _, Fragment.LogitFit _, Fragment.KeptGramProduct _ -> {}
        }
        rule.factors.addOmittedBins();
        return rule;
    }

    private void weighBy(RowExpr weight) {
        common = factors.times(common, valueOf(weight));
    }

    private void multiply(RowExpr left, RowExpr right, RowExpr weight) {
        weighBy(weight);
        Value down = RecipeColumn.allOf(left)
                .map(column -> factors.times(common, factors.of(column)))
                .reduce(allRows, Value::plus);
        factors.meet(down, valueOf(right).plus(allRows));
    }

    private Value valueOf(RowExpr recipe) {
        return RecipeColumn.allOf(recipe).map(factors::of).reduce(Value.NONE, Value::plus);
    }

    List<RowExpr> filters() {
        return filters;
    }

    /** Those that are in a cell which the rule binds. */
    Set<RowClass> classes() {
        List<RowClass> all = factors.classes();
        Set<RowClass> judged = new HashSet<>();
        IntStream.range(0, all.size())
                .filter(one -> factors.partnersOf(one).stream()
                        .anyMatch(other -> CellCounts.isJudged(all.get(one), all.get(other), !filters.isEmpty())))
                .forEach(one -> judged.add(all.get(one)));
        if (judged.size() > WIDE && site.screen().conditions().isEmpty()) {
            SumFactors stored = new SumFactors(List.of(), site, (_, _) -> true);
            judged.stream()
                    .flatMap(own -> own.columns().stream().map(StoredColumn::dataset))
                    .findAny()
                    .ifPresent(dataset -> site.segments().columnsBeside(dataset).forEach(stored::ofStored));
            if (stored.classes().size() < WIDE_SHARE * judged.size()) {
                judged.addAll(stored.classes());
                judged.add(RowClass.ALL);
            }
        }
        return judged;
    }

    /** @param counted its {@link #classes}, and perhaps other sums' */
    List<ThinCell> thinIn(Division division, Set<RowClass> counted) {
        if (counted.isEmpty() || !site.certificates().missing().isEmpty()) {
            return List.of();
        }
        Division plain = division.plain();
        CellCounts.Found found = site.findingsOn(plain.table())
                .read(
                        CELLS.about(
                                List.of(plain.lineage(), site.segments().lineage(), filters, counted),
                                site.rules().threshold()),
                        () -> new CellCounts(counted, filters, plain, site).count());
        int[] own = found.classes().stream().mapToInt(factors::numberOf).toArray();
        List<ThinCell> thin = new ArrayList<>();
        found.thin().forEach((pair, place) -> {
            int one = own[pair.one()];
            int other = own[pair.other()];
            if (one >= 0 && other >= 0 && factors.partnersOf(one).get(other)) {
                Set<StoredColumn> read = RowClass.union(
                        factors.classes().get(one).columns(),
                        factors.classes().get(other).columns());
                thin.add(new ThinCell(Math.min(one, other), Math.max(one, other), read, place));
            }
        });
        thin.sort(Comparator.comparingInt(ThinCell::other).thenComparingInt(ThinCell::one));
        return thin;
    }

    /** Goes through the columns in order, and keeps each that forms none of these cells with itself, the label or one that was kept. */
    BitSet fitting(Fragment.Groups asked, List<ThinCell> thin) {
        BitSet kept = new BitSet();
        Value taken = valueOf(asked.counted()).plus(allRows);
        for (int column = 0; column < asked.columns().cols(); column++) {
            Value own = factors.times(common, factors.of(RecipeColumn.of(asked.columns(), column)));
            BitSet all = taken.plus(own).classes();
            if (thin.stream()
                    .noneMatch(cell -> (own.classes().get(cell.one) && all.get(cell.other))
                            || (own.classes().get(cell.other) && all.get(cell.one)))) {
                kept.set(column);
                taken = taken.plus(own);
            }
        }
        return kept;
    }
}
