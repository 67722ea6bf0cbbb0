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
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/**
 * Turns the objections to a step's sums into rulings, and remembers those that admit. Jobs share a table of moments, so a table is not
 * refused for some of its columns: they are withheld, and the rest is judged again.
 */
final class SumRulings {
    private static final Findings.Kind<Ruling.Admitted> ADMITTED = new Findings.Kind<>(
            "admitted", own -> (own.left().size() + own.right().size()) / Byte.SIZE);

    private final CheckedRows site;
    private final PartJudge judge;
    private final String job;

    /** @param job names the script with its arguments */
    SumRulings(CheckedRows site, PartJudge judge, String job) {
        this.site = site;
        this.judge = judge;
        // An approved script's sums are judged alike in every job.
        this.job = site.screen().conditions().isEmpty() ? "" : job;
    }

    List<Ruling> on(List<Fragment> sums) {
        List<Findings.Question<Ruling.Admitted>> questions =
                sums.stream().map(this::questionOf).toList();
        List<Ruling> rulings = new ArrayList<>();
        List<Integer> open = new ArrayList<>();
        for (int i = 0; i < sums.size(); i++) {
            Optional<Ruling.Admitted> known = findingsOn(sums.get(i)).known(questions.get(i));
            rulings.add(known.orElse(Ruling.WHOLE));
            if (known.isEmpty()) {
                open.add(i);
            }
        }
        while (!open.isEmpty()) {
            List<Fragment> asked = open.stream()
                    .map(i -> without((Ruling.Admitted) rulings.get(i), sums.get(i)))
                    .toList();
            Iterator<List<Objection>> found =
                    judge.objectionsTo(asked, PartJudge.Purpose.RELEASE).iterator();
            if (!site.certificates().missing().isEmpty()) {
                break;
            }
            open.removeIf(i -> {
                List<Objection> objections = found.next();
                Ruling.Admitted before = (Ruling.Admitted) rulings.get(i);
                if (objections.isEmpty()) {
                    findingsOn(sums.get(i)).keep(questions.get(i), before);
                    return true;
                }
                rulings.set(i, after(objections, before, sums.get(i)));
                return rulings.get(i) instanceof Ruling.Decided;
            });
        }
        return rulings;
    }

    private static Ruling after(List<Objection> objections, Ruling.Admitted before, Fragment sum) {
        if (sum instanceof Fragment.Moments table) {
            Set<StoredColumn> blamed = objections.stream()
                    .flatMap(objection -> objection.column().stream())
                    .collect(Collectors.toSet());
            Ruling.Admitted less = (Ruling.Admitted)
                    before.and(new Ruling.Admitted(reading(blamed, table.left()), reading(blamed, table.right())));
            if (!less.equals(before)
                    && less.left().cardinality() < table.left().cols()
                    && less.right().cardinality() < table.right().cols()) {
                return less;
            }
        }
        return Ruling.refusing(objections.getFirst().refusal());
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

    private Findings findingsOn(Fragment sum) {
        return site.findingsOn(site.snapshot().tables().get(sum.cohort().base()));
    }

    private Findings.Question<Ruling.Admitted> questionOf(Fragment sum) {
        Lineage name = Lineage.of("sum")
                .add(ScoreShape.of(sum))
                .add(site.segments().lineage())
                .add(site.snapshot().version().name())
                .add(job)
                .build();
        return ADMITTED.about(name, site.rules().threshold());
    }
}
