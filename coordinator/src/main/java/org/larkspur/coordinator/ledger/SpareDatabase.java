package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lone coordinator's second database. It follows the log a few seconds behind the first, and the log is cut only behind
 * both. So every row is always in two places, and either database can be made again from the other.
 */
final class SpareDatabase implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SpareDatabase.class);

    private final LedgerMachine machine;
    private final Path file;
    /** Null unless it is open and thought to be sound, so always null among peers. */
    private volatile JobTable table;

    private volatile boolean mustBeCopied;

    SpareDatabase(LedgerMachine machine) {
        this.machine = machine;
        file = machine.folder().spareDatabase();
    }

    /** Returns once the spare durably holds that entry, which the first database has applied, or if none can be had. */
    void follow(RaftLog log, long index) throws IOException {
        try {
            if (index >= 0 && (mustBeCopied || Files.notExists(file) || !catchUp(log, index))) {
                copy();
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            close(); // Drops half a batch.
            throw e;
        }
    }

    /** A small piece, if the spare has it whole. */
    Optional<byte[]> read(JobRow.Place place) {
        JobTable current = table;
        try {
            return current == null ? Optional.empty() : Optional.of(current.read(place));
        } catch (IOException damagedOrYetToCome) {
            return Optional.empty();
        }
    }

    boolean hasReached(long index) {
        JobTable current = table;
        return current != null && current.lastEntry().getIndex() >= index;
    }

    /** @throws IOException unless the spare has reached that entry, and so can tell */
    boolean namesFile(String name, long index) throws IOException {
        JobTable current = table;
        if (current == null || current.lastEntry().getIndex() < index) {
            throw new IOException("the spare database is not up to date");
        }
        try {
            return current.namesFile(name);
        } catch (IOException e) {
            note(e);
            throw e;
        }
    }

    /** Reads all of it, and says whether it could take the first database's place. */
    boolean isSound() {
        if (table == null || mustBeCopied) {
            return false;
        }
        try {
            DatabaseCheck.whole(file, SpareDatabase::isStillWanted);
            return true;
        } catch (IOException e) {
            note(e);
            return false;
        }
    }

    /** Reads all of it slowly, and mends its pieces from the first database. */
    void scrub() throws InterruptedException {
        JobTable current = table;
        try {
            if (current != null) {
                current.audit((row, contents) -> {
                    for (JobRow.Place place : row.places()) {
                        if (place.inDatabase() && !place.piece().matches(contents.at(place))) {
                            mend(current, place);
                        }
                    }
                    Thread.sleep(Scrubber.MILLIS_PER_JOB);
                });
            }
        } catch (IOException e) {
            note(e);
        }
    }

    @Override
    public void close() throws IOException {
        JobTable last = table;
        table = null;
        if (last != null) {
            last.close();
        }
    }

    /** @return false if the log cannot bring it up to date */
    private boolean catchUp(RaftLog log, long index) throws IOException {
        try {
            if (table == null) {
                DatabaseCheck.requireLayout(file);
                table = new JobTable(file);
            }
            long reached = table.lastEntry().getIndex();
            if (reached > index) {
                throw new DamagedLedger("it holds entries that the first database has lost");
            }
            if (reached < index || table.isMostlyFree()) {
                apply(log, reached + 1, index);
                table.flush();
            }
            return true;
        } catch (DamagedLedger | RaftLogIOException e) {
            LOG.error("the spare database cannot follow the log, and is copied again: {}", e.getMessage());
            return false;
        }
    }

    /** In one transaction, so that a page which many entries change is written once. */
    private void apply(RaftLog log, long first, long last) throws IOException {
        JobTable current = table;
        synchronized (current) {
            TermIndex reached = current.lastEntry();
            for (long index = first; index <= last; index++) {
                LogEntryProto logged = log.get(index);
                if (logged == null) {
                    throw new DamagedLedger("the log lacks entry " + index);
                }
                if (logged.hasStateMachineLogEntry()) {
                    current.apply(
                            LedgerEntry.decode(logged.getStateMachineLogEntry().getLogData()));
                }
                reached = TermIndex.valueOf(logged);
            }
            current.commit(reached);
        }
    }

    /** The old spare stays until the copy is proven sound, since it may hold what the first database has lost. */
    private void copy() throws IOException {
        mustBeCopied = true;
        close();
        if (machine.isDamaged()) {
            return;
        }
        Path draft = Durable.createFolder(file.getParent()).resolve("draft");
        Files.deleteIfExists(draft);
        LedgerDatabase.deleteSideFiles(draft);
        machine.folder().requireRoomForACopy(0);
        try {
            LedgerDatabase.copy(machine.folder().database(), draft, SpareDatabase::isStillWanted);
            PieceSources.mendFromSpare(draft, file);
            LedgerDatabase.deleteSideFiles(file);
            Durable.move(draft, file);
            mustBeCopied = false;
            table = new JobTable(file);
        } catch (DamagedLedger damage) {
            machine.noteDamage(damage);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the copy of the database was abandoned");
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private void mend(JobTable spare, JobRow.Place place) {
        try {
            spare.mend(place, machine.table().read(place));
        } catch (IOException e) {
            LOG.debug("{} is damaged in both databases, or has been dropped", place, e);
        }
    }

    private void note(IOException failure) {
        LOG.warn("the check of the spare database failed: {}", failure.getMessage());
        if (failure instanceof DamagedLedger) {
            mustBeCopied = true;
        }
    }

    private static boolean isStillWanted() {
        return !Thread.currentThread().isInterrupted();
    }
}
