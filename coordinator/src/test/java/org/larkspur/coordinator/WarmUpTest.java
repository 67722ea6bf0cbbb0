package org.larkspur.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    /** A failed warm-up is only logged, so nothing else would notice if the language left its script behind. */
    @Test
    void everyBranchOfTheScriptCanBePlanned() throws IOException {
        for (int round = 0; round < 6; round++) {
            assertThat(WarmUp.plan(round).operators())
                    .anyMatch(operator -> operator.place().equals("combine"));
        }
    }
}
