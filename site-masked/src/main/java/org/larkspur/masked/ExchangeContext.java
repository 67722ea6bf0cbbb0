package org.larkspur.masked;

import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.store.SiteStore;

/** The parts of a site that its exchanges use. */
record ExchangeContext(
        SiteId site,
        SiteStore store,
        Evaluator evaluator,
        PolicyFile policy,
        BoundaryLog log,
        PeerConnector connector,
        CpuThrottle throttle,
        DealerOrders tickets,
        ServedRanges served) {}
