package org.larkspur.masked;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.gate.joint.JoinedGate;
import org.larkspur.gate.joint.JointGate;
import org.larkspur.gate.joint.ScoreReader;
import org.larkspur.kernels.ring.Reach;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.PassShape;
import org.larkspur.protocol.masked.TicketMasks;

/**
 * One logistic gradient over this site's columns and its peer's, or else the waves of its score or some columns of its Hessian, on tickets of their
 * {@link TicketStream}. They are spent before the first byte leaves, whatever comes of the pass.
 */
final class JoinedPass implements Protocol {
    private final Assignment assignment;
    private final LogitGradient own;
    private final MaskedProductShape shape;
    private final PassShape pass;

    JoinedPass(Assignment assignment) {
        this.assignment = assignment;
        this.own = LogitGradient.of(assignment.side())
                .filter(gradient -> assignment.calls() || gradient.label().equals(RowExpr.constant(0)))
                .filter(gradient -> gradient.isWeighted()
                        == (assignment.calls() && assignment.deal().getJoined().getWeighted()))
                .orElseThrow(() -> new IllegalArgumentException("not one side of a joined sum"));
        this.shape = assignment.shapeWith(own.columns());
        this.pass = new PassShape(assignment.deal().getJoined(), shape);
    }

    @Override
    public List<RowExpr> roots() {
        return Stream.concat(own.columnSums().roots().stream(), Stream.of(own.label(), own.weight()))
                .toList();
    }

    @Override
    public long bufferBytes() {
        return SigmoidPipeline.mostBytes(pass) + assignment.bytesOfCount();
    }

    /** A site without the tickets still meets its peer, which would otherwise wait for the call. */
    @Override
    public AdditiveShare run(Meeting meeting, CompletableFuture<Verdict> gate)
            throws IOException, InterruptedException {
        Optional<Tickets> spent = meeting.here().streams().spend(assignment, pass);
        if (assignment.calls() && spent.isPresent()) {
            meeting.dialDealer();
        }
        Meeting.Peer peer = meeting.meet(shape, spent.map(Tickets::name).orElse(""));
        Tickets tickets = spent.filter(held ->
                        held.name().equals(peer.stream()) && held.columns().serve(own, peer.rules()))
                .orElseThrow(() -> new IOException("the two sites have no unspent ticket of one stream for it"));
        JoinedGate joined = new JoinedGate(
                shape,
                peer.rules(),
                meeting::range,
                peer.session(),
                meeting.here().throttle());
        Rows rows = new Rows(meeting, peer, tickets);
        JointGate.Counting counting = SecretCount.with(meeting.here(), peer, assignment.deal());
        AdditiveShare share = pass.harmonics() == 0
                ? joined.release(tickets.columns(), own, pass, Meeting.verdictOf(gate), counting, rows::gradient)
                : joined.releaseWaves(
                        tickets.columns(), own, pass.harmonics(), Meeting.verdictOf(gate), counting, rows::waves);
        return rows.dealersLog.map(head -> joined.withDealersLog(share, head)).orElse(share);
    }

    /** The part of a try that comes once the gate has certified it. */
    private final class Rows {
        private final Meeting meeting;
        private final Meeting.Peer peer;
        private final Tickets tickets;
        private final TicketMasks.Pass masks;
        private final CpuThrottle throttle;
        private Optional<Wire.Anchor> dealersLog = Optional.empty();

        Rows(Meeting meeting, Meeting.Peer peer, Tickets tickets) {
            this.meeting = meeting;
            this.peer = peer;
            this.tickets = tickets;
            this.masks = tickets.masks().pass(pass);
            this.throttle = meeting.here().throttle();
        }

        RingMatrix gradient(Supplier<ScoreReader> scores, Reach reach) throws IOException, InterruptedException {
            Optional<DealtSupplies> dealer = callDealer(reach);
            try (GradientEnding ending = new GradientEnding(
                    pass,
                    masks,
                    () -> tickets.columns().readCells(meeting::range),
                    own.columns().cols(),
                    throttle)) {
                run(dealer, scores, reach, ending);
                GradientEnding.Products products = ending.await();
                if (!products.checksums().equals(tickets.checksums())) {
                    throw new IOException("the cells are not those that were streamed");
                }
                return finished(RingMatrix.stacked(IntStream.range(0, pass.columns())
                        .mapToObj(col -> withTicket(
                                products.columns().get(col), pass.step().getTicket() + col))
                        .toList()));
            }
        }

        private RingMatrix withTicket(RingMatrix product, int ticket) {
            product.add(tickets.own().part(0, tickets.own().rows(), ticket));
            RingMatrix peers = tickets.peers().part(0, tickets.peers().rows(), ticket);
            return RingMatrix.stacked(assignment.calls() ? List.of(product, peers) : List.of(peers, product));
        }

        RingMatrix waves(Supplier<ScoreReader> scores, Reach reach, long leftOut)
                throws IOException, InterruptedException {
            Optional<DealtSupplies> dealer = callDealer(reach);
            WavesEnding ending = new WavesEnding(masks, dealer, pass.harmonics(), throttle);
            run(dealer, scores, reach, ending);
            return finished(ending.share(leftOut));
        }

        private Optional<DealtSupplies> callDealer(Reach reach) throws IOException, InterruptedException {
            return assignment.calls()
                    ? Optional.of(new DealtSupplies(
                            meeting.callDealer(shape, tickets.name(), reach.size()),
                            meeting,
                            shape.rows() * (pass.harmonics() == 0 ? 1 : 2),
                            head -> dealersLog = Optional.of(head)))
                    : Optional.empty();
        }

        private void run(
                Optional<DealtSupplies> dealer,
                Supplier<ScoreReader> scores,
                Reach reach,
                SigmoidPipeline.Ending ending)
                throws IOException, InterruptedException {
            try (ScoreReader scored = scores.get()) {
                new SigmoidPipeline(pass, tickets.columns(), peer.session(), dealer, masks, reach, throttle, ending)
                        .run(scored);
            }
        }

        private RingMatrix finished(RingMatrix share) throws IOException, InterruptedException {
            peer.session().finish();
            peer.pad(share);
            return share;
        }
    }
}
