package org.larkspur.masked;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.larkspur.protocol.masked.Masks;

/**
 * The orders that this site has placed with a dealer and not yet used. What a count's masks hide depends on the peer and
 * on a secret, so it cannot enter their key as an operand does. A ticket enters it instead, and is good once. One that is
 * forgotten, as in a restart, costs another order.
 */
final class DealerOrders {
    private static final int MOST_OPEN = 1024;

    private final SequencedSet<ByteString> open = new LinkedHashSet<>();

    synchronized ByteString issue() {
        if (open.size() == MOST_OPEN) {
            open.removeFirst();
        }
        open.add(Masks.freshSeed());
        return open.getLast();
    }

    synchronized boolean redeem(ByteString ticket) {
        return open.remove(ticket);
    }
}
