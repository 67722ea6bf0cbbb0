package org.larkspur.site.gateway;

import java.time.Duration;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.link.AwakeClock;

/**
 * Tells from a coordinator's receipts whether what the site sends on one link arrives. A link is stuck if a message is
 * outstanding and no byte has come between two receipts. One that is slow, or has nothing to carry, is not.
 */
final class DeliveryWatch {
    private final AwakeClock clock;
    private long sentByLastReceipt;
    private long reads;
    private long movedAt;
    private long checkedAt;

    DeliveryWatch(AwakeClock clock) {
        this.clock = clock;
    }

    /** @param sent how many messages the link has been given by now */
    synchronized void check(Wire.Receipt receipt, long sent) {
        checkedAt = clock.nanos();
        if (receipt.getMessages() >= sentByLastReceipt || receipt.getReads() != reads) {
            movedAt = checkedAt;
        }
        reads = receipt.getReads();
        sentByLastReceipt = sent;
    }

    synchronized boolean isStuckFor(Duration span) {
        return checkedAt - movedAt >= span.toNanos();
    }
}
