package org.larkspur.coordinator.ledger;

import org.larkspur.protocol.codec.LedgerProgress;

/**
 * What a site remembers of the leaders that it has followed.
 *
 * @param fence the latest of their terms, or 0 if it has followed none
 */
public record SiteReport(long fence, LedgerProgress progress) {
    /** Whether the site has seen more than a ledger holds, apart from what its operator has given up. */
    boolean isAheadOf(LedgerProgress held, LastBeginning last) {
        return progress.isAfter(held) && !last.givesUp(progress, System.currentTimeMillis());
    }
}
