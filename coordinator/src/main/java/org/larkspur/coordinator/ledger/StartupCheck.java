package org.larkspur.coordinator.ledger;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.apache.ratis.util.FileUtils;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the ledger's folder into a state that Ratis can be trusted to open: a sound snapshot, and a log that carries on
 * from it. Only {@linkplain DamagedLedger proven damage} sets a ledger aside. Any other failure is thrown, to be tried again.
 */
final class StartupCheck {
    private static final Logger LOG = LoggerFactory.getLogger(StartupCheck.class);
    private static final String ASIDE = "damaged-";
    private static final String SALVAGED = "salvaged";

    /** Far more than a lost ledger can be ahead of its mark, which is one term for each start that crashed at once. */
    static final long TERMS_SKIPPED_AFTER_A_LOSS = 1_000_000;

    private final LedgerConfig config;
    private final LedgerFolder folder;
    private final Optional<Position> promised;

    StartupCheck(LedgerConfig config, Optional<Position> promised) {
        this.config = config;
        this.promised = promised;
        folder = LedgerFolder.in(config.stateDir());
    }

    /** A quota, or a lack of inodes, shows only when something is written. */
    static void requireRoom(Path stateDir) throws IOException {
        if (Files.getFileStore(Durable.createFolder(stateDir)).getUsableSpace() < LedgerFolder.LEAST_ROOM_BYTES) {
            throw new IOException("the disk of " + stateDir + " is full");
        }
        Path probe = stateDir.resolve("probe");
        Durable.write(probe, new byte[1 << 12]);
        Files.deleteIfExists(probe);
    }

    /** @return whether the ledger is empty */
    boolean run() throws IOException {
        try (Closeable _ = folder.lock()) {
            StoredMembers members = new StoredMembers(config, folder);
            // A list may be corrected until the first entry has been stored under it.
            boolean hasBegun =
                    promised.filter(mark -> mark.lastEntry().getIndex() >= 0).isPresent()
                            || !LedgerFolder.list(folder.log(), "log_").isEmpty();
            boolean recorded = hasBegun && members.requireAsRecorded();
            undoHalfAnInstallation();
            StoredLedger stored = config.isAlone() ? readAlone() : readAmongPeers();
            members.requireSame(stored.continuing(), recorded);
            members.record();
            trim(stored);
            new ResultFiles(folder.root()).completeBothCopies();
            restoreTerm(stored);
            return stored.isEmpty();
        }
    }

    /** Until the new snapshot is in place, the log still carries on from the old one. */
    private void undoHalfAnInstallation() throws IOException {
        List<Path> replaced = folder.replacedSnapshots();
        if (!replaced.isEmpty() && LedgerFolder.list(folder.snapshot(), "").isEmpty()) {
            Durable.move(replaced.getLast(), folder.snapshot());
        }
    }

    private StoredLedger read(boolean despiteDamagedJobs) throws IOException {
        if (Files.exists(folder.verdict())) {
            throw new DamagedLedger(new String(BadSectors.readAround(folder.verdict()), StandardCharsets.UTF_8));
        }
        if (Files.exists(folder.database()) && !DatabaseCheck.beforeServing(folder.database()) && !despiteDamagedJobs) {
            throw DatabaseCheck.damagedJob(folder.database());
        }
        return StoredLedger.read(folder);
    }

    private StoredLedger readAmongPeers() throws IOException {
        StoredLedger stored;
        try {
            stored = read(false);
        } catch (DamagedLedger damage) {
            LOG.error(
                    "the ledger is damaged: {}. It is now in {}, and this coordinator will catch up from the others",
                    damage.getMessage(),
                    folder.moveAside(ASIDE));
            return StoredLedger.read(folder);
        }
        if (mayHaveLostEntries(stored) && !stored.broken().isEmpty()) {
            Path aside = Durable.createFolder(folder.freeSibling(ASIDE));
            LOG.error("the end of the log cannot be read; a copy is kept in {}", aside);
            for (LogSegment segment : stored.broken()) {
                Durable.write(aside.resolve(segment.file().getFileName()), BadSectors.readAround(segment.file()));
            }
        }
        return stored;
    }

