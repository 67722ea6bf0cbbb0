package org.larkspur.coordinator.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** For each large reply, the pieces that hold its slices. Null until one is wanted, since it takes a read of every piece. */
    private Map<Lineage, List<Integer>> slices;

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

    /** Empty unless all its slices were stored. */
    Optional<RecoveryPiece.StoredReply> large(Lineage question) {
        if (slices == null) {
            slices = findSlices();
        }
        ByteString bytes = ByteString.EMPTY;
        try {
            for (int index : slices.getOrDefault(question, List.of())) {
                bytes = bytes.concat(
                        RecoveryPiece.parseFrom(pieces.read(index)).getSlice().getBytes());
            }
            return bytes.isEmpty() ? Optional.empty() : Optional.of(RecoveryPiece.StoredReply.parseFrom(bytes));
        } catch (IOException e) {
            noteLoss(e);
            return Optional.empty();
        }
    }

    /** A leader begins each reply with its first slice, so the slices of two leaders are never joined. */
    private Map<Lineage, List<Integer>> findSlices() {
        Map<Lineage, List<Integer>> whole = new HashMap<>();
        List<Integer> run = new ArrayList<>();
        RecoveryPiece.Slice first = RecoveryPiece.Slice.getDefaultInstance();
        for (int index = 0; index < count; index++) {
            Optional<RecoveryPiece> found = parsed(index);
            RecoveryPiece.Slice slice =
                    found.orElse(RecoveryPiece.getDefaultInstance()).getSlice();
            if (found.isEmpty() || (slice.hasQuestion() && slice.getIndex() == 0)) {
                run = new ArrayList<>();
                first = slice;
            }
            if (slice.hasQuestion()
                    && slice.getQuestion().equals(first.getQuestion())
                    && slice.getIndex() == run.size()) {
                run.add(index);
                if (run.size() == slice.getCount()) {
                    whole.put(Identifiers.decode(slice.getQuestion()), run);
                }
            }
        }
        return whole;
    }

    private void read(int index) {
        parsed(index)
                .ifPresent(found -> found.getRepliesList()
                        .forEach(reply -> piece.putIfAbsent(Identifiers.decode(reply.getQuestion()), reply)));
    }

    private Optional<RecoveryPiece> parsed(int index) {
        try {
            return Optional.of(RecoveryPiece.parseFrom(pieces.read(index)));
        } catch (IOException e) {
            noteLoss(e);
            return Optional.empty();
        }
    }

    private static void noteLoss(IOException e) {
        LOG.warn("some stored replies are lost, and the sites will be asked again: {}", e.getMessage());
    }
}
