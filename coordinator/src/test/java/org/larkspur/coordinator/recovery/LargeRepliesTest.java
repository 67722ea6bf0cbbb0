package org.larkspur.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.accuracy.Combined;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.planner.Reply;
import org.larkspur.protocol.Wire.RecoveryPiece;
import org.larkspur.protocol.Wire.RecoveryPiece.StoredReply;

class LargeRepliesTest {
    private static final Lineage QUESTION = Lineage.of("question").build();

    @Test
    void onlyAWholeRunOfOneLeadersSlicesIsAReply() {
        List<byte[]> cutShort = piecesOf(reply(1)).subList(0, 2);
        List<byte[]> pieces = new ArrayList<>(cutShort);
        assertThat(new StoredReplies(2, pieces::get).large(QUESTION)).isEmpty();

        pieces.addAll(piecesOf(reply(2)));
        assertThat(pieces).hasSize(5);
        assertThat(new StoredReplies(5, pieces::get).large(QUESTION)).contains(reply(2));

        StoredReplies damaged = new StoredReplies(5, index -> {
            if (index == 2 || index == 3) {
                throw new IOException("damaged");
            }
            return pieces.get(index);
        });
        assertThat(damaged.large(QUESTION)).isEmpty();
    }

    private static StoredReply reply(long seed) {
        Matrix cells = Matrix.row(new Random(seed).doubles(300_000).toArray());
        return ReplyCodec.encodeWhole(QUESTION, new Combined.Exact(new Reply.Value(cells)));
    }

    private static List<byte[]> piecesOf(StoredReply reply) {
        List<byte[]> pieces = new ArrayList<>();
        try (LargeReplies large = new LargeReplies(1 << 30)) {
            large.add(reply);
            assertThat(large.find(QUESTION)).contains(reply);
            while (large.hasUnsent()) {
                pieces.add(RecoveryPiece.newBuilder()
                        .setSlice(large.takeSlice().orElseThrow())
                        .build()
                        .toByteArray());
            }
        }
        return pieces;
    }
}
