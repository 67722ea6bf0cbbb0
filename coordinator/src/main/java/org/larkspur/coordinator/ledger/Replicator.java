package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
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

    private boolean reachable = true;
    private volatile boolean sending;
    private volatile long lastProgress = System.nanoTime();

    Replicator(RaftServer.Division raft, LeaderState leader, FollowerInfo follower) {
        super(raft, leader, follower);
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
                if (canAppend()) {
                    append();
                } else {
                    sendSnapshot(getServer().getStateMachine().getLatestSnapshot());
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
        AppendEntriesReplyProto reply = ((PeerRpc) getServerRpc()).keepAlive(keepAlive);
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            deposed(reply.getTerm());
        }
        getFollower().updateLastRpcResponseTime();
    }

    /** Whether the log still holds the follower's next entry, and the term of the one before it. */
    private boolean canAppend() {
        long previous = getFollower().getNextIndex() - 1;
        SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
        return snapshot == null
                || previous >= snapshot.getIndex()
                || getRaftLog().getTermIndex(Math.max(previous, 0)) != null;
    }

    private void append() throws IOException {
        AppendEntriesRequestProto request = newAppendEntriesRequest(CallId.getAndIncrement(), false);
        if (request == null) {
            return;
        }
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
            }
            case INCONSISTENCY ->
                follower.setNextIndex(
                        Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
            case NOT_LEADER -> deposed(reply.getTerm());
            case UNRECOGNIZED -> throw new IOException("its reply makes no sense");
        }
    }

    private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
        // No file is opened for a follower that is down.
        keepAlive();
        LOG.info("sending {} the snapshot at {}", getFollowerId(), snapshot.getTermIndex());
        for (InstallSnapshotRequestProto chunk :
                newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
            getFollower().updateLastRpcSendTime(false);
            InstallSnapshotReplyProto reply = getServerRpc().installSnapshot(chunk);
            getFollower().updateLastRpcResponseTime();
            switch (reply.getResult()) {
                case SUCCESS, ALREADY_INSTALLED -> {}
                case NOT_LEADER -> deposed(reply.getTerm());
                default -> throw new IOException("it turned the snapshot down: " + reply.getResult());
            }
        }
        getFollower().setSnapshotIndex(snapshot.getIndex());
    }

    private void acknowledged(long index) {
        getFollower().updateMatchIndex(index);
        getFollower().setNextIndex(index + 1);
        getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }

    private void deposed(long raftTerm) throws IOException {
        onFollowerTerm(raftTerm);
        throw new IOException("it has moved on to term " + raftTerm);
    }
}
