package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leader's log to one follower, a batch at a time.
 *
 * <p>Ratis's own senders never go back behind what a follower once acknowledged, so they cannot repair one that has
 * since lost entries. This one believes the follower about where its log ends.
 */
final class Replicator extends LogAppenderBase {
    private static final Logger LOG = LoggerFactory.getLogger(Replicator.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    private static final Duration KEEP_ALIVE_PERIOD = Duration.ofMillis(500);
    /** A leader that can replicate nothing for this long had better be replaced. */
    private static final Duration LONGEST_STALL = Duration.ofSeconds(30);

    private static final int BATCH_BYTES = 4 << 20;

    private interface Delivery<T> {
        T send() throws IOException;
    }

    private final LedgerMachine machine;
    private boolean reachable = true;
    /** An entry that the follower needs, and that this disk could not give. */
    private long unreadable = RaftLog.INVALID_LOG_INDEX;

    private volatile boolean sending;
    private volatile long lastProgress = System.nanoTime();

    Replicator(RaftServer.Division raft, LeaderState leader, FollowerInfo follower) {
        super(raft, leader, follower);
        machine = (LedgerMachine) raft.getStateMachine();
    }

    @Override
    public void run() throws InterruptedException {
        Thread.ofPlatform()
                .name("ledger-keep-alive-" + getFollowerId())
                .daemon()
                .start(this::keepAliveThroughStalls);
        while (isRunning()) {
            if (!shouldSendAppendEntries()) {
                getEventAwaitForSignal().await(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
                continue;
            }
            sending = true;
            try {
                Optional<TermIndex> previous = previous();
                if (previous.isPresent()) {
                    append(previous.get());
                } else {
                    sendSnapshot();
                }
                reachable = true;
                lastProgress = System.nanoTime();
            } catch (IOException e) {
                if (reachable && isRunning()) {
                    LOG.warn("replication to {} has paused: {}", getFollowerId(), e.getMessage());
                }
                reachable = false;
                Thread.sleep(RETRY_PAUSE);
            }
            sending = false;
        }
    }

    @Override
    public long getCallId() {
        return CallId.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return CallId.getComparator();
    }

    /** Ratis's heartbeats wait behind appends, and so for the disks. These keep-alives stop a slow sync from causing an election. */
    private void keepAliveThroughStalls() {
        while (isRunning()) {
            try {
                Thread.sleep(KEEP_ALIVE_PERIOD);
                // Only during an append, since a keep-alive delays the next heartbeat, which carries the commit index.
                Duration stalled = Duration.ofNanos(System.nanoTime() - lastProgress);
                if (sending && stalled.compareTo(LONGEST_STALL) < 0 && isRunning()) {
                    keepAlive();
                }
            } catch (IOException e) {
                LOG.debug("a keep-alive did not reach {}", getFollowerId(), e);
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private void keepAlive() throws IOException {
        AppendEntriesRequestProto keepAlive =
                getLeaderState()
                        .newAppendEntriesRequestProto(getFollower(), List.of(), null, CallId.getAndIncrement())
                        .toBuilder()
                        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                        .build();
        AppendEntriesReplyProto reply = rpc().keepAlive(keepAlive);
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            deposed(reply.getTerm());
        }
        getFollower().updateLastRpcResponseTime();
    }

    /** The entry before the follower's next, or nothing if the follower can only be helped by the snapshot. */
    private Optional<TermIndex> previous() {
        long index = getFollower().getNextIndex() - 1;
        if (index < unreadable && unreadable <= machine.table().lastEntry().getIndex()) {
            return Optional.empty();
        }
        boolean logCarriesOn = getRaftLog().getTermIndex(index + 1) != null
                || index + 1 == getRaftLog().getNextIndex();
        TermIndex beforeLog = index < 0 ? TermIndex.INITIAL_VALUE : machine.loaded();
        return logCarriesOn && index == beforeLog.getIndex()
                ? Optional.of(beforeLog)
                : Optional.ofNullable(getRaftLog().getTermIndex(index));
    }

    private List<LogEntryProto> entriesAfter(TermIndex previous) throws IOException {
        List<LogEntryProto> batch = new ArrayList<>();
        long bytes = 0;
        for (long index = previous.getIndex() + 1, end = getRaftLog().getNextIndex(); index < end; index++) {
            LogEntryProto entry = entryAt(index);
            bytes += entry.getSerializedSize()
                    + LedgerEntry.filesNamedBy(entry).stream()
                            .mapToLong(Piece::length)
                            .sum();
            if (bytes > BATCH_BYTES && !batch.isEmpty()) {
                break;
            }
            batch.add(entry);
        }
        return batch;
    }

    private LogEntryProto entryAt(long index) throws IOException {
        try {
            return Optional.ofNullable(getRaftLog().get(index))
                    .orElseThrow(() -> new IOException("a snapshot has just cut entry " + index));
        } catch (RaftLogIOException e) {
            // The table still has the entry's effect.
            unreadable = index;
            keepAlive();
            throw e;
        }
    }

    private void append(TermIndex previous) throws IOException, InterruptedException {
        List<LogEntryProto> entries = entriesAfter(previous);
        for (LogEntryProto entry : entries) {
            sendFiles(LedgerEntry.filesNamedBy(entry), entry.getIndex(), this::call);
        }
        // A leader that has been deposed meanwhile may have read its successor's entries.
        if (!isRunning()) {
            return;
        }
        AppendEntriesRequestProto built = getLeaderState()
                .newAppendEntriesRequestProto(
                        getFollower(), entries, previous.getIndex() < 0 ? null : previous, CallId.getAndIncrement());
        // At the start of the log, Ratis's follower would commit one entry more than it has been shown to share.
        AppendEntriesRequestProto request = built.toBuilder()
                .setLeaderCommit(Math.min(built.getLeaderCommit(), previous.getIndex() + entries.size()))
                .build();
        FollowerInfo follower = getFollower();
        resetHeartbeatTrigger();
        follower.updateLastRpcSendTime(request.getEntriesCount() == 0);
        AppendEntriesReplyProto reply = getServerRpc().appendEntries(request);
        follower.updateLastRpcResponseTime();
        switch (reply.getResult()) {
            case SUCCESS -> {
                getLeaderState().onFollowerCommitIndex(follower, reply.getFollowerCommit());
                if (request.getEntriesCount() > 0) {
                    acknowledged(request.getEntriesList().getLast().getIndex());
                }
                rpc().needs().note(getFollowerId(), follower.getNextIndex() - 1);
            }
            case INCONSISTENCY ->
                follower.setNextIndex(
                        Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
            case NOT_LEADER -> deposed(reply.getTerm());
            case UNRECOGNIZED -> throw new IOException("its reply makes no sense");
        }
    }

    private void sendSnapshot() throws IOException, InterruptedException {
        // No copy is made for a follower that is down.
        keepAlive();
        if (machine.isDamaged()) {
            machine.noteRefusedSnapshot();
            throw new IOException("it needs a snapshot, and this database is damaged");
        }
        long kept = machine.table().lastEntry().getIndex();
        BooleanSupplier goOn = () -> {
            rpc().needs().note(getFollowerId(), kept);
            progressed();
            return isRunning();
        };
        rpc().needs().note(getFollowerId(), kept);
        try (SnapshotCopy copy = new SnapshotCopy(machine.folder(), rpc().scrubber(), goOn)) {
            sendFiles(copy.files(), kept, (call, request) -> deliver(() -> call(call, request), goOn));
            sendChunks(copy.info(), goOn);
        } catch (DamagedLedger damage) {
            machine.noteDamage(damage);
            throw damage;
        }
    }

    private void sendFiles(Collection<Piece> files, long index, FileTransfer.Link link)
            throws IOException, InterruptedException {
        if (!files.isEmpty()) {
            FileTransfer.send(files, piece -> fileNamedAt(index, piece), link);
        }
    }

    /** No entry is committed without its files. One that is committed already must get through, whatever has become of them. */
    private Optional<byte[]> fileNamedAt(long index, Piece piece) throws IOException {
        boolean applied = index <= machine.table().lastEntry().getIndex();
        if (applied && !machine.ask(table -> table.namesFile(piece.hash()))) {
            return Optional.empty();
        }
        try {
            return Optional.of(rpc().scrubber().readFile(piece));
        } catch (IOException e) {
            if (!applied || !machine.files().isLost(piece)) {
                throw e;
            }
            LOG.error(
                    "{} goes on without a file of which no sound copy can be reached: {}",
                    getFollowerId(),
                    e.getMessage());
            return Optional.empty();
        }
    }

    private byte[] call(PeerCall call, byte[] request) throws IOException {
        byte[] reply = rpc().call(getFollowerId(), call, request);
        if (call == PeerCall.STORE_FILE) {
            progressed();
        }
        return reply;
    }

    private void sendChunks(SnapshotInfo snapshot, BooleanSupplier goOn) throws IOException, InterruptedException {
        LOG.info("sending {} the snapshot at {}", getFollowerId(), snapshot.getTermIndex());
        try {
            for (InstallSnapshotRequestProto chunk :
                    newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
                InstallSnapshotReplyProto reply = deliver(() -> getServerRpc().installSnapshot(chunk), goOn);
                if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
                    break;
                }
                switch (reply.getResult()) {
                    case SUCCESS -> progressed();
                    case NOT_LEADER -> deposed(reply.getTerm());
                    default -> throw new IOException("it turned the snapshot down: " + reply.getResult());
                }
            }
        } catch (IllegalStateException e) {
            throw new IOException("the snapshot cannot be read", e);
        }
        getFollower().setSnapshotIndex(snapshot.getIndex());
    }

    /** A link that breaks costs one chunk, and not all that came before it. */
    private <T> T deliver(Delivery<T> delivery, BooleanSupplier goOn) throws IOException, InterruptedException {
        long began = System.nanoTime();
        while (true) {
            try {
                getFollower().updateLastRpcSendTime(false);
                T reply = delivery.send();
                getFollower().updateLastRpcResponseTime();
                if (!goOn.getAsBoolean()) {
                    throw new IOException("this coordinator no longer leads");
                }
                return reply;
            } catch (IOException e) {
                if (!isRunning() || System.nanoTime() - began > LONGEST_STALL.toNanos()) {
                    throw e;
                }
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    private void acknowledged(long index) {
        getFollower().updateMatchIndex(index);
        getFollower().setNextIndex(index + 1);
        getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        progressed();
    }

    private void progressed() {
        lastProgress = System.nanoTime();
        rpc().delivered();
    }

    private PeerRpc rpc() {
        return (PeerRpc) getServerRpc();
    }

    private void deposed(long raftTerm) throws IOException {
        onFollowerTerm(raftTerm);
        throw new IOException("it has moved on to term " + raftTerm);
    }
}
