package org.larkspur.coordinator.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.larkspur.coordinator.driver.Driver;

class CoordinatorWarmUpTest {
    /** A failed warm-up is only logged, so nothing else would notice if the language left its script behind. */
    @Test
    void everyBranchOfTheScriptRunsToItsEnd() throws IOException, InterruptedException {
        Driver driver = new Driver(new SyntheticConsortium());
        for (int round = 0; round < 20; round++) {
            assertThat(CoordinatorWarmUp.job(driver, round).outputs()).isNotEmpty();
        }
    }
}
