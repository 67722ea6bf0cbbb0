package org.larkspur.coordinator.federation;

import org.larkspur.algebra.id.SiteId;

/** An attempt cannot go on. A new one, which pins the current versions and uses nothing of the old, may succeed. */
public final class PinnedVersionLost extends RuntimeException {
    public PinnedVersionLost(SiteId site) {
        super(site + " no longer has the version that the attempt had pinned", null, false, false);
    }
}
