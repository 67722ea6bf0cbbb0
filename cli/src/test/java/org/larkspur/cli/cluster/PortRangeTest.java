package org.larkspur.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortRangeTest {
    @Test
    void keepsClearOfTheOutgoingPorts() {
        assertThat(PortRange.beside(32_768, 60_999)).isEqualTo(new PortRange(10_000, 32_768));
        assertThat(PortRange.beside(16_384, 32_767)).isEqualTo(new PortRange(32_768, 65_536));
    }

    @Test
    void takesItsChancesWhereTheyLeaveNoRoom() {
        assertThat(PortRange.beside(1_024, 65_535)).isEqualTo(new PortRange(10_000, 32_768));
    }
}
