package org.larkspur.masked;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.RowStream;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.filter.FoldLimit;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.gate.joint.Aspects;
import org.larkspur.gate.joint.JointGate;
import org.larkspur.gate.joint.MaskedOperand;
import org.larkspur.gate.joint.RowParts;
import org.larkspur.gate.joint.RowSubset;
import org.larkspur.gate.joint.UncertainOverlaps;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.policy.PartRule;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.scan.Request;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * One try at one masked product, as this site sees it. Nothing is masked until both sites have opted in and their keys
 * have matched, and no value until every cell of the product is certified.
 */
final class Exchange implements Protocol {
    private final ExchangeContext here;
    private final ProductAssignment assignment;
    private final Snapshot snapshot;
    private final MaskedProductShape shape;
    private final Rules ownRules;
    private final StallDetector stalls;
    private volatile Optional<PeerConnection> line = Optional.empty();

    Exchange(ExchangeContext here, ProductAssignment assignment, Snapshot snapshot) {
        this.here = here;
        this.assignment = assignment;
        this.snapshot = snapshot;
        this.shape = assignment.shape();
        this.ownRules = assignment.rules();
        this.stalls = new StallDetector(here.clock());
    }

    @Override
    public AdditiveShare run(CompletableFuture<Verdict> gate) throws IOException, InterruptedException {
        try {
            return assignment.calls() ? call(gate) : host(gate);
        } finally {
            disconnect();
        }
    }

    @Override
    public Optional<Duration> silence() {
        return line.filter(PeerConnection::hasSpoken).map(PeerConnection::silence);
    }

    @Override
    public boolean mustEnd() {
        return line.filter(PeerConnection::isDead).isPresent()
                || isStuck()
                || assignment.objectionUnder(here.site().policy().current()).isPresent();
    }

    private boolean isStuck() {
        Evaluator evaluator = here.site().evaluator();
        long scanned = evaluator.isEvaluating(assignment.stamp().attempt())
                ? evaluator.gauges().scannedBytes()
                : 0;
        return line.filter(open -> stalls.isStuck(open, scanned)).isPresent();
    }

    @Override
    public void disconnect() {
        line.ifPresent(PeerConnection::close);
    }

    private AdditiveShare call(CompletableFuture<Verdict> gate) throws IOException, InterruptedException {
        Holding own = base().holding();
        if (assignment.deal().getFirstRow() != 0 || shape.rows() != own.rows()) {
            throw Declined.because(Refusal.MALFORMED);
        }
        Rules rules = RangeAdmission.forPeopleOf(snapshot, base(), ownRules);
        PeerSession peer = converse(
                here.connector().dial(assignment.peer(), assignment.deal().getConnectMillis()));
        peer.tell(
                Release.OWN_OPT_IN,
                optIn(rules)
                        .setKeysHigh(own.keys().high())
                        .setKeysLow(own.keys().low())
                        .build());
        peer.keepAlive();
        return multiply(peer, peer.hear(PeerWire.OptIn.getDefaultInstance()), rules, gate);
    }

    private AdditiveShare host(CompletableFuture<Verdict> gate) throws IOException, InterruptedException {
        PeerConnector.Call call = here.connector()
                .await(assignment.peer(), optIn().getStamp(), assignment.deal().getConnectMillis());
        PeerSession peer = converse(call.connection());
        Rules rules = RangeAdmission.admit(here, snapshot, base(), assignment.deal(), call.optIn(), ownRules);
        peer.tell(Release.OWN_OPT_IN, optIn(rules).build());
        peer.keepAlive();
        return multiply(peer, call.optIn(), rules, gate);
    }

    private AdditiveShare multiply(
            PeerSession peer, PeerWire.OptIn theirs, Rules rules, CompletableFuture<Verdict> gate)
            throws IOException, InterruptedException {
        JointGate joint = new JointGate(shape, agreedRules(theirs, rules), parts(), peer, here.throttle());
        Masks pad = agreePad(peer);
        try {
            return joint.release(assignment.side(), gate.get(), this::range, new UnderMasks(peer, pad));
        } catch (ExecutionException | CancellationException e) {
            throw new IOException("the step was cancelled", e);
        }
    }

    /** Only the lender brings batches, since the partner's rows with those keys are as new. */
    private RowParts parts() {
        SitePolicy policy = here.site().policy().current();
        return policy.needsApprovals()
                ? new RowParts(
                        PartRule.partOfEachRow(assignment.side().cohort(), policy, snapshot),
                        assignment.calls() ? base().history().batches() : List.of())
                : RowParts.ONE;
    }

