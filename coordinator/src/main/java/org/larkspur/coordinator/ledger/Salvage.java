package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.larkspur.algebra.id.JobId;
import org.larkspur.protocol.codec.LedgerProgress;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a lone coordinator a new ledger from the sound rows and entries of a damaged one. */
final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

    /** Rows are tried one by one past a page that cannot be read, until so many in a row have failed. */
    private static final int MOST_FAILURES = 100_000;

    private interface Use {
        void accept(long number, Hashed row) throws IOException;
    }

    private final Database damaged;
    private final PieceSources pieces;

    /** The jobs of which a piece is nowhere. */
    private final Set<JobId> incomplete = new LinkedHashSet<>();

    private long latestEnd;

    private Salvage(Database damaged, PieceSources pieces) {
        this.damaged = damaged;
        this.pieces = pieces;
    }

    /**
     * The damaged ledger is only read.
     *
     * @return whether the new one provably holds all that was promised
     */
    static boolean write(LedgerFolder from, LedgerFolder to, Optional<Position> promised) throws IOException {
        new ResultFiles(from.root()).shareWith(to.root());
        List<LogSegment> segments = LogSegment.readAll(from.log());

        if (!copyRows(from, segments, to.database(), promised)) {
            applySoundEntries(segments, to.database());
            HistoryLoss.record(to.database());
            return false;
        }
        for (LogSegment segment : continuing(LedgerDatabase.lastEntryIn(to.database()), segments)) {
            Durable.write(
                    Durable.createFolder(to.log()).resolve(segment.file().getFileName()),
                    BadSectors.readAround(segment.file()));
        }
        return true;
    }

    /** On either side of any damage. If the rows no longer say which entry they reach, that is the whole log. */
    private static void applySoundEntries(List<LogSegment> segments, Path database) throws IOException {
        try (JobTable table = new JobTable(database)) {
            LogGaps gaps = new LogGaps(table, table.lastEntry());
            if (gaps.last().getIndex() < 0) {
                gaps.note();
            }
            for (LogSegment segment : segments) {
                for (LogEntryProto logged : LogSegment.soundEntriesIn(segment.file())) {
                    if (logged.getIndex() > gaps.last().getIndex()) {
                        apply(logged, gaps, table);
                    }
                }
            }
            table.commit(gaps.last());
            table.flush();
        }
    }

    private static void apply(LogEntryProto logged, LogGaps gaps, JobTable table) throws IOException {
        gaps.reach(logged);
        if (logged.hasStateMachineLogEntry()) {
            LedgerEntry entry =
                    LedgerEntry.decode(logged.getStateMachineLogEntry().getLogData());
            gaps.enter(entry.term());
            // Time that was counted twice would forget jobs early.
            if (!(entry.command() instanceof Command.Age) && gaps.admits(entry.term(), entry.command())) {
                table.apply(entry);
            }
        }
    }

    private static boolean reaches(TermIndex snapshot, List<LogSegment> segments, Optional<Position> promised) {
        List<LogSegment> continuing = continuing(snapshot, segments);
        return promised.filter(new StoredLedger(snapshot, continuing, continuing)::reaches)
                .isPresent();
    }

    private static List<LogSegment> continuing(TermIndex snapshot, List<LogSegment> segments) {
        for (int count = segments.size(); ; count--) {
            try {
                return LogSegment.continuing(snapshot, segments.subList(0, count));
            } catch (DamagedLedger _) {
                // The gap may lie before the last of these.
            }
        }
    }

    /** @return whether the rows, with the log, hold all that the mark or either database knows of. If not, the sound rows of both are copied */
    private static boolean copyRows(LedgerFolder from, List<LogSegment> segments, Path to, Optional<Position> promised)
            throws IOException {
        Path readable = to.resolveSibling("readable");
        List<Database> copies = new ArrayList<>();
        try {
            for (Path file : List.of(from.database(), from.spareDatabase())) {
                LedgerDatabase.openCopyOf(file, readable.resolve(from.root().relativize(file)))
                        .ifPresent(copies::add);
            }
            PieceSources pieces = new PieceSources(copies, segments);
            Optional<Position> known = promised;
            for (Database copy : copies) {
                Position held =
                        new Position(0, headOf(copy).map(Head::lastEntry).orElse(TermIndex.INITIAL_VALUE));
                known = known.map(held::orLater);
            }
            for (Database copy : copies) {
                try (JobTable table = new JobTable(LedgerDatabase.create(to))) {
                    if (new Salvage(copy, pieces).copyTo(table) && reaches(table.lastEntry(), segments, known)) {
                        return true;
                    }
                }
            }
            // A log that has never been cut needs no database.
            if (reaches(TermIndex.INITIAL_VALUE, segments, known)) {
                LedgerDatabase.create(to);
                return true;
            }
            try (JobTable table = new JobTable(LedgerDatabase.create(to))) {
                for (Database copy : copies.reversed()) {
                    new Salvage(copy, pieces).copyTo(table);
                }
            }
            return false;
        } finally {
            for (Database copy : copies) {
                copy.close();
            }
            FileUtils.deleteFully(readable);
        }
    }

    private boolean copyTo(JobTable table) throws IOException {
        Optional<Head> head = headOf(damaged);
        forEachSoundRow("jobs", (number, hashed) -> {
            JobRow row = hashed.as(JobRow.class);
            latestEnd = Math.max(latestEnd, row.endedOnClock());
            // The other database may have been the later one.
            if (row.job().hasEnded()
                    || table.row(row.job().id())
                            .filter(own -> own.job().hasEnded())
                            .isEmpty()) {
                table.set(row, place -> bytesAt(number, place));
            }
        });
        Map<String, byte[]> values = new HashMap<>();
        List<Long> hashes = new ArrayList<>();
        forEachSoundRow("site_values", (_, hashed) -> {
            Command.Put put = hashed.as(Command.Put.class);
            values.put(put.key(), put.value());
            hashes.add(hashed.hash);
        });
        table.resumeFrom(
                head.map(Head::progress).orElse(LedgerProgress.NONE),
                head.map(Head::clock).orElse(latestEnd),
                values);
        table.commit(head.map(Head::lastEntry).orElse(TermIndex.INITIAL_VALUE));
        table.flush();
        if (!incomplete.isEmpty()) {
            LOG.error("no sound copy is left of a part of each of these jobs: {}", incomplete);
        }
        return head.isPresent()
                && head.get().hash() == table.hash()
                && head.get().hasValues(hashes);
    }

    private static Optional<Head> headOf(Database damaged) throws IOException {
        try {
            return Optional.of(Head.readFrom(damaged));
        } catch (DamagedLedger _) {
            return Optional.empty();
        }
    }

    /** A piece is checked whenever it is read, so a damaged one costs only itself. */
    private byte[] bytesAt(long number, JobRow.Place place) throws IOException {
        Optional<byte[]> sound = pieces.find(number, place);
        if (sound.isEmpty()) {
            incomplete.add(place.job());
        }
        return sound.orElse(new byte[0]);
    }

    private void forEachSoundRow(String table, Use use) throws IOException {
        String next = "SELECT json, hash, rowid FROM " + table + " WHERE rowid > ? ORDER BY rowid LIMIT 1";
        long number = 0;
        for (int failures = 0; failures < MOST_FAILURES; ) {
            List<Map.Entry<Long, Hashed>> found;
            try {
                found = damaged.list(next, row -> Map.entry(row.getLong(3), Hashed.read(row)), number);
            } catch (DamagedLedger damage) {
                if (failures++ == 0) {
                    LOG.error("the row of {} after number {} cannot be read: {}", table, number, damage.getMessage());
                }
                number++;
                continue;
            }
            if (found.isEmpty()) {
                return;
            }
            use.accept(found.getFirst().getKey(), found.getFirst().getValue());
            number = Math.max(number + 1, found.getFirst().getKey());
            failures = 0;
        }
    }
}
