package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link JobTable} as Ratis wants it: fed with committed entries, saved in snapshots and restored from them. */
final class LedgerMachine extends BaseStateMachine {
    /** The reply to a void entry. Any other is answered with the term that it leaves in force. */
    static final Message VOID = Message.valueOf("void");

    private static final Logger LOG = LoggerFactory.getLogger(LedgerMachine.class);
    private static final long LEAST_BYTES_TO_RECLAIM = 32 << 20;
    /** A snapshot writes out every job's row, so the more jobs there are the more it must free. */
    private static final long BYTES_TO_RECLAIM_PER_JOB = 4 << 10;

    /** Entries wait while a snapshot reads its pack back, and a leader that applies none for 30 s gives way. */
    private static final long MOST_BYTES_TO_READ_BACK = 512 << 20;

    private final Retention retention;
    private final RecoveryGuard recoveryGuard;
    private final boolean alone;
    private final Snapshots snapshots;
    /** The extents of the open pack, each with the index of the entry that brought it. */
    private final Map<Extent, Long> sinceSnapshot = new LinkedHashMap<>();

    private final SnapshotHolds holds = new SnapshotHolds();
    private volatile PackFiles packs;
    private volatile JobTable table;
    private SpareEntries spares;
    private volatile StateDigest digest;
    private boolean receivingSnapshot;
    private long droppedAtSnapshot;
    private long bytesSinceSnapshot;
    private volatile long wantedInSnapshot = RaftLog.INVALID_LOG_INDEX;
    private volatile boolean logFailed;

    LedgerMachine(LedgerConfig config, RecoveryGuard recoveryGuard) {
        retention = config.retention();
        alone = config.isAlone();
        snapshots = new Snapshots(alone);
        this.recoveryGuard = recoveryGuard;
    }

    JobTable table() {
        return table;
    }

    /** As of the last {@link Command.Age}, which is the same entry at every coordinator that is up to date. */
    Optional<StateDigest> digest() {
        return Optional.ofNullable(digest);
    }

    PackFiles packs() {
        return packs;
    }

