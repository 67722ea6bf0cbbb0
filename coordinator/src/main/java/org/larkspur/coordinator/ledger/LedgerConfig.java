package org.larkspur.coordinator.ledger;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.larkspur.protocol.identity.Credentials;

/**
 * @param address where the other coordinators call this one; not opened if there are none
 * @param peers the other coordinators, by the names in their certificates
 */
public record LedgerConfig(
        Credentials credentials,
        Path stateDir,
        Path markDir,
        InetSocketAddress address,
        Map<String, InetSocketAddress> peers,
        Retention retention) {

    /**
     * The file in {@code state_dir} by which an operator lets a lone coordinator go on without what it has lost, or
     * lets a new ledger replace one that the sites have served. It gains a
     * start, for which there is no figure. It is absent by default because the lost jobs then stay lost, though their disk
     * may only be unmounted. Create it once no sound copy can be had. See journal/1307.
     */
    public static final String ACCEPT_LOSS = "accept-loss";

    public LedgerConfig {
        peers = Map.copyOf(peers);
    }

    String name() {
        return credentials.identity().name();
    }

    /** All the coordinators, in the order of their names. */
    public List<String> members() {
        return Stream.concat(Stream.of(name()), peers.keySet().stream())
                .sorted()
                .toList();
    }

    public boolean isAlone() {
        return peers.isEmpty();
    }
}
