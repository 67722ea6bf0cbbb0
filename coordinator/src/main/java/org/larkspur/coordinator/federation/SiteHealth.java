package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.Optional;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;

/**
 * One site, as this coordinator sees it.
 *
 * @param reachable whether it is connected and its heartbeats are on time
 * @param silence since its last heartbeat
 * @param version empty until it has announced one
 * @param bytesFrom counts messages since this coordinator started, without framing, as does {@code bytesTo}
 */
public record SiteHealth(
        SiteId site,
        boolean reachable,
        Duration silence,
        Optional<DataVersion> version,
        SiteRates rates,
        long memoryUsedBytes,
        long bytesFrom,
        long bytesTo,
        Optional<Anchor> anchor) {}
