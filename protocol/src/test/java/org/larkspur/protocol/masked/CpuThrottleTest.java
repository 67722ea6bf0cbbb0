package org.larkspur.protocol.masked;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuThrottleTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "2, 2", "1, 16", "4, 16", "16, 16", "1, 64", "8, 64"})
    void besideOtherJobsTheThreadsTogetherUseASixteenthOfTheCoresIfTheyCan(int busy, int cores) {
        long work = 1_000_000;

        double used = (double) busy * work / (work + CpuThrottle.restAfter(work, busy, cores));

        assertThat(used).isEqualTo(Math.min(busy, cores / 16.0));
    }
}
