package org.larkspur.masked;

import java.util.Optional;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.policy.SitePolicy;

/** Under what name a {@link PeerSession}'s messages are logged, and for as long as which policies they may leave. */
interface Consent {
    Purpose purpose();

    /** Names what this site brings. */
    Lineage lineage();

    /** Why these terms let nothing more leave, if they do not. */
    Optional<Refusal> objectionUnder(SitePolicy terms);
}
