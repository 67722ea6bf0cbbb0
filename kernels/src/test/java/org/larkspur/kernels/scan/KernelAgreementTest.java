package org.larkspur.kernels.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.kernels.dense.CompensatedSum;

class KernelAgreementTest {
    private static final int ROWS = 192;
    private static final double[] AWKWARD = {
        0,
        -0.0,
        1,
        -1,
        2,
        0.5,
        1e-310,
        -1e-200,
        709.9,
        -746,
        1e308,
        Double.NaN,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY
    };

    private final Random random = new Random(4);
    private final RowPanel panel = new RowPanel(ROWS);
    private double[][] cells;
    private int[] rows;
    private int count;

    /** Reuses the panel for a tile of another shape. Small whole numbers make sums exact in any order. */
    private void fill(int cols) {
        cells = new double[ROWS][];
        Arrays.setAll(cells, _ -> wholeNumbers(cols));
        panel.reshape(cols);
        panel.copy(Stream.of(cells).flatMapToDouble(Arrays::stream).toArray(), ROWS);
        count = 1 + random.nextInt(ROWS);
        rows = Arrays.copyOf(
                random.ints(0, ROWS).distinct().limit(count).sorted().toArray(), ROWS);
    }

    private double[] wholeNumbers(int length) {
        return random.ints(length, -3, 4).asDoubleStream().toArray();
    }

    private PanelRows someRows(double share) {
        BitSet bits = new BitSet();
        IntStream.range(0, ROWS).filter(_ -> random.nextDouble() < share).forEach(bits::set);
        PanelRows chosen = new PanelRows(ROWS);
        chosen.select(Arrays.copyOf(bits.toLongArray(), ROWS / Long.SIZE));
        return chosen;
    }

    /** One vector, through both products. */
    private record Job(PanelRows rows, double[] weights, double[] scores, double[] sums, int first, int end) {}

    private Job job(PanelRows on, int cols) {
        int first = random.nextInt(cols);
        int end = random.nextInt(first, cols) + 1;
        double[] weights = new double[RowPanel.strideFor(cols)];
        System.arraycopy(wholeNumbers(cols), 0, weights, first, end - first);
        return new Job(on, weights, new double[ROWS], new double[weights.length], first, end);
    }

    /** Wide panels are taken in shorter batches. */
    @Test
    void stackedProductsOfEveryHeightAndWidthOnManyCohorts() {
        for (int trial = 0; trial < 200; trial++) {
            int cols = trial % 50 == 49 ? 600 + 10 * trial : 1 + random.nextInt(130);
            fill(cols);
            List<Job> jobs = new ArrayList<>();
            List<VectorStack> forward = new ArrayList<>();
            List<VectorStack> back = new ArrayList<>();
            for (int height : new int[] {1 + trial % 9, 1, 2, 1, 3}) {
                PanelRows on = someRows(random.nextDouble(-0.1, 1.2));
                forward.add(new VectorStack(on));
                back.add(new VectorStack(on));
                for (int j = 0; j < height; j++) {
                    Job job = job(on, cols);
                    jobs.add(job);
                    forward.getLast().push(job.weights, job.scores, job.first, job.end);
                    back.getLast().push(job.scores, job.sums, job.first, job.end);
                }
            }

            forward.get(1).rows().select(someRows(0.5).bits());

            forward.forEach(stack -> RowProducts.multiply(panel, stack));
            back.forEach(stack -> ColumnProducts.accumulate(panel, stack));
            back.forEach(stack -> ColumnProducts.accumulate(panel, stack));

            jobs.forEach(this::assertProducts);
        }
    }

    @Test
    void shiftedProductsOfEveryHeightAndWidth() {
        for (int trial = 0; trial < 200; trial++) {
            int cols = trial % 50 == 49 ? 600 + 10 * trial : 1 + random.nextInt(130);
            fill(cols);
            PanelRows on = someRows(random.nextDouble(-0.1, 1.2));
            VectorStack stack = new VectorStack(on);
            List<Job> jobs =
                    Stream.generate(() -> job(on, cols)).limit(1 + trial % 5).toList();
            for (Job job : jobs) {
                System.arraycopy(wholeNumbers(ROWS), 0, job.scores, 0, ROWS);
                stack.push(job.scores, job.weights, job.sums, job.first, job.end);
            }

            ShiftedProducts.accumulate(panel, stack);

            for (Job job : jobs) {
                double[] raw = ScalarTwins.columnProducts(cells, on.list(), on.count(), job.scores);
                double total = Arrays.stream(job.scores, 0, on.count()).sum();
                for (int col = job.first; col < job.end; col++) {
                    assertThat(job.sums[col]).isCloseTo(raw[col] - job.weights[col] * total, within(0.0));
                }
            }
        }
    }

