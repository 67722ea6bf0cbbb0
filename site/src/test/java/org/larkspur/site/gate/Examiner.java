package org.larkspur.site.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.scan.Lender.LABELS;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.THRESHOLD;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.site.scan.Lender;

/**
 * A small site full of things to hide, and a check of whatever it releases against the rules applied by brute force.
 * The reference is the plain evaluator, so a recipe whose values hang on rounding is run but not checked.
 */
final class Examiner implements AutoCloseable {
    static final int COLS = 12;

    /** Two blocks, the second of which ends within a tile. */
    private static final int ROWS = 1100;

    private static final int MOST_COLUMNS_CHECKED = 400;
    private static final int MOST_CELLS_CHECKED = 200;

    private final Lender lender;
    private int attempts;

    Examiner(Path spill) {
        Random random = new Random(5);
        lender = new Lender(
                Map.of(
                        LOANS, Lender.table(ROWS, COLS, (row, col) -> cell(row, col, random)),
                        LABELS, Lender.table(ROWS, 1, (_, _) -> random.nextInt(4) == 3 ? 1 : 0)),
                spill);
    }

    /** All are short binary fractions, so that sums and products of a few are exact in any order. */
    private static double cell(int row, int col, Random random) {
        double usual = Math.rint(64 * random.nextGaussian()) / 64;
        int ticket = row * 7 % ROWS;
        return switch (col) {
            case 1 -> ticket;
            case 2 -> ticket % 2;
            case 3 -> ticket % 2 == 0 || ticket < 6 ? usual + 8 : 0;
            case 4 -> ticket < 49 ? usual + 8 : 0;
            case 5 -> ticket < 50 ? 1 : 0;
            case 6 -> ticket < 3 ? 9 : 7.5;
            case 7 -> ticket == 700 ? 1 << 16 : usual;
            case 8 -> ticket == 9 ? Double.NaN : usual;
            case 9 -> 1024 + usual;
            case 10 -> 1 + random.nextInt(4);
            default -> usual;
        };
    }

    /** Runs the fragments as one step, three times. The site remembers its evidence the second time, and its answers the third. */
    List<Verdict> examine(List<Fragment> fragments) {
        AttemptId attempt = Lender.attempt(attempts++);
        List<Verdict> verdicts = List.of();
        for (int round = 0; round < 3; round++) {
            if (round < 2) {
                lender.forgetSharedAggregates();
            }
            verdicts = lender.submit(attempt, Set.of(), fragments.toArray(Fragment[]::new))
                    .join();
            for (int i = 0; i < verdicts.size(); i++) {
                check(fragments.get(i), verdicts.get(i));
            }
        }
        lender.evaluator().discard(attempt);
        return verdicts;
    }

    @Override
    public void close() {
        lender.close();
    }

    private void check(Fragment fragment, Verdict verdict) {
        List<RowExpr> nodes = RowExpr.inputsFirst(fragment.roots());
        if (verdict.answer() == Refusal.MALFORMED) {
            assertThat(fitsTheData(fragment, nodes))
                    .as("a sound fragment made the site fail")
                    .isFalse();
        } else if (verdict instanceof Cleared cleared && isSmall(fragment, nodes) && isExact(nodes)) {
            checkFilters(fragment.cohort());
            checkCells(fragment instanceof Fragment.KeptGramProduct kept ? kept.asCross() : fragment, cleared);
        }
    }

    private boolean fitsTheData(Fragment fragment, List<RowExpr> nodes) {
        return lender.data().containsKey(fragment.cohort().base())
                && nodes.stream()
                        .allMatch(node -> !(node.op() instanceof RowOp.Source(DatasetName name, int _))
                                || (lender.data().containsKey(name)
                                        && lender.read(name).equals(node)));
    }

    private static boolean isSmall(Fragment fragment, List<RowExpr> nodes) {
        return nodes.stream().mapToLong(RowExpr::cols).sum() <= MOST_COLUMNS_CHECKED
                && fragment.resultRows() * fragment.resultCols() <= MOST_CELLS_CHECKED
                && (!(fragment instanceof Fragment.KeptGramProduct kept) || isShort(kept.factor()));
    }

    private boolean isExact(List<RowExpr> nodes) {
        return nodes.stream()
                        .noneMatch(node -> node.op() instanceof RowOp.Recall
                                || node.op() instanceof RowOp.HeldBy
                                || (node.op() instanceof RowOp.Product(Matrix factor) && !isShort(factor)))
                && nodes.stream()
                        .filter(node -> !(node.op() instanceof RowOp.Source || node.op() instanceof RowOp.Select))
                        .allMatch(node -> isShort(PlainEvaluator.rows(node, lender.data())));
    }

