package org.larkspur.protocol;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version of all that nodes say to each other. Both ends of every connection state theirs before anything else, and
 * go no further if the two differ. One of these objects remembers, for a node's status, which peers it turned away.
 */
public final class ProtocolVersion {
    /** Raise it with any change to a message or a ledger entry that the last release would misread. */
    public static final int CURRENT = 7;

    /** The first release states no version. */
    public static final int UNSTATED = 1;

    private static final Logger LOG = LoggerFactory.getLogger(ProtocolVersion.class);

    private final int spoken;
    private final Map<String, String> mismatches = new ConcurrentHashMap<>();

    public ProtocolVersion() {
        this(CURRENT);
    }

    public ProtocolVersion(int spoken) {
        this.spoken = spoken;
    }

    public int spoken() {
        return spoken;
    }

    /** Whether the peer can be talked to. A mismatch is logged once, however often the peer calls. */
    public boolean admits(String peer, int stated) {
        if (stated == spoken) {
            mismatches.remove(peer);
            return true;
        }
        String problem = "%s speaks protocol version %d%s, and this node version %d. Upgrade %s"
                .formatted(
                        peer,
                        stated,
                        stated == UNSTATED ? " (it states none)" : "",
                        spoken,
                        stated < spoken ? peer : "this node");
        if (!problem.equals(mismatches.put(peer, problem))) {
            LOG.error(problem);
        }
        return false;
    }

    /** What is wrong, in words for an operator, with each peer whose last connection was turned away. */
    public SortedMap<String, String> mismatches() {
        return new TreeMap<>(mismatches);
    }
}
