package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link JobTable} as Ratis wants it. The database is its own snapshot, so taking one only makes it durable. */
final class LedgerMachine extends BaseStateMachine {
    /** The reply to a void entry. Any other is answered with the term that it leaves in force. */
    static final Message VOID = Message.valueOf("void");

    private static final Logger LOG = LoggerFactory.getLogger(LedgerMachine.class);

    interface Question<T> {
        T put(JobTable table) throws IOException;
    }

    private final LedgerFolder folder;
    private final MarkTiming marking;
    private final ResultFiles files;

    /** Held while the database is flushed, replaced or closed, and taken before this object's own lock. */
    private final Object flushing = new Object();

    private volatile JobTable table;
    private volatile TermIndex loaded;
    private volatile TermIndex durable = TermIndex.INITIAL_VALUE;
    private volatile StateDigest digest;
    private volatile boolean receivingSnapshot;
    private volatile boolean hasExpiredJobs;
    private volatile boolean damaged;
    private volatile boolean diskFailed;
    private volatile boolean givenWay;
    private volatile boolean snapshotIsWanted;
    private volatile boolean hasSoundPeer;

    LedgerMachine(LedgerFolder folder, MarkTiming marking) {
        this.folder = folder;
        this.marking = marking;
        files = new ResultFiles(folder.root());
    }

    JobTable table() {
        return table;
    }

    /** Reads from the table, and notes any damage that the read meets. */
    <T> T ask(Question<T> question) throws IOException {
        try {
            return question.put(table);
        } catch (DamagedLedger damage) {
            noteDamage(damage);
            throw damage;
        }
    }

    /** As {@link #ask}, for an answer that may reach a client. */
    <T> T askForClient(Question<T> question) throws IOException {
        T answer = ask(question);
        marking.beforeTelling(table);
        return answer;
    }

    void noteDamage(DamagedLedger damage) {
        LOG.error("the ledger's database is damaged: {}", damage.getMessage());
        damaged = true;
    }

    boolean isDamaged() {
        return damaged;
    }

    void noteRefusedSnapshot() {
        snapshotIsWanted = true;
    }

    void noteSoundPeers(int count) {
        hasSoundPeer = count > 0;
    }

    /** A follower needs a snapshot that this database cannot give, and another coordinator could. The log and the vote are sound. */
    boolean shouldLetAnotherLead() {
        return damaged && snapshotIsWanted && hasSoundPeer;
    }

    /** The ledger then stops. Its next start sets it aside, and it is filled again like an empty disk. */
    void giveWay(String reason) {
        LOG.error("this ledger gives way to the other copies: {}", reason);
        folder.condemn(reason);
        givenWay = true;
    }

    boolean hasGivenWay() {
        return givenWay;
    }

    ResultFiles files() {
        return files;
    }

    LedgerFolder folder() {
        return folder;
    }

    /** The entry that the database had reached when it was opened. The log may begin just after it. */
    TermIndex loaded() {
        return loaded;
    }

    /** As of the last {@link Command.Age}, which is the same entry at every coordinator that is up to date. */
    Optional<StateDigest> digest() {
        return Optional.ofNullable(digest);
    }

    /** Whether the last {@link Command.Age} left jobs that it would have forgotten but for its limit. */
    boolean hasExpiredJobs() {
        return hasExpiredJobs;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        reinitialize();
    }

    @Override
    public void reinitialize() throws IOException {
        synchronized (flushing) {
            synchronized (this) {
                if (table != null) {
                    table.close();
                }
                Durable.sync(folder.group());
                table = new JobTable(folder.database());
                loaded = table.flush();
                durable = loaded;
                digest = null;
                damaged = false;
                setLastAppliedTermIndex(loaded);
                receivingSnapshot = false;
                notifyAll();
            }
        }
    }

    /** Ratis calls this before each chunk of a snapshot that it receives. */
    @Override
    public void pause() {
        synchronized (flushing) {
            receivingSnapshot = true;
        }
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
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
            marking.beforeApplying();
            LedgerEntry entry =
                    LedgerEntry.decode(logged.getStateMachineLogEntry().getLogData());
            boolean valid = apply(entry, TermIndex.valueOf(logged));
            if (entry.command() instanceof Command.Age age) {
                digest = new StateDigest(logged.getIndex(), table.hash());
                hasExpiredJobs = table.hasJobsOlderThan(Duration.ofMillis(age.keptMillis()));
            } else if (entry.command() instanceof Command.Import) {
                digest = null;
            }
            updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
            Message reply = valid ? Message.valueOf(Long.toString(table.term())) : VOID;
            return marking.reply(reply, TermIndex.valueOf(logged), table, () -> diskFailed = true);
        } catch (IOException e) {
            diskFailed = true;
            if (e instanceof DamagedLedger) {
                folder.condemn(e.getMessage());
            }
            throw new UncheckedIOException(e);
        }
    }

    /** Under the table's lock, so that neither a reader nor a flush meets half an entry. */
    private boolean apply(LedgerEntry entry, TermIndex at) throws IOException {
        JobTable current = table;
        synchronized (current) {
            try {
                boolean valid = current.apply(entry);
                current.commit(at);
                return valid;
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                current.close();
                throw e;
            }
        }
    }

    /** Ratis stays up after this, but fails every later write. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        diskFailed = true;
    }

    /** Stores the entry's large attachments. */
    LedgerEntry detach(LedgerEntry entry) {
        try {
            return files.detach(entry);
        } catch (IOException e) {
            throw new UncheckedIOException(stopFor(e));
        }
    }

    void store(byte[] file) throws IOException {
        try {
            files.store(file);
        } catch (IOException e) {
            throw stopFor(e);
        }
    }

    /** A disk that cannot take a file stops the ledger, as a failure of the log does. */
    private IOException stopFor(IOException failure) {
        diskFailed = true;
        LOG.error("a result cannot be stored: {}", failure.toString());
        return failure;
    }

    /** SQLite goes on writing to a file that has been deleted, so only the next flush would notice. */
    boolean stopsForLostDatabase() {
        boolean lost = Files.notExists(folder.database());
        if (lost) {
            LOG.error("{} has vanished", folder.database());
            diskFailed = true;
        }
        return lost;
    }

    boolean hasDiskFailed() {
        return diskFailed;
    }

    @Override
    public long takeSnapshot() throws IOException {
        synchronized (flushing) {
            if (!receivingSnapshot && !diskFailed && (!table.lastEntry().equals(durable) || table.isMostlyFree())) {
                try {
                    durable = ask(JobTable::flush);
                } catch (IOException e) {
                    // A second sync could succeed although the bytes are gone. A restart replays the log.
                    diskFailed = true;
                    throw e;
                }
            }
            return durable.getIndex();
        }
    }

    /** It names no file, since a follower is sent a {@link SnapshotCopy}. */
    @Override
    public SnapshotInfo getLatestSnapshot() {
        TermIndex reached = durable;
        return reached.getIndex() < 0 ? null : new FileListSnapshotInfo(List.of(), reached);
    }

    @Override
    public void close() throws IOException {
        synchronized (flushing) {
            synchronized (this) {
                receivingSnapshot = false;
                notifyAll();
                if (table != null) {
                    table.close();
                }
            }
        }
    }
}
