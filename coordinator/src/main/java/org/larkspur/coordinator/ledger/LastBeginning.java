package org.larkspur.coordinator.ledger;

import java.nio.ByteBuffer;
import org.larkspur.protocol.codec.LedgerProgress;

/**
 * A value in the ledger that says what last happened to it: a leader began to serve it, or an operator restored it or accepted a loss.
 * Both fields are 0 from an upgrade until either happens.
 *
 * @param raftTerm in which that leader served, or 0
 * @param lossMillis when the operator acted, or 0
 */
record LastBeginning(long raftTerm, long lossMillis) {
    static final String KEY = "ledger/last-beginning";
    private static final int BYTES = 2 * Long.BYTES;

    static LastBeginning in(JobTable table) {
        ByteBuffer value = ByteBuffer.wrap(table.valuesWithPrefix(KEY).getOrDefault(KEY, new byte[BYTES]));
        return new LastBeginning(value.getLong(), value.getLong());
    }

    byte[] encode() {
        return ByteBuffer.allocate(BYTES).putLong(raftTerm).putLong(lossMillis).array();
    }

    /** Whether the operator has given that up. A leader term is the time at which it began, by a clock that may have been ahead. */
    boolean givesUp(LedgerProgress seen, long nowMillis) {
        return lossMillis > 0 && (seen.term() <= lossMillis || seen.term() > nowMillis);
    }
}