    /** There is nobody to catch up from, so only the operator can say that what is missing is gone for good. */
    private StoredLedger readAlone() throws IOException {
        finishSalvage();
        Path consent = config.stateDir().resolve(LedgerConfig.ACCEPT_LOSS);
        try {
            return readAlone(consent, false);
        } catch (DamagedLedger damage) {
            Path draft = config.stateDir().resolve(SALVAGED + ".draft");
            boolean isAll = salvageInto(draft);
            if (!isAll && !Files.exists(consent)) {
                FileUtils.deleteFully(draft);
                Optional<StoredLedger> usable = readDespiteDamagedJobs(consent);
                if (usable.isPresent()) {
                    LOG.error("{}, and no sound copy of it is left", damage.getMessage());
                    return usable.get();
                }
                throw new IOException(("the ledger in %s is damaged or out of date: %s. Nothing has been changed. Put"
                                + " back a sound copy, or create the file %s to go on with the jobs that are whole")
                        .formatted(folder.root(), damage.getMessage(), consent));
            }
            LOG.error(
                    "going on with {}, although {}",
                    isAll ? "every job" : "the jobs that are whole",
                    damage.getMessage());
            Durable.move(draft, config.stateDir().resolve(SALVAGED));
            finishSalvage();
            return StoredLedger.read(folder);
        }
    }

    private StoredLedger readAlone(Path consent, boolean despiteDamagedJobs) throws IOException {
        StoredLedger stored = read(despiteDamagedJobs);
        if (stored.isEmpty()
                && (Files.exists(folder.spareDatabase())
                        || !LedgerFolder.list(folder.files(), "").isEmpty())) {
            throw new DamagedLedger("there are results, but neither a database nor a log that names them");
        }
        if (stored.isEmpty() && stored.segments().isEmpty()) {
            if (isBehind(stored)) {
                if (!Files.exists(consent)) {
                    throw new IOException(("%s holds no ledger, though this coordinator has had one. Mount its disk"
                                    + " or put back a sound copy, or create the file %s to go on without its jobs")
                            .formatted(config.stateDir(), consent));
                }
                LOG.error("{} is empty. The jobs that it held are lost", config.stateDir());
                HistoryLoss.record(
                        Files.exists(folder.database()) ? folder.database() : LedgerDatabase.create(folder.database()));
            }
        } else if (mayHaveLostEntries(stored)) {
            throw new DamagedLedger("its log cannot be read beyond entry %d, though more was written"
                    .formatted(stored.lastEntry().getIndex()));
        } else if (spareHoldsMoreThan(stored)) {
            throw new DamagedLedger("its spare database holds what the first has lost");
        }
        return stored;
    }

    /** A job whose row is damaged in both databases is refused when it is asked for, so all the others can be served. */
    private Optional<StoredLedger> readDespiteDamagedJobs(Path consent) throws IOException {
        try {
            return Optional.of(readAlone(consent, true));
        } catch (DamagedLedger _) {
            return Optional.empty();
        }
    }

    /** The spare is a witness even where the mark is lost or old, and would otherwise be overwritten. */
    private boolean spareHoldsMoreThan(StoredLedger stored) throws IOException {
        try {
            return Files.exists(folder.spareDatabase())
                    && (Files.notExists(folder.database())
                            || LedgerDatabase.lastEntryIn(folder.spareDatabase())
                                            .compareTo(stored.lastEntry())
                                    > 0);
        } catch (DamagedLedger _) {
            return false;
        }
    }

    /** @return whether the salvage has every entry up to the mark */
    private boolean salvageInto(Path draft) throws IOException {
        FileUtils.deleteFully(draft);
        try {
            boolean isAll = Salvage.write(folder, new LedgerFolder(draft), promised);
            LedgerId.storedIn(folder.root()).orElse(LedgerId.FIRST).storeIn(draft);
            return isAll;
        } catch (IOException e) {
            FileUtils.deleteFully(draft); // It may be what has filled the disk.
            throw e;
        }
    }

