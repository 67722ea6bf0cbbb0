package org.larkspur.site.masked;

import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.masked.Courtesy;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.store.SiteStore;

/** The parts of a site that its exchanges use. */
record Premises(
        SiteId site,
        SiteStore store,
        Evaluator evaluator,
        PolicyFile policy,
        BoundaryLog log,
        Switchboard switchboard,
        Courtesy courtesy,
        Tickets tickets,
        Cuts cuts) {}
