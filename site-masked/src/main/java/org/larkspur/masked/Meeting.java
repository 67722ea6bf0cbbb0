package org.larkspur.masked;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.LongPredicate;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.ColumnsRead;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.RowStream;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.filter.FoldLimit;
import org.larkspur.gate.joint.RowParts;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.codec.Identifiers;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.SharedSeed;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.policy.PartRule;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.scan.Request;
import org.larkspur.site.store.RowHistory;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * The connections and the rows of one try at a {@link Protocol}. It hands out a peer only once both sites have opted in and their
 * keys have matched. One thread works with it, and another watches it.
 */
final class Meeting {
    /**
     * @param rules the stricter of the two sites'
     * @param stream the name that the peer gave of its stream
     */
    record Peer(PeerSession session, Rules rules, SharedSeed seed, String stream) {
        /** The caller adds a pad to its share and the host takes it off, so that neither share tells a dealer anything. */
        void pad(RingMatrix share) {
            RingMatrix pad = new RingMatrix(share.rows(), share.cols());
            seed.masks("pad", 0).fill(pad);
            if (!session.calls()) {
                pad.negate();
            }
            share.add(pad);
        }
    }

    private final ExchangeContext here;
    private final Assignment assignment;
    private final Snapshot snapshot;
    private final StallDetector stalls;

    /** The peer's comes first. */
    private final List<PeerConnection> lines = new CopyOnWriteArrayList<>();

    private volatile Optional<EarlyCall> toDealer = Optional.empty();
    private volatile boolean lacksItsDealer;

    /** @param snapshot stays pinned until the try has ended */
    Meeting(ExchangeContext here, Assignment assignment, Snapshot snapshot) {
        this.here = here;
        this.assignment = assignment;
        this.snapshot = snapshot;
        this.stalls = new StallDetector(here.clock());
    }

    ExchangeContext here() {
        return here;
    }

    /**
     * @param stream the name of this site's, if the protocol needs one
     * @throws Declined if the keys differ, or the peer was assigned something else
     */
    Peer meet(MaskedProductShape shape, String stream) throws IOException, InterruptedException {
        PeerWire.OptIn.Builder terms = optIn().setCallerCols(shape.callerCols()).setHostCols(shape.hostCols());
        PeerWire.OptIn.Builder own = terms.clone().setStream(stream);
        Rules rules = assignment.rules();
        PeerSession peer;
        PeerWire.OptIn theirs;
        if (assignment.calls()) {
            Holding holding = base().holding();
            if (assignment.deal().getFirstRow() != 0 || shape.rows() != holding.rows()) {
                throw Declined.because(Refusal.MALFORMED);
            }
            rules = RangeAdmission.forPeopleOf(snapshot, base(), rules);
            peer = dial(assignment.peer());
            offer(
                    peer,
                    under(rules, own)
                            .setKeysHigh(holding.keys().high())
                            .setKeysLow(holding.keys().low()));
            theirs = peer.hear(PeerWire.OptIn.getDefaultInstance());
        } else {
            PeerConnector.Call call = here.connector()
                    .await(
                            assignment.peer(),
                            terms.getStamp(),
                            assignment.deal().getConnectMillis());
            peer = converse(call.connection(), false);
            theirs = call.optIn();
            rules = RangeAdmission.admit(here, snapshot, base(), assignment.deal(), theirs, rules);
            offer(peer, under(rules, own));
        }
        PeerWire.OptIn.Builder theirTerms = theirs.toBuilder()
                .clearKeysHigh()
                .clearKeysLow()
                .clearStream()
                .clearRowsPerPerson()
                .setThreshold(terms.getThreshold());
        if (!theirTerms.build().equals(terms.build())) {
            throw Declined.because(Refusal.MALFORMED);
        }
        return new Peer(
                peer,
                rules.stricterOf(new Rules(theirs.getThreshold(), theirs.getRowsPerPerson())),
                peer.agreeSeed(),
                theirs.getStream());
    }

    private static PeerWire.OptIn.Builder under(Rules rules, PeerWire.OptIn.Builder optIn) {
        return optIn.setThreshold(rules.threshold()).setRowsPerPerson(rules.rowsPerPerson());
    }

    /** Opens the connection for {@link #callDealer} meanwhile. */
    void dialDealer() {
        toDealer = Optional.of(new EarlyCall(
                here, assignment.dealer().orElseThrow(), assignment.deal().getConnectMillis()));
    }

    /** Returns once the dealer has opted in too. */
    PeerSession callDealer(MaskedProductShape shape, String stream, int reach)
            throws IOException, InterruptedException {
        String self = here.site().id().name();
        String peer = assignment.peer().name();
        lacksItsDealer = true;
        Optional<PeerConnection> early = toDealer.isPresent() ? toDealer.get().take() : Optional.empty();
        PeerSession dealer = early.isPresent()
                ? converse(early.get(), true)
                : dial(assignment.dealer().orElseThrow());
        offer(
                dealer,
                optIn().setCallerCols(shape.callerCols())
                        .setHostCols(shape.hostCols())
                        .setStream(stream)
                        .setDealerCall(PeerWire.DealerCall.newBuilder()
                                .setLender(assignment.calls() ? self : peer)
                                .setPartner(assignment.calls() ? peer : self)
                                .setAnalyst(assignment.purpose().analyst().name())
                                .setLogged(
                                        Identifiers.encode(assignment.purpose().stamp()))
                                .setReach(reach)
                                .setAnchor(assignment.deal().getDealersAnchor())));
        dealer.hear(PeerWire.OptIn.getDefaultInstance());
        lacksItsDealer = false;
        return dealer;
    }