    private void finishSalvage() throws IOException {
        Path salvaged = config.stateDir().resolve(SALVAGED);
        if (Files.exists(salvaged)) {
            LOG.warn("the damaged ledger is kept in {}", replaceWith(salvaged));
        }
    }

    private Path replaceWith(Path ledger) throws IOException {
        Path aside = folder.moveAside(ASIDE);
        Durable.move(ledger, folder.root());
        return aside;
    }

    private boolean isBehind(StoredLedger stored) {
        return promised.isPresent() && !stored.reaches(promised.get());
    }

    /** An entry beyond the mark was never acknowledged. Without a mark, a torn entry cannot be told from a damaged one. */
    private boolean mayHaveLostEntries(StoredLedger stored) {
        return promised.isPresent() ? isBehind(stored) : !stored.broken().isEmpty();
    }

    /** Deletes what the snapshot has made needless, newest first, so that a crash leaves the proof of that in place. */
    private void trim(StoredLedger stored) throws IOException {
        Durable.createFolder(folder.files());
        if (config.isAlone()) {
            Durable.createFolder(folder.spare());
        }
        if (Files.notExists(folder.database())) {
            LedgerDatabase.create(folder.database());
        }
        Durable.sync(folder.group());
        for (Path copy : LedgerFolder.list(folder.snapshot(), SnapshotCopy.PREFIX)) {
            Files.deleteIfExists(copy);
        }
        Durable.createFolder(folder.log());
        for (LogSegment segment : stored.segments().reversed()) {
            if (stored.continuing().stream().noneMatch(kept -> kept.file().equals(segment.file()))) {
                Files.delete(segment.file());
                Durable.sync(folder.log());
            }
        }
        // Ratis finds a segment by its name, which a crash may have left untrue.
        for (LogSegment segment : stored.continuing()) {
            cutAfterSoundEntries(segment);
            // Ratis takes all that it reads for durable, but a killed process may have left it in the page cache only.
            Durable.sync(segment.file());
            boolean isLast = segment == stored.continuing().getLast();
            Path named = folder.log().resolve(isLast ? segment.openName() : segment.closedName());
            if (!named.equals(segment.file()) && !(isLast && segment.whole())) {
                Durable.move(segment.file(), named);
            }
        }
        for (Path replaced : folder.replacedSnapshots()) {
            FileUtils.deleteFully(replaced);
        }
        FileUtils.deleteFully(folder.transfers());
    }

    /** What follows is padding or a torn entry, or else {@link #mayHaveLostEntries} has seen to it that a copy is kept. */
    private static void cutAfterSoundEntries(LogSegment segment) throws IOException {
        if (Files.size(segment.file()) > segment.soundBytes()) {
            try (FileChannel file = FileChannel.open(segment.file(), WRITE)) {
                file.truncate(segment.soundBytes());
            }
        }
    }

    /**
     * Without this file Ratis would refuse the log, or delete the snapshot. The vote in it can be done without, as on an
     * old disk: the {@link RecoveryGuard} allows no second vote in a term.
     */
    private void restoreTerm(StoredLedger stored) throws IOException {
        Path file = folder.termFile();
        long term = leastTerm(stored);
        Properties meta = new Properties();
        try {
            meta.load(new ByteArrayInputStream(BadSectors.readAround(file)));
            if (meta.containsKey("votedFor") && Long.parseLong(meta.getProperty("term")) >= term) {
                return;
            }
        } catch (NoSuchFileException | IllegalArgumentException e) {
            LOG.debug("{} is written anew", file, e);
        }
        folder.writeTerm(term);
    }

    /**
     * Logs are ordered by their last term. So a lone ledger goes on in a later term than any copy that it replaces, and if
     * that copy comes back it is behind the mark, however long it is.
     */
    private long leastTerm(StoredLedger stored) {
        long own = stored.lastEntry().getTerm();
        if (!config.isAlone() || promised.isEmpty()) {
            return own;
        }
        return Math.max(own, promised.get().raftTerm() + (isBehind(stored) ? TERMS_SKIPPED_AFTER_A_LOSS : 0));
    }
}
