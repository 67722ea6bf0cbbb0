package org.larkspur.coordinator.ledger.migration;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SortedMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.Document;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.JobRow;
import org.larkspur.coordinator.ledger.JobTable;
import org.larkspur.coordinator.ledger.LedgerEntry;
import org.larkspur.coordinator.ledger.LogGaps;
import org.larkspur.coordinator.ledger.ResultFiles;
import org.larkspur.protocol.codec.LedgerProgress;

/** Applies entries of formats 1 to 3 to a table, and gives for each the present entry that has the same effect. */
final class Replay {
    private static final long KEPT_MILLIS = Duration.ofDays(30).toMillis();
    private static final int KEPT_JOBS = 100_000;
    private static final long KEPT_BYTES = 64L << 30;

    private record Header(long term, ObjectNode command, SortedMap<Document, Integer> lengths) {}

    /** Brought back one piece of a job that some coordinator lacked. */
    private record Restore(Job job, Document document, int index) {}

    /** Failed a job that no coordinator had in full. */
    private record GiveUp(Job job, long time) {}

    private record Ended(long at, long bytes) {}

    private final JobTable table;
    private final ResultFiles files;
    private final Map<JobId, LooseJob> partial = new HashMap<>();
    private final SequencedMap<JobId, Ended> ended = new LinkedHashMap<>();
    private final LogGaps gaps;
    private long endedBytes;

    /** Fills an empty table from the snapshot. */
    Replay(PackedSnapshot snapshot, JobTable table, ResultFiles files) throws IOException {
        this.table = table;
        this.files = files;
        PackedSnapshot.Image image = snapshot.image();
        table.resumeFrom(new LedgerProgress(image.term(), 0), image.clock(), image.values());
        for (PackedSnapshot.Row row : image.rows()) {
            LooseJob job = snapshot.read(row, files);
            table.set(job.row(), job::bytesAt);
            noteEnd(job.row());
            if (job.isPartial()) {
                partial.put(row.job().id(), job);
            }
        }
        gaps = new LogGaps(table, snapshot.lastEntry());
        table.commit(gaps.last());
    }

    TermIndex last() {
        return gaps.last();
    }

    boolean hasGap() {
        return gaps.any();
    }

    /** @param logged must come after {@link #last} */
    LogEntryProto apply(LogEntryProto logged) throws IOException {
        gaps.reach(logged);
        if (!logged.hasStateMachineLogEntry()) {
            return logged;
        }
        ByteBuffer in = logged.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
        Header header = LedgerEntry.readHeader(in, Header.class);
        gaps.enter(header.term());
        LedgerEntry entry = translate(header, LedgerEntry.readAttachments(in, header.lengths()))
                .orElse(new LedgerEntry(header.term(), new Command.Confirm(), Map.of()));
        table.apply(entry);
        LogEntryProto.Builder rewritten = logged.toBuilder();
        rewritten
                .getStateMachineLogEntryBuilder()
                .setLogData(withRetention(entry).encode());
        return rewritten.build();
    }

    /** Empty if it has no effect that is kept. */
    private Optional<LedgerEntry> translate(Header header, Map<Document, byte[]> attachments) throws IOException {
        ObjectNode json = header.command();
        attachments.remove(Document.RECOVERY);
        return switch (json.path("@type").asText()) {
            case "Checkpoint" -> Optional.empty();
            case "Restore" -> restore(LedgerEntry.JSON.treeToValue(json.without("@type"), Restore.class), attachments);
            case "GiveUp" -> giveUp(LedgerEntry.JSON.treeToValue(json.without("@type"), GiveUp.class));
            case "Age" ->
                Optional.of(new LedgerEntry(
                        header.term(),
                        new Command.Age(json.path("millis").asLong(), KEPT_MILLIS, Integer.MAX_VALUE),
                        Map.of()));
            default -> {
                Command command = LedgerEntry.JSON.treeToValue(json, Command.class);
                yield !gaps.admits(header.term(), command) || isRepeat(command)
                        ? Optional.empty()
                        : Optional.of(files.detach(new LedgerEntry(header.term(), command, attachments)));
            }
        };
    }

    /** In the old formats it was the table, and not the leader, that turned away a request id that was in use. */
    private boolean isRepeat(Command command) throws IOException {
        return command instanceof Command.Accept accept
                && table.requested(accept.analyst(), accept.requestId()).isPresent();
    }

    private Optional<LedgerEntry> restore(Restore restore, Map<Document, byte[]> attachments) throws IOException {
        JobId id = restore.job().id();
        Optional<JobRow> own = table.row(id).filter(row -> row.job().hasEnded());
        if (own.isEmpty()) {
            if (restore.document() != Document.REQUEST || restore.index() != 0) {
                return Optional.empty();
            }
            partial.put(id, new LooseJob(restore.job(), 0));
        }
        LooseJob job = partial.get(id);
        if (job == null) {
            return Optional.of(importing(own.orElseThrow(), List.of()));
        }
        if (job.awaits(restore.job(), restore.document(), restore.index())) {
            job.add(restore.document(), attachments.get(restore.document()), files);
        }
        if (!job.isPartial()) {
            partial.remove(id);
        }
        return Optional.of(LedgerEntry.importing(job.row(), List.of(), job::bytesAt));
    }

    /** A partial job stands as failed already. */
    private Optional<LedgerEntry> giveUp(GiveUp giveUp) throws IOException {
        Optional<JobRow> running =
                table.row(giveUp.job().id()).filter(row -> !row.job().hasEnded());
        return running.isEmpty() || giveUp.job().hasEnded()
                ? Optional.empty()
                : Optional.of(importing(running.get().givenUp(giveUp.time()), List.of()));
    }

    /**
     * Until a ledger had a clock, each job that ended displaced the oldest. They must go at the same entry now, or a later
     * job that reused a forgotten request id would be taken for a repeat, and lost.
     */
    private LedgerEntry withRetention(LedgerEntry applied) throws IOException {
        Optional<JobRow> row = switch (applied.command()) {
            case Command.Complete complete -> table.row(complete.attempt().job());
            case Command.Fail fail -> table.row(fail.job());
            default -> Optional.empty();
        };
        if (table.clock() > 0 || gaps.any() || row.isEmpty() || !noteEnd(row.get())) {
            return applied;
        }
        List<JobId> displaced = new ArrayList<>();
        while (ended.size() > 1
                && (ended.size() > KEPT_JOBS
                        || endedBytes > KEPT_BYTES
                        || row.get().job().endedAt()
                                        - ended.firstEntry().getValue().at()
                                > KEPT_MILLIS)) {
            Map.Entry<JobId, Ended> oldest = ended.pollFirstEntry();
            endedBytes -= oldest.getValue().bytes();
            displaced.add(oldest.getKey());
        }
        if (displaced.isEmpty()) {
            return applied;
        }
        LedgerEntry both = importing(row.get(), displaced);
        table.apply(both);
        return both;
    }

    /** @return whether that is news */
    private boolean noteEnd(JobRow row) {
        boolean isNew = row.job().hasEnded()
                && ended.putIfAbsent(row.job().id(), new Ended(row.job().endedAt(), row.bytes())) == null;
        endedBytes += isNew ? row.bytes() : 0;
        return isNew;
    }

    private LedgerEntry importing(JobRow row, List<JobId> displaced) throws IOException {
        return LedgerEntry.importing(row, displaced, table::read);
    }
}
