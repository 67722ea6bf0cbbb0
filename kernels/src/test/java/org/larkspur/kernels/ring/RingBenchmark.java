package org.larkspur.kernels.ring;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The time for each term of one block of a lender's and a partner's product. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(RingBenchmark.ROWS * RingBenchmark.WIDE * RingBenchmark.NARROW)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsAppend = "--add-modules=jdk.incubator.vector")
public class RingBenchmark {
    static final int ROWS = 160;
    static final int WIDE = 401;
    static final int NARROW = 41;

    private final RingMatrix left = RingProductTest.uniform(new SplittableRandom(1), ROWS, WIDE);
    private final RingMatrix right = RingProductTest.uniform(new SplittableRandom(2), ROWS, NARROW);
    private final RingMatrix sum = new RingMatrix(WIDE, NARROW);

    @Benchmark
    public void multiply() {
        RingProduct.addCross(left, right, sum);
    }

    /** The scalar twin, with a carry for each term. */
    @Benchmark
    public void multiplyPlainly() {
        for (int i = 0; i < WIDE; i++) {
            for (int j = 0; j < NARROW; j++) {
                long low = 0;
                long high = 0;
                for (int a = i * ROWS, b = j * ROWS; a < (i + 1) * ROWS; a++, b++) {
                    long term = left.low[a] * right.low[b];
                    long next = low + term;
                    high += Math.unsignedMultiplyHigh(left.low[a], right.low[b])
                            + left.low[a] * right.high[b]
                            + left.high[a] * right.low[b]
                            + (((low & term) | ((low | term) & ~next)) >>> 63);
                    low = next;
                }
                sum.add(j * WIDE + i, low, high);
            }
        }
    }
}
