package org.larkspur.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProtocolVersionTest {
    /** As a leader it would run jobs without the sites that others have admitted. */
    @Test
    void aCoordinatorThatCannotReadTheMembershipIsTurnedAway() {
        assertThat(new ProtocolVersion().admits("coordinator-3", 3)).isFalse();
    }
}
