package org.larkspur.site.policy;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PartRules;

/**
 * Finds the tests that divide some part as another column's groups do, but for a few rows. If all but one of the borrowers in
 * arrears are late, the incomes by arrears less those by days late are that borrower's.
 */
final class Coincidences {
    private final Division division;
    private final Groupings groupings;
    private final int threshold;
    private final int partsHeld;

    Coincidences(Division division, Groupings groupings, int threshold, int partsHeld) {
        this.division = division;
        this.groupings = groupings;
        this.threshold = threshold;
        this.partsHeld = partsHeld;
    }

    /** Where each test nearly repeats a grouping to which it gives way. A test that divides no part is left out. */
    Map<RowExpr, Optional<PartTally.Thin>> ofTests(Collection<RowExpr> tests) {
        return compare(tests, test -> groupings.before(RecipeColumn.of(test, 0).storedBeneath()));
    }

    /** Where some union of a column's levels or codes does. */
    Optional<PartTally.Thin> ofUnions(StoredColumn column) {
        List<Grouping> own = List.of(groupings.of(column));
        return compare(groupings.coarserThan(column), _ -> own).values().stream()
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Map<RowExpr, Optional<PartTally.Thin>> compare(
            Collection<RowExpr> tests, Function<RowExpr, List<Grouping>> others) {
        Map<RowExpr, List<PartTally>> sides = new HashMap<>();
        tests.forEach(test -> sides.put(
                test,
                Stream.of(SummedSet.where(Set.of(test)), SummedSet.outside(Set.of(test)))
                        .map(side -> new PartTally(side, division, new PartRules(1), 0))
                        .toList()));
        division.count(sides.values().stream().flatMap(List::stream).toList(), partsHeld);
        Map<RowExpr, List<OverlapTally>> pairs = new HashMap<>();
        sides.forEach((test, own) -> {
            BitSet divided = own.getFirst().partsWithRows();
            divided.and(own.getLast().partsWithRows());
            if (!divided.isEmpty()) {
                pairs.put(
                        test,
                        others.apply(test).stream()
                                .map(other -> new OverlapTally(test, other, divided, threshold))
                                .toList());
            }
        });
        division.count(pairs.values().stream().flatMap(List::stream).toList(), partsHeld);
        Map<RowExpr, Optional<PartTally.Thin>> found = new HashMap<>();
        pairs.forEach((test, own) -> found.put(
                test, own.stream().flatMap(pair -> pair.near().stream()).findFirst()));
        return found;
    }
}
