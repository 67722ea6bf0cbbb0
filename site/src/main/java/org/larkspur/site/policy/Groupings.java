package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.Snapshot;

/**
 * All the ways to group some borrowers, in the order in which they keep their groups where two nearly coincide: declared segments,
 * flags, texts with the most levels first, counts and codes, and other numbers. A number loses only an edge by giving way, where a
 * flag would be lost whole.
 */
final class Groupings {
    private record Entry(StoredColumn column, Grouping grouping) {}

    private final Snapshot snapshot;
    private final Segments segments;
    private final List<Entry> inOrder = new ArrayList<>();

    Groupings(List<StoredColumn> columns, Snapshot snapshot, Segments segments) {
        this.snapshot = snapshot;
        this.segments = segments;
        for (StoredColumn column : columns) {
            inOrder.add(new Entry(column, of(column)));
            if (inOrder.getLast().grouping instanceof Grouping.Bins(var _, List<Double> cuts) && !cuts.isEmpty()) {
                List<Double> starts = cuts.stream()
                        .flatMap(cut -> Stream.of(cut, Math.nextUp(cut)))
                        .toList();
                inOrder.add(new Entry(
                        column, new Grouping.Cohorts(Parts.of(column, starts).asRecipe())));
            }
        }
        inOrder.sort(Comparator.comparingDouble(this::rankOf));
    }

    Grouping of(StoredColumn column) {
        RowExpr recipe = column.recipe();
        int levels = column.declarationIn(snapshot).levels().size();
        if (levels > 0) {
            return new Grouping.Levels(recipe, 1, levels + 1);
        }
        return column.hasLevelsIn(snapshot)
                ? new Grouping.Levels(recipe, 0, 2)
                : new Grouping.Bins(recipe, segments.cutsOf(recipe));
    }

    /** The last column that passes, of this one and those after it that have no declared segments. */
    Optional<StoredColumn> lastFrom(StoredColumn column, Predicate<StoredColumn> passes) {
        return inOrder.stream()
                .map(Entry::column)
                .filter(other -> !segments.isDeclared(other))
                .dropWhile(other -> !other.equals(column))
                .filter(passes)
                .reduce((_, later) -> later);
    }

    /** Those to which a test of a value that is made of these columns gives way. */
    List<Grouping> before(Set<StoredColumn> tested) {
        return entriesBefore(tested).map(Entry::grouping).toList();
    }

    /**
     * A curve or a ratio also gives way to its own columns. If one borrower has no income, the gaps of {@code debt / income} are those
     * of the debt and that borrower. If one has an income of 0, they are those of the inverse ratio and that borrower.
     */
    Stream<Grouping> ofOperands(Set<StoredColumn> operands) {
        Stream<Grouping> gapsOfAny = operands.stream()
                .sorted()
                .map(column -> column.recipe().map(UnaryOp.IS_NAN))
                .reduce((some, more) -> some.zip(BinaryOp.OR, more))
                .filter(_ -> operands.size() > 1)
                .stream()
                .map(Grouping.Cohorts::new);
        return Stream.concat(operands.stream().sorted().map(this::of), gapsOfAny);
    }

    /** A test of each value of the flags among those. */
    List<RowExpr> flagsBefore(Set<StoredColumn> tested) {
        return before(tested).stream()
                .flatMap(other ->
                        other instanceof Grouping.Levels levels && isFlag(levels) ? testsOf(levels) : Stream.empty())
                .toList();
    }

    /**
     * The tests that no union of a column's levels or codes may nearly repeat. A region may be all but one row of several branches,
     * though no one branch is near it.
     */
    List<RowExpr> coarserThan(StoredColumn column) {
        boolean hasUnions = of(column) instanceof Grouping.Levels levels ? !isFlag(levels) : isCode(column);
        return entriesBefore(Set.of(column))
                .filter(entry -> hasUnions && (rankOf(entry) <= 1 || !column.hasLevelsIn(snapshot)))
                .flatMap(entry -> switch (entry.grouping) {
                    case Grouping.Levels levels -> testsOf(levels);
                    case Grouping.Cohorts _ -> cutsOf(entry.column);
                    case Grouping.Bins _, Grouping.Bands _ -> Stream.empty();
                })
                .toList();
    }

    private Stream<Entry> entriesBefore(Set<StoredColumn> tested) {
        return inOrder.stream()
                .takeWhile(entry -> entry.grouping instanceof Grouping.Cohorts || !tested.equals(Set.of(entry.column)))
                .filter(entry -> !tested.contains(entry.column));
    }

    private static Stream<RowExpr> testsOf(Grouping.Levels levels) {
        return IntStream.range(levels.first(), levels.gaps())
                .mapToObj(code -> levels.recipe().zip(BinaryOp.EQUAL, RowExpr.constant(code)));
    }

    private Stream<RowExpr> cutsOf(StoredColumn column) {
        RowExpr value = column.recipe();
        return segments.cutsOf(value).stream()
                .flatMap(cut -> Stream.of(BinaryOp.GREATER_OR_EQUAL, BinaryOp.GREATER)
                        .map(comparison -> value.zip(comparison, RowExpr.constant(cut))));
    }

    private double rankOf(Entry entry) {
        return switch (entry.grouping) {
            case Grouping.Cohorts _ -> 0;
            case Grouping.Levels _ when segments.isDeclared(entry.column) -> 0;
            case Grouping.Levels levels -> isFlag(levels) ? 1 : 2 + 1.0 / levels.gaps();
            case Grouping.Bins _, Grouping.Bands _ -> isCode(entry.column) ? 3 : 4;
        };
    }

    private static boolean isFlag(Grouping.Levels levels) {
        return levels.gaps() - levels.first() <= 2;
    }

    /** By its range, since to be sure would take a pass over every such column. */
    private boolean isCode(StoredColumn column) {
        ColumnStatistics cells = column.tableIn(snapshot).statistics(column.index());
        return cells.min() % 1 == 0 && cells.max() % 1 == 0 && cells.max() - cells.min() < Overlap.MOST_VALUES;
    }
}
