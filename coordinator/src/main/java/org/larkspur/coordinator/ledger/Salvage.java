package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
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
    private long latestEnd;

    private Salvage(Database damaged) {
        this.damaged = damaged;
    }

    /**
     * The damaged ledger is only read.
     *
     * @return whether the new one provably holds all that was promised
     */
    static boolean write(LedgerFolder from, LedgerFolder to, Optional<Position> promised) throws IOException {
        new ResultFiles(from.root()).shareWith(to.root());
        List<LogSegment> segments = LogSegment.readAll(from.log());
        TermIndex last = TermIndex.INITIAL_VALUE;
        boolean hasAllRows = true;
        // A log that has never been cut needs no database.
        if (!reaches(last, continuing(last, segments), promised)) {
            TermIndex endOfLog = segments.stream()
                    .filter(segment -> !segment.entries().isEmpty())
                    .map(LogSegment::last)
                    .reduce(last, (_, later) -> later);
            hasAllRows = copyRows(from.database(), to.database(), endOfLog);
            last = LedgerDatabase.lastEntryIn(to.database());
        }
        List<LogSegment> continuing = continuing(last, segments);
        for (LogSegment segment : continuing) {
            Durable.copy(
                    segment.file(),
                    Durable.createFolder(to.log()).resolve(segment.file().getFileName()));
        }
        return hasAllRows && reaches(last, continuing, promised);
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

    /**
     * @param endOfLog taken for the last entry that the file holds, if it no longer says
     * @return whether nothing was lost, as when only an index was hit
     */
    private static boolean copyRows(Path from, Path to, TermIndex endOfLog) throws IOException {
        try (JobTable table = new JobTable(LedgerDatabase.create(to))) {
            table.commit(endOfLog);
            if (Files.notExists(from)) {
                return false;
            }
            try (Database database = Database.toRead(from)) {
                // Without this SQLite reads nothing of a file that has lost its last pages.
                database.script("PRAGMA writable_schema = ON");
                return new Salvage(database).copyTo(table, endOfLog);
            } catch (DamagedLedger unreadable) {
                return false;
            }
        }
    }

    private boolean copyTo(JobTable table, TermIndex endOfLog) throws IOException {
        Optional<Head> head = head();
        forEachSoundRow("jobs", (number, hashed) -> {
            JobRow row = hashed.as(JobRow.class);
            latestEnd = Math.max(latestEnd, row.endedOnClock());
            table.set(row, place -> bytesAt(number, place));
        });
        Map<String, byte[]> values = new HashMap<>();
        forEachSoundRow("site_values", (_, hashed) -> {
            Command.Put put = hashed.as(Command.Put.class);
            values.put(put.key(), put.value());
        });
        table.resumeFrom(head.map(Head::term).orElse(0L), head.map(Head::clock).orElse(latestEnd), values);
        table.commit(head.map(Head::lastEntry).orElse(endOfLog));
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
        try {
            return JobRows.bytesAt(damaged, number, place);
        } catch (DamagedLedger _) {
            return new byte[0];
        }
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
