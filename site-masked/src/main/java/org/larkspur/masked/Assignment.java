package org.larkspur.masked;

import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.site.store.Snapshot;

/** What a coordinator asks of this site in one try at a {@link Protocol}, and what that will take. */
interface Assignment extends Consent {
    /** The step's own, which its reply must carry. */
    Stamp stamp();

    /** The site whose rows this one's meet. */
    SiteId peer();

    /** The heap that a try may hold, apart from its cursors. */
    long bufferBytes();

    long cursorBytes();

    /** @param snapshot stays pinned until the try has ended */
    Protocol begin(ExchangeContext here, Snapshot snapshot);
}
