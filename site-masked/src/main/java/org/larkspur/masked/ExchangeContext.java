package org.larkspur.masked;

import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.site.gateway.MaskedExchange;

/** What all of a site's exchanges share. */
record ExchangeContext(
        MaskedExchange.Site site,
        PeerConnector connector,
        CpuThrottle throttle,
        DealerOrders tickets,
        TicketStore streams,
        ServedRanges served,
        AwakeClock clock) {}
