package org.larkspur.kernels.dense;

import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.larkspur.algebra.Matrix;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** The products that a central loop over 400 columns spends its time in. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(value = 1, jvmArgsAppend = "--add-modules=jdk.incubator.vector")
public class ProductsBenchmark {
    private final Random random = new Random(1);
    private final Matrix square = Cellwise.tabulate(400, 400, (_, _) -> random.nextGaussian());
    private final Matrix vector = Cellwise.tabulate(400, 1, (_, _) -> random.nextGaussian());

    @Benchmark
    public Matrix timesVector() {
        return Products.times(square, vector);
    }

    @Benchmark
    public Matrix timesSquare() {
        return Products.times(square, square);
    }

    @Benchmark
    public Matrix magnitudes() {
        return Products.magnitudes(square, vector);
    }
}
