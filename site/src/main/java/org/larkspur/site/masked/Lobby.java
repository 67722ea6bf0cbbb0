package org.larkspur.site.masked;

import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The callers who have not yet proved who they are. Anyone who can reach the port can be one, so a full lobby turns no
 * newcomer away. It drops the oldest caller from the address that has the most, and a flood drowns only itself.
 */
final class Lobby {
    private final int places;
    private final List<Socket> callers = new ArrayList<>();

    Lobby(int places) {
        this.places = places;
    }

    synchronized void enter(Socket caller) {
        callers.add(caller);
        if (callers.size() > places) {
            Map<InetAddress, Long> crowds =
                    callers.stream().collect(Collectors.groupingBy(Socket::getInetAddress, Collectors.counting()));
            long largest = Collections.max(crowds.values());
            Socket dropped = callers.stream()
                    .filter(socket -> crowds.get(socket.getInetAddress()) == largest)
                    .findFirst()
                    .orElseThrow();
            callers.remove(dropped);
            Switchboard.hangUp(dropped);
        }
    }

    synchronized void leave(Socket caller) {
        callers.remove(caller);
    }
}
