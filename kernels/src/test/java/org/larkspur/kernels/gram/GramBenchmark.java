package org.larkspur.kernels.gram;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The time for each row of a symmetric table, and of the steps that go with it. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(Panel.ROWS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsAppend = "--add-modules=jdk.incubator.vector")
public class GramBenchmark {
    @Param({"401", "441"})
    int cols;

    private final int[] everyRow = IntStream.range(0, Panel.ROWS).toArray();
    private final StripTally tally = new StripTally(_ -> 1);
    private double[][] rows;
    private double[] pivots;
    private double[] sums;
    private GramShape shape;
    private Panel panel;
    private ColumnProfile profile;

    @Setup
    public void makeRows() {
        SplittableRandom random = new SplittableRandom(1);
        pivots = new double[Panel.widthFor(cols)];
        rows = new double[Panel.ROWS][];
        Arrays.setAll(rows, _ -> random.doubles(pivots.length).toArray());
        shape = new GramShape(cols, cols, true);
        sums = new double[shape.length()];
        panel = new Panel(cols);
        profile = new ColumnProfile(cols);
        pack();
    }

    @Benchmark
    public void multiply() {
        GramKernel.add(shape, panel, panel, sums);
    }

    @Benchmark
    public void multiplyPlainly() {
        GramKernel.addPlainly(shape, panel, panel, sums);
    }

    @Benchmark
    public void pack() {
        panel.clear();
        for (double[] row : rows) {
            panel.add(row, pivots, 1);
        }
    }

    @Benchmark
    public void profile() {
        for (double[] row : rows) {
            profile.add(row, pivots, 1);
        }
    }

    @Benchmark
    public void tallyEveryCell() {
        for (int i = 0; i < cols; i++) {
            for (int j = i / Panel.LANES * Panel.LANES; j < cols; j += Panel.LANES) {
                tally.add(panel, j, pivots, everyRow, rows[0], Panel.ROWS);
            }
        }
    }
}
