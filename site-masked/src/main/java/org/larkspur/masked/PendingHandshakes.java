package org.larkspur.masked;

import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The callers who have not yet proved who they are. Anyone who can reach the port can be one, so a full list turns no
 * newcomer away. It drops the oldest caller from the address that has the most, so a flood displaces only itself.
 */
final class PendingHandshakes {
    private static final int IPV6_NETWORK_BYTES = 8;

    private final int places;
    private final List<Socket> callers = new ArrayList<>();

    PendingHandshakes(int places) {
        this.places = places;
    }

    synchronized void enter(Socket caller) {
        callers.add(caller);
        if (callers.size() > places) {
            Map<String, Long> crowds =
                    callers.stream().collect(Collectors.groupingBy(PendingHandshakes::originOf, Collectors.counting()));
            long largest = Collections.max(crowds.values());
            Socket dropped = callers.stream()
                    .filter(socket -> crowds.get(originOf(socket)) == largest)
                    .findFirst()
                    .orElseThrow();
            callers.remove(dropped);
            PeerConnector.closeQuietly(dropped);
        }
    }

    synchronized void leave(Socket caller) {
        callers.remove(caller);
    }

    /** One machine may use any of the addresses in its IPv6 network, so those count as one. */
    private static String originOf(Socket caller) {
        byte[] address = caller.getInetAddress().getAddress();
        return HexFormat.of().formatHex(address, 0, Math.min(address.length, IPV6_NETWORK_BYTES));
    }
}
