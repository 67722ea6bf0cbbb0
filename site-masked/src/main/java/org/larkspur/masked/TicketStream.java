package org.larkspur.masked;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Variety;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.gate.joint.JoinedColumns;
import org.larkspur.gate.joint.JoinedGate;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * The first step of joined sums, made once for their columns. A site with the table T will learn the residuals only as r - q,
 * where its peer and the dealer know q. So it sends the dealer T + R, where its peer knows R. The dealer works out t(T + R) q and
 * the peer -t(R) q, for each ticket's q. The dealer hands its term to the site under a pad, which the peer takes off its own.
 */
final class TicketStream implements Protocol {
    /** Beside those that wait for the log, there are three to mask with and five to multiply. */
    private static final int BLOCKS_HELD = BlockStream.BLOCKS_AHEAD + 8;

    private static final int TERMS_HELD = 3;

    private final Assignment assignment;
    private final LogitGradient side;
    private final MaskedProductShape shape;
    private final int cols;
    private final int peerCols;

    TicketStream(Assignment assignment) {
        this.peerCols = assignment.deal().getPeerCols() - 1;
        this.assignment = assignment;
        this.side = LogitGradient.ofStreamed(assignment.side())
                .filter(_ -> peerCols >= 1)
                .orElseThrow(() -> new IllegalArgumentException("not the columns and the label of a joined sum"));
        this.shape = assignment.shapeWith(side.columns());
        this.cols = side.columns().cols();
    }

    @Override
    public List<RowExpr> roots() {
        return side.streamed().roots();
    }

    @Override
    public long bufferBytes() {
        long cells = (long) BLOCKS_HELD * MaskedProductShape.BLOCK_CELLS
                + (long) TERMS_HELD * (cols + peerCols) * TicketMasks.TICKETS;
        return Variety.mostBytes(assignment.rules()) * (cols + 1)
                + cells * RingMatrix.CELL_BYTES
                + assignment.bytesOfCount();
    }

    @Override
    public AdditiveShare run(Meeting meeting, CompletableFuture<Verdict> gate)
            throws IOException, InterruptedException {
        Meeting.Peer peer = meeting.meet(shape, "");
        return new JoinedGate(
                        shape,
                        peer.rules(),
                        meeting::range,
                        peer.session(),
                        meeting.here().throttle())
                .prepare(
                        side,
                        Meeting.verdictOf(gate),
                        meeting.parts(),
                        SecretCount.with(meeting.here(), peer, assignment.deal()),
                        columns -> stream(meeting, peer, columns));
    }

    private void stream(Meeting meeting, Meeting.Peer peer, JoinedColumns columns)
            throws IOException, InterruptedException {
        CpuThrottle throttle = meeting.here().throttle();
        PeerSession dealer = meeting.callDealer(shape, peer.seed().name(), 0);
        TicketMasks masks = new TicketMasks(dealer.agreeSeed());
        TicketTerm peers = new TicketTerm(shape.rows(), peerCols, masks);
        Masks peersMasks = masksOfTable(peer, !assignment.calls());
        Masks ownMasks = masksOfTable(peer, assignment.calls());
        RingMatrix block = new RingMatrix(TicketMasks.streamRows(shape.rows(), cols, 0), cols);
        RingMatrix mask = new RingMatrix(block.rows(), cols);
        List<Long> checksums;
        try (JoinedColumns.CellReader cells = columns.readCells(meeting::range);
                MaskedOutbox outbox = new MaskedOutbox(dealer, BlockStream.BLOCKS_AHEAD)) {
            for (long first = 0; first < shape.rows(); first += block.rows()) {
                block.reshape(TicketMasks.streamRows(shape.rows(), cols, first));
                mask.reshape(block.rows());
                throttle.work(() -> {
                    cells.next(block);
                    ownMasks.fill(mask);
                    block.add(mask);
                });
                outbox.post("block", (long) block.rows() * cols, block.toBytes());
                // The link carries the block meanwhile.
                while (peers.rowsDone() < first + block.rows()) {
                    RingMatrix theirs = peers.nextBlock();
                    throttle.work(() -> {
                        peersMasks.fill(theirs);
                        peers.addBlock();
                    });
                }
            }
            outbox.flush();
            checksums = cells.checksums();
        }
        RingMatrix own = new RingMatrix(cols, TicketMasks.TICKETS);
        byte[] term = new byte[own.bytes()];
        dealer.hear(term, term.length);
        own.read(term);
        dealer.finish();
        meeting.dismissDealer();
        peer.session().finish();
        RingMatrix share = peers.padded();
        share.negate();
        meeting.here()
                .streams()
                .put(
                        assignment.stamp().attempt(),
                        new Tickets(
                                peer.seed().name(),
                                Tickets.Scope.of(assignment),
                                columns,
                                checksums,
                                masks,
                                own,
                                share,
                                new TicketCounter()));
    }

    private static Masks masksOfTable(Meeting.Peer peer, boolean lenders) {
        return peer.seed().masks("table", lenders ? 0 : 1);
    }
}
