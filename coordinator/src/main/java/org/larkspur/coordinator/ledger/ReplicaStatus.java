package org.larkspur.coordinator.ledger;

import java.util.Optional;

/**
 * What this coordinator can do for a client just now.
 *
 * @param leader the coordinator that it follows, as far as it knows
 */
public record ReplicaStatus(Role role, Optional<String> leader) {
    public enum Role {
        LEADER,
        FOLLOWER,
        /** Its disk lacks something that it once held, or it cannot yet tell. */
        CATCHING_UP,
        /** Its Raft server has stopped or makes no progress, most likely because the disk failed. */
        STOPPED
    }
}
