package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.larkspur.algebra.rows.ColumnCurve;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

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

    /** A curve as a column of the same function of a whole dataset. One that reads several columns is its own function. */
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
        List<Member> extended = curves.stream().map(CurveFamily::extended).toList();
        Map<CurveFamily, Integer> uses = new HashMap<>();
        extended.forEach(member -> uses.merge(member.function, 1, Integer::sum));
        List<Member> members = new ArrayList<>();
        for (int k = 0; k < curves.size(); k++) {
            CurveFamily function = extended.get(k).function;
            members.add(
                    MANY_IS_ONE_IN * uses.get(function) >= function.cols() ? extended.get(k) : alone(curves.get(k)));
        }
        return members;
    }

    private static Member alone(ColumnCurve curve) {
        return new Member(new CurveFamily(curve.column(), curve.gaps()), 0);
    }

    private static Member extended(ColumnCurve curve) {
        Map<RowExpr, RowExpr> whole = new HashMap<>();
        Set<RowExpr> stored = new HashSet<>();
        for (RowExpr node : RowExpr.inputsFirst(List.of(curve.column(), curve.gaps()))) {
            if (node.op() instanceof RowOp.Source) {
                continue;
            } else if (node.cols() > 1) {
                return alone(curve);
            } else if (node.op() instanceof RowOp.Select && node.input(0).op() instanceof RowOp.Source) {
                stored.add(node);
                whole.put(node, node.input(0));
            } else if (stored.size() <= 1 && isCellwise(node) && whole.keySet().containsAll(node.inputs())) {
                whole.put(node, node.with(node.inputs().stream().map(whole::get).toList()));
            } else {
                return alone(curve);
            }
        }
        if (stored.size() != 1 || !whole.containsKey(curve.column()) || !whole.containsKey(curve.gaps())) {
            return alone(curve);
        }
        CurveFamily function = new CurveFamily(whole.get(curve.column()), whole.get(curve.gaps()));
        int col = ((RowOp.Select) stored.iterator().next().op()).columns()[0];
        return function.curves.cols() == function.gaps.cols() ? new Member(function, col) : alone(curve);
    }

    private static boolean isCellwise(RowExpr node) {
        return node.op() instanceof RowOp.Constant
                || node.op() instanceof RowOp.Unary
                || node.op() instanceof RowOp.Binary
                || node.op() instanceof RowOp.Choose;
    }
}
