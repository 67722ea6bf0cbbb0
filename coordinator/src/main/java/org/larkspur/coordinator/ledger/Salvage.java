package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.protocol.disk.Durable;

/**
 * Makes a lone coordinator a new ledger from what is whole in a damaged one: the snapshot, the log, and the
 * {@link SpareEntries} where the log is unsound. If an entry is in neither, a job that was running there may lack a piece of
 * its outputs, so its later entries are left out, and it runs again.
 */
final class Salvage {
    private final JobTable table;
    /** Starting an attempt drops the job's outputs, and so does resuming it. */
    private final Set<AttemptId> begunSinceGap = new HashSet<>();

    private TermIndex last;
    private boolean pastGap;
    private boolean joinsHistories;

    private Salvage(JobTable table, TermIndex snapshot) {
        this.table = table;
        last = snapshot;
    }

    /**
     * Writes one snapshot and no log. The damaged ledger is only read.
     *
     * @return the last entry, if none before it is missing
     */
    static Optional<TermIndex> write(LedgerFolder damaged, LedgerFolder salvaged, Retention retention)
            throws IOException {
        Path folder = Durable.createFolder(salvaged.snapshot());
        TermIndex snapshot = TermIndex.INITIAL_VALUE;
        JobTable.Image image = JobTable.Image.EMPTY;
        Optional<TermIndex> newest = Snapshots.newestIn(damaged.snapshot());
        if (newest.isPresent()) {
            try {
                image = Snapshots.readImage(damaged.snapshot(), newest.get());
                snapshot = newest.get();
            } catch (DamagedLedger _) {
                // The log may still hold whole jobs.
            }
        }
        for (Path pack : Snapshots.packLengths(damaged.snapshot(), image).keySet()) {
            if (Files.exists(pack)) {
                share(pack, folder.resolve(pack.getFileName()));
            }
        }
        try (PackFiles packs = new PackFiles(folder)) {
            Salvage salvage = new Salvage(new JobTable(image, retention, packs), snapshot);
            SpareEntries.Reader spares = new SpareEntries.Reader(damaged.snapshot());
            for (LogSegment segment : LogSegment.readAll(damaged.log())) {
                for (LogEntryProto entry : LogSegment.soundEntriesIn(segment.file())) {
                    salvage.replayBefore(entry.getIndex(), spares);
                    salvage.replay(entry);
                }
            }
            salvage.replayBefore(Long.MAX_VALUE, spares);
            if (salvage.last.getIndex() >= 0) {
                Snapshots.writeImage(folder, salvage.last, withoutRecovery(salvage.table.image()));
            }
            Snapshots.sync(folder);
            return salvage.pastGap || salvage.joinsHistories ? Optional.empty() : Optional.of(salvage.last);
        }
    }

    /** A sealed pack does not change, so a second link will do, and needs no room. */
    private static void share(Path pack, Path link) throws IOException {
        try {
            Files.createLink(link, pack);
        } catch (IOException | UnsupportedOperationException _) {
            Files.copy(pack, link);
        }
    }

    /** Any recovery log may lack a piece, so the jobs that were running begin a new attempt. */
    private static JobTable.Image withoutRecovery(JobTable.Image image) {
        return new JobTable.Image(
                image.term(),
                image.rows().stream().map(row -> row.without(Document.RECOVERY)).toList(),
                image.values(),
                image.clock());
    }

    private void replayBefore(long index, SpareEntries.Reader spares) throws IOException {
        for (var spare = spares.nextBefore(index); spare.isPresent(); spare = spares.nextBefore(index)) {
            replay(spare.get());
        }
    }

    private void replay(LogEntryProto logged) throws IOException {
        if (logged.getIndex() <= last.getIndex()) {
            return;
        }
        if (logged.getIndex() > last.getIndex() + 1) {
            pastGap = true;
            begunSinceGap.clear();
            // The entry that started the ledger's clock may be missing, and until then wall times would forget jobs.
            table.apply(new LedgerEntry(table.term(), new Command.Age(1), Map.of()));
        }
        joinsHistories |= !LogSegment.hasTermAfter(last, logged);
        last = TermIndex.valueOf(logged);
        if (!logged.hasStateMachineLogEntry()) {
            return;
        }
        LedgerEntry entry = LedgerEntry.decode(logged.getStateMachineLogEntry().getLogData());
        if (entry.term() > table.term()) {
            // The entry that opened its leader term is among the missing.
            table.apply(new LedgerEntry(0, new Command.Inaugurate(entry.term()), Map.of()));
        }
        if (entry.term() == table.term()) {
            switch (entry.command()) {
                case Command.Start start -> begunSinceGap.add(start.attempt());
                case Command.Resume resume -> begunSinceGap.add(resume.attempt());
                default -> {}
            }
        }
        if (!pastGap || needsNothingMissing(entry.command())) {
            table.apply(entry);
        }
    }

    private boolean needsNothingMissing(Command command) {
        return switch (command) {
            case Command.Extend extend -> begunSinceGap.contains(extend.attempt());
            case Command.Complete complete -> begunSinceGap.contains(complete.attempt());
            case Command.Checkpoint _ -> false;
            default -> true;
        };
    }
}
