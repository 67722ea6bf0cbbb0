package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries Ratis's messages between coordinators, and submits each, coming or going, to the {@link RecoveryGuard}. */
final class PeerRpc implements RaftServerRpc {
    private static final Logger LOG = LoggerFactory.getLogger(PeerRpc.class);

    /** Less than a caller waits, so that calls which have been given up do not pile up. */
    private static final long TURN_PATIENCE_SECONDS = 4;

    private interface Step {
        byte[] run() throws IOException, InterruptedException;
    }

    interface Doubts {
        Optional<Backup.Doubt> get() throws IOException;
    }

    private final RaftServer server;
    private final Map<String, PeerClient> clients;
    private final Map<String, PeerHighWaterMark> peerMarks;
    private final RecoveryGuard recoveryGuard;
    private final OwnId id;
    private final LedgerMachine machine;
    private final SnapshotReceiver snapshots;
    private final Scrubber scrubber;
    private final JobImports imports;
    private final FollowerNeeds needs = new FollowerNeeds();
    private final PeerRetentions peerRetentions;
    private final Succession succession;
    private final Lock turn = new ReentrantLock(true);
    private final AtomicLong votesAsked = new AtomicLong();
    private final AtomicLong deliveries = new AtomicLong();
    private final BooleanSupplier silent;
    private volatile LongPredicate isReplacedBy = _ -> true;
    private volatile long resistedTerm;
    private volatile Doubts doubts = () -> Optional.of(Backup.Doubt.SITES_UNHEARD);

    /** @param silent while it holds, every call to a peer fails, as if the links were cut */
    PeerRpc(
            RaftServer server,
            Map<String, PeerClient> clients,
            Map<String, PeerHighWaterMark> peerMarks,
            RecoveryGuard recoveryGuard,
            OwnId id,
            LedgerMachine machine,
            Scrubber scrubber,
            JobImports imports,
            PeerRetentions peerRetentions,
            Succession succession,
            BooleanSupplier silent) {
        this.succession = succession;
        this.scrubber = scrubber;
        this.peerRetentions = peerRetentions;
        this.imports = imports;
        this.silent = silent;
        this.server = server;
        this.clients = clients;
        this.peerMarks = peerMarks;
        this.recoveryGuard = recoveryGuard;
        this.id = id;
        this.machine = machine;
        snapshots = new SnapshotReceiver(server, machine);
    }

    /** @param replaces takes the term of a leader that holds another history */
    void giveWayOnlyIf(LongPredicate replaces) {
        isReplacedBy = replaces;
    }

    void warnBackupsBy(Doubts own) {
        doubts = own;
    }

    Scrubber scrubber() {
        return scrubber;
    }

    FollowerNeeds needs() {
        return needs;
    }

    byte[] call(RaftPeerId peer, PeerCall call, byte[] request) throws IOException {
        return clientOf(peer.toString()).call(call, request);
    }

    long votesAsked() {
        return votesAsked.get();
    }

    /** How many batches of entries and chunks of snapshots followers have taken. */
    long deliveries() {
        return deliveries.get();
    }

