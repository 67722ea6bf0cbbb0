package org.larkspur.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TestPortsTest {
    @Test
    void noPortIsGivenTwiceThoughNobodyListensOnIt() throws IOException {
        List<InetSocketAddress> given = new ArrayList<>();
        try (TestPorts one = new TestPorts();
                TestPorts other = new TestPorts()) {
            for (int turn = 0; turn < 2 * TestPorts.BLOCK; turn++) {
                given.add(one.next());
                given.add(other.next());
            }
        }

        assertThat(given).doesNotHaveDuplicates();
    }
}
