package org.larkspur.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PortWaitTest {
    @Test
    void aPortThatIsGivenUpMeanwhileIsWaitedFor() throws Exception {
        try (ServerSocket holder = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            PortWait.untilFree((InetSocketAddress) holder.getLocalSocketAddress(), PortWait.PATIENCE, _ -> {
                try {
                    holder.close();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });

            assertThat(holder.isClosed()).isTrue();
        }
    }

    @Test
    void aPortThatStaysTakenIsNamed() throws Exception {
        try (ServerSocket holder = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            InetSocketAddress address = (InetSocketAddress) holder.getLocalSocketAddress();

            assertThatThrownBy(() -> PortWait.untilFree(address, Duration.ZERO, _ -> {}))
                    .hasMessageContaining(":" + address.getPort());
        }
    }
}
