package org.larkspur.masked;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Variety;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.gate.joint.JointGate;
import org.larkspur.gate.joint.MaskedOperand;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.Masks;

/** One try at one masked product, as this site sees it. No value is masked until every cell of the product is certified. */
final class Exchange implements Protocol {
    /** Beside those that wait for the log, there are four to mask with and three to multiply. */
    private static final int BLOCKS_HELD = BlockStream.BLOCKS_AHEAD + 7;

    private static final int PRODUCTS_HELD = 4;

    private final Assignment assignment;

    /** Its left operand, times its weight and on its cohort's rows, is what will be masked. */
    private final Fragment.Moments side;

    private final MaskedProductShape shape;

    Exchange(Assignment assignment) {
        if (!(assignment.side() instanceof Fragment.Moments moments)
                || !moments.right().equals(RowExpr.ONE)
                || assignment.deal().getSeed().size() != Masks.SEED_BYTES) {
            throw new IllegalArgumentException("not one side of a masked product");
        }
        this.assignment = assignment;
        this.side = moments;
        this.shape = assignment.shapeWith(side.left());
    }

    @Override
    public List<RowExpr> roots() {
        return side.roots();
    }

    @Override
    public long bufferBytes() {
        long cells = (long) BLOCKS_HELD * MaskedProductShape.BLOCK_CELLS
                + (long) PRODUCTS_HELD * shape.callerCols() * shape.hostCols();
        return Variety.mostBytes(assignment.rules()) * side.resultRows()
                + cells * RingMatrix.CELL_BYTES
                + assignment.bytesOfCount();
    }

    @Override
    public AdditiveShare run(Meeting meeting, CompletableFuture<Verdict> gate)
            throws IOException, InterruptedException {
        ExchangeContext here = meeting.here();
        Meeting.Peer peer = meeting.meet(shape, "");
        return new JointGate(shape, peer.rules(), meeting.parts(), peer.session(), here.throttle())
                .release(
                        side,
                        Meeting.verdictOf(gate),
                        meeting::range,
                        SecretCount.with(here, peer, assignment.deal()),
                        (operand, exponents) -> multiply(here, peer, operand, exponents));
    }

    /** The dealer knows the masks, so a bare term would tell it t(R) Z. */
    private ByteString multiply(ExchangeContext here, Meeting.Peer peer, MaskedOperand operand, int[] exponents)
            throws IOException, InterruptedException {
        RingMatrix share = new BlockStream(
                        shape, () -> encoded(operand, exponents), () -> masks(here), peer.session(), here.throttle())
                .run();
        peer.session().finish();
        peer.pad(share);
        return ByteString.copyFrom(share.toBytes());
    }

    private static BlockStream.Source encoded(MaskedOperand operand, int[] exponents) {
        double[] scales = Arrays.stream(exponents)
                .mapToDouble(exponent -> Math.scalb(1.0, exponent))
                .toArray();
        MaskedOperand.RowReader reader = operand.read();
        return new BlockStream.Source("block", block -> reader.encode(scales, block), reader::close);
    }

    private Masks masks(ExchangeContext here) {
        return Masks.dealt(
                assignment.deal(), here.site().id(), assignment.purpose().version(), side.lineage());
    }
}
