package org.larkspur.protocol.link;

import java.util.Optional;
import org.larkspur.algebra.id.SiteId;

/** How a coordinator takes the sites' calls. */
public interface Acceptor {
    /**
     * @param site as proved by its certificate
     * @return empty to turn the site away
     */
    Optional<Link.Listener> accept(SiteId site, LinkKind kind, Link link);

    /** Whether {@link #accept} would take the site's call. */
    default boolean lists(SiteId site) {
        return true;
    }
}
