package org.larkspur.cli.shaper;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A real shaper between sites and one coordinator, with both ends of each connection in the test's hands. */
final class TestNetwork implements AutoCloseable {
    static final String HUB = "coordinator";

    private static final int TIMEOUT_MS = 60_000;

    final Shaper shaper;
    private final ServerSocket hub = new ServerSocket();
    private final Map<String, Integer> ports = new HashMap<>();
    private final List<Socket> sockets = new ArrayList<>();

    record Ends(Socket site, Socket hub) {}

    /** A node whose name starts with "peer" has a local link. */
    TestNetwork(double rttMs, double mbit, String... nodes) throws IOException {
        hub.bind(Shaper.loopback(0));
        hub.setSoTimeout(TIMEOUT_MS);
        List<Network.Route> routes = new ArrayList<>();
        for (String node : nodes) {
            try (ServerSocket probe = new ServerSocket()) {
                probe.bind(Shaper.loopback(0));
                ports.put(node, probe.getLocalPort());
            }
            routes.add(new Network.Route(node, HUB, ports.get(node), hub.getLocalPort(), !node.startsWith("peer")));
        }
        shaper = new Shaper(new Network(rttMs, mbit, 0, "", routes));
    }

    Socket dial(String node) throws IOException {
        Socket socket = new Socket();
        socket.connect(Shaper.loopback(ports.get(node)));
        return keep(socket);
    }

    Socket answer() throws IOException {
        return keep(hub.accept());
    }

    Socket answerWithin(int millis) throws IOException {
        hub.setSoTimeout(millis);
        try {
            return answer();
        } finally {
            hub.setSoTimeout(TIMEOUT_MS);
        }
    }

    Ends connect(String node) throws IOException {
        return new Ends(dial(node), answer());
    }

    void stopAnswering() throws IOException {
        hub.close();
    }

    private Socket keep(Socket socket) throws IOException {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(TIMEOUT_MS);
        sockets.add(socket);
        return socket;
    }

    @Override
    public void close() throws IOException, InterruptedException {
        for (Socket socket : sockets) {
            socket.close();
        }
        hub.close();
        shaper.close();
    }
}