    @Override
    public synchronized void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        snapshots.init(storage);
        packs = new PackFiles(snapshots.folder());
        spares = new SpareEntries(snapshots.folder());
        reinitialize();
    }

    @Override
    public synchronized void reinitialize() throws IOException {
        packs.close();
        spares.close();
        sinceSnapshot.clear();
        digest = null;
        table = new JobTable(snapshots.load(), retention, packs);
        droppedAtSnapshot = 0;
        bytesSinceSnapshot = 0;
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
            LedgerEntry entry =
                    LedgerEntry.decode(logged.getStateMachineLogEntry().getLogData());
            if (alone) {
                spares.add(logged.getTerm(), logged.getIndex(), entry);
            }
            boolean valid = table.apply(entry);
            packs.takeAppended().forEach(extent -> sinceSnapshot.put(extent, logged.getIndex()));
            if (!alone && entry.command() instanceof Command.Age) {
                digest =
                        new StateDigest(TermIndex.valueOf(logged), table.image().rows());
            }
            bytesSinceSnapshot += logged.getSerializedSize();
            updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
            return CompletableFuture.completedFuture(valid ? Message.valueOf(Long.toString(table.term())) : VOID);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ratis calls this for its own entries, which open its terms. */
    @Override
    public synchronized void notifyTermIndexUpdated(long term, long index) {
        try {
            if (alone) {
                spares.addOpening(term, index);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        super.notifyTermIndexUpdated(term, index);
    }

    /** Ratis stays up after this, but fails every later write. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        logFailed = true;
    }

    /** The latest snapshot, whose files will stay while the sender holds it. */
    synchronized SnapshotInfo holdSnapshotFor(Replicator sender) {
        SnapshotInfo latest = getLatestSnapshot();
        holds.hold(
                sender,
                latest.getFiles().stream().mapToLong(FileInfo::getFileSize).sum());
        return latest;
    }

    SnapshotHolds holds() {
        return holds;
    }

    /** Asks for a snapshot that reaches the entry, to be sent in place of something that cannot be read. */
    void wantSnapshotOf(long index) {
        wantedInSnapshot = index;
    }

    synchronized boolean wantsSnapshot() {
        return isSnapshotNeeded()
                || ((hasMuchToReclaim() || bytesSinceSnapshot >= MOST_BYTES_TO_READ_BACK) && !isSnapshotHeld());
    }

    private boolean isSnapshotNeeded() {
        return snapshotIndex() < wantedInSnapshot
                && wantedInSnapshot <= getLastAppliedTermIndex().getIndex();
    }

    private boolean isSnapshotHeld() {
        return holds.putOffSnapshot(
                getLastAppliedTermIndex().getIndex() - snapshotIndex(),
                bytesSinceSnapshot,
                snapshots.folder().toFile()::getUsableSpace);
    }

    private long snapshotIndex() {
        SnapshotInfo latest = getLatestSnapshot();
        return latest == null ? RaftLog.INVALID_LOG_INDEX : latest.getIndex();
    }

    /** Whether the log and the packs hold enough of ended attempts' recovery logs for a snapshot to be worth it. */
    private boolean hasMuchToReclaim() {
        return table.droppedBytes() - droppedAtSnapshot
                >= Math.max(LEAST_BYTES_TO_RECLAIM, BYTES_TO_RECLAIM_PER_JOB * table.size());
    }

    boolean hasLogFailed() {
        return logFailed;
    }

    /** Ratis cuts the log up to the index that this returns, and counts from there to the next snapshot. */
    @Override
    public synchronized long takeSnapshot() throws IOException {
        if (receivingSnapshot || logFailed || (isSnapshotHeld() && !isSnapshotNeeded())) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        TermIndex lastEntry = getLastAppliedTermIndex();
        long earliestCut = Math.max(snapshotIndex(), lastEntry.getIndex() - retention.logEntries() / 2);
        try {
            packs.seal();
            readBack();
            spares.close();
        } catch (IOException e) {
            // A second sync could succeed although the bytes are gone. The log still has them, and a restart replays
            // it.
            logFailed = true;
            throw e;
        }
        snapshots.save(lastEntry, table.image());
        droppedAtSnapshot = table.droppedBytes();
        bytesSinceSnapshot = 0;
        return holds.cutAt(lastEntry.getIndex(), Math.max(earliestCut, 0));
    }

    /** The log is about to go, so this is the last chance to write again what the disk has not kept. */
    private void readBack() throws IOException {
        List<Extent> written = List.copyOf(sinceSnapshot.keySet());
        if (!written.isEmpty() && Files.notExists(packs.path(written.getFirst().pack()))) {
            Files.createFile(packs.path(written.getFirst().pack()));
        }
        List<Extent> unsound = packs.unsoundOnDisk(written);
        for (Extent extent : unsound) {
            LOG.error("{} does not read back as it was written, and is written again from the log", extent);
            packs.overwrite(extent, fromLog(extent));
        }
        if (!packs.unsoundOnDisk(unsound).isEmpty()) {
            throw new IOException("the disk does not keep what is written to " + unsound.getFirst());
        }
        sinceSnapshot.clear();
    }

    private byte[] fromLog(Extent extent) throws IOException {
        LogEntryProto logged =
                getServer().join().getDivision(getGroupId()).getRaftLog().get(sinceSnapshot.get(extent));
        if (logged != null) {
            for (byte[] attached : LedgerEntry.decode(
                            logged.getStateMachineLogEntry().getLogData())
                    .attachments()
                    .values()) {
                if (extent.matches(attached)) {
                    return attached;
                }
            }
        }
        throw new IOException("the log has no copy of " + extent);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public synchronized void close() throws IOException {
        packs.close();
        spares.close();
        receivingSnapshot = false;
        notifyAll();
    }
}
