package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.FileUtils;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the {@link ResultFiles} that neither a job nor an entry names. A file arrives before the entry or snapshot that
 * names it, so one round only marks it. It goes in a later round, once something that arrived after it has been applied.
 */
final class FileSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(FileSweeper.class);
    static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(10);

    /** A lone coordinator has nobody to fetch a file from again, so it deletes none on the word of one database. */
    interface SecondOpinion {
        boolean namesFile(String name, long asOfIndex) throws IOException;
    }

    private final LedgerMachine machine;
    private final SecondOpinion spare;
    private final RaftLog log;
    private final SweepLock lock;
    private long endOfLogAtMarking = RaftLog.INVALID_LOG_INDEX;

    FileSweeper(LedgerMachine machine, RaftLog log, SweepLock lock, SecondOpinion spare) {
        this.spare = spare;
        this.lock = lock;
        this.machine = machine;
        this.log = log;
    }

    synchronized void sweep() throws InterruptedException {
        try {
            long applied = machine.table().lastEntry().getIndex();
            if (applied > endOfLogAtMarking) {
                Optional<Closeable> noBackup = lock.holdForSweep();
                if (noBackup.isEmpty()) {
                    removeMarked(applied, this::keepForBackup);
                } else {
                    try (Closeable _ = noBackup.get()) {
                        FileUtils.deleteFully(machine.folder().expired());
                        removeMarked(applied, Files::deleteIfExists);
                    }
                }
                mark();
            }
        } catch (IOException e) {
            LOG.warn("the files of forgotten jobs stay for now: {}", e.toString());
        }
    }

    /** The log is read before the table, so that an entry which is applied meanwhile is seen in one of them. */
    private void removeMarked(long applied, ResultFiles.Removal removal) throws IOException {
        List<String> marked = machine.files().unwanted();
        Set<String> inLog = new HashSet<>();
        for (long index = applied + 1; !marked.isEmpty() && index < log.getNextIndex(); index++) {
            LogEntryProto logged = log.get(index);
            if (logged == null) {
                throw new IOException("the log has just been cut");
            }
            LedgerEntry.filesNamedBy(logged).forEach(piece -> inLog.add(piece.hash()));
        }
        for (String name : marked) {
            machine.files()
                    .settle(
                            name,
                            inLog.contains(name)
                                    || machine.ask(table -> table.namesFile(name))
                                    || spare.namesFile(name, applied),
                            removal);
        }
    }

    private void keepForBackup(Path file) throws IOException {
        LedgerFolder folder = machine.folder();
        Path kept = folder.expired().resolve(folder.root().relativize(file));
        if (Files.exists(file)) {
            Durable.createFolder(kept.getParent());
            Files.move(file, kept, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private void mark() throws IOException, InterruptedException {
        try {
            for (Path folder : machine.files().folders()) {
                mark(folder);
            }
        } finally {
            endOfLogAtMarking = log.getNextIndex() - 1;
        }
    }

    private void mark(Path folder) throws IOException, InterruptedException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Durable.createFolder(folder))) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                if (machine.ask(table -> table.namesFile(name))) {
                    Thread.sleep(1);
                } else {
                    machine.files().markUnwanted(name);
                }
            }
        }
    }
}
