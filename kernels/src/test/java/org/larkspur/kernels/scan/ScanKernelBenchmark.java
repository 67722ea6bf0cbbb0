package org.larkspur.kernels.scan;

import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.ColumnCurve;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.PreparedColumn;
import org.openjdk.jmh.annotations.*;

/** The scan's kernels and their scalar twins, on one tile of 400 columns. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsAppend = "--add-modules=jdk.incubator.vector")
public class ScanKernelBenchmark {
    private static final int ROWS = 128;
    private static final int COLS = 400;
    private static final Perturbation PERTURBATION = new Perturbation(0, false, false);

    private final Random random = new Random(1);
    private final double[][] cells = matrix(ROWS, COLS);
    private final double[][] weights = matrix(16, RowPanel.strideFor(COLS));
    private final double[][] scores = matrix(16, ROWS);
    private final double[][] sums = matrix(16, RowPanel.strideFor(COLS));
    private final double[] out = new double[ROWS];
    private final int[] rows = IntStream.range(0, ROWS).toArray();
    private final PanelRows all = new PanelRows(ROWS);
    private final RowPanel panel = new RowPanel(ROWS);
    private final RunningSums running =
            new RunningSums(new double[RowPanel.strideFor(COLS)], new double[RowPanel.strideFor(COLS)]);
    private final ColumnRanges ranges = new ColumnRanges(COLS);
    private final ColumnPreparer preparer = new ColumnPreparer(
            IntStream.range(0, COLS).toArray(),
            Collections.nCopies(COLS, new PreparedColumn(ColumnCurve.ONE, 0.1, 0.9, 0, 0.5, 3)),
            0);
    private final ColumnTotals totals = new ColumnTotals(COLS);
    private final CompensatedColumnSums compensated = new CompensatedColumnSums(sums[0]);
    private final RowNoise noise = new RowNoise();
    private final Magnitudes magnitudes = new Magnitudes();

    @State(Scope.Thread)
    public static class Stack {
        @Param({"1", "4", "16"})
        public int height;
    }

    private double[][] matrix(int height, int width) {
        return Stream.generate(() -> random.doubles(width).toArray())
                .limit(height)
                .toArray(double[][]::new);
    }

    @Setup
    public void fill() {
        all.selectFirst(ROWS);
        panel.reshape(COLS);
        panel.copy(Stream.of(cells).flatMapToDouble(Arrays::stream).toArray(), ROWS);
    }

    @Benchmark
    public void rowProducts(Stack stack) {
        RowProducts.multiply(panel, VectorStack.of(all, Arrays.copyOf(weights, stack.height), scores, COLS));
    }

    @Benchmark
    public double[] scalarRowProduct() {
        return ScalarTwins.rowProducts(cells, rows, ROWS, weights[0]);
    }

    @Benchmark
    public void columnProducts(Stack stack) {
        ColumnProducts.accumulate(panel, VectorStack.of(all, Arrays.copyOf(scores, stack.height), sums, COLS));
    }

    @Benchmark
    public void shiftedProducts(Stack stack) {
        VectorStack vectors = new VectorStack(all);
        for (int j = 0; j < stack.height; j++) {
            vectors.push(scores[j], weights[j], sums[j], 0, COLS);
        }
        ShiftedProducts.accumulate(panel, vectors);
    }

    @Benchmark
    public void compensatedProduct() {
        compensated.add(panel, all, weights[0], scores[0], 0, COLS);
    }

    @Benchmark
    public void preparedProduct() {
        preparer.total(panel, rows, ROWS, scores[0], totals);
    }

    @Benchmark
    public double[] scalarColumnProduct() {
        return ScalarTwins.columnProducts(cells, rows, ROWS, scores[0]);
    }

    @Benchmark
    public void sigmoid() {
        VectorFunctions.map(UnaryOp.SIGMOID, scores[0], out, ROWS);
    }

    @Benchmark
    public double[] scalarSigmoid() {
        return ScalarTwins.map(UnaryOp.SIGMOID, scores[0]);
    }

    @Benchmark
    public void perturbedExponential() {
        noise.function(PERTURBATION, VectorFunctions::map, UnaryOp.EXP, scores[0], out, ROWS);
    }

    @Benchmark
    public void scalarPerturbedExponential() {
        VectorFunctions.map(UnaryOp.EXP, scores[0], out, ROWS);
        for (int i = 0; i < ROWS; i++) {
            out[i] = PERTURBATION.function(UnaryOp.EXP, scores[0][i], out[i]);
        }
    }

    @Benchmark
    public void magnitudes() {
        magnitudes.measure(scores[0], ROWS, 1);
    }

    @Benchmark
    public void closeBatch() {
        running.closeBatch(sums[0], 1, 1);
    }

    @Benchmark
    public void columnRanges() {
        ranges.add(panel, rows, ROWS);
    }

    @Benchmark
    public void unequalPairs() {
        UnequalPairs.count(panel, rows, ROWS, weights[0], scores[0], sums[0]);
    }
}
