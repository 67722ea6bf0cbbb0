package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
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
import org.apache.ratis.statemachine.SnapshotInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leader's log to one follower, a batch at a time.
 *
 * <p>Ratis's own senders never go back behind what a follower once acknowledged, so they cannot repair one that has
 * since lost entries. This one takes the follower's word for where its log ends.
 */
final class Replicator extends LogAppenderBase {
    private static final Logger LOG = LoggerFactory.getLogger(Replicator.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    private boolean reachable = true;

    Replicator(RaftServer.Division raft, LeaderState leader, FollowerInfo follower) {
        super(raft, leader, follower);
    }

    @Override
    public void run() throws InterruptedException {
        while (isRunning()) {
            if (!shouldSendAppendEntries()) {
                getEventAwaitForSignal().await(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
                continue;
            }
            try {
                if (canAppend()) {
                    append();
                } else {
                    sendSnapshot(getServer().getStateMachine().getLatestSnapshot());
                }
                reachable = true;
            } catch (IOException e) {
                if (reachable && isRunning()) {
                    LOG.warn("replication to {} has paused: {}", getFollowerId(), e.getMessage());
                }
                reachable = false;
                Thread.sleep(RETRY_PAUSE);
            }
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
        // A heartbeat first: it costs little if the follower is down, and may show that it needs no snapshot.
        AppendEntriesReplyProto probe =
                getServerRpc().appendEntries(newAppendEntriesRequest(CallId.getAndIncrement(), true));
        if (probe.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
            deposed(probe.getTerm());
        }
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
