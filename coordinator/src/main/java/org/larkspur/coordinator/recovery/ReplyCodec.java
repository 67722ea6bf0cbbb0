package org.larkspur.coordinator.recovery;

import java.util.Optional;
import org.larkspur.accuracy.Combined;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.planner.Reply;
import org.larkspur.protocol.Wire.RecoveryPiece.StoredReply;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.codec.Matrices;

/** Combined replies as they are stored: bit for bit, since each decides the lineage of the questions after it. */
final class ReplyCodec {
    private static final int MOST_CELLS_OF_A_TABLE = 64 * 64;

    private static final int MOST_CELLS = 1 << 16;
    private static final int MOST_CELLS_OF_ANY = 1 << 20;

    private ReplyCodec() {}

    /** A large reply or a refusal keeps only its place, which tells a replay that it has not gone astray. */
    static StoredReply encode(Lineage key, Combined reply) {
        return encode(key, reply, MOST_CELLS, MOST_CELLS_OF_A_TABLE);
    }

    /** For {@link LargeReplies}. */
    static StoredReply encodeWhole(Lineage key, Combined reply) {
        return encode(key, reply, MOST_CELLS_OF_ANY, MOST_CELLS_OF_ANY);
    }

    private static StoredReply encode(Lineage key, Combined reply, int mostCells, int mostCellsOfATable) {
        StoredReply.Builder stored = StoredReply.newBuilder().setQuestion(Identifiers.encode(key));
        switch (reply) {
            case Combined.Exact(Reply.Value(Matrix cells, Optional<Matrix> _))
            when cells.values().length <= mostCells -> stored.setCells(Matrices.aggregate(cells));
            case Combined.Summed(Total total, Optional<Matrix> ifRepeated, Optional<Matrix> variances)
            when total.magnitudes().length <= mostCells -> {
                encode(total, stored);
                ifRepeated.map(Matrices::aggregate).ifPresent(stored::setMagnitudesIfRepeated);
                variances.map(Matrices::aggregate).ifPresent(stored::setVariances);
            }
            case Combined.Tabled table
            when table.total().magnitudes().length <= mostCellsOfATable ->
                encode(
                        table.total(),
                        stored.setLeftPivot(Matrices.aggregate(table.leftPivot()))
                                .setRightPivot(Matrices.aggregate(table.rightPivot())));
            case Combined.Exact _, Combined.Summed _, Combined.Spanned _, Combined.Fitted _, Combined.Tabled _ -> {}
        }
        return stored.build();
    }

    /** What stands in the order of the replies for one that is among the {@link LargeReplies}. */
    static StoredReply placeOf(StoredReply large) {
        return StoredReply.newBuilder()
                .setQuestion(large.getQuestion())
                .setLarge(true)
                .build();
    }

    static Optional<Combined> decode(StoredReply reply) {
        if (!reply.hasCells()) {
            return Optional.empty();
        }
        Matrix cells = Matrices.decode(reply.getCells());
        if (!reply.hasMagnitudes()) {
            return Optional.of(new Combined.Exact(new Reply.Value(cells)));
        }
        Total total = new Total(
                cells,
                Matrices.decode(reply.getMagnitudes()).values(),
                reply.hasBalances() ? Optional.of(Matrices.decode(reply.getBalances())) : Optional.empty());
        return Optional.of(
                reply.hasLeftPivot()
                        ? new Combined.Tabled(
                                Matrices.decode(reply.getLeftPivot()), Matrices.decode(reply.getRightPivot()), total)
                        : new Combined.Summed(
                                total,
                                reply.hasMagnitudesIfRepeated()
                                        ? Optional.of(Matrices.decode(reply.getMagnitudesIfRepeated()))
                                        : Optional.empty(),
                                reply.hasVariances()
                                        ? Optional.of(Matrices.decode(reply.getVariances()))
                                        : Optional.empty()));
    }

    private static void encode(Total total, StoredReply.Builder stored) {
        Matrix sum = total.sum();
        stored.setCells(Matrices.aggregate(sum))
                .setMagnitudes(Matrices.aggregate(new Matrix(sum.rows(), sum.cols(), total.magnitudes())));
        total.balances().map(Matrices::aggregate).ifPresent(stored::setBalances);
    }
}
