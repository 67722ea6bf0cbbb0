package org.larkspur.accuracy.ranges;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck.Step;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.ranges.CellNames;
import org.larkspur.kernels.ranges.RangedMatrix;

/**
 * Remembers of which recipes the extremes were taken. A row in which such a recipe gives the very bits of its extreme is where
 * that came from, so the two get one name. That unlike rows tie there to the last bit is left to the amplified runs.
 */
final class KnownExtremes {
    static final int MOST_COLUMNS = 1 << 10;

    private static final int MOST_RECIPES = 1 << 12;
    private static final int DEPTH = 4;

    private final Function<RowExpr, Step> broadcasts;

    /** The newest first, for each column of a recipe. */
    private final Map<Lineage, Map<Integer, List<Named>>> extremes = new HashMap<>();

    private record Named(double value, double name) {}

    /** A column from which an extreme may have been copied, with its sign or with the other. */
    private record Source(RowExpr node, int col, int sign) {}

    KnownExtremes(Function<RowExpr, Step> broadcasts) {
        this.broadcasts = broadcasts;
    }

    /** The aggregate's ranges, with names if it is an extreme. */
    RangedMatrix named(Fragment aggregate, RangedMatrix ranges) {
        if (!(aggregate instanceof Fragment.Extremes) || ranges.isExact() || ranges.size() > MOST_COLUMNS) {
            return ranges;
        }
        if (extremes.size() > MOST_RECIPES) {
            extremes.clear();
        }
        RowExpr input = aggregate.operands().getFirst();
        double[] names = new double[ranges.size()];
        for (int col = 0; col < names.length; col++) {
            double value = ranges.value().values()[col];
            List<Source> sources = new ArrayList<>();
            addSources(new Source(input, col, 1), DEPTH, sources);
            sources.add(new Source(input.column(col), 0, 1));
            names[col] = sources.stream()
                    .mapToDouble(source -> source.sign * nameOf(source, source.sign * value))
                    .filter(name -> name != CellNames.NONE)
                    .findFirst()
                    .orElse(CellNames.of(aggregate.lineage().a(), col));
            for (Source source : sources) {
                remember(source, new Named(source.sign * value, source.sign * names[col]));
            }
        }
        return ranges.withNames(names);
    }

    /** Whether the column's extreme is an exact value that its recipe picks, as the bound of a clamp is. */
    boolean isBound(RowExpr input, int col, double value) {
        List<Source> sources = new ArrayList<>();
        addSources(new Source(input, col, 1), DEPTH, sources);
        return sources.stream()
                .anyMatch(source -> source.node.op() instanceof RowOp.Constant(Matrix row)
                        && row.get(0, source.col) == source.sign * value
                        && !broadcasts.apply(source.node).isRanged());
    }

    private static void addSources(Source source, int depth, List<Source> sources) {
        if (sources.size() == MOST_COLUMNS) {
            return;
        }
        sources.add(source);
        RowExpr node = source.node;
        Function<RowExpr, Source> beside = input -> new Source(input, input.cols() == 1 ? 0 : source.col, source.sign);
        List<Source> next = switch (node.op()) {
            case RowOp.Unary(UnaryOp function)
            when function == UnaryOp.ABS ->
                List.of(beside.apply(node.input(0)), new Source(node.input(0), source.col, -source.sign));
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.MIN || function == BinaryOp.MAX || isMasked(node) ->
                node.inputs().stream().map(beside).toList();
            case RowOp.Choose _ -> node.inputs().stream().skip(1).map(beside).toList();
            case RowOp.Fold(RowFold function)
            when function == RowFold.MIN || function == RowFold.MAX ->
                IntStream.range(0, node.input(0).cols())
                        .mapToObj(col -> new Source(node.input(0), col, source.sign))
                        .toList();
            case RowOp.Select(int[] columns) -> List.of(new Source(node.input(0), columns[source.col], source.sign));
            case RowOp.Concat _ -> List.of(new Source(node.column(source.col), 0, source.sign));
            default -> List.of();
        };
        if (depth > 0) {
            next.forEach(input -> addSources(input, depth - 1, sources));
        }
    }

    private static boolean isMasked(RowExpr node) {
        return node.op().equals(new RowOp.Binary(BinaryOp.MULTIPLY))
                && node.inputs().stream()
                        .anyMatch(input -> input.op() instanceof RowOp.Binary(BinaryOp test) && test.isLogical());
    }

    /** That of a broadcast value or an earlier extreme with these bits, if there is one. */
    private double nameOf(Source source, double value) {
        if (source.node.op() instanceof RowOp.Constant(Matrix row)) {
            Step step = broadcasts.apply(source.node);
            return step.isRanged()
                            && row.get(0, source.col) == value
                            && step.ends().get(0, source.col) < step.ends().get(1, source.col)
                    ? step.names().get(0, source.col)
                    : CellNames.NONE;
        }
        return extremes.getOrDefault(source.node.lineage(), Map.of()).getOrDefault(source.col, List.of()).stream()
                .filter(known -> known.value == value)
                .mapToDouble(Named::name)
                .findFirst()
                .orElse(CellNames.NONE);
    }

    private void remember(Source source, Named extreme) {
        if (source.node.inputs().isEmpty()) {
            return;
        }
        List<Named> known = extremes.computeIfAbsent(source.node.lineage(), _ -> new HashMap<>())
                .computeIfAbsent(source.col, _ -> new ArrayList<>());
        known.remove(extreme);
        known.addFirst(extreme);
        if (known.size() > Step.MOST_EXTREMES) {
            known.removeLast();
        }
    }

    /** As {@link Step#extremes} has them. */
    Matrix of(RowExpr node) {
        Map<Integer, List<Named>> columns = extremes.get(node.lineage());
        if (columns == null) {
            return Step.EXACT;
        }
        int rows = 2 * columns.values().stream().mapToInt(List::size).max().orElseThrow();
        double[] cells = new double[rows * node.cols()];
        columns.forEach((col, known) -> {
            for (int i = 0; i < known.size(); i++) {
                cells[2 * i * node.cols() + col] = known.get(i).value;
                cells[(2 * i + 1) * node.cols() + col] = known.get(i).name;
            }
        });
        return new Matrix(rows, node.cols(), cells);
    }
}
