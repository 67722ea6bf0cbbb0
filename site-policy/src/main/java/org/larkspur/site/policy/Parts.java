package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.store.Changes;
import org.larkspur.site.store.Snapshot;

/**
 * Numbers the combinations of some columns' segments and of some folds. A column's missing cells are its last segment.
 *
 * @param starts for each column, where each of its segments but the lowest begins, in order
 */
record Parts(SortedMap<StoredColumn, List<Double>> starts, List<RowExpr> folds) {
    static final Parts ONE = new Parts(new TreeMap<>(), List.of());

    static Parts of(StoredColumn column, Collection<Double> starts) {
        return new Parts(
                new TreeMap<>(Map.of(column, starts.stream().distinct().sorted().toList())), List.of());
    }

    static Parts ofFolds(RowExpr fold) {
        return new Parts(new TreeMap<>(), List.of(fold));
    }

    /** Every combination of one of these with one of those. */
    Parts and(Parts other) {
        SortedMap<StoredColumn, List<Double>> all = new TreeMap<>(starts);
        other.starts.forEach((column, own) -> all.merge(
                column,
                own,
                (some, more) -> Stream.concat(some.stream(), more.stream())
                        .distinct()
                        .sorted()
                        .toList()));
        return new Parts(
                all,
                Stream.concat(folds.stream(), other.folds.stream())
                        .distinct()
                        .sorted(Comparator.comparing(RowExpr::lineage))
                        .toList());
    }

    /** The same, with only those of their columns that these do not cut. */
    Parts andOthersOf(Parts other) {
        SortedMap<StoredColumn, List<Double>> all = new TreeMap<>(other.starts);
        all.putAll(starts);
        return new Parts(all, and(other).folds);
    }

    /** Without what cuts only other datasets. */
    Parts within(Set<DatasetName> datasets) {
        SortedMap<StoredColumn, List<Double>> own = new TreeMap<>(starts);
        own.keySet().removeIf(column -> !datasets.contains(column.dataset()));
        return new Parts(
                own,
                folds.stream()
                        .filter(fold -> datasets.containsAll(fold.datasets()))
                        .toList());
    }

    /** With that column's segments pooled, except at these cuts. */
    Parts cutOnlyAt(StoredColumn column, List<Double> cuts) {
        SortedMap<StoredColumn, List<Double>> own = new TreeMap<>(starts);
        own.computeIfPresent(
                column, (_, all) -> all.stream().filter(cuts::contains).toList());
        return new Parts(own, folds);
    }

    Parts withoutFolds() {
        return new Parts(starts, List.of());
    }

    List<RowExpr> recipes() {
        return Stream.concat(starts.keySet().stream().map(StoredColumn::recipe), folds.stream())
                .toList();
    }

    /** Each part's number is below this. */
    double count() {
        return countWith(_ -> true);
    }

    /** No more than so many of them have rows. */
    double mostHeld(Snapshot snapshot) {
        return countWith(column -> column.gapsIn(snapshot) > 0);
    }

    private double countWith(Predicate<StoredColumn> hasGaps) {
        return DoubleStream.concat(
                        starts.keySet().stream()
                                .mapToDouble(column -> starts.get(column).size() + (hasGaps.test(column) ? 2 : 1)),
                        folds.stream().mapToDouble(Parts::countOf))
                .reduce(1, (a, b) -> a * b);
    }

    /** Each row's part, given the values of the {@link #recipes}. */
    int[] of(Map<RowExpr, Matrix> values, int rows) {
        int[] parts = new int[rows];
        starts.forEach((column, own) -> {
            double[] cells = values.get(column.recipe()).values();
            double[] edges = own.stream().mapToDouble(start -> start).toArray();
            Arrays.setAll(parts, row -> parts[row] * (edges.length + 2) + segmentOf(cells[row], edges));
        });
        for (RowExpr fold : folds) {
            double[] drawn = values.get(fold).values();
            Arrays.setAll(parts, row -> parts[row] * countOf(fold) + (int) drawn[row] - 1);
        }
        return parts;
    }

