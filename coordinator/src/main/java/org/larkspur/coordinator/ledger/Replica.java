package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.larkspur.protocol.PeriodicTask;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.PrivateFolder;

/** This coordinator's Ratis server, with its high-water mark and its connections to the other coordinators. */
final class Replica implements Closeable {
    private static final RaftGroupId GROUP = RaftGroupId.valueOf(LedgerFolder.GROUP);

    /** Twice the longest election timeout, after which a majority that could not hear this leader has chosen another. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(7);

    private static final Duration BETWEEN_COMPARISONS = Duration.ofSeconds(1);

    /** A candidate asks for votes at least once in each election timeout. */
    private static final int CHECKS_FOR_A_CANDIDATE = 10;

    private static final int CHECKS_FOR_A_LEADER = 30;

    private final LedgerConfig config;
    private final LedgerFolder folder;
    private final ProgressWatch progress = new ProgressWatch();
    /** Null if it is alone. */
    private PeerPort port;

    private final Deque<Closeable> opened = new ArrayDeque<>();
    private final Map<String, PeerClient> clients = new HashMap<>();
    private final Map<String, PeerHighWaterMark> peerMarks = new HashMap<>();
    private final PeerRetentions peerRetentions = new PeerRetentions(clients);
    private final Succession succession = new Succession(this, clients);
    private final JobImports imports = new JobImports(this, clients);
    private final ClientId client = ClientId.randomId();
    private final ProtocolVersion protocol = new ProtocolVersion();
    private final HighWaterMark mark;
    private final MarkReceipt receipt;
    private final OwnId id;
    private final IdChanges idChanges;
    private final RecoveryGuard recoveryGuard;
    private final PeerCensus census;
    private final boolean foundItsReceipt;
    private LedgerMachine machine;
    private Scrubber scrubber;
    private SpareDatabase spare;
    private LogCutter cutter;
    private FileSweeper sweeper;

    private RaftServer server;
    private RaftServer.Division raft;
    private volatile boolean keepsOwnReceipt;
    private volatile boolean closing;

