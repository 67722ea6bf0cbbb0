package org.larkspur.cli.shaper;

import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.SortedMap;
import org.larkspur.cli.Json;

/** Both ends of the shaper's control port: one order in JSON for each connection, answered with the traffic so far. */
public final class ControlPort {
    private static final int TIMEOUT_MS = 10_000;
    private static final int MAX_ORDER_BYTES = 1 << 20;

    private final Network network;

    /** @param cut the nodes that are to be cut off from now on, or null to change nothing */
    record Order(String secret, Set<String> cut) {}

    public ControlPort(Network network) {
        this.network = network;
    }

    public SortedMap<String, LinkTraffic> traffic() throws IOException {
        return send(new Order(network.secret(), null));
    }

    public void cutOnly(Set<String> nodes) throws IOException {
        send(new Order(network.secret(), nodes));
    }

    private SortedMap<String, LinkTraffic> send(Order order) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(Shaper.loopback(network.controlPort()), TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            socket.getOutputStream().write(Json.MAPPER.writeValueAsBytes(order));
            socket.shutdownOutput();
            return Json.MAPPER.readValue(socket.getInputStream().readAllBytes(), new TypeReference<>() {});
        }
    }

    void serve(Shaper shaper) throws IOException {
        try (ServerSocket listener = new ServerSocket()) {
            listener.bind(Shaper.loopback(network.controlPort()));
            while (true) {
                try (Socket socket = listener.accept()) {
                    obey(socket, shaper);
                } catch (IOException e) {
                    System.err.println("ignored an order: " + e.getMessage());
                }
            }
        }
    }

    private void obey(Socket socket, Shaper shaper) throws IOException {
        socket.setSoTimeout(TIMEOUT_MS / 2);
        Order order = Json.MAPPER.readValue(socket.getInputStream().readNBytes(MAX_ORDER_BYTES), Order.class);
        if (order == null || !network.secret().equals(order.secret())) {
            throw new IOException("it is not from this cluster");
        }
        if (order.cut() != null) {
            shaper.cutOnly(order.cut());
        }
        socket.getOutputStream().write(Json.MAPPER.writeValueAsBytes(shaper.traffic()));
    }
}
