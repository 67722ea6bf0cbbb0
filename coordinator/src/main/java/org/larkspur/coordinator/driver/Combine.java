package org.larkspur.coordinator.driver;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.Reply;

/** Merges the sites' partials. It is the only edge from the sites to the centre. */
final class Combine {
    private static final long MOST_CELLS_REMEMBERED = 8 << 20;
    private static final int STEPS_OF_A_SHORT_RECIPE = 128;

    /** A merge has so many arrays of a table's size at once, whatever the number of sites. */
    private static final int ARRAYS_OF_A_MERGE = 12;

    /** The very objects that a table was made of. Each job gets them only once its sites have confirmed them. */
    private record Merged(List<WeakReference<MomentTable>> parts, Combined.Tabled table) {
        boolean isOf(List<MomentTable> tables) {
            return parts.size() == tables.size()
                    && IntStream.range(0, parts.size())
                            .allMatch(i -> parts.get(i).refersTo(tables.get(i)));
        }
    }

    private final Cache<MomentTable, Merged> merged = Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(MOST_CELLS_REMEMBERED)
            .<MomentTable, Merged>weigher((table, _) -> table.cells().values().length)
            .build();

    /** @param rows of the dataset, at all its sites */
    Combined of(Partials partials, long rows) throws InterruptedException {
        Optional<LarkspurException> refusal = partials.refusal();
        if (refusal.isPresent()) {
            return new Combined.Exact(new Reply.Refused(refusal.get()));
        }
        return switch (partials.fragment()) {
            case Fragment.Sums _ ->
                new Combined.Summed(
                        Total.of(partials.cells(), partials.cancelled()).ofPlainSums());
            case Fragment.Cross _, Fragment.KeptGramProduct _ -> product(partials, rows);
            case Fragment.LogisticPath _, Fragment.Curvature _ ->
                new Combined.Exact(
                        new Reply.Value(Total.of(partials.cells(), List.of()).sum()));
            case Fragment.Extremes extremes ->
                new Combined.Exact(
                        new Reply.Value(extreme(partials.cells(), extremes.greatest() ? BinaryOp.MAX : BinaryOp.MIN)));
            case Fragment.Groups groups -> new Combined.Exact(new Reply.Value(common(groups, partials.cells())));
            case Fragment.LogitFit _ -> throw new IllegalArgumentException("no site is sent a whole fit");
            case Fragment.Moments moments -> table(moments, partials.tables(), rows);
        };
    }

    private static Combined product(Partials partials, long rows) {
        Total sum = Total.of(partials.cells(), partials.cancelled());
        boolean isGram = partials.fragment() instanceof Fragment.Cross cross
                && cross.left().equals(cross.right());
        Total repeated = sum.ofTermsThatMayRepeat(
                        rows, isGram ? likelySizesOfGram(partials, rows) : partials.cancelled())
                .ofProducts();
        Total varied = sum.ofProducts();
        return Arrays.equals(repeated.magnitudes(), varied.magnitudes()) || !mayBeAGradient(partials.fragment())
                ? new Combined.Summed(repeated)
                : new Combined.Summed(varied, Optional.of(Matrix.row(repeated.magnitudes())));
    }

    private static Matrix common(Fragment.Groups asked, List<Matrix> parts) {
        List<GroupList> lists =
                parts.stream().map(part -> GroupList.of(asked, part)).toList();
        return GroupList.common(asked, lists).toCells(asked).values();
    }

    private static Matrix extreme(List<Matrix> parts, BinaryOp function) {
        double[] cells = parts.getFirst().values().clone();
        parts.forEach(part -> Arrays.setAll(cells, col -> function.apply(cells[col], part.get(0, col))));
        return Matrix.row(cells);
    }

    private Combined table(Fragment.Moments moments, List<MomentTable> parts, long rows) throws InterruptedException {
        Merged earlier = merged.getIfPresent(parts.getFirst());
        if (earlier != null && earlier.isOf(parts)) {
            return earlier.table();
        }
        MemoryAccount.current()
                .hold(this, (long) ARRAYS_OF_A_MERGE * parts.getFirst().cells().values().length);
        Combined table = merged.asMap()
                .compute(
                        parts.getFirst(),
                        (_, known) -> known != null && known.isOf(parts)
                                ? known
                                : new Merged(
                                        parts.stream().map(WeakReference::new).toList(), merge(moments, parts, rows)))
                .table();
        MemoryAccount.current().hold(this, 0);
        return table;
    }

