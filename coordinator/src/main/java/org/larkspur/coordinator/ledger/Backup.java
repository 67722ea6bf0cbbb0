package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.larkspur.algebra.id.JobId;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.PrivateFolder;

/** Copies a ledger to a folder while its coordinator runs, and back while it does not. The folder holds a database and its files. */
public final class Backup {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
    private static final int MOST_LOOKS = 150;

    /** A coordinator that has just started hears the sites within moments. */
    private static final int MOST_LOOKS_FOR_SITES = 30;

    /** Why a coordinator cannot say that its ledger is the latest. */
    enum Doubt {
        REFUSED,
        SITES_UNHEARD
    }

    /** @param damaged the jobs of which a piece could not be read; all else of them was copied */
    public record Summary(long jobs, long bytes, List<JobId> damaged) {}

    /** Nothing shows that this ledger holds all that analysts have been told. */
    public static final class MayBeBehind extends IOException {
        private static final long serialVersionUID = 1;

        MayBeBehind(String reason) {
            super(reason);
        }
    }

    /** @param withheld how many more coordinators will give theirs once they have heard every site */
    private record Promises(List<Position> marks, int withheld) {}

    private final Path source;
    private final LedgerFolder sourceFolder;
    private final ResultFiles sourceFiles;
    private final List<JobId> damaged = new ArrayList<>();
    private long jobs;
    private long bytes;

    private Backup(Path database, Path parentOfFiles) throws IOException {
        if (Files.notExists(database)) {
            throw new IOException(parentOfFiles + " holds no ledger's database");
        }
        source = database;
        sourceFolder = new LedgerFolder(parentOfFiles);
        sourceFiles = new ResultFiles(parentOfFiles);
    }

    /**
     * The folder appears only once the backup is whole and durable.
     *
     * @param mustBeCurrent whether it must be proven to hold all that was acknowledged before the call
     */
    public static Summary take(LedgerConfig config, Path to, boolean mustBeCurrent)
            throws IOException, InterruptedException {
        LedgerFolder ledger = LedgerFolder.in(config.stateDir());
        Backup backup = new Backup(ledger.database(), ledger.root());
        Path target = to.toAbsolutePath().normalize();
        if (Files.exists(target)) {
            throw new IOException(target + " exists already. Name a new folder");
        }
        if (mustBeCurrent) {
            backup.awaitEntry(lastPromised(config));
        }
        Path draft = target.resolveSibling(target.getFileName() + ".unfinished-" + UUID.randomUUID());
        try (Closeable _ = SweepLock.in(config.stateDir()).holdForBackup()) {
            PrivateFolder.forOwner(draft);
            Summary summary = backup.copyTo(draft.resolve(LedgerDatabase.FILE), draft);
            Durable.move(draft, target);
            return summary;
        } finally {
            FileUtils.deleteFully(draft);
        }
    }

    /**
     * Replaces the ledger, which is kept beside it, and forgets the marks. The coordinator then takes part only once it has
     * heard from all the others and holds what they do, so restoring fewer than all of them turns nothing back.
     */
    public static Summary restore(LedgerConfig config, Path from) throws IOException, InterruptedException {
        if (from.toAbsolutePath().normalize().toString().matches(".*\\.unfinished-[0-9a-f-]{36}")) {
            throw new IOException(from + " is left from a backup that did not finish");
        }
        Backup backup = new Backup(from.resolve(LedgerDatabase.FILE), from);
        LedgerFolder ledger = LedgerFolder.in(config.stateDir());
        LedgerFolder draft = new LedgerFolder(config.stateDir().resolve("restoring"));
        PrivateFolder.forOwner(config.stateDir());
        boolean hadLedger = Files.exists(ledger.root());
        try (Closeable _ = ledger.lock();
                Closeable _ = () -> FileUtils.deleteFully(draft.root())) {
            FileUtils.deleteFully(draft.root());
            Durable.createFolder(draft.snapshot());
            Durable.createFolder(draft.files());
            if (config.isAlone()) {
                Durable.createFolder(draft.spare());
            }
            Summary summary = backup.copyTo(draft.database(), draft.root());
            HistoryLoss.record(draft.database());
            // It keeps this id until a leader is about to serve it, so one restored coordinator still catches up.
            IdChange.in(draft.database())
                    .map(IdChange::to)
                    .orElse(LedgerId.FIRST)
                    .storeIn(draft.root());
            if (config.isAlone()) {
                Durable.copy(draft.database(), draft.spareDatabase());
            }
            TermIndex last = LedgerDatabase.lastEntryIn(draft.database());
            long known = Math.max(
                    last.getTerm(), markOf(config).map(Position::raftTerm).orElse(0L));
            long term = known + StartupCheck.TERMS_SKIPPED_AFTER_A_LOSS;
            draft.writeTerm(term);
            if (hadLedger) {
                ledger.moveAside("before-restore-");
            } else {
                FileUtils.deleteFully(ledger.root());
            }
            Durable.move(draft.root(), ledger.root());
            for (Path mark : LedgerFolder.list(config.markDir(), "")) {
                if (mark.endsWith(HighWaterMark.FILE)
                        || mark.endsWith(LedgerId.FILE)
                        || mark.endsWith(StoredMembers.RECORD)
                        || mark.toString().endsWith(PeerHighWaterMark.SUFFIX)) {
                    Files.delete(mark);
                    Durable.sync(config.markDir());
                }
            }
            if (config.isAlone()) {
                // No peer can tell it what it should hold.
                try (HighWaterMark mark = new HighWaterMark(config.markDir())) {
                    mark.moveTo(new Position(term, last));
                }
            }
            return summary;
        }
    }

