package org.larkspur.coordinator.ledger;

import java.nio.ByteBuffer;

/**
 * What one coordinator tells another about the two of them.
 *
 * @param position its own
 * @param revision of its own mark
 * @param askersRevision the latest revision of the asker's mark that it has heard of
 */
record PeerReport(Position position, long revision, long askersRevision) {
    static final int BYTES = Position.BYTES + 2 * Long.BYTES;

    static PeerReport decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new PeerReport(Position.read(in), in.getLong(), in.getLong());
    }

    byte[] encode() {
        return position.writeTo(ByteBuffer.allocate(BYTES))
                .putLong(revision)
                .putLong(askersRevision)
                .array();
    }
}
