package org.larkspur.protocol.link;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The callers who have no claim to their place at a port, such as those who have not yet proved who they are. Anyone who
 * can reach the port can be one, so a full list turns no newcomer away. It drops the oldest caller from the origin that
 * has the most, so a flood displaces only itself.
 */
public final class EvictableCallers {
    private static final Logger LOG = LoggerFactory.getLogger(EvictableCallers.class);
    private static final int IPV6_NETWORK_BYTES = 8;

    private final IntSupplier places;
    private final Map<Closeable, String> origins = new HashMap<>();
    /** Each origin's callers, with the order of their arrival. */
    private final Map<String, SequencedMap<Closeable, Long>> crowds = new HashMap<>();

    private long arrivals;

    public EvictableCallers(int places) {
        this(() -> places);
    }

    public EvictableCallers(IntSupplier places) {
        this.places = places;
    }

    public void enter(Socket caller) {
        enter(caller, caller.getInetAddress());
    }

    /** One machine may use any of the addresses in its IPv6 network, so those count as one. */
    public void enter(Closeable caller, InetAddress from) {
        byte[] address = from.getAddress();
        enter(caller, HexFormat.of().formatHex(address, 0, Math.min(address.length, IPV6_NETWORK_BYTES)));
    }

    public void enter(Closeable caller, String origin) {
        Closeable dropped;
        synchronized (this) {
            leave(caller);
            origins.put(caller, origin);
            crowds.computeIfAbsent(origin, _ -> new LinkedHashMap<>()).put(caller, arrivals++);
            if (origins.size() <= places.getAsInt()) {
                return;
            }
            dropped = crowds.values().stream()
                    .max(Comparator.<SequencedMap<Closeable, Long>>comparingInt(Map::size)
                            .thenComparingLong(crowd -> -crowd.firstEntry().getValue()))
                    .orElseThrow()
                    .firstEntry()
                    .getKey();
            leave(dropped);
        }
        try {
            dropped.close();
        } catch (IOException e) {
            LOG.debug("A caller's connection did not close cleanly", e);
        }
    }

    public synchronized int size() {
        return origins.size();
    }

    public synchronized void leave(Closeable caller) {
        String origin = origins.remove(caller);
        if (origin != null) {
            crowds.get(origin).remove(caller);
            crowds.remove(origin, Map.of());
        }
    }
}
