package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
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
    /** That one and the other database, whose rows have the same numbers. */
    private final List<Database> copies;

    private long latestEnd;

    private Salvage(Database damaged, List<Database> copies) {
        this.damaged = damaged;
        this.copies = copies;
    }

    /**
     * The damaged ledger is only read.
     *
     * @return whether the new one provably holds all that was promised
     */
    static boolean write(LedgerFolder from, LedgerFolder to, Optional<Position> promised) throws IOException {
        new ResultFiles(from.root()).shareWith(to.root());
        List<LogSegment> segments = LogSegment.readAll(from.log());
        Predicate<TermIndex> leadsToTheMark = last -> reaches(last, continuing(last, segments), promised);
        TermIndex last = TermIndex.INITIAL_VALUE;
        // A log that has never been cut needs no database.
        if (!leadsToTheMark.test(last)) {
            if (!copyRows(from, to.database(), leadsToTheMark)) {
                applySoundEntries(segments, to.database());
                HistoryLoss.record(to.database());
                return false;
            }
            last = LedgerDatabase.lastEntryIn(to.database());
        }
        for (LogSegment segment : continuing(last, segments)) {
            Durable.copy(
                    segment.file(),
                    Durable.createFolder(to.log()).resolve(segment.file().getFileName()));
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

    private static boolean reaches(TermIndex snapshot, List<LogSegment> continuing, Optional<Position> promised) {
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

    /** @return whether one of the databases had lost no row, and is recent enough. If not, the sound rows of both are copied */
    private static boolean copyRows(LedgerFolder from, Path to, Predicate<TermIndex> isRecentEnough)
            throws IOException {
        Path readable = to.resolveSibling("readable");
        List<Database> copies = new ArrayList<>();
        try {
            for (Path file : List.of(from.database(), from.spareDatabase())) {
                open(file, readable.resolve(from.root().relativize(file))).ifPresent(copies::add);
            }
            for (Database copy : copies) {
                try (JobTable table = new JobTable(LedgerDatabase.create(to))) {
                    if (new Salvage(copy, copies).copyTo(table) && isRecentEnough.test(table.lastEntry())) {
                        return true;
                    }
                }
            }
            try (JobTable table = new JobTable(LedgerDatabase.create(to))) {
                for (Database copy : copies.reversed()) {
                    new Salvage(copy, copies).copyTo(table);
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

    private static Optional<Database> open(Path damaged, Path readable) throws IOException {
        if (Files.notExists(damaged)) {
            return Optional.empty();
        }
        LedgerDatabase.copyWithSoundSchema(damaged, readable);
        try {
            Database database = Database.toRead(readable);
            // Without this SQLite reads nothing of a file that has lost its last pages.
            database.script("PRAGMA writable_schema = ON");
            return Optional.of(database);
        } catch (DamagedLedger unreadable) {
            return Optional.empty();
        }
    }

    private boolean copyTo(JobTable table) throws IOException {
        Optional<Head> head = head();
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
        forEachSoundRow("site_values", (_, hashed) -> {
            Command.Put put = hashed.as(Command.Put.class);
            values.put(put.key(), put.value());
        });
        table.resumeFrom(head.map(Head::term).orElse(0L), head.map(Head::clock).orElse(latestEnd), values);
        table.commit(head.map(Head::lastEntry).orElse(TermIndex.INITIAL_VALUE));
        table.flush();
        return head.isPresent()
                && head.get().hash() == table.hash()
                && head.get().values() == values.size();
    }

    private Optional<Head> head() throws IOException {
        try {
            return Optional.of(Head.readFrom(damaged));
        } catch (DamagedLedger _) {
            return Optional.empty();
        }
    }

    /** A piece is checked whenever it is read, so a damaged one costs only itself. */
    private byte[] bytesAt(long number, JobRow.Place place) throws IOException {
        for (Database copy : copies) {
            try {
                byte[] bytes = JobRows.bytesAt(copy, number, place);
                if (place.piece().matches(bytes)) {
                    return bytes;
                }
            } catch (DamagedLedger _) {
                // The other may have it.
            }
        }
        return new byte[0];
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