    /**
     * An acknowledged entry is under the marks of a majority, and so under one of any majority's. Only a coordinator that
     * runs, and knows that its mark is neither lost nor old, counts towards that majority.
     */
    private static TermIndex lastPromised(LedgerConfig config) throws IOException, InterruptedException {
        for (int looks = 0; ; looks++) {
            if (SiteWitnesses.haveRefused(config.stateDir()) || idOf(config).retired()) {
                throw refusedAt(config.name());
            }
            Promises promises = config.isAlone() ? ownPromise(config) : askForPromises(config);
            if (2 * promises.marks().size() > config.members().size()) {
                return promises.marks().stream()
                        .reduce(Position.START, Position::orLater)
                        .lastEntry();
            } else if (2 * (promises.marks().size() + promises.withheld())
                    <= config.members().size()) {
                throw new MayBeBehind(
                        "too few coordinators answer, and know what they have stored, to tell whether this ledger is up to date");
            } else if (looks == MOST_LOOKS_FOR_SITES) {
                throw new MayBeBehind(
                        "some site may have seen a later ledger: not every site has connected since the coordinators started, or they are stopped");
            }
            Thread.sleep(BETWEEN_LOOKS);
        }
    }

    private static Promises ownPromise(LedgerConfig config) throws IOException {
        return SitesHeardLock.isHeld(config.stateDir())
                ? new Promises(markOf(config).stream().toList(), 0)
                : new Promises(List.of(), 1);
    }

    private static MayBeBehind refusedAt(String coordinator) {
        return new MayBeBehind(
                "the sites have seen a later ledger than that of %s, whose log says what to do".formatted(coordinator));
    }

    private static Promises askForPromises(LedgerConfig config) throws IOException {
        List<LedgerId> own = List.of(idOf(config));
        Map<String, InetSocketAddress> members = new HashMap<>(config.peers());
        members.put(
                config.name(),
                config.address().getAddress().isAnyLocalAddress()
                        ? new InetSocketAddress(
                                InetAddress.getLoopbackAddress(),
                                config.address().getPort())
                        : config.address());
        List<Position> promises = new ArrayList<>();
        Map<String, Doubt> doubts = new TreeMap<>();
        members.forEach((name, address) -> {
            try (PeerClient client = new PeerClient(
                    name, address, config.credentials().sslContext(), new ProtocolVersion(), () -> own)) {
                byte[] answer = client.call(PeerCall.PROMISED, new byte[0]);
                if (answer.length == 1) {
                    doubts.put(name, Doubt.values()[answer[0]]);
                } else if (answer.length > 0) {
                    promises.add(Position.read(ByteBuffer.wrap(answer)));
                }
            } catch (IOException _) {
                // The others may be enough.
            }
        });
        for (Map.Entry<String, Doubt> doubt : doubts.entrySet()) {
            if (doubt.getValue() == Doubt.REFUSED) {
                throw refusedAt(doubt.getKey());
            }
        }
        return new Promises(promises, doubts.size());
    }

    private static LedgerId idOf(LedgerConfig config) throws IOException {
        return LedgerId.storedIn(LedgerFolder.in(config.stateDir()).root()).orElse(LedgerId.FIRST);
    }

    private static Optional<Position> markOf(LedgerConfig config) throws IOException {
        if (Files.notExists(config.markDir().resolve(HighWaterMark.FILE))) {
            return Optional.empty();
        }
        try (HighWaterMark mark = new HighWaterMark(config.markDir())) {
            return mark.position();
        }
    }

    private void awaitEntry(TermIndex promised) throws IOException, InterruptedException {
        for (int looks = 0; LedgerDatabase.lastEntryIn(source).compareTo(promised) < 0; looks++) {
            if (looks == MOST_LOOKS) {
                throw new MayBeBehind(
                        "this coordinator is stopped or behind, and has not applied entry " + promised.getIndex());
            }
            Thread.sleep(BETWEEN_LOOKS);
        }
    }

    /** The rows stay exactly as one entry left them, so that a leader's log can carry on from the copy. */
    private Summary copyTo(Path database, Path parentOfFiles) throws IOException, InterruptedException {
        LedgerDatabase.copy(source, database, () -> true);
        PieceSources.mendFromSpare(database, sourceFolder.spareDatabase());
        ResultFiles files = new ResultFiles(parentOfFiles);
        try (JobTable copy = new JobTable(database)) {
            copy.forEach((row, contents) -> {
                if (!copyPieces(row, contents, files)) {
                    damaged.add(row.job().id());
                }
                jobs++;
                bytes += row.bytes();
            });
        }
        try (Database finished = Database.toWrite(database)) {
            // So that it can be read from a medium that cannot be written.
            finished.script("PRAGMA journal_mode = DELETE");
        }
        Durable.sync(database);
        Durable.sync(database.getParent());
        return new Summary(jobs, bytes, List.copyOf(damaged));
    }

    private boolean copyPieces(JobRow row, JobTable.Contents contents, ResultFiles files) throws IOException {
        boolean whole = true;
        for (JobRow.Place place : row.places()) {
            whole &= place.inFile()
                    ? copyFile(place.piece(), files)
                    : place.piece().matches(contents.at(place));
        }
        return whole;
    }

    private boolean copyFile(Piece piece, ResultFiles files) throws IOException {
        byte[] content;
        try {
            content = read(piece);
        } catch (IOException goneOrDamaged) {
            return false;
        }
        files.store(content);
        return true;
    }

    /** The job may have expired since its row was copied. */
    private byte[] read(Piece piece) throws IOException {
        try {
            return sourceFiles.read(piece);
        } catch (IOException goneOrDamaged) {
            return new ResultFiles(sourceFolder.expired()).read(piece);
        }
    }
}
