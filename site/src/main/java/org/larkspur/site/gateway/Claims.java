package org.larkspur.site.gateway;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.SiteStore;

/**
 * Pins the versions of running attempts that have no lease here, because the site has restarted since their last step.
 * Their next may be hours away. A claim admits no work. It is guarded by the lock of {@link Attempts}.
 */
final class Claims {
    private final SiteStore store;
    private final Map<AttemptId, Pin> pins = new HashMap<>();

    Claims(SiteStore store) {
        this.store = store;
    }

    /** A new leader names an attempt before it knows its version, so a claim lasts for as long as its attempt runs. */
    void renew(List<AttemptId> running, Map<AttemptId, DataVersion> claimed) {
        claimed.forEach((attempt, version) ->
                pins.computeIfAbsent(attempt, _ -> store.pin(version).orElse(null)));
        Set<AttemptId> over = new HashSet<>(pins.keySet());
        running.forEach(over::remove);
        over.forEach(this::drop);
    }

    void dropAll() {
        renew(List.of(), Map.of());
    }

    void drop(AttemptId attempt) {
        Optional.ofNullable(pins.remove(attempt)).ifPresent(Pin::close);
    }
}
