package org.larkspur.cli.shaper;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** A running network. Its methods may be called from any thread. */
final class Shaper implements AutoCloseable {
    private final EventLoop loop = new EventLoop();
    private final SortedMap<String, Access> nodes = new TreeMap<>();
    private final List<ShapedLink> links = new ArrayList<>();

    Shaper(Network network) throws IOException {
        ByteBuffer scratch = ByteBuffer.allocateDirect(RateLimiter.MAX_QUANTUM);
        for (Network.Route route : network.routes()) {
            Access caller = nodes.computeIfAbsent(route.from(), _ -> new Access(network.mbit()));
            Access callee = nodes.computeIfAbsent(route.to(), _ -> new Access(network.mbit()));
            links.add(new ShapedLink(loop, scratch, route, caller, callee, network.rttMs()));
        }
        loop.start();
    }

    /** Exactly these nodes are cut off once this returns. */
    void cutOnly(Set<String> cut) {
        loop.call(() -> {
            nodes.forEach((name, access) -> access.setCut(cut.contains(name)));
            links.forEach(ShapedLink::refresh);
            return null;
        });
    }

    SortedMap<String, Traffic> traffic() {
        return loop.call(() -> {
            SortedMap<String, Traffic> traffic = new TreeMap<>();
            nodes.forEach((name, access) -> traffic.put(name, access.traffic()));
            return traffic;
        });
    }

    @Override
    public void close() throws InterruptedException {
        loop.close();
    }
}
