package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.net.InetSocketAddress;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.protocol.ProtocolVersion;

class PeerPortTest {
    @Test
    void aClosedPortCanBeBoundAgainAtOnce() {
        SSLContext tls = Coordinators.AUTHORITY.issueToSite("anyone").sslContext();
        InetSocketAddress address = Coordinators.freeAddress();

        assertThatCode(() -> {
                    for (int i = 0; i < 300; i++) {
                        try (PeerPort port = new PeerPort(address, tls, Set.of(), new ProtocolVersion())) {
                            port.serve((_, request) -> request);
                            // Gives its thread the time to block in accept.
                            Thread.sleep(1);
                        }
                    }
                })
                .doesNotThrowAnyException();
    }
}
