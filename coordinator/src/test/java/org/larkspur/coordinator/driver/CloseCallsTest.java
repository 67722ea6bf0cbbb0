package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** A test that the script and its twins all decide alike, although their values wander by about its margin. */
class CloseCallsTest {
    private static final String WHILE = "while (v > goal) { v = v / 1e6; B = B + step }";
    private static final String IDLING = "for (i in 1:50) { if (v > goal) { v = v / 1e6; B = B + step } }";

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("X", table(1, (_, _) -> 0x1p-10));

    /** The sum is exact, but a twin cannot know that, and only a check of ranges tells. So {@code wander} is 0 in the script, and a half in size in a twin. */
    private final Scripts scripts = new Scripts(consortium, """
            s = sum(read('X')); exact = nrow(read('X')) / 1024; wander = ((s > exact) - (s < exact)) / 2
            B = 1 + wander * 2e-11
            v = 1e6 * exp(wander) * 1.0000001
            """);

    @ParameterizedTest
    @ValueSource(strings = {WHILE, IDLING})
    void aLoopThatMightHaveStoppedSoonerIsRefused(String loop) {
        consortium.admitsRangeChecks = false;
        scripts.assertFails("goal = 0.4; step = 1e-8; " + loop, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {WHILE, IDLING})
    void aLoopThatMightHaveGoneOnIsRefused(String loop) {
        consortium.admitsRangeChecks = false;
        scripts.assertFails("goal = 2.5; step = 1e-8; " + loop, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {WHILE, IDLING})
    void sitesThatConfirmTheSumToBeExactLeaveNoCloseCall(String loop) throws InterruptedException {
        scripts.assertRight("goal = 0.4; step = 1e-8; " + loop);
        scripts.assertRight("goal = 2.5; step = 1e-8; " + loop);
    }

    @Test
    void aWideMarginIsNoCloseCall() throws InterruptedException {
        scripts.assertRight("goal = 0.001; step = 1e-8; " + WHILE);
    }

    @Test
    void aCloseCallThatDoesNotMatterCostsNoRoundTrip() throws InterruptedException {
        scripts.assertRight("goal = 0.4; step = 1e-10; " + WHILE);
        assertThat(consortium.roundTrips).isEqualTo(2);
    }
}
