package org.larkspur.gate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RulesTest {
    @Test
    void anOverflowingMassHidesNoDominantRows() {
        assertThat(new Rules(50).dominated(0.99 * Double.MAX_VALUE, Double.POSITIVE_INFINITY))
                .isTrue();
        assertThat(new Rules(50).dominated(0.5 * Double.MAX_VALUE, Double.POSITIVE_INFINITY))
                .isFalse();
    }
}
