package org.larkspur.site.moments;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.rows.ColumnCurve;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.scan.CurveShape;

/**
 * The {@link ColumnCurve}s of a shared table, side by side. A function that a job applies to many of a dataset's columns is applied
 * to them all, so that jobs which choose other columns have the same family.
 */
record CurveFamily(RowExpr curves, RowExpr gaps) {
    /** A narrower table costs little more to multiply than to read. */
    private static final int FEWEST_COLUMNS = 48;

    private static final int MOST_COLUMNS = 900;

    /** A function of fewer of a dataset's columns is not extended, since the table would then cost over nine times the job's own. */
    private static final int MANY_IS_ONE_IN = 3;

    /**
     * A job's columns in their family.
     *
     * @param places for each of them, its curve's column there
     */
    record Choice(CurveFamily family, List<PreparedColumn> columns, int[] places) {}

    /** A curve as a column of the same function of a whole dataset. Any other is its own function. */
    private record Member(CurveFamily function, int col) {}

    int cols() {
        return curves.cols();
    }

    /** Empty unless the design only clamps and fills its curves, which all differ. */
    static Optional<Choice> of(Design design) {
        if (design.cols() < FEWEST_COLUMNS
                || design.curves().size() < design.cols()
                || design.columns().stream().anyMatch(column -> !isPlain(column))) {
            return Optional.empty();
        }
        List<Member> members = membersOf(design.curves());
        Set<CurveFamily> functions =
                new TreeSet<>(Comparator.comparing((CurveFamily function) -> function.curves.lineage())
                        .thenComparing(function -> function.gaps.lineage()));
        members.forEach(member -> functions.add(member.function));
        Map<CurveFamily, Integer> starts = new HashMap<>();
        int cols = 0;
        for (CurveFamily function : functions) {
            starts.put(function, cols);
            cols += function.cols();
        }
        if (cols > MOST_COLUMNS) {
            return Optional.empty();
        }
        CurveFamily family = new CurveFamily(
                RowExpr.concat(functions.stream().map(CurveFamily::curves).toList()),
                RowExpr.concat(functions.stream().map(CurveFamily::gaps).toList()));
        int[] places = members.stream()
                .mapToInt(member -> starts.get(member.function) + member.col)
                .toArray();
        return Optional.of(new Choice(family, design.columns(), places));
    }

    private static boolean isPlain(PreparedColumn column) {
        return column.shift() == 0
                && column.scale() == 1
                && column.curve().column().variesByRow();
    }

    private static List<Member> membersOf(List<ColumnCurve> curves) {
        List<Optional<CurveShape.Placed>> shapes =
                curves.stream().map(CurveShape::of).toList();
        Map<CurveShape, CurveFamily> extended = new HashMap<>();
        shapes.stream()
                .flatMap(Optional::stream)
                .collect(Collectors.groupingBy(CurveShape.Placed::shape, Collectors.counting()))
                .forEach((shape, uses) -> {
                    if (MANY_IS_ONE_IN * uses >= shape.source().cols()) {
                        extended.put(
                                shape, new CurveFamily(shape.curvesOf(shape.source()), shape.gapsOf(shape.source())));
                    }
                });
        return IntStream.range(0, curves.size())
                .mapToObj(k -> shapes.get(k)
                        .filter(placed -> extended.containsKey(placed.shape()))
                        .map(placed -> new Member(extended.get(placed.shape()), placed.column()))
                        .orElseGet(() -> new Member(
                                new CurveFamily(
                                        curves.get(k).column(), curves.get(k).gaps()),
                                0)))
                .toList();
    }
}