    /** A sparse column's shifted batch is not zero, and neither is what rounding leaves when the shift is put back. */
    @Test
    void aBatchOfRawZerosIsNoHit() {
        double[] shifts = new double[RowPanel.strideFor(1)];
        shifts[0] = 0.1;
        RunningSums sums = new RunningSums(shifts, new double[shifts.length]);
        for (int batch = 0; batch < 100; batch++) {
            double[] weights = random.doubles(2000).toArray();
            double[] open = new double[shifts.length];
            double total = 0;
            for (double weight : weights) {
                open[0] -= 0.1 * weight;
                total += weight;
            }
            sums.closeBatch(open, total, total);
        }
        assertThat(sums.hits(0)).isZero();
        assertThat(sums.rawMass(0)).isZero();
    }

    private void assertProducts(Job job) {
        int[] on = job.rows.list();
        int many = job.rows.count();
        double[] once = Arrays.copyOfRange(ScalarTwins.columnProducts(cells, on, many, job.scores), job.first, job.end);
        assertThat(Arrays.copyOf(job.scores, many))
                .containsExactly(ScalarTwins.rowProducts(cells, on, many, job.weights), within(0.0));
        assertThat(Arrays.copyOfRange(job.sums, job.first, job.end))
                .containsExactly(ScalarTwins.zip(BinaryOp.ADD, once, once), within(0.0));
    }

    /** So many rounds that the later ones run the compiled code, which calls another library than the interpreter does. */
    @Test
    void elementwiseFunctions() {
        int length = Lanes.padded(AWKWARD.length * AWKWARD.length + 200);
        double[] left = random.doubles(length, -40, 40).toArray();
        double[] right = random.doubles(length, -4, 4).toArray();
        for (int i = 0; i < AWKWARD.length * AWKWARD.length; i++) {
            left[i] = AWKWARD[i / AWKWARD.length];
            right[i] = AWKWARD[i % AWKWARD.length];
        }
        double[] out = new double[length];
        for (int round = 0; round <= 4000; round++) {
            for (UnaryOp function : UnaryOp.values()) {
                VectorFunctions.map(function, left, out, length);
                if (round % 1000 == 0) {
                    assertAgree(function, out, ScalarTwins.map(function, left), 4);
                }
            }
            for (BinaryOp function : BinaryOp.values()) {
                VectorFunctions.zip(function, left, right, out, length);
                if (round % 1000 == 0) {
                    assertAgree(function, out, ScalarTwins.zip(function, left, right), 0);
                }
            }
        }
        double[] zeros = new double[length];
        VectorFunctions.choose(left, right, zeros, out, length);
        assertAgree(
                "choose",
                out,
                IntStream.range(0, length)
                        .mapToDouble(i -> left[i] != 0 ? right[i] : 0)
                        .toArray(),
                0);
    }

    private static void assertAgree(Object function, double[] actual, double[] expected, int ulps) {
        for (int i = 0; i < expected.length; i++) {
            if (Double.compare(actual[i], expected[i]) != 0) {
                assertThat(Math.abs(actual[i] - expected[i]) <= ulps * Math.ulp(expected[i])
                                && Double.isFinite(expected[i]))
                        .as("%s gives %s, not %s", function, actual[i], expected[i])
                        .isTrue();
            }
        }
    }

    @Test
    void aPanelTakesTheChosenCellsAndNoOthers() {
        for (int trial = 0; trial < 100; trial++) {
            int cols = 1 + random.nextInt(70);
            fill(cols);
            int first = random.nextInt(cols);
            int end = random.nextInt(first, cols) + 1;
            double[] source = random.doubles((long) ROWS * cols).toArray();

            double[] shifts = random.doubles(cols).toArray();
            int blank = random.nextInt(cols);
            source[rows[0] * cols + blank] = Double.NaN;

            panel.copy(MemorySegment.ofArray(source), rows, count, first, end, shifts, col -> col == blank);

            for (int row = 0; row < ROWS; row++) {
                boolean chosen = Arrays.binarySearch(rows, 0, count, row) >= 0;
                for (int col = 0; col < cols; col++) {
                    boolean copied = chosen && col >= first && col < end;
                    double cell = col == blank ? 0 : source[row * cols + col] + shifts[col];
                    assertThat(panel.get(row, col)).isEqualTo(copied ? cell : cells[row][col]);
                }
            }
        }
    }

