package org.larkspur.algebra.fragment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoarseBoundsTest {
    @Test
    void sumsWithinADoublingHaveSixteenBounds() {
        double[] sums =
                IntStream.range(0, 1000).mapToDouble(i -> 1024 + 1.024 * i).toArray();
        assertThat(Arrays.stream(sums))
                .allMatch(sum -> CoarseBounds.above(sum) > sum && CoarseBounds.above(sum) < 1.045 * sum);
        assertThat(Arrays.stream(sums).map(CoarseBounds::above).distinct()).hasSize(16);
    }

    @Test
    void aScheduleIsAFallingEnvelopeOfPowersOfTwo() {
        double[] schedule = CoarseBounds.driftSchedule(new double[] {0, 0, 1, 0, 0, 10, 0, 0, 0.3, 0, 0, 0, 0}, 100);
        assertThat(Arrays.stream(schedule)
                        .map(cell -> cell / CoarseBounds.above(100))
                        .toArray())
                .containsExactly(
                        0, 0x1p-3, 0x1p-3, 0x1p-3, 0x1p-3, 0x1p-3, 0x1p-3, 0x1p-3, 0x1p-8, 0x1p-8, 0x1p-8, 0x1p-8,
                        0x1p-26);
    }
}
