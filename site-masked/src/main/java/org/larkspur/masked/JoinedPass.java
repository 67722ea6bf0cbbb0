package org.larkspur.masked;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.gate.joint.JoinedColumns;
import org.larkspur.gate.joint.JoinedGate;
import org.larkspur.gate.joint.ScoreReader;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.masked.MaskedProductShape;

/**
 * One logistic gradient over this site's columns and its peer's, on a ticket of their {@link TicketStream}. The ticket is spent
 * before the first byte leaves, whatever comes of the pass.
 */
final class JoinedPass implements Protocol {
    private final Assignment assignment;
    private final LogitGradient own;
    private final MaskedProductShape shape;

    JoinedPass(Assignment assignment) {
        this.assignment = assignment;
        this.own = LogitGradient.of(assignment.side())
                .filter(gradient -> assignment.calls() || gradient.label().equals(RowExpr.constant(0)))
                .orElseThrow(() -> new IllegalArgumentException("not one side of a joined sum"));
        this.shape = assignment.shapeWith(own.columns());
    }

    @Override
    public List<RowExpr> roots() {
        return Stream.concat(own.columnSums().roots().stream(), Stream.of(own.label()))
                .toList();
    }

    @Override
    public long bufferBytes() {
        return ResidualPipeline.mostBytes(shape.rows());
    }

    /** A site without the tickets still meets its peer, which would otherwise wait for the call. */
    @Override
    public AdditiveShare run(Meeting meeting, CompletableFuture<Verdict> gate)
            throws IOException, InterruptedException {
        Optional<Tickets> spent = meeting.here().streams().spend(assignment);
        Meeting.Peer peer = meeting.meet(shape, spent.map(Tickets::name).orElse(""));
        Tickets tickets = spent.filter(held ->
                        held.name().equals(peer.stream()) && held.columns().serve(own, peer.rules()))
                .orElseThrow(() -> new IOException("the two sites have no unspent ticket of one stream for it"));
        return new JoinedGate(
                        shape,
                        peer.rules(),
                        meeting::range,
                        peer.session(),
                        meeting.here().throttle())
                .release(
                        tickets.columns(),
                        own,
                        Meeting.verdictOf(gate),
                        (scores, reach) -> pass(meeting, peer, tickets, scores, reach));
    }

    private RingMatrix pass(
            Meeting meeting, Meeting.Peer peer, Tickets tickets, Supplier<ScoreReader> scores, Reach reach)
            throws IOException, InterruptedException {
        int ticket = assignment.deal().getJoined().getTicket();
        Optional<DealtSupplies> dealer = assignment.calls()
                ? Optional.of(new DealtSupplies(
                        meeting.callDealer(shape, tickets.name(), reach.size()), meeting, shape.rows()))
                : Optional.empty();
        RingMatrix product;
        try (ScoreReader scored = scores.get();
                JoinedColumns.CellReader cells = tickets.columns().readCells(meeting::range)) {
            product = new ResidualPipeline(
                            peer.session(),
                            dealer,
                            tickets.masks().pass(ticket),
                            reach,
                            meeting.here().throttle())
                    .run(shape.rows(), scored, cells::next, own.columns().cols());
            if (!cells.checksums().equals(tickets.checksums())) {
                throw new IOException("the cells are not those that were streamed");
            }
        }
        peer.session().finish();
        product.add(tickets.own().part(0, tickets.own().rows(), ticket));
        RingMatrix peers = tickets.peers().part(0, tickets.peers().rows(), ticket);
        RingMatrix share = assignment.calls() ? product.above(peers) : peers.above(product);
        peer.pad(share);
        return share;
    }
}