    private static boolean isShort(Matrix matrix) {
        return Arrays.stream(matrix.values())
                .allMatch(value -> !Double.isFinite(value) || (Math.abs(value) < 0x1p24 && value * 0x1p14 % 1 == 0));
    }

    private void checkFilters(Cohort cohort) {
        for (int taken : Stream.concat(cohort.filters().stream().map(List::of), Stream.of(cohort.filters()))
                .mapToInt(filters -> members(filters).length)
                .toArray()) {
            assertThat(new Rules(THRESHOLD).narrow(taken, ROWS))
                    .as("a filter of %d rows", taken)
                    .isFalse();
        }
    }

    private void checkCells(Fragment fragment, Cleared cleared) {
        int[] members = members(fragment.cohort().filters());
        List<double[][]> sides =
                fragment.operands().stream().map(side -> columns(side, members)).toList();
        double[][] ones = columns(RowExpr.ONE, members);
        switch (cleared.partial()) {
            case Cells(Matrix values, var _)
            when fragment instanceof Fragment.Extremes -> checkExtremes(sides.getFirst(), values);
            case Cells(Matrix values, var _) -> {
                double[][] left = sides.size() == 1 ? ones : sides.getFirst();
                checkProduct(left, sides.getLast(), values);
            }
            case MomentTable table -> checkTable(table, sides.get(0), sides.get(1), sides.get(2)[0], ones[0]);
        }
    }

    private static void checkExtremes(double[][] columns, Matrix values) {
        for (int col = 0; col < columns.length; col++) {
            double extreme = values.get(0, col);
            long sharing = Arrays.stream(columns[col])
                    .filter(value -> value == extreme || (Double.isNaN(value) && Double.isNaN(extreme)))
                    .count();
            assertThat(sharing >= THRESHOLD || columns[col].length == 0)
                    .as("%d rows share the extreme %s", sharing, extreme)
                    .isTrue();
        }
    }

    private static void checkProduct(double[][] left, double[][] right, Matrix values) {
        assertThat(new BruteForceGate(THRESHOLD, left, left, right, right).broken())
                .as("rules broken")
                .isEmpty();
        for (int i = 0; i < left.length; i++) {
            for (int j = 0; j < right.length; j++) {
                checkSum(times(left[i], right[j]), values.get(i, j));
            }
        }
    }

    private static void checkTable(
            MomentTable table, double[][] left, double[][] right, double[] weight, double[] ones) {
        for (int i = 0; i <= left.length; i++) {
            for (int j = 0; j <= right.length; j++) {
                if (!Double.isNaN(table.cells().get(i, j))) {
                    double[] x = i < left.length ? left[i] : ones;
                    double[] z = j < right.length ? right[j] : ones;
                    double[][] terms = {weighted(weight, times(x, z))};
                    assertThat(new BruteForceGate(THRESHOLD, new double[][] {ones}, new double[][] {ones}, terms, terms)
                                    .broken())
                            .as("rules broken in cell %d, %d", i, j)
                            .isEmpty();
                    double[] about = times(less(x, table.leftPivot(), i), less(z, table.rightPivot(), j));
                    checkSum(weighted(weight, about), table.cells().get(i, j));
                }
            }
        }
    }

    private static void checkSum(double[] terms, double released) {
        double mass = Arrays.stream(terms).map(Math::abs).sum();
        if (Double.isFinite(mass)) {
            assertThat(released).isCloseTo(Arrays.stream(terms).sum(), within(1e-9 * mass));
        }
    }

    private int[] members(List<RowExpr> filters) {
        List<Matrix> values = filters.stream()
                .map(filter -> PlainEvaluator.rows(filter, lender.data()))
                .toList();
        return IntStream.range(0, ROWS)
                .filter(row -> values.stream().allMatch(filter -> filter.get(row, 0) != 0))
                .toArray();
    }

    private double[][] columns(RowExpr expr, int[] members) {
        Matrix values = PlainEvaluator.rows(expr, lender.data());
        return IntStream.range(0, values.cols())
                .mapToObj(col -> Arrays.stream(members)
                        .mapToDouble(row -> values.get(row, col))
                        .toArray())
                .toArray(double[][]::new);
    }

    private static double[] less(double[] column, Matrix pivots, int col) {
        return col == pivots.cols()
                ? column
                : Arrays.stream(column).map(value -> value - pivots.get(0, col)).toArray();
    }

    private static double[] weighted(double[] weight, double[] terms) {
        return IntStream.range(0, terms.length)
                .mapToDouble(row -> weight[row] == 0 ? 0 : weight[row] * terms[row])
                .toArray();
    }

    private static double[] times(double[] left, double[] right) {
        return IntStream.range(0, left.length)
                .mapToDouble(row -> left[row] * right[row])
                .toArray();
    }
}
