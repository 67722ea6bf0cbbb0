package org.larkspur.site.policy;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PartRules;

/**
 * Rows that a sum tells apart from the others. Each recipe has one column.
 *
 * @param nonZero these are other than zero in each of its rows
 * @param zero and these are zero
 * @param summed a column that is summed over the set, and so must not have one value in all but a few of its rows
 * @param earlier nor may it equal one of these in all but a few
 */
record SummedSet(
        Set<RowExpr> nonZero,
        Set<RowExpr> zero,
        Optional<RowExpr> summed,
        PartRules.Term term,
        ColumnOrder.Earlier earlier) {
    static final SummedSet ALL = where(Set.of());

    static SummedSet where(Set<RowExpr> nonZero) {
        return new SummedSet(nonZero, Set.of(), Optional.empty(), PartRules.Term.ONE, ColumnOrder.Earlier.NONE);
    }

    static SummedSet outside(Set<RowExpr> zero) {
        return new SummedSet(Set.of(), zero, Optional.empty(), PartRules.Term.ONE, ColumnOrder.Earlier.NONE);
    }

    /** The rows that meet all of these conditions but that one. */
    static SummedSet lacking(RowExpr one, Set<RowExpr> conditions) {
        Set<RowExpr> rest = new HashSet<>(conditions);
        rest.remove(one);
        return new SummedSet(rest, Set.of(one), Optional.empty(), PartRules.Term.ONE, ColumnOrder.Earlier.NONE);
    }

    SummedSet summing(RowExpr column, PartRules.Term kind, ColumnOrder.Earlier unlike) {
        return new SummedSet(nonZero, zero, Optional.of(column), kind, unlike);
    }

    /** This set, and each that it becomes without some of these tests. */
    Stream<SummedSet> withoutAnyOf(Predicate<RowExpr> tests) {
        Stream<SummedSet> wider = Stream.concat(nonZero.stream(), zero.stream())
                .filter(tests)
                .map(test -> new SummedSet(without(nonZero, test), without(zero, test), summed, term, earlier));
        return Stream.concat(Stream.of(this), wider.flatMap(set -> set.withoutAnyOf(tests)))
                .distinct();
    }

    private static Set<RowExpr> without(Set<RowExpr> tests, RowExpr one) {
        return tests.stream().filter(test -> !test.equals(one)).collect(Collectors.toSet());
    }

    Stream<RowExpr> recipes() {
        return Stream.of(nonZero.stream(), zero.stream(), summed.stream()).flatMap(some -> some);
    }

    /** A name that keeps none of the recipes alive. */
    Lineage nameWithin(Lineage context) {
        Lineage.Builder name = Lineage.of("row set")
                .add(context)
                .add(nonZero.size())
                .add(zero.size())
                .add(term.name());
        Stream.of(nonZero.stream(), zero.stream(), summed.stream())
                .forEach(some -> some.map(RowExpr::lineage).sorted().forEach(name::add));
        return name.add(earlier.name()).build();
    }
}
