package org.larkspur.coordinator.ledger.migration;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.FileUtils;
import org.larkspur.coordinator.ledger.DamagedLedger;
import org.larkspur.coordinator.ledger.HistoryLoss;
import org.larkspur.coordinator.ledger.JobTable;
import org.larkspur.coordinator.ledger.LedgerConfig;
import org.larkspur.coordinator.ledger.LedgerDatabase;
import org.larkspur.coordinator.ledger.LedgerFolder;
import org.larkspur.coordinator.ledger.LogSegment;
import org.larkspur.coordinator.ledger.ResultFiles;
import org.larkspur.coordinator.ledger.StoredMembers;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.disk.PrivateFolder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a ledger of formats 1 to 3, and keeps the original beside it. Every entry keeps its term and index, so the marks
 * stay true, and Raft still decides which entries were committed. A crash at any point only makes it start again.
 */
public final class Migration {
    private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
    private static final String ORIGINAL = "before-upgrade-";

    private final LedgerConfig config;
    private final LedgerFolder ledger;
    private final Path draft;

    /** All that the source holds, committed or not. */
    private final LedgerFolder everything;

    /** The source's snapshot and log, entry for entry. */
    private final LedgerFolder rewritten;

    private Migration(LedgerConfig config) {
        this.config = config;
        ledger = LedgerFolder.in(config.stateDir());
        draft = ledger.root().resolveSibling("upgrading");
        everything = new LedgerFolder(draft.resolve("everything"));
        rewritten = new LedgerFolder(draft.resolve("rewritten"));
    }

    /** Does nothing to a ledger of the present format. */
    public static void run(LedgerConfig config) throws IOException {
        new Migration(config).run();
    }

    private void run() throws IOException {
        Path upgraded = draft.resolveSibling("upgraded");
        if (Files.exists(upgraded) && !isOld()) {
            if (Files.exists(ledger.root())) {
                ledger.moveAside(ORIGINAL);
            }
            Durable.move(upgraded, ledger.root());
        }
        List<Path> batches = LedgerFolder.list(draft.getParent(), "kept-jobs-");
        if (!isOld() && batches.isEmpty()) {
            return;
        }
        PrivateFolder.forOwner(config.stateDir());
        try (Closeable _ = ledger.lock();
                Closeable _ = () -> FileUtils.deleteFully(draft)) {
            for (Path batch : batches) {
                convert(new LedgerFolder(batch));
                inherit();
                new LedgerFolder(batch).moveAside(ORIGINAL);
            }
            if (isOld()) {
                LOG.info("upgrading the ledger in {}", ledger.root());
                FileUtils.deleteFully(upgraded);
                Durable.move(convertLedger().root(), upgraded);
                Path original = ledger.moveAside(ORIGINAL);
                Durable.move(upgraded, ledger.root());
                LOG.info("the ledger is upgraded. Delete {} once all coordinators are ready", original);
            }
        }
    }

    private boolean isOld() throws IOException {
        return isOld(ledger) || isOld(salvaged());
    }

    private static boolean isOld(LedgerFolder folder) throws IOException {
        return Files.notExists(folder.files())
                && Files.notExists(folder.database())
                && !(LedgerFolder.list(snapshotOf(folder), "").isEmpty()
                        && LedgerFolder.list(folder.log(), "log_").isEmpty());
    }

    /** A lone coordinator's repair, which a crash may have kept from taking the ledger's place. */
    private LedgerFolder salvaged() {
        return new LedgerFolder(draft.resolveSibling("salvaged"));
    }

    /** A crash may have come between the two renames by which Ratis installs a snapshot. */
    private static Path snapshotOf(LedgerFolder folder) throws IOException {
        List<Path> replaced = folder.replacedSnapshots();
        return !replaced.isEmpty() && LedgerFolder.list(folder.snapshot(), "").isEmpty()
                ? replaced.getLast()
                : folder.snapshot();
    }