    /** Each site chose its own pivots. All are moved to those of the site with the most weight. */
    private static Combined.Tabled merge(Fragment.Moments moments, List<MomentTable> parts, long rows) {
        MomentTable heaviest = parts.stream()
                .max(Comparator.comparingDouble(part -> Math.abs(weightOf(part))))
                .orElseThrow();
        List<Matrix> cancelled = new ArrayList<>();
        // Weights of zero and one add up to a count of rows, and the sites tell no sizes for them.
        if (moments.symmetric() && weightOf(heaviest) == Math.rint(weightOf(heaviest))) {
            cancelled.add(parts.stream()
                    .map(part -> likelySizes(part.cells(), weightOf(part)))
                    .reduce((one, other) -> Cellwise.zip(BinaryOp.MAX, one, other))
                    .orElseThrow());
        }
        toldSizes(parts).ifPresent(cancelled::add);
        List<Matrix> likely = List.copyOf(cancelled);
        // One at a time, since a copy of each would double what the job holds.
        List<Matrix> moved = new AbstractList<>() {
            @Override
            public Matrix get(int site) {
                return aboutPivotsOf(heaviest, parts.get(site));
            }

            @Override
            public int size() {
                return parts.size();
            }
        };
        // A site whose pivot was far off has rounded its cells at that size.
        double[] before = new double[heaviest.cells().values().length];
        for (int site = 0; site < parts.size(); site++) {
            double[] sent = parts.get(site).cells().values();
            double[] kept = moved.get(site).values();
            Arrays.setAll(
                    before, i -> before[i] + (Math.abs(sent[i]) > 64 * Math.abs(kept[i]) ? Math.abs(sent[i]) : 0));
        }
        cancelled.add(Matrix.row(before));
        Total total = Total.of(moved, cancelled);
        // A diagonal tells the sizes of balanced columns by itself.
        Total told = moments.symmetric() ? new Total(total.sum(), total.magnitudes()) : total.withAllBalances();
        return new Combined.Tabled(
                heaviest.leftPivot(), heaviest.rightPivot(), told.ofTermsThatMayRepeat(rows, likely));
    }

    /** A fit's gradient rests on a score, or on a recipe that its loop has made long. */
    private static boolean mayBeAGradient(Fragment product) {
        int[] visits = {0};
        List<RowExpr> steps = RowExpr.inputsFirst(product.operands(), _ -> ++visits[0] > STEPS_OF_A_SHORT_RECIPE);
        return product instanceof Fragment.KeptGramProduct
                || visits[0] > STEPS_OF_A_SHORT_RECIPE
                || steps.stream().anyMatch(step -> step.op().unperturbed() instanceof RowOp.Product);
    }

    private static List<Matrix> likelySizesOfGram(Partials partials, long rows) {
        return partials.cells().stream()
                .map(gram -> likelySizes(gram, (double) rows))
                .reduce((one, other) -> Cellwise.zip(BinaryOp.ADD, one, other))
                .stream()
                .toList();
    }

    /** What each cell of an unweighted X'X would be if the signs of its terms were random. The diagonal tells. */
    private static Matrix likelySizes(Matrix gram, double rows) {
        double[] norms = new double[gram.rows()];
        Arrays.setAll(norms, i -> Double.isFinite(gram.get(i, i)) ? Math.sqrt(Math.abs(gram.get(i, i))) : 0);
        double perRow = 1 / Math.sqrt(Math.max(1, rows));
        return Cellwise.tabulate(gram.rows(), gram.cols(), (i, j) -> norms[i] * norms[j] * perRow);
    }

    /** The likely sizes of the cells, as far as sites have told them. */
    private static Optional<Matrix> toldSizes(List<MomentTable> parts) {
        List<Matrix> told =
                parts.stream().flatMap(part -> part.sizes().stream()).toList();
        if (told.isEmpty()) {
            return Optional.empty();
        }
        int rows = parts.getFirst().cells().rows();
        int cols = parts.getFirst().cells().cols();
        double[] cells = new double[rows * cols];
        for (Matrix site : told) {
            double[] sizes = site.values();
            for (int row = 0; row < rows; row++) {
                for (int col = 0; sizes[row] != 0 && col < cols; col++) {
                    cells[row * cols + col] += sizes[row] * sizes[rows + col];
                }
            }
        }
        return Optional.of(new Matrix(rows, cols, cells));
    }

    private static double weightOf(MomentTable table) {
        return table.cells().get(table.leftPivot().cols(), table.rightPivot().cols());
    }

    /** With d the change of pivot, {@code (l + dl)(r + dr)} is {@code l r + dr l + dl (r + dr)}. */
    private static Matrix aboutPivotsOf(MomentTable common, MomentTable part) {
        if (part.leftPivot().equals(common.leftPivot()) && part.rightPivot().equals(common.rightPivot())) {
            return part.cells();
        }
        double[] cells = part.cells().values().clone();
        int lastRow = part.leftPivot().cols();
        int lastCol = part.rightPivot().cols();
        int width = lastCol + 1;
        for (int col = 0; col < lastCol; col++) {
            double change = part.rightPivot().get(0, col) - common.rightPivot().get(0, col);
            for (int row = 0; change != 0 && row <= lastRow; row++) {
                cells[row * width + col] += change * cells[row * width + lastCol];
            }
        }
        for (int row = 0; row < lastRow; row++) {
            double change = part.leftPivot().get(0, row) - common.leftPivot().get(0, row);
            for (int col = 0; change != 0 && col <= lastCol; col++) {
                cells[row * width + col] += change * cells[lastRow * width + col];
            }
        }
        return new Matrix(lastRow + 1, width, cells);
    }
}
