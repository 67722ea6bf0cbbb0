package org.larkspur.planner.physical;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Splits an aggregate over {@code cbind(X, Z)} into one fragment for each group of sites, where every cell needs the
 * columns of one group only.
 */
public final class SeparateSites {
    /** The owner of a column that reads no dataset. */
    private static final Object ANYONE = new Object();
    /** The owner of a column that mixes two groups. */
    private static final Object NO_ONE = new Object();

    private final SiteGroups groups;
    private final RowMemo<Object[]> owners = new RowMemo<>(this::ownersOf, owner -> owner.length);

    public SeparateSites(SiteGroups groups) {
        this.groups = groups;
    }

    /**
     * A fragment, and the rows and columns of the whole aggregate to which its cells are added.
     *
     * @param mirrored whether those above the diagonal stand in for those below
     */
    public record Piece(Fragment fragment, int[] rows, int[] cols, boolean mirrored) {
        static Piece whole(Fragment fragment) {
            return new Piece(fragment, null, null, false);
        }

        public boolean isWhole() {
            return rows == null;
        }
    }

    /** The pieces, or nothing if some cell needs two groups' values in one row. */
    public Optional<List<Piece>> apply(Fragment fragment) {
        Optional<Fragment> local = groups.localize(fragment);
        if (local.isPresent()) {
            return Optional.of(List.of(Piece.whole(local.get())));
        }
        boolean totalled =
                fragment instanceof Fragment.Sums sums && sums.input().op().equals(new RowOp.Fold(RowFold.SUM));
        List<RowExpr> operands = totalled ? fragment.operands().getFirst().inputs() : fragment.operands();
        Object filtered = fragment.cohort().filters().stream()
                .map(filter -> owners.of(filter)[0])
                .reduce(ANYONE, SeparateSites::meet);
        List<Piece> pieces = new ArrayList<>();
        for (Columns left : columnsByOwner(operands.size() == 2 ? operands.getFirst() : RowExpr.ONE)) {
            for (Columns right : columnsByOwner(operands.getLast())) {
                Object owner = meet(filtered, meet(left.owner, right.owner));
                if (owner == NO_ONE) {
                    return Optional.empty();
                }
                RowExpr last = totalled ? right.expr.fold(RowFold.SUM) : right.expr;
                List<RowExpr> parts = operands.size() == 2 ? List.of(left.expr, last) : List.of(last);
                Cohort cohort = new Cohort(
                        fragment.cohort().base(),
                        fragment.cohort().filters().stream()
                                .map(filter -> project(filter, owner))
                                .toList());
                Fragment piece = groups.localize(fragment.with(cohort, parts)).orElseThrow();
                pieces.add(new Piece(piece, left.positions, totalled ? new int[] {0} : right.positions, false));
            }
        }
        return Optional.of(pieces);
    }

    /**
     * Of an aggregate over several groups: a sum of each largest value in its recipe that one group computes alone. Those are
     * what the groups put into a masked product, or into a piece.
     */
    public List<Fragment> sumsOfParts(Fragment fragment) {
        if (groups.localize(fragment).isPresent()) {
            return List.of();
        }
        List<RowExpr> filters = fragment.cohort().filters();
        Deque<RowExpr> open = new ArrayDeque<>(fragment.operands());
        filters.forEach(filter -> open.add(filter.zip(BinaryOp.NOT_EQUAL, RowExpr.constant(0))));
        Set<RowExpr> seen = new HashSet<>();
        List<Fragment> sums = new ArrayList<>();
        while (!open.isEmpty()) {
            RowExpr value = open.remove();
            if (!seen.add(value)) {
                continue;
            }
            for (Columns part : columnsByOwner(value)) {
                if (part.owner == NO_ONE) {
                    open.addAll(value.inputs());
                } else if (part.owner != ANYONE) {
                    List<RowExpr> own = filters.stream()
                            .filter(filter -> owners.of(filter)[0] == part.owner)
                            .map(filter -> project(filter, part.owner))
                            .toList();
                    groups.localize(new Fragment.Sums(
                                    new Cohort(fragment.cohort().base(), own), part.expr))
                            .ifPresent(sums::add);
                }
            }
        }
        return sums;
    }