    void delivered() {
        deliveries.incrementAndGet();
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        votesAsked.incrementAndGet();
        return !recoveryGuard.holdsBack() && recoveryGuard.mayVote(request)
                ? RequestVoteReplyProto.parseFrom(
                        send(request.getServerRequest(), PeerCall.VOTE, request.toByteArray()))
                : denyVote(request);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        return AppendEntriesReplyProto.parseFrom(
                send(request.getServerRequest(), PeerCall.APPEND, request.toByteArray()));
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(
                send(request.getServerRequest(), PeerCall.SNAPSHOT, request.toByteArray()));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                send(request.getServerRequest(), PeerCall.STAND, request.toByteArray()));
    }

    AppendEntriesReplyProto keepAlive(AppendEntriesRequestProto request) throws IOException {
        return AppendEntriesReplyProto.parseFrom(
                clientOf(request.getServerRequest()).call(PeerCall.KEEP_ALIVE, request.toByteArray()));
    }

    byte[] respond(PeerCall call, List<LedgerId> callers, byte[] request) throws IOException, InterruptedException {
        id.admit(call, callers);
        byte[] reply = switch (call) {
            case VOTE ->
                inTurn(() -> vote(RequestVoteRequestProto.parseFrom(request)).toByteArray());
            case APPEND ->
                inTurn(() -> store(AppendEntriesRequestProto.parseFrom(request)).toByteArray());
            case KEEP_ALIVE ->
                append(AppendEntriesRequestProto.parseFrom(request)).toByteArray();
            case SNAPSHOT ->
                inTurn(() ->
                        install(InstallSnapshotRequestProto.parseFrom(request)).toByteArray());
            case REPORT ->
                reportFor(new String(request, StandardCharsets.UTF_8)).encode();
            case FETCH_PIECE, FETCH_FILE -> Scrubber.readForPeer(machine, call, request);
            case DIGEST -> StateComparison.answer(machine, recoveryGuard.isOver() && !silent.getAsBoolean());
            case OFFER_FILES -> FileTransfer.answerOffer(machine.files(), request);
            case STORE_FILE -> {
                machine.store(request);
                yield new byte[0];
            }
            case IMPORT -> imports.answer(request);
            case CANDIDACY -> succession.answer();
            case STAND ->
                inTurn(() -> server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(request))
                        .toByteArray());
            case RETENTION -> peerRetentions.answer();
            case PROMISED -> promised();
        };
        if (call != PeerCall.KEEP_ALIVE) {
            recoveryGuard.advanceMark();
        }
        return reply;
    }

    /**
     * Raft's rules are for one message at a time. Ratis checks an append before it has stored the one before, and while it
     * installs a snapshot it would vote as if it held neither that nor its log.
     */
    private byte[] inTurn(Step step) throws IOException, InterruptedException {
        if (!turn.tryLock(TURN_PATIENCE_SECONDS, TimeUnit.SECONDS)) {
            throw new IOException("an earlier call is still being answered");
        }
        try {
            return step.run();
        } finally {
            turn.unlock();
        }
    }

    private PeerReport reportFor(String asker) throws IOException {
        return recoveryGuard.report(
                Optional.ofNullable(peerMarks.get(asker))
                        .map(PeerHighWaterMark::revision)
                        .orElse(0L),
                id::all);
    }

    private byte[] send(RaftRpcRequestProto envelope, PeerCall call, byte[] request) throws IOException {
        recoveryGuard.advanceMark();
        return clientOf(envelope).call(call, request);
    }

    private PeerClient clientOf(RaftRpcRequestProto envelope) throws IOException {
        return clientOf(envelope.getReplyId().toStringUtf8());
    }

    private PeerClient clientOf(String peer) throws IOException {
        if (silent.getAsBoolean()) {
            throw new IOException("this coordinator is stopping");
        }
        if (machine.shouldLetAnotherLead() && hasCommittedItsLog()) {
            throw new IOException("this coordinator's database is damaged, so it lets another lead");
        }
        return clients.get(peer);
    }

    /** Until then it would vote for nobody else. */
    private boolean hasCommittedItsLog() throws IOException {
        RaftLog log = server.getDivision(machine.getGroupId()).getRaftLog();
        return log.getLastCommittedIndex() >= log.getNextIndex() - 1;
    }

    private RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
        return recoveryGuard.mayVote(request) ? server.requestVote(request) : denyVote(request);
    }

    private RequestVoteReplyProto denyVote(RequestVoteRequestProto request) throws IOException {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(denial(request.getServerRequest()))
                .setTerm(recoveryGuard.leastRaftTerm())
                .build();
    }

    private AppendEntriesReplyProto store(AppendEntriesRequestProto request) throws IOException {
        AppendEntriesReplyProto reply = append(request);
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            snapshots.abandon();
        }
        return reply;
    }

    private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
        if (request.getLeaderTerm() >= recoveryGuard.leastRaftTerm()) {
            requireSameHistory(request);
            return server.appendEntries(request);
        }
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(denial(request.getServerRequest()))
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(recoveryGuard.leastRaftTerm())
                .build();
    }

    /** Ratis gives up no entry that it has committed, so it would turn such a leader down for ever, and in silence. */
    private void requireSameHistory(AppendEntriesRequestProto request) throws IOException {
        TermIndex applied = machine.getLastAppliedTermIndex();
        boolean differs = Stream.concat(
                        Stream.of(request.getPreviousLog())
                                .filter(_ -> request.hasPreviousLog())
                                .map(TermIndex::valueOf),
                        request.getEntriesList().stream().map(TermIndex::valueOf))
                .anyMatch(entry -> !fitInOneLog(entry, applied));
        // A deposed leader may well hold entries that were never committed.
        if (differs
                && request.getLeaderTerm()
                        >= server.getDivision(machine.getGroupId()).getInfo().getCurrentTerm()) {
            if (isReplacedBy.test(request.getLeaderTerm())) {
                machine.giveWay("it has applied entry %s, which the leader's log does not hold".formatted(applied));
            } else if (resistedTerm != request.getLeaderTerm()) {
                resistedTerm = request.getLeaderTerm();
                LOG.error(
                        "the leader lacks entry {}, and no site has told of a later ledger than this one, so it is kept."
                                + " Give the other coordinators their newer disks too. If only one lacks them, empty its state_dir and mark_dir",
                        applied);
            }
            throw new IOException("this coordinator holds another history");
        }
    }

    private byte[] promised() throws IOException {
        Optional<Backup.Doubt> doubt = doubts.get();
        Optional<Position> promised = recoveryGuard.promised();
        if (doubt.filter(why -> why == Backup.Doubt.REFUSED || promised.isPresent())
                .isPresent()) {
            return new byte[] {(byte) doubt.get().ordinal()};
        }
        return promised.map(position ->
                        position.writeTo(ByteBuffer.allocate(Position.BYTES)).array())
                .orElse(new byte[0]);
    }

    /** Terms never fall along a log. */
    private static boolean fitInOneLog(TermIndex one, TermIndex other) {
        return one.getTerm() == other.getTerm()
                || Long.signum(one.getTerm() - other.getTerm()) == Long.signum(one.getIndex() - other.getIndex());
    }

    private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
            throws IOException, InterruptedException {
        if (request.getLeaderTerm() < recoveryGuard.leastRaftTerm()) {
            throw new IOException("the snapshot comes from a deposed leader");
        }
        return snapshots.receive(request);
    }

    private static RaftRpcReplyProto denial(RaftRpcRequestProto request) {
        return RaftRpcReplyProto.newBuilder()
                .setRequestorId(request.getRequestorId())
                .setReplyId(request.getReplyId())
                .setRaftGroupId(request.getRaftGroupId())
                .setCallId(request.getCallId())
                .setSuccess(false)
                .build();
    }

    @Override
    public RpcType getRpcType() {
        return new PeerRpcType();
    }

    /** Ratis only prints this. Peers are known by name, since each coordinator may have its own route to another. */
    @Override
    public InetSocketAddress getInetSocketAddress() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    /** A {@link PeerClient} reconnects by itself. */
    @Override
    public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

    /** The port and the clients outlive Ratis's server, so the {@link Replica} opens and closes them. */
    @Override
    public void start() {}

    @Override
    public void close() {}
}
