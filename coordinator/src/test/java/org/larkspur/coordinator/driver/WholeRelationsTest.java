package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.recovery.RecoveryLog;

/** The library's ridge on two times since 1970, which use nearly all the digits of a double. */
class WholeRelationsTest {
    @ParameterizedTest
    @CsvSource({"1, 1, 1", "1, 0, 1", "1e-6, 1e-6, 1", "1e-6, 1e-6, 0", "1e-6, 2.384185791015625e-7, 1"})
    void theirLastPlacesGetTheSlopeOfExactArithmetic(double microsecond, double delay, int effect)
            throws IOException, InterruptedException {
        Random random = new Random(1);
        double[] days = random.doubles(MemoryConsortium.ROWS).toArray();
        Matrix times =
                table(2, (row, col) -> microsecond * Math.rint(1.7e15 + 1e13 * days[row]) + col * delay * (row % 2));
        assertExact(times, table(1, (row, _) -> effect * (row % 2) + days[row] + random.nextGaussian()));
    }

    @Test
    void rowsAtTheMeanAreNotTakenForFilledGaps() throws IOException, InterruptedException {
        Random random = new Random(1);
        double[] days = random.doubles(MemoryConsortium.ROWS).toArray();
        Arrays.fill(days, 0, 2, Arrays.stream(days).skip(2).average().orElseThrow());
        assertExact(
                table(2, (row, col) -> 1.7e9 + 1e7 * days[row] + col * Math.ulp(1.7e9) * (row % 2)),
                table(1, (row, _) -> row % 2 + days[row] + random.nextGaussian()));
    }

    private static void assertExact(Matrix times, Matrix label) throws IOException, InterruptedException {
        // The score is (first + second slope) * time + second slope * delay.
        double[] time = centred(row -> times.get(row, 0) - times.get(0, 0));
        double[] later = centred(row -> times.get(row, 1) - times.get(row, 0));
        double[] y = centred(row -> label.get(row, 0));
        double squares = dot(time, time) + 1;
        double cross = dot(time, later) - 1;
        double second =
                (dot(later, y) - cross * dot(time, y) / squares) / (dot(later, later) + 2 - cross * cross / squares);
        double first = (dot(time, y) - cross * second) / squares - second;

        Matrix slopes = slopes(new MemoryConsortium().atLenders("X", times).atLenders("Y", label));
        assertThat(Math.hypot(slopes.get(0, 0) - first, slopes.get(1, 0) - second))
                .isLessThan(1e-9 * Math.hypot(first, second));
    }

    private static double[] centred(IntToDoubleFunction cell) {
        double[] cells =
                IntStream.range(0, MemoryConsortium.ROWS).mapToDouble(cell).toArray();
        double mean = Arrays.stream(cells).average().orElseThrow();
        return Arrays.stream(cells).map(value -> value - mean).toArray();
    }

    private static double dot(double[] one, double[] other) {
        return IntStream.range(0, one.length)
                .mapToDouble(i -> one[i] * other[i])
                .sum();
    }

    private static Matrix slopes(MemoryConsortium consortium) throws IOException, InterruptedException {
        try (InputStream glm = Matrix.class.getResourceAsStream("library/parts/glm.dml");
                RecoveryLog log = new RecoveryLog()) {
            Submission ridge = new Submission(
                    new AnalystId("analyst"),
                    new String(glm.readAllBytes(), StandardCharsets.UTF_8),
                    new TreeMap<>(Map.of("X", "X", "Y", "Y", "l2", 1.0, "family", "gaussian", "link", "identity")));
            return new Driver(consortium)
                    .run(new AttemptId(new JobId("job"), 1), ridge, Scripts.STEPPED, log)
                    .outputs()
                    .getLast()
                    .value();
        }
    }
}
