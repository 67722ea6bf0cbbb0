package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/**
 * Turns the objections to a step's sums into rulings. Jobs share a table of moments, so a table is not
 * refused for some of its columns: they are withheld, and the rest is judged again.
 */
final class SumRulings {
    private SumRulings() {}

    static List<Ruling> on(List<Fragment> sums, PartJudge judge, boolean mayWithhold) {
        List<Ruling> rulings = new ArrayList<>(Collections.nCopies(sums.size(), Ruling.Admitted.WHOLE));
        List<Integer> open = IntStream.range(0, sums.size()).boxed().collect(Collectors.toCollection(ArrayList::new));
        while (!open.isEmpty()) {
            List<Fragment> asked = open.stream()
                    .map(i -> without((Ruling.Admitted) rulings.get(i), sums.get(i)))
                    .toList();
            Iterator<List<Objection>> found = objectionsTo(asked, judge).iterator();
            open.removeIf(i -> {
                List<Objection> objections = found.next();
                if (!objections.isEmpty()) {
                    Ruling.Admitted before = (Ruling.Admitted) rulings.get(i);
                    Optional<Ruling> less = mayWithhold ? narrowed(before, objections, sums.get(i)) : Optional.empty();
                    rulings.set(
                            i, less.orElse(Ruling.refusing(objections.getFirst().refusal())));
                }
                return objections.isEmpty() || rulings.get(i) instanceof Ruling.Decided;
            });
        }
        return rulings;
    }

    private static List<List<Objection>> objectionsTo(List<Fragment> sums, PartJudge judge) {
        try {
            return judge.objectionsTo(sums, PartJudge.Purpose.RELEASE);
        } catch (Denial denial) {
            return Collections.nCopies(sums.size(), List.of(Objection.of(denial.refusal)));
        }
    }

    private static Optional<Ruling> narrowed(Ruling.Admitted before, List<Objection> objections, Fragment sum) {
        if (sum instanceof Fragment.Moments table) {
            Set<StoredColumn> blamed = objections.stream()
                    .flatMap(objection -> objection.column().stream())
                    .collect(Collectors.toSet());
            Ruling.Admitted less = (Ruling.Admitted)
                    before.and(new Ruling.Admitted(reading(blamed, table.left()), reading(blamed, table.right())));
            if (!less.equals(before)
                    && less.left().cardinality() < table.left().cols()
                    && less.right().cardinality() < table.right().cols()) {
                return Optional.of(less);
            }
        }
        return Optional.empty();
    }

    private static BitSet reading(Set<StoredColumn> columns, RowExpr side) {
        return IntStream.range(0, side.cols())
                .filter(col -> !Collections.disjoint(RecipeColumn.of(side, col).storedBeneath(), columns))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private static Fragment without(Ruling.Admitted withheld, Fragment sum) {
        return sum instanceof Fragment.Moments(Cohort cohort, RowExpr left, RowExpr right, RowExpr weight)
                ? new Fragment.Moments(cohort, without(withheld.left(), left), without(withheld.right(), right), weight)
                : sum;
    }

    private static RowExpr without(BitSet withheld, RowExpr side) {
        return withheld.isEmpty()
                ? side
                : side.select(IntStream.range(0, side.cols())
                        .filter(col -> !withheld.get(col))
                        .toArray());
    }
}