    @Test
    void rangesAndPairs() {
        for (int trial = 0; trial < 50; trial++) {
            int cols = 1 + random.nextInt(50);
            fill(cols);
            cells[rows[0]][0] = AWKWARD[trial % AWKWARD.length];
            panel.set(rows[0], 0, cells[rows[0]][0]);
            double[] shifts = wholeNumbers(RowPanel.strideFor(cols));
            double[] weights = wholeNumbers(count);
            double[] pairs = new double[shifts.length];
            ColumnRanges ranges = new ColumnRanges(cols);

            ranges.add(panel, rows, count);
            UnequalPairs.count(panel, rows, count, shifts, weights, pairs);
            MagnitudeSums magnitudes = new MagnitudeSums(shifts);
            magnitudes.addRows(panel, rows, count, weights);

            for (int col = 0; col < cols; col++) {
                double[] column = ScalarTwins.column(cells, rows, count, col);
                assertThat(new double[] {ranges.least(col), ranges.greatest(col)})
                        .containsExactly(
                                Arrays.stream(column).min().orElseThrow(),
                                Arrays.stream(column).max().orElseThrow());
                assertThat(ranges.zeros(col))
                        .isEqualTo(Arrays.stream(column).filter(x -> x == 0).count());
                assertThat(ranges.faint(col))
                        .isEqualTo(Arrays.stream(column)
                                .filter(x -> Math.abs(x) < Lanes.FAINT)
                                .count());
                assertThat((long) pairs[col]).isEqualTo(ScalarTwins.unequalPairs(column, shifts[col], weights));
                assertThat(magnitudes.mass(col))
                        .isEqualByComparingTo(ScalarTwins.massBeyond(0, column, shifts[col], weights));
                assertThat(magnitudes.massBeyond(col, 3) > ScalarTwins.massBeyond(3, column, shifts[col], weights))
                        .isFalse();
            }
        }
    }

    @Test
    void magnitudesIgnoreWhatLiesBeyondTheCount() {
        Magnitudes magnitudes = new Magnitudes();
        for (int length = 0; length < 40; length++) {
            double[] all = wholeNumbers(40);
            double[] terms = Arrays.copyOf(all, length);

            magnitudes.measure(all, length, 2);

            assertThat(magnitudes.sum()).isEqualTo(Arrays.stream(terms).sum());
            assertThat(magnitudes.mass())
                    .isEqualTo(Arrays.stream(terms).map(Math::abs).sum());
            assertThat((long) magnitudes.notable())
                    .isEqualTo(Arrays.stream(terms).filter(x -> Math.abs(x) > 2).count());
            assertThat((long) magnitudes.zeros())
                    .isEqualTo(Arrays.stream(terms).filter(x -> x == 0).count());
            assertThat(magnitudes.faint()).isEqualTo(magnitudes.zeros());
        }
    }

    @Test
    void runningSumsAlsoWeighEachBatchWithoutItsShifts() {
        int stride = RowPanel.strideFor(1);
        double[] shifts = new double[stride];
        shifts[0] = 2;
        RunningSums sums = new RunningSums(shifts, new double[stride]);
        double[] open = new double[stride];
        for (double batch : new double[] {10, 0, -3}) {
            open[0] = batch - 2;
            sums.closeBatch(open, 1, 1);
        }
        assertThat(sums.sum(0)).isEqualTo(8 - 2 - 5);
        assertThat(sums.mass(0)).isEqualTo(8 + 2 + 5);
        assertThat(sums.rawMass(0)).isEqualTo(10 + 3);
        assertThat(sums.hits(0)).isEqualTo(2);
    }

    @Test
    void theErrorOfAMillionBatchesIsThatOfOne() {
        int batches = 1_000_000;
        int stride = RowPanel.strideFor(1);
        double[] none = new double[stride];
        RunningSums sums = new RunningSums(none, none);
        double[] open = new double[stride];
        CompensatedSum scalar = new CompensatedSum();
        double plain = 0;
        for (int batch = 0; batch < batches; batch++) {
            open[0] = 0.1;
            sums.closeBatch(open, 1, 1);
            scalar.add(0.1);
            plain += 0.1;
        }
        RunningSums merged = new RunningSums(none, none);
        merged.merge(sums);
        assertThat(merged.rawMass(0)).isPositive().isEqualTo(merged.mass(0));

        @SuppressWarnings("BigDecimalLiteralDouble") // The double nearest to 0.1 is what was summed.
        double exact = new BigDecimal(0.1).multiply(BigDecimal.valueOf(batches)).doubleValue();
        assertThat(Math.abs(plain - exact)).isGreaterThan(1000 * Math.ulp(exact));
        assertThat(merged.sum(0)).isEqualTo(exact);
        assertThat(scalar.value()).isEqualTo(exact);
    }
}
