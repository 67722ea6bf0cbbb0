package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.groups.ColumnGroups;
import org.larkspur.algebra.groups.GroupPiece;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * What a site has certified of one variable, for one version and one way of dividing it. It holds counts, and never leaves.
 *
 * @param groups the finest in which the asked classes may be counted, in order
 * @param fill the only one, should the gaps turn out few. NaN if there are none
 * @param summable as far as the variable's own distribution tells
 * @param countsOutcome whether a declared outcome may be counted in any union of the groups
 * @param stretches of a number, in order. They may be finer than the groups
 * @param pools of levels
 */
record CertifiedGroups(
        List<CertifiedGroup> groups,
        ColumnGroups.Gaps gaps,
        double fill,
        boolean summable,
        boolean countsOutcome,
        List<Stretch> stretches,
        List<Pool> pools) {

    /** Numbers with no row between them, which are all the same edge, and the layers that do not allow it. One is enough. */
    record Stretch(double from, double to, List<Thin> objections) {}

    /** Codes that a test must take all or none of, and the layer for whose sake. */
    record Pool(List<Integer> codes, Thin place) {}

    /** A value of the variable, and the group that it lies in. */
    record Point(double value, int group) {}

    /** The edges among these that lie inside a cell with rows, and so need a survey of their own. */
    List<Double> unknownAmong(List<Split> splits) {
        return splits.stream()
                .flatMap(split -> split instanceof Split.AtEdge(var _, double edge) ? Stream.of(edge) : Stream.empty())
                .filter(edge -> stretchOf(edge).isEmpty())
                .distinct()
                .sorted()
                .toList();
    }

    Optional<Thin> objectionTo(Split split) {
        return switch (split) {
            case Split.AtEdge(var _, double edge) ->
                stretchOf(edge).orElseThrow().objections.stream().findFirst();
            case Split.ByLevels(var _, var _, BitSet taken) ->
                pools.stream()
                        .filter(pool -> pool.codes.stream().anyMatch(taken::get)
                                && !pool.codes.stream().allMatch(taken::get))
                        .map(Pool::place)
                        .findFirst();
        };
    }

    /** The groups that pass a test, unless it divides one. It may compare the variable only with constants. */
    Optional<BitSet> takenBy(RowExpr test, RowExpr variable) {
        List<Point> points = pointsFor(List.of(test));
        Matrix passes = PlainEvaluator.values(
                        List.of(test),
                        step -> step.equals(variable) || ColumnReader.isRead(step),
                        step -> new Matrix(
                                points.size(),
                                step.cols(),
                                IntStream.range(0, points.size() * step.cols())
                                        .mapToDouble(cell -> points.get(cell / step.cols()).value)
                                        .toArray()),
                        points.size())
                .get(test);
        BitSet taken = new BitSet();
        BitSet left = new BitSet();
        IntStream.range(0, points.size())
                .forEach(at -> (passes.get(at, 0) == 0 ? left : taken).set(points.get(at).group));
        return Optional.of(taken).filter(_ -> !taken.intersects(left));
    }

    /** The ends of each piece, and the numbers at and around each of these recipes' constants within it. */
    List<Point> pointsFor(List<RowExpr> recipes) {
        double[] constants = constantsIn(recipes);
        List<Point> points = new ArrayList<>();
        for (int group = 0; group < groups.size(); group++) {
            int own = group;
            for (GroupPiece piece : groups.get(group).pieces()) {
                DoubleStream inside = DoubleStream.of(constants)
                        .flatMap(value -> DoubleStream.of(Math.nextDown(value), value, Math.nextUp(value)))
                        .filter(value -> value > piece.floor() && value <= piece.high());
                double lowest = piece.low() == Double.NEGATIVE_INFINITY ? piece.low() : Math.nextUp(piece.floor());
                DoubleStream.concat(DoubleStream.of(lowest, piece.high()), inside)
                        .distinct()
                        .forEach(value -> points.add(new Point(value, own)));
            }
        }
        return points;
    }

    private static double[] constantsIn(List<RowExpr> recipes) {
        return DoubleStream.concat(
                        DoubleStream.of(0, 1),
                        RowExpr.inputsFirst(recipes).stream()
                                .flatMapToDouble(step -> step.op() instanceof RowOp.Constant(Matrix row)
                                        ? DoubleStream.of(row.values())
                                        : DoubleStream.empty()))
                .distinct()
                .toArray();
    }

    int bytes() {
        return 64 * stretches.size()
                + groups.stream()
                        .mapToInt(group -> 112 + 56 * group.pieces().size())
                        .sum()
                + pools.stream().mapToInt(pool -> 96 + 24 * pool.codes.size()).sum();
    }

    private Optional<Stretch> stretchOf(double edge) {
        return stretches.stream()
                .filter(stretch -> stretch.from <= edge && edge <= stretch.to)
                .findFirst();
    }
}