    static Verdict verdictOf(CompletableFuture<Verdict> gate) throws IOException, InterruptedException {
        try {
            return gate.get();
        } catch (ExecutionException | CancellationException e) {
            throw new IOException("the step was cancelled", e);
        }
    }

    /** Only the lender brings batches, since the partner's rows with those keys are as new. */
    RowParts parts() {
        SitePolicy policy = here.site().policy().current();
        boolean isGuarded = policy.needsApprovals()
                || here.site()
                        .store()
                        .linking()
                        .terms()
                        .needApprovalsFor(
                                snapshot, Set.of(assignment.side().cohort().base()));
        return isGuarded
                ? new RowParts(
                        PartRule.partOfEachRow(assignment.side().cohort(), policy, snapshot),
                        assignment.calls() ? base().history().batches() : List.of(),
                        newInLinkedRange(),
                        present())
                : RowParts.ONE;
    }

    /** A linked range also changes when its partner publishes, of which the lender knows nothing. */
    private LongPredicate newInLinkedRange() {
        Snapshot range = snapshot.byLender().get(assignment.peer());
        List<RowHistory> rewrites = RowExpr.datasetsOf(assignment.side().roots()).stream()
                .filter(dataset -> range != null && range.isLinked(dataset))
                .map(dataset -> range.tables().get(dataset).history())
                .filter(RowHistory::isRewritten)
                .toList();
        return rewrites.isEmpty()
                ? _ -> false
                : row -> rewrites.stream().anyMatch(history -> history.hidesChanges(row));
    }

    /** One site's flags, segments and gaps may well mark the other's gaps, with a few exceptions. */
    private List<RowExpr> present() {
        return ColumnsRead.by(assignment.side().roots()).entrySet().stream()
                .filter(read -> !read.getValue().isEmpty())
                .sorted(Map.Entry.comparingByKey())
                .map(read -> RowExpr.source(
                                read.getKey(),
                                snapshot.tables().get(read.getKey()).cols())
                        .select(read.getValue().stream().toArray())
                        .map(UnaryOp.IS_NAN)
                        .map(UnaryOp.NOT))
                .toList();
    }

    /** Evaluates expressions on the rows that meet the peer's. */
    RowStream range(List<RowExpr> roots) {
        Purpose purpose = assignment.purpose();
        Rules rules = assignment.rules();
        long rows = assignment.deal().getRows();
        Evaluator evaluator = here.site().evaluator();
        Request request = evaluator.request(purpose.stamp().attempt(), purpose.analyst(), snapshot, rules);
        FoldLimit.check(rules, assignment.side().roots(), rows, request.kept().folds());
        return stalls.counting(evaluator.cursor(
                request, base().holding().dataset(), roots, assignment.deal().getFirstRow(), rows));
    }

    /** For how long another node has been listened to in vain. Empty until each has first spoken. */
    Optional<Duration> silence() {
        return lacksItsDealer
                ? Optional.empty()
                : lines.stream()
                        .filter(PeerConnection::hasSpoken)
                        .map(PeerConnection::silence)
                        .max(Comparator.naturalOrder());
    }

    /** Whether a link has failed, this site is stuck, or the policy no longer allows the work. */
    boolean mustEnd() {
        return lines.stream().anyMatch(PeerConnection::isDead)
                || isStuck()
                || assignment.objectionUnder(here.site().policy().current()).isPresent();
    }

    /** For a dealer that has said all that it had to. */
    void dismissDealer() {
        lines.removeLast().close();
    }

    void disconnect() {
        lines.forEach(PeerConnection::close);
        toDealer.ifPresent(EarlyCall::hangUp);
    }

    private boolean isStuck() {
        Evaluator evaluator = here.site().evaluator();
        long scanned = evaluator.isEvaluating(assignment.stamp().attempt())
                ? evaluator.gauges().scannedBytes()
                : 0;
        return !lines.isEmpty() && stalls.isStuck(List.copyOf(lines), scanned);
    }

    private static void offer(PeerSession session, PeerWire.OptIn.Builder optIn)
            throws IOException, InterruptedException {
        session.tell(Release.OWN_OPT_IN, optIn.build());
        session.keepAlive();
    }

    private PeerSession dial(SiteId node) throws IOException {
        return converse(here.connector().dial(node, assignment.deal().getConnectMillis()), true);
    }

    private PeerSession converse(PeerConnection opened, boolean dialled) {
        opened.listen();
        lines.add(opened);
        return new PeerSession(opened, here.site().log(), here.site().policy(), assignment, dialled);
    }

    private PeerWire.OptIn.Builder optIn() {
        PeerWire.OptIn.Builder optIn = PeerWire.OptIn.newBuilder()
                .setStamp(Identifiers.encode(assignment.stamp()))
                .setThreshold(assignment.rules().threshold())
                .setRows(assignment.deal().getRows());
        return assignment.deal().hasJoined() ? optIn.setJoined(assignment.deal().getJoined()) : optIn;
    }

    private Table base() {
        Table base = snapshot.tables().get(assignment.side().cohort().base());
        if (base == null) {
            throw Declined.because(Refusal.MALFORMED);
        }
        return base;
    }
}
