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
 * Their next may be hours away. It also pins those that the leader holds for jobs with no open attempt. A claim admits no work. It is guarded by the lock of {@link Attempts}.
 */
final class Claims {
    private final SiteStore store;

    /** By the attempt, or for a held version by that version. */
    private final Map<Object, Pin> pins = new HashMap<>();

    Claims(SiteStore store) {
        this.store = store;
    }

    /** A new leader names an attempt before it knows its version, so a claim lasts for as long as its attempt runs. */
    void renew(List<AttemptId> running, Map<AttemptId, DataVersion> claimed, Set<DataVersion> held) {
        claimed.forEach(this::pin);
        held.forEach(version -> pin(version, version));
        Set<Object> over = new HashSet<>(pins.keySet());
        running.forEach(over::remove);
        over.removeAll(held);
        over.forEach(this::drop);
    }

    /** A pin would keep an erased version's files mapped. */
    void keepOnly(List<DataVersion> versions) {
        pins.keySet().stream()
                .filter(claimant -> !versions.contains(
                        pins.get(claimant).snapshot().version().whole()))
                .toList()
                .forEach(this::drop);
    }

    void dropAll() {
        renew(List.of(), Map.of(), Set.of());
    }

    private void pin(Object claimant, DataVersion version) {
        pins.computeIfAbsent(claimant, _ -> store.pin(version).orElse(null));
    }

    void drop(Object claimant) {
        Optional.ofNullable(pins.remove(claimant)).ifPresent(Pin::close);
    }
}
