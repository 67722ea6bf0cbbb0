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
import org.larkspur.algebra.id.JobId;
import org.larkspur.protocol.disk.Durable;

/**
 * Makes a lone coordinator a new ledger from what is whole in a damaged one: the snapshot, the log up to the damage, and
 * every job that was accepted after it. A job that was open where entries are missing may lack a piece of its outputs,
 * so its later entries are left out, and it runs again.
 */
final class Salvage {
    private final JobTable table;
    private final Set<JobId> acceptedSinceGap = new HashSet<>();
    private TermIndex last;
    private boolean pastGap;

    private Salvage(JobTable table, TermIndex snapshot) {
        this.table = table;
        last = snapshot;
    }

    /** Writes one snapshot and no log. The damaged ledger is only read. */
    static void write(LedgerFolder damaged, LedgerFolder salvaged, Retention retention) throws IOException {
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
                Files.copy(pack, folder.resolve(pack.getFileName()));
            }
        }
        try (PackFiles packs = new PackFiles(folder)) {
            Salvage salvage = new Salvage(new JobTable(image, retention, packs), snapshot);
            for (LogSegment segment : LogSegment.readAll(damaged.log())) {
                for (LogEntryProto entry : segment.soundEntries()) {
                    salvage.replay(entry);
                }
            }
            if (salvage.last.getIndex() >= 0) {
                Snapshots.writeImage(folder, salvage.last, salvage.table.image());
            }
        }
        Snapshots.sync(folder);
    }

    private void replay(LogEntryProto logged) throws IOException {
        if (logged.getIndex() <= last.getIndex()) {
            return;
        }
        if (logged.getIndex() > last.getIndex() + 1) {
            pastGap = true;
            acceptedSinceGap.clear();
        }
        last = TermIndex.valueOf(logged);
        if (!logged.hasStateMachineLogEntry()) {
            return;
        }
        LedgerEntry entry = LedgerEntry.decode(logged.getStateMachineLogEntry().getLogData());
        if (entry.term() > table.term()) {
            // The entry that opened its leader term is among the missing.
            table.apply(new LedgerEntry(0, new Command.Inaugurate(entry.term()), Map.of()));
        }
        if (entry.command() instanceof Command.Accept accept
                && table.row(accept.job()).isEmpty()) {
            acceptedSinceGap.add(accept.job());
        }
        if (!pastGap || needsNothingMissing(entry.command())) {
            table.apply(entry);
        }
    }

    private boolean needsNothingMissing(Command command) {
        return switch (command) {
            case Command.Start start -> isWhole(start.attempt());
            case Command.Resume resume -> isWhole(resume.attempt());
            case Command.Extend extend -> isWhole(extend.attempt());
            case Command.Complete complete -> isWhole(complete.attempt());
            case Command.Checkpoint _ -> false;
            default -> true;
        };
    }

    private boolean isWhole(AttemptId attempt) {
        return acceptedSinceGap.contains(attempt.job());
    }
}