    Replica(LedgerConfig config) throws IOException {
        this.config = config;
        folder = LedgerFolder.in(config.stateDir());
        PrivateFolder.forOwner(config.stateDir());
        PrivateFolder.forOwner(config.markDir());
        StartupCheck.requireRoom(config.stateDir());
        mark = own(new HighWaterMark(config.markDir()));
        receipt = own(new MarkReceipt(config.markDir()));
        id = new OwnId(config, mark, receipt);
        idChanges = new IdChanges(this, id, peerMarks.values());
        recoveryGuard = new RecoveryGuard(mark, config.isAlone() ? new MarkReceipt() : receipt);
        try {
            foundItsReceipt = mark.position().isPresent() && receipt.confirms(mark.revision());
            census = new PeerCensus(config.stateDir(), mark, recoveryGuard, id, peerMarks);
            if (config.isAlone()) {
                startAlone();
            } else {
                startAmongPeers();
            }
            // Only now that the mark has moved, or a crash would have the operator asked again.
            // A consent that the ledger does not show yet stays until a leader serves.
            if (config.isAlone() && LastBeginning.in(machine.table()).lossMillis() > 0) {
                Files.deleteIfExists(config.stateDir().resolve(LedgerConfig.ACCEPT_LOSS));
            }

            own(new PeriodicTask("ledger-scrub", Scrubber.BEFORE_A_ROUND, scrubber::scrubAndRest));
            cutter = new LogCutter(machine, spare, raft, config, rpc().needs()::firstEntry);
            if (config.isAlone()) {
                cutter.cut(); // A ledger that was just repaired, restored or upgraded has no spare yet.
            }
            own(new PeriodicTask("ledger-cut", LogCutter.BETWEEN_CUTS, cutter::cut));
            sweeper = new FileSweeper(
                    machine,
                    raft.getRaftLog(),
                    SweepLock.in(config.stateDir()).create(),
                    config.isAlone() ? this::spareNamesFile : (_, _) -> false);
            own(new PeriodicTask("ledger-sweep", FileSweeper.BETWEEN_ROUNDS, sweeper::sweep));
            StateComparison comparison = new StateComparison(machine, clients.values(), spare, imports::arePending);
            own(new PeriodicTask("ledger-compare", BETWEEN_COMPARISONS, comparison::compare));
            watchProgress();
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    LedgerMachine machine() {
        return machine;
    }

    RecoveryGuard recoveryGuard() {
        return recoveryGuard;
    }

    OwnId id() {
        return id;
    }

    IdChanges idChanges() {
        return idChanges;
    }

    ProtocolVersion protocol() {
        return protocol;
    }

    PeerRetentions peerRetentions() {
        return peerRetentions;
    }

    Succession succession() {
        return succession;
    }

    RaftServer server() {
        return server;
    }

    Scrubber scrubber() {
        return scrubber;
    }

    LogCutter cutter() {
        return cutter;
    }

    FileSweeper sweeper() {
        return sweeper;
    }

    JobImports imports() {
        return imports;
    }

    Retention retention() {
        return config.retention();
    }

    PeerHighWaterMark markOf(String peer) {
        return peerMarks.get(peer);
    }

    DivisionInfo info() {
        return raft.getInfo();
    }

    /** Of a leader. Ratis checks this itself only after some seconds without a write, so never while jobs keep coming. */
    boolean hearsMajority() {
        long heard = info().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .filter(follower -> follower.getLastRpcElapsedTimeMs() < LONGEST_SILENCE.toMillis())
                .count();
        return 2 * (heard + 1) > config.peers().size() + 1;
    }

    HighWaterMark mark() {
        return mark;
    }

    boolean hasStopped() {
        return isSilent() || !info().isAlive();
    }

    /** Ends all calls to the peers, so that no heartbeat keeps them from electing another while this one closes. */
    void fallSilent() {
        closing = true;
    }

    /** Reads only flags, since any lock may be held by a thread that waits for a stalled disk. */
    private boolean isSilent() {
        return closing || progress.hasStalled() || machine.hasDiskFailed() || machine.hasGivenWay();
    }

    /** A leader reads from its disk before it serves, and until then may write nothing that would show a stall. */
    void expectToServe(BooleanSupplier serves) {
        if (!config.isAlone()) {
            progress.expect(
                    "take up its leader term",
                    CHECKS_FOR_A_LEADER,
                    () -> info().isLeaderReady() && !serves.getAsBoolean(),
                    this::replicated);
        }
    }

    void checkProgress() {
        if (!hasStopped()) {
            progress.check();
        }
    }

    /** Whether this is a lone coordinator that can tell by itself that its disks were not put back. */
    boolean isKnownCurrent() {
        return keepsOwnReceipt;
    }

    /** Whether only its process has restarted since its mark was last written. */
    boolean foundItsReceipt() {
        return foundItsReceipt;
    }

    /** From now on a lone coordinator can restart without the sites' word, for as long as its machine stays up. */
    void takeAsCurrent() throws IOException {
        if (config.isAlone()) {
            mark.keepCurrent(receipt);
            keepsOwnReceipt = true;
        }
    }

    boolean hasCaughtUp() {
        return recoveryGuard.isOver();
    }

    /** Asks the peers for reports until the recovery guard has its floor, and then notices when the log has caught up. */
    void checkRecoveryGuard() throws IOException {
        if (recoveryGuard.hasFloor()) {
            recoveryGuard.advanceMark();
        }
        if (!recoveryGuard.hasFloor() || recoveryGuard.isInDoubt()) {
            census.take();
        }
    }

    /** @return the term in force once the entry has been applied; fails if the entry is void or its fate unknown */
    CompletableFuture<Long> append(LedgerEntry entry) {
        try {
            return server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                            .setClientId(client)
                            .setServerId(server.getId())
                            .setGroupId(GROUP)
                            .setCallId(CallId.getAndIncrement())
                            .setMessage(Message.valueOf(entry.encode()))
                            .setType(RaftClientRequest.writeRequestType())
                            .build())
                    .thenApply(Replica::termIn);
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void close() throws IOException {
        new StopDeadline(config.stateDir(), config.markDir()).run(this::closeParts);
    }

    private void closeParts() throws IOException {
        fallSilent();
        while (!opened.isEmpty()) {
            opened.pop().close();
        }
    }

    /**
     * Ratis's election thread ends if it cannot store its vote, and leaves a candidate that never asks again. A leader's
     * heartbeats go on whether or not it gets anything done, and keep the others from replacing it.
     */
    private void watchProgress() {
        RaftLog log = raft.getRaftLog();
        progress.expect("ask for votes", CHECKS_FOR_A_CANDIDATE, () -> info().isCandidate(), rpc()::votesAsked);
        if (!config.isAlone()) {
            progress.expect(
                    "store its own entries",
                    CHECKS_FOR_A_LEADER,
                    () -> info().isLeader() && log.getFlushIndex() < log.getNextIndex() - 1,
                    log::getFlushIndex);
            progress.expect(
                    "apply what it has committed",
                    CHECKS_FOR_A_LEADER,
                    () -> info().isLeader() && info().getLastAppliedIndex() < log.getLastCommittedIndex(),
                    () -> info().getLastAppliedIndex());
            progress.expect(
                    "commit or replicate anything",
                    CHECKS_FOR_A_LEADER,
                    () -> info().isLeader() && log.getLastCommittedIndex() < log.getNextIndex() - 1,
                    this::replicated);
        }
        own(new PeriodicTask("ledger-progress", ProgressWatch.BETWEEN_CHECKS, this::checkProgress));
    }

    private boolean spareNamesFile(String name, long index) throws IOException {
        if (!spare.hasReached(index)) {
            cutter.cut();
        }
        return spare.namesFile(name, index);
    }

    private long replicated() {
        return raft.getRaftLog().getLastCommittedIndex() + rpc().deliveries();
    }

    private static long termIn(RaftClientReply reply) {
        if (!reply.isSuccess() || reply.getMessage() == LedgerMachine.VOID) {
            throw new CompletionException("the entry did not take effect", reply.getException());
        }
        return Long.parseLong(reply.getMessage().getContent().toStringUtf8());
    }

    private void startAlone() throws IOException {
        if (foundItsReceipt) {
            takeAsCurrent();
        } else {
            receipt.withdraw(); // Or an old mark could grow into it.
        }
        startRatis();
        recoveryGuard.trustPeers(Position.START);
    }

    void passRelaysTo(RelayedCallers api) {
        if (port != null) {
            port.passRelaysTo(api);
        }
    }

    private void startAmongPeers() throws IOException {
        SSLContext tls = config.credentials().sslContext();
        // The port comes first, so that a second process with the same settings stops before it touches the disk.
        // A backup calls it under this coordinator's own name.
        port = own(new PeerPort(config.address(), tls, Set.copyOf(config.members()), protocol));
        config.peers()
                .forEach((name, address) ->
                        clients.put(name, own(new PeerClient(name, address, tls, protocol, id::all))));
        clients.forEach((name, client) -> peerMarks.put(
                name,
                new PeerHighWaterMark(
                        config.markDir().resolve(name + PeerHighWaterMark.SUFFIX), client, config.name(), id)));
        startRatis();
        port.serve(rpc()::respond);
        peerMarks
                .values()
                .forEach(peerMark ->
                        own(new PeriodicTask("ledger-peer-mark", PeerHighWaterMark.BETWEEN_POLLS, peerMark::poll)));
    }

    private void startRatis() throws IOException {
        id.load(new StartupCheck(config, mark.position()).run());
        List<RaftPeer> members = config.members().stream()
                .map(name -> RaftPeer.newBuilder().setId(name).build())
                .toList();
        machine = own(new LedgerMachine(folder, own(new MarkTiming(recoveryGuard, config.isAlone()))));
        spare = own(new SpareDatabase(machine));
        scrubber = new Scrubber(machine, clients.values(), spare);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(config.name()))
                .setGroup(RaftGroup.valueOf(GROUP, members))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.of(config, folder.root()))
                .setParameters(PeerRpcType.parameters(built -> new PeerRpc(
                        built,
                        clients,
                        peerMarks,
                        recoveryGuard,
                        id,
                        machine,
                        scrubber,
                        imports,
                        peerRetentions,
                        succession,
                        this::isSilent)))
                .setStateMachine(machine)
                .build();
        own(server);
        raft = server.getDivision(GROUP);
        LogFolderSync names = new LogFolderSync(folder.log(), Durable::sync);
        recoveryGuard.watch(() -> names.cover(Position.of(raft)));
        server.start();
    }

    PeerRpc rpc() {
        return (PeerRpc) server.getServerRpc();
    }

    <T extends Closeable> T own(T resource) {
        opened.push(resource);
        return resource;
    }
}
