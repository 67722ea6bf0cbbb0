package org.larkspur.coordinator.recovery;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.Lineage;
import org.larkspur.protocol.Wire.RecoveryPiece;
import org.larkspur.protocol.codec.Identifiers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads earlier leaders' replies back as a replay asks for them. It asks in the order in which they were stored, so only
 * one piece is ever in memory. A round that is in none of the remaining pieces ends the replay.
 */
final class StoredReplies {
    private static final Logger LOG = LoggerFactory.getLogger(StoredReplies.class);

    private final int count;
    private final RecoveryLog.Pieces pieces;
    private final Map<Lineage, RecoveryPiece.StoredReply> piece = new HashMap<>();
    private int next;

    StoredReplies(int count, RecoveryLog.Pieces pieces) {
        this.count = count;
        this.pieces = pieces;
    }

    boolean hasMore() {
        return next < count || !piece.isEmpty();
    }

    /** Looks past the pieces that hold no reply. */
    boolean areUsedUp() {
        while (piece.isEmpty() && next < count) {
            read(next++);
        }
        return piece.isEmpty();
    }

    /** Whatever was stored for one round's questions. */
    Map<Lineage, RecoveryPiece.StoredReply> take(List<Lineage> questions) {
        while (!questions.isEmpty() && hasMore() && questions.stream().noneMatch(piece::containsKey)) {
            piece.clear();
            if (next < count) {
                read(next++);
            }
        }
        Map<Lineage, RecoveryPiece.StoredReply> found = new HashMap<>();
        questions.stream().filter(piece::containsKey).forEach(question -> found.put(question, piece.get(question)));
        piece.keySet().removeAll(found.keySet());
        return found;
    }

    private void read(int index) {
        try {
            RecoveryPiece.parseFrom(pieces.read(index))
                    .getRepliesList()
                    .forEach(reply -> piece.putIfAbsent(Identifiers.decode(reply.getQuestion()), reply));
        } catch (IOException e) {
            LOG.warn("some stored replies are lost, and the sites will be asked again: {}", e.getMessage());
        }
    }
}