    private LedgerFolder convertLedger() throws IOException {
        if (isOld(salvaged())) {
            ledger.moveAside(ORIGINAL);
            Durable.move(salvaged().root(), ledger.root());
        }
        new StoredMembers(config, ledger).requireSame(LogSegment.readAll(ledger.log()));
        boolean whole = convert(ledger);
        Path consent = config.stateDir().resolve(LedgerConfig.ACCEPT_LOSS);
        if (config.isAlone() && !whole && !Files.exists(consent)) {
            throw new IOException(
                    ("the ledger in %s is damaged, and cannot be upgraded whole. Nothing has been changed. Put"
                                    + " back a sound copy, or create the file %s to go on with the jobs that are whole")
                            .formatted(ledger.root(), consent));
        }
        if (config.isAlone() && !whole) {
            HistoryLoss.record(everything.database());
        }
        // Whatever is in a lone coordinator's log is committed.
        LedgerFolder result = config.isAlone() ? everything : rewritten;
        Durable.createFolder(result.log());
        for (Path vote : LedgerFolder.list(ledger.log(), "raft-meta")) {
            Durable.copy(vote, result.log().resolve(vote.getFileName()));
        }
        if (!config.isAlone()) {
            new ResultFiles(everything.root()).shareWith(rewritten.root());
            inherit();
        }
        return result;
    }

    private void inherit() throws IOException {
        Durable.move(everything.root(), draft.resolveSibling(InheritedJobs.PREFIX + UUID.randomUUID()));
    }

    /**
     * Writes {@link #everything}, and {@link #rewritten} unless the source must be filled again from the others.
     *
     * @return whether no entry before the last is missing
     */
    private boolean convert(LedgerFolder source) throws IOException {
        FileUtils.deleteFully(draft);
        PackedSnapshot snapshot = new PackedSnapshot(snapshotOf(source));
        List<LogSegment> segments = LogSegment.readAll(source.log());
        try (JobTable table = new JobTable(LedgerDatabase.create(everything.database()))) {
            Replay replay = new Replay(snapshot, table, new ResultFiles(everything.root()));
            Optional<List<LogSegment>> continuing = continuing(source, snapshot, segments);
            if (continuing.isPresent()) {
                Durable.createFolder(rewritten.snapshot());
                LedgerDatabase.copy(everything.database(), rewritten.database(), () -> true);
                Durable.sync(rewritten.database());
                Durable.sync(rewritten.snapshot());
                for (LogSegment segment : continuing.get()) {
                    rewrite(segment, replay);
                }
            }
            replayTheRest(continuing.orElse(segments), new SpareEntries(snapshotOf(source)), replay);
            table.commit(replay.last());
            table.flush();
            return !replay.hasGap() && !(snapshot.isDamaged() && replay.last().getIndex() < 0);
        }
    }

    private Optional<List<LogSegment>> continuing(
            LedgerFolder source, PackedSnapshot snapshot, List<LogSegment> segments) {
        if (config.isAlone() || Files.exists(source.root().resolve("outvoted"))) {
            return Optional.empty();
        }
        try {
            if (snapshot.isDamaged()) {
                throw new DamagedLedger("its snapshot is unsound");
            }
            return Optional.of(LogSegment.continuing(snapshot.lastEntry(), segments));
        } catch (DamagedLedger damage) {
            LOG.error(
                    "{} is damaged: {}. Its whole jobs are kept, and the rest must come from the others",
                    source.root(),
                    damage.getMessage());
            return Optional.empty();
        }
    }

    private void rewrite(LogSegment segment, Replay replay) throws IOException {
        long first = replay.last().getIndex() + 1;
        long last = segment.last().getIndex();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(LogSegment.header());
        for (LogEntryProto entry : LogSegment.soundEntriesIn(segment.file())) {
            if (entry.getIndex() == replay.last().getIndex() + 1 && entry.getIndex() <= last) {
                bytes.write(LogSegment.frame(replay.apply(entry)));
            }
        }
        Durable.write(Durable.createFolder(rewritten.log()).resolve("log_" + first + "-" + last), bytes.toByteArray());
    }

    /** Every sound entry that has not been applied, on either side of any damage. */
    private static void replayTheRest(List<LogSegment> segments, SpareEntries spares, Replay replay)
            throws IOException {
        for (LogSegment segment : segments) {
            for (LogEntryProto entry : LogSegment.soundEntriesIn(segment.file())) {
                spares.replayBefore(entry.getIndex(), replay);
                if (entry.getIndex() > replay.last().getIndex()) {
                    replay.apply(entry);
                }
            }
        }
        spares.replayBefore(Long.MAX_VALUE, replay);
    }
}
