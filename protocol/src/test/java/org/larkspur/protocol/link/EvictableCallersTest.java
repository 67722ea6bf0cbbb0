package org.larkspur.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EvictableCallersTest {
    @Test
    void aCrowdFromOneIpv6NetworkDropsOnlyItsOwn() {
        EvictableCallers lobby = new EvictableCallers(8);
        Socket lender = from("2001:db8:0:1::5");
        lobby.enter(lender);
        List<Socket> crowd = IntStream.range(0, 100)
                .mapToObj(host -> from("2001:db8:0:2::" + host))
                .toList();
        crowd.forEach(lobby::enter);

        assertThat(lender.isClosed()).isFalse();
        assertThat(crowd).filteredOn(socket -> !socket.isClosed()).isEqualTo(crowd.subList(93, 100));
    }

    private static Socket from(String address) {
        return new Socket() {
            @Override
            public InetAddress getInetAddress() {
                return InetAddress.ofLiteral(address);
            }
        };
    }
}
