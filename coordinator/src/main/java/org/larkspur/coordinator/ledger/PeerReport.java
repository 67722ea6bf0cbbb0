package org.larkspur.coordinator.ledger;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What one coordinator tells another about the two of them.
 *
 * @param position its own, or that of its mark if it has lost entries
 * @param stored the last entry that it has now
 * @param revision of its own mark
 * @param askersRevision the latest revision of the asker's mark that it has heard of
 * @param ids those of its ledger, as {@link OwnId#all} gives them
 */
record PeerReport(Position position, TermIndex stored, long revision, long askersRevision, List<LedgerId> ids) {
    /** Of empty disks. */
    static final PeerReport EMPTY = new PeerReport(Position.START, Position.START.lastEntry(), 0, 0, List.of());

    private static final int BYTES = Position.BYTES + 4 * Long.BYTES;

    static PeerReport decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new PeerReport(
                Position.read(in),
                TermIndex.valueOf(in.getLong(), in.getLong()),
                in.getLong(),
                in.getLong(),
                LedgerId.decode(in));
    }

    byte[] encode() {
        byte[] named = LedgerId.encode(ids);
        return position.writeTo(ByteBuffer.allocate(BYTES + named.length))
                .putLong(stored.getTerm())
                .putLong(stored.getIndex())
                .putLong(revision)
                .putLong(askersRevision)
                .put(named)
                .array();
    }
}