    /** The same numbers, for a scan. */
    RowExpr asRecipe() {
        List<RowExpr> terms = new ArrayList<>();
        starts.forEach((column, own) -> {
            RowExpr gaps = column.recipe().map(UnaryOp.IS_NAN);
            RowExpr segment = own.stream()
                    .map(start -> column.recipe()
                            .zip(BinaryOp.LESS, RowExpr.constant(start))
                            .map(UnaryOp.NOT))
                    .reduce(gaps, (sum, reaches) -> sum.zip(BinaryOp.ADD, reaches));
            terms.add(segment.zip(BinaryOp.MULTIPLY, RowExpr.constant(strideOf(column))));
        });
        int stride = 1;
        for (RowExpr fold : folds.reversed()) {
            terms.add(fold.zip(BinaryOp.SUBTRACT, RowExpr.ONE).zip(BinaryOp.MULTIPLY, RowExpr.constant(stride)));
            stride *= countOf(fold);
        }
        return terms.stream().reduce(RowExpr.constant(0), (sum, term) -> sum.zip(BinaryOp.ADD, term));
    }

    /** The part that differs from this one at most in that column, where it has the first segment. */
    int inFirstSegment(int part, StoredColumn column) {
        return part - segmentOf(part, column) * strideOf(column);
    }

    /** For each column and each set of folds, a way to give one number to the parts that differ only in it. */
    List<IntUnaryOperator> merges() {
        List<IntUnaryOperator> merges = new ArrayList<>();
        starts.keySet().forEach(column -> merges.add(part -> inFirstSegment(part, column)));
        for (int at = 0; at < folds.size(); at++) {
            int stride = new Parts(starts, folds.subList(at + 1, folds.size())).foldCombinations();
            int count = countOf(folds.get(at));
            merges.add(part -> part - part / stride % count * stride);
        }
        return merges;
    }

    /** @param coarser has the same folds, and some of the columns */
    int containing(int part, Parts coarser) {
        return part % foldCombinations()
                + coarser.starts.keySet().stream()
                        .mapToInt(column -> segmentOf(part, column) * coarser.strideOf(column))
                        .sum();
    }

    /** Its values of the first column. */
    Changes.Span spanOf(int part) {
        return Changes.Span.of(segmentOf(part, starts.firstKey()), starts.get(starts.firstKey()));
    }

    private int segmentOf(int part, StoredColumn column) {
        return part / strideOf(column) % (starts.get(column).size() + 2);
    }

    private int strideOf(StoredColumn column) {
        return starts.tailMap(column).values().stream()
                .skip(1)
                .mapToInt(own -> own.size() + 2)
                .reduce(foldCombinations(), (a, b) -> a * b);
    }

    /** The parts of one combination of segments have so many numbers in a row. */
    int foldCombinations() {
        return folds.stream().mapToInt(Parts::countOf).reduce(1, (a, b) -> a * b);
    }

    /** For the site's owner, as in {@code fold 2 of 5, term is short, age from 30.0}. */
    String nameOf(int part, Snapshot snapshot) {
        List<String> names = new ArrayList<>();
        int rest = part;
        for (RowExpr fold : folds.reversed()) {
            names.addFirst("fold %d of %d".formatted(rest % countOf(fold) + 1, countOf(fold)));
            rest /= countOf(fold);
        }
        for (StoredColumn stored : starts.keySet()) {
            Column column = stored.declarationIn(snapshot);
            names.add(column.name() + " " + nameOf(segmentOf(part, stored), starts.get(stored), column));
        }
        return String.join(", ", names);
    }

    private static String nameOf(int segment, List<Double> starts, Column column) {
        if (segment > starts.size() || starts.isEmpty()) {
            return segment == 0 ? "is present" : "is missing";
        }
        return column.level(segment + 1)
                .map(level -> "is " + level)
                .orElseGet(() -> segment == 0 ? "under " + starts.getFirst() : "from " + starts.get(segment - 1));
    }

    Lineage lineage() {
        Lineage.Builder name = Lineage.of("parts").add(starts.toString());
        folds.forEach(fold -> name.add(fold.lineage()));
        return name.build();
    }

    private static int segmentOf(double cell, double[] starts) {
        return Double.isNaN(cell) ? starts.length + 1 : Math.abs(Arrays.binarySearch(starts, cell + 0.0) + 1);
    }

    private static int countOf(RowExpr fold) {
        return ((RowOp.RandomFold) fold.op()).count();
    }
}
