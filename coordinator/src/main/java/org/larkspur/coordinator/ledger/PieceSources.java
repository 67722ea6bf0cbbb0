package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.FileUtils;

/** Finds a small piece that one database lacks: in other databases, whose rows have the same numbers, or in the log's entries. */
final class PieceSources {
    private final List<Database> databases;
    private final List<LogSegment> log;

    /** Null until a piece is in no database. */
    private Map<Piece, byte[]> inLog;

    PieceSources(List<Database> databases, List<LogSegment> log) {
        this.databases = databases;
        this.log = log;
    }

    /** Only bytes that match the piece's hash. */
    Optional<byte[]> find(long number, JobRow.Place place) throws IOException {
        for (Database database : databases) {
            try {
                byte[] bytes = JobRows.bytesAt(database, number, place);
                if (place.piece().matches(bytes)) {
                    return Optional.of(bytes);
                }
            } catch (DamagedLedger _) {
                // Another may have it.
            }
        }
        if (inLog == null) {
            inLog = attachmentsInLog();
        }
        return Optional.ofNullable(inLog.get(place.piece()));
    }

    /** Checks every small piece in a new copy of the first database, and mends the damaged ones from the spare, if there is one. */
    static void mendFromSpare(Path copy, Path spare) throws IOException, InterruptedException {
        Path scratch = copy.resolveSibling("readable");
        try (JobTable table = new JobTable(copy);
                Closeable _ = () -> FileUtils.deleteFully(scratch)) {
            List<JobRow.Place> damaged = Files.exists(spare) ? damagedIn(table) : List.of();
            Optional<Database> readable = damaged.isEmpty()
                    ? Optional.empty()
                    : LedgerDatabase.openCopyOf(spare, scratch.resolve(LedgerDatabase.FILE));
            if (readable.isPresent()) {
                try (Database source = readable.get()) {
                    new PieceSources(List.of(source), List.of()).mend(table, damaged);
                }
                table.flush();
            }
        }
    }

    private void mend(JobTable table, List<JobRow.Place> places) throws IOException {
        for (JobRow.Place place : places) {
            Optional<byte[]> sound = find(table.numberOf(place.job()), place);
            if (sound.isPresent()) {
                table.mend(place, sound.get());
            }
        }
    }

    private static List<JobRow.Place> damagedIn(JobTable table) throws IOException, InterruptedException {
        List<JobRow.Place> damaged = new ArrayList<>();
        table.forEach((row, contents) -> {
            for (JobRow.Place place : row.places()) {
                if (place.inDatabase() && !place.piece().matches(contents.at(place))) {
                    damaged.add(place);
                }
            }
        });
        return damaged;
    }

    private Map<Piece, byte[]> attachmentsInLog() throws IOException {
        Map<Piece, byte[]> found = new HashMap<>();
        for (LogSegment segment : log) {
            for (LogEntryProto logged : LogSegment.soundEntriesIn(segment.file())) {
                if (logged.hasStateMachineLogEntry()) {
                    LedgerEntry.decode(logged.getStateMachineLogEntry().getLogData())
                            .attachments()
                            .values()
                            .forEach(bytes -> found.put(Piece.of(bytes), bytes));
                }
            }
        }
        return found;
    }
}