    private final class UnderMasks implements JointGate.Protocol {
        private final PeerSession peer;
        private final Masks pad;

        UnderMasks(PeerSession peer, Masks pad) {
            this.peer = peer;
            this.pad = pad;
        }

        @Override
        public Optional<Wire.Order> count(UncertainOverlaps doubts, Aspects aspects, List<RowSubset> sets)
                throws IOException, InterruptedException {
            SecretCount count = new SecretCount(here, peer, doubts, assignment.deal());
            Optional<Wire.Order> order = count.lacking();
            if (order.isEmpty()) {
                count.settle(aspects, sets, pad);
            }
            return order;
        }

        @Override
        public ByteString multiply(MaskedOperand operand, int[] exponents) throws IOException, InterruptedException {
            RingMatrix term = new BlockStream(
                            shape, () -> encoded(operand, exponents), Exchange.this::masks, peer, here.throttle())
                    .run();
            peer.finish();
            return padded(term, pad);
        }
    }

    private static BlockStream.Source encoded(MaskedOperand operand, int[] exponents) {
        double[] scales = Arrays.stream(exponents)
                .mapToDouble(exponent -> Math.scalb(1.0, exponent))
                .toArray();
        MaskedOperand.RowReader reader = operand.read();
        return new BlockStream.Source("block", block -> reader.encode(scales, block), reader::close);
    }

    /** The stricter of the two policies binds both. */
    private Rules agreedRules(PeerWire.OptIn theirs, Rules own) {
        PeerWire.OptIn.Builder terms = theirs.toBuilder()
                .clearKeysHigh()
                .clearKeysLow()
                .clearRowsPerPerson()
                .setThreshold(ownRules.threshold());
        if (!terms.build().equals(optIn().build())) {
            throw Declined.because(Refusal.MALFORMED);
        }
        return own.stricterOf(new Rules(theirs.getThreshold(), theirs.getRowsPerPerson()));
    }

    private Masks agreePad(PeerSession peer) throws IOException, InterruptedException {
        ByteString mine = Masks.freshSeed();
        peer.tell(
                Release.PEERS_OPT_IN,
                PeerWire.Acceptance.newBuilder().setPadSeed(mine).build());
        ByteString theirs = peer.hear(PeerWire.Acceptance.getDefaultInstance()).getPadSeed();
        return assignment.calls() ? Masks.agreed(mine, theirs) : Masks.agreed(theirs, mine);
    }

    /** The dealer knows the masks, so a bare term would tell it t(R) Z. The caller adds a pad and the host takes it off. */
    private ByteString padded(RingMatrix term, Masks pad) {
        RingMatrix share = shape.newProduct();
        pad.fill(share);
        if (!assignment.calls()) {
            share.negate();
        }
        share.add(term);
        return ByteString.copyFrom(share.toBytes());
    }

    private PeerSession converse(PeerConnection opened) {
        opened.listen();
        line = Optional.of(opened);
        return new PeerSession(opened, here.site().log(), here.site().policy(), assignment, assignment.calls());
    }

    private PeerWire.OptIn.Builder optIn(Rules rules) {
        return optIn().setThreshold(rules.threshold()).setRowsPerPerson(rules.rowsPerPerson());
    }

    private PeerWire.OptIn.Builder optIn() {
        return PeerWire.OptIn.newBuilder()
                .setStamp(Identifiers.encode(assignment.stamp()))
                .setThreshold(ownRules.threshold())
                .setRows(shape.rows())
                .setCallerCols(shape.callerCols())
                .setHostCols(shape.hostCols());
    }

    private Masks masks() {
        return Masks.dealt(
                assignment.deal(),
                here.site().id(),
                snapshot.version(),
                assignment.side().lineage());
    }

    private RowStream range(List<RowExpr> roots) {
        Purpose purpose = assignment.purpose();
        Request request =
                here.site().evaluator().request(purpose.stamp().attempt(), purpose.analyst(), snapshot, ownRules);
        FoldLimit.check(
                ownRules,
                assignment.side().roots(),
                shape.rows(),
                request.kept().folds());
        return stalls.counting(here.site()
                .evaluator()
                .cursor(
                        request,
                        base().holding().dataset(),
                        roots,
                        assignment.deal().getFirstRow(),
                        shape.rows()));
    }

    private Table base() {
        Table base = snapshot.tables().get(assignment.side().cohort().base());
        if (base == null) {
            throw Declined.because(Refusal.MALFORMED);
        }
        return base;
    }
}
