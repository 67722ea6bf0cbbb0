package org.larkspur.coordinator.ledger;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeerId;

/** From which entry on a leader's followers need its log. One that has been silent for a minute no longer counts. */
final class FollowerNeeds {
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(1);

    private record Need(long index, long nanos) {}

    private final Map<RaftPeerId, Need> needs = new ConcurrentHashMap<>();

    void note(RaftPeerId follower, long index) {
        needs.put(follower, new Need(index, System.nanoTime()));
    }

    long firstEntry() {
        return needs.values().stream()
                .filter(need -> System.nanoTime() - need.nanos() < LONGEST_SILENCE.toNanos())
                .mapToLong(Need::index)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
