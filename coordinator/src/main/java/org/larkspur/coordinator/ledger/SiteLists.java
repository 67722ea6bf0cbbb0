package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.larkspur.algebra.id.SiteId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the coordinators ask each other which sites their settings list. */
public final class SiteLists {
    private static final Logger LOG = LoggerFactory.getLogger(SiteLists.class);

    private final Map<String, PeerClient> peers;
    private volatile byte[] own = new byte[0];

    SiteLists(Map<String, PeerClient> peers) {
        this.peers = peers;
    }

    /** Until this is called, the peers get no bytes, and take that for no answer. */
    public void show(List<String> sites) throws IOException {
        own = LedgerEntry.JSON.writeValueAsBytes(sites);
    }

    /** By the names of the peers that answer now. */
    public Map<String, List<SiteId>> askPeers() {
        Map<String, List<SiteId>> lists = new HashMap<>();
        peers.forEach((name, peer) -> {
            try {
                String[] sites = LedgerEntry.JSON.readValue(peer.call(PeerCall.SITES, new byte[0]), String[].class);
                lists.put(name, Stream.of(sites).map(SiteId::new).toList());
            } catch (IOException e) {
                LOG.debug("{} could not be asked for its sites", name, e);
            }
        });
        return lists;
    }

    byte[] answer() {
        return own;
    }
}
