package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;

/** The {@link JobTable} as Ratis wants it: fed with committed entries, saved in snapshots and restored from them. */
final class LedgerMachine extends BaseStateMachine {
    /** The reply to a void entry. Any other is answered with the term that it leaves in force. */
    static final Message VOID = Message.valueOf("void");

    private static final long LEAST_BYTES_TO_RECLAIM = 32 << 20;
    /** A snapshot writes out every job's row, so the more jobs there are the more it must free. */
    private static final long BYTES_TO_RECLAIM_PER_JOB = 4 << 10;

    private final Retention retention;
    private final RecoveryGuard recoveryGuard;
    private final Snapshots snapshots = new Snapshots();
    private volatile PackFiles packs;
    private volatile JobTable table;
    private boolean receivingSnapshot;
    private long droppedAtSnapshot;
    private volatile boolean logFailed;

    LedgerMachine(Retention retention, RecoveryGuard recoveryGuard) {
        this.retention = retention;
        this.recoveryGuard = recoveryGuard;
    }

    JobTable table() {
        return table;
    }

    PackFiles packs() {
        return packs;
    }

    @Override
    public synchronized void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        snapshots.init(storage);
        packs = new PackFiles(snapshots.folder());
        reinitialize();
    }

    @Override
    public synchronized void reinitialize() throws IOException {
        packs.close();
        table = new JobTable(snapshots.load(), retention, packs);
        droppedAtSnapshot = 0;
        if (getLatestSnapshot() != null) {
            setLastAppliedTermIndex(getLatestSnapshot().getTermIndex());
        }
        receivingSnapshot = false;
        notifyAll();
    }

    /** Ratis calls this before each chunk of a snapshot that it receives. */
    @Override
    public synchronized void pause() {
        receivingSnapshot = true;
    }

    @Override
    public synchronized LifeCycle.State getLifeCycleState() {
        return receivingSnapshot ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    /** Waits until the snapshot that has been received is loaded and durable. */
    synchronized void awaitSnapshot() throws InterruptedException {
        while (receivingSnapshot) {
            wait();
        }
    }

    /** Throws if the disk fails, which stops the server: a replica that skipped an entry would answer wrongly. */
    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        // If a snapshot was on its way, the leader has given up on it.
        receivingSnapshot = false;
        LogEntryProto logged = transaction.getLogEntry();
        try {
            recoveryGuard.advanceMark();
            boolean valid = table.apply(
                    LedgerEntry.decode(logged.getStateMachineLogEntry().getLogData()));
            updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
            return CompletableFuture.completedFuture(valid ? Message.valueOf(Long.toString(table.term())) : VOID);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ratis stays up after this, but fails every later write. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        logFailed = true;
    }

    /** Whether the log and the packs hold enough of ended attempts' recovery logs for a snapshot to be worth it. */
    synchronized boolean hasMuchToReclaim() {
        return table.droppedBytes() - droppedAtSnapshot
                >= Math.max(LEAST_BYTES_TO_RECLAIM, BYTES_TO_RECLAIM_PER_JOB * table.size());
    }

    boolean hasLogFailed() {
        return logFailed;
    }

    @Override
    public synchronized long takeSnapshot() throws IOException {
        if (receivingSnapshot) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        TermIndex lastEntry = getLastAppliedTermIndex();
        packs.seal();
        snapshots.save(lastEntry, table.image());
        droppedAtSnapshot = table.droppedBytes();
        return lastEntry.getIndex();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public synchronized void close() throws IOException {
        packs.close();
        receivingSnapshot = false;
        notifyAll();
    }
}