    /** The whole aggregate, from the value of each of its pieces. */
    public static Matrix assemble(Fragment whole, List<Piece> pieces, List<Matrix> values) {
        if (pieces.getFirst().isWhole()) {
            return values.getFirst();
        }
        int cols = whole.resultCols();
        double[] cells = new double[whole.resultRows() * cols];
        for (int p = 0; p < pieces.size(); p++) {
            Piece piece = pieces.get(p);
            Matrix part = values.get(p);
            for (int row = 0; row < part.rows(); row++) {
                for (int col = 0; col < part.cols(); col++) {
                    int i = piece.rows[row];
                    int j = piece.cols[col];
                    if (!piece.mirrored || i <= j) {
                        cells[i * cols + j] += part.get(row, col);
                    }
                    if (piece.mirrored && i < j) {
                        cells[j * cols + i] += part.get(row, col);
                    }
                }
            }
        }
        return new Matrix(whole.resultRows(), cols, cells);
    }

    /** Some of an expression's columns, by a recipe that reads one group's datasets. */
    record Share(List<Integer> positions, RowExpr columns) {}

    /**
     * The two ways to deal the columns out to two groups, of which the first also gets those that read no dataset. There are none
     * unless each column and filter is one group's.
     */
    List<List<Share>> inTwo(RowExpr expr, Cohort rows) {
        Object[] owner = owners.of(expr);
        List<Object> both = Stream.concat(
                        Arrays.stream(owner), rows.filters().stream().map(filter -> owners.of(filter)[0]))
                .filter(any -> any != ANYONE)
                .distinct()
                .toList();
        if (both.size() != 2 || both.contains(NO_ONE)) {
            return List.of();
        }
        return Stream.of(both, both.reversed())
                .filter(order -> Arrays.asList(owner).contains(order.getLast())
                        && !Arrays.stream(owner).allMatch(any -> any == order.getLast()))
                .map(order -> List.of(
                        share(expr, order.getFirst(), col -> owner[col] != order.getLast()),
                        share(expr, order.getLast(), col -> owner[col] == order.getLast())))
                .toList();
    }

    /** It takes a {@code cbind} apart, so that a site sees its columns as the script wrote them. */
    private Share share(RowExpr expr, Object owner, IntPredicate taken) {
        int[] positions = IntStream.range(0, expr.cols()).filter(taken).toArray();
        return new Share(Arrays.stream(positions).boxed().toList(), project(expr.only(positions), owner));
    }

    private record Columns(Object owner, int[] positions, RowExpr expr) {}

    private List<Columns> columnsByOwner(RowExpr expr) {
        Object[] owner = owners.of(expr);
        List<Columns> parts = new ArrayList<>();
        for (int first = 0; first < owner.length; first++) {
            Object next = owner[first];
            if (parts.stream().noneMatch(part -> part.owner == next)) {
                int[] positions = IntStream.range(first, owner.length)
                        .filter(col -> owner[col] == next)
                        .toArray();
                RowExpr own = project(expr, next);
                parts.add(new Columns(next, positions, positions.length == owner.length ? own : own.select(positions)));
            }
        }
        return parts;
    }

    /** The expression with zeros for other groups' datasets. The owner's columns are as they were. */
    private RowExpr project(RowExpr expr, Object owner) {
        return new RowMemo<RowExpr>((node, inputs) ->
                        node.op() instanceof RowOp.Source source && groups.of(source.dataset()) != owner
                                ? RowExpr.constant(Matrix.filled(1, node.cols(), 0))
                                : node.with(inputs))
                .of(expr);
    }

    private Object[] ownersOf(RowExpr node, List<Object[]> inputs) {
        if (!owners.hasRoom()) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a value over several sites' columns takes too many steps on too many columns",
                    "Work on each site's columns by themselves, and join the aggregates.");
        }
        Object[] owner = new Object[node.cols()];
        switch (node.op()) {
            case RowOp.Source source -> Arrays.fill(owner, groups.of(source.dataset()));
            case RowOp.Constant _, RowOp.Recall _ -> Arrays.fill(owner, ANYONE);
            case RowOp.Select(int[] columns) -> Arrays.setAll(owner, col -> inputs.getFirst()[columns[col]]);
            case RowOp.Concat _ ->
                inputs.stream().flatMap(Arrays::stream).toList().toArray(owner);
            case RowOp.Product _, RowOp.Fold _, RowOp.HeldBy _, RowOp.RandomFold _, RowOp.Perturbed _ ->
                Arrays.fill(owner, Arrays.stream(inputs.getFirst()).reduce(ANYONE, SeparateSites::meet));
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _, RowOp.Keep _ ->
                Arrays.setAll(
                        owner,
                        col -> inputs.stream()
                                .map(input -> input[input.length == 1 ? 0 : col])
                                .reduce(ANYONE, SeparateSites::meet));
        }
        return owner;
    }

    private static Object meet(Object one, Object other) {
        if (one == ANYONE || one == other) {
            return other;
        }
        return other == ANYONE ? one : NO_ONE;
    }
}
