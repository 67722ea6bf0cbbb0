package org.larkspur.coordinator.ledger;

import org.larkspur.protocol.codec.LedgerProgress;

/**
 * What a site remembers of the leaders that it has followed.
 *
 * @param fence the latest of their terms, or 0 if it has followed none
 */
public record SiteReport(long fence, LedgerProgress progress) {}
