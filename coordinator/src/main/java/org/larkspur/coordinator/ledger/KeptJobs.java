package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.FileUtils;
import org.larkspur.algebra.id.JobId;
import org.larkspur.protocol.disk.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps jobs beside a ledger that is about to be replaced, and offers them to the others once it has been. They cannot be
 * given first, since the leader may be unable to commit anything until this coordinator has caught up.
 *
 * <p>Each batch is a folder that holds one snapshot, named after the entry that must be applied before it is offered.
 */
final class KeptJobs {
    private static final Logger LOG = LoggerFactory.getLogger(KeptJobs.class);
    private static final String BATCH = "kept-jobs-";

    private final Path stateDir;
    private final Retention retention;

    KeptJobs(Path stateDir, Retention retention) {
        this.stateDir = stateDir;
        this.retention = retention;
    }

    /** For a ledger that was outvoted. It may have accepted jobs since it gave the others what they lacked. */
    void keepAll() throws IOException {
        keep(_ -> true, Optional.empty());
    }

    /** Keeps the jobs that the snapshot lacks, though they are not old enough to have been forgotten. */
    void keepAbsentFrom(JobTable.Image snapshot, TermIndex lastEntry, LedgerMachine machine, RaftLog log)
            throws IOException {
        Map<JobId, Boolean> wholeThere = snapshot.rows().stream()
                .collect(Collectors.toMap(row -> row.job().id(), JobTable.Row::isWhole));
        Set<JobId> absent = acceptedIn(unapplied(machine, log), wholeThere.keySet());
        absent.removeAll(wholeThere.keySet());
        JobTable.Image own = machine.table().image();
        for (JobTable.Row row : own.rows()) {
            Boolean whole = wholeThere.get(row.job().id());
            if ((whole == null || (!whole && row.isWhole())) && !hasExpired(row, own, snapshot.clock())) {
                absent.add(row.job().id());
            }
        }
        if (!absent.isEmpty()) {
            keep(absent::contains, Optional.of(lastEntry));
        }
    }

    /** The jobs whose results may be in the log that has yet to be applied, or are in a batch. */
    Set<JobId> outsideTheTable(LedgerMachine machine, RaftLog log) throws IOException {
        Set<JobId> jobs = new HashSet<>();
        for (Command command : unapplied(machine, log)) {
            if (command instanceof Command.Accept accept) {
                jobs.add(accept.job());
            }
        }
        for (Path batch : LedgerFolder.list(stateDir, BATCH)) {
            Path folder = new LedgerFolder(batch).snapshot();
            Snapshots.readImage(folder, dueAt(folder)).rows().stream()
                    .filter(JobTable.Row::isWhole)
                    .forEach(row -> jobs.add(row.job().id()));
        }
        return jobs;
    }

    /** A batch stays on the disk, and is offered again, until all that the ledger lacks of it has been committed. */
    void offer(LedgerMachine machine, ResultTransfer results) throws InterruptedException {
        try {
            for (Path batch : LedgerFolder.list(stateDir, BATCH)) {
                offer(batch, machine, results);
            }
        } catch (IOException e) {
            LOG.warn("{} cannot be listed: {}", stateDir, e.toString());
        }
    }

    private void offer(Path batch, LedgerMachine machine, ResultTransfer results) throws InterruptedException {
        Path folder = new LedgerFolder(batch).snapshot();
        try {
            TermIndex due = dueAt(folder);
            if (machine.getLastAppliedTermIndex().compareTo(due) < 0) {
                return;
            }
            JobTable.Image kept = Snapshots.readImage(folder, due);
            long clock = machine.table().image().clock();
            results.giveBack(
                    kept.rows().stream()
                            .filter(row -> !hasExpired(row, kept, clock))
                            .toList(),
                    new PackFiles(folder));
            // Renamed first, so that a crash leaves no half of a batch.
            Path given = stateDir.resolve("given-jobs");
            FileUtils.deleteFully(given);
            Durable.move(batch, given);
            FileUtils.deleteFully(given);
        } catch (IOException e) {
            LOG.warn("the jobs in {} cannot yet be given to the others: {}", batch, e.getMessage());
        }
    }

    private static TermIndex dueAt(Path folder) throws IOException {
        return Snapshots.newestIn(folder).orElseThrow(() -> new IOException(folder + " has no image"));
    }

    /** @param due by default the last entry of this ledger */
    private void keep(Predicate<JobId> wanted, Optional<TermIndex> due) throws IOException {
        LedgerFolder draft = new LedgerFolder(stateDir.resolve("jobs-to-keep"));
        FileUtils.deleteFully(draft.root());
        try {
            Salvage.write(LedgerFolder.in(stateDir), draft, retention);
            Optional<TermIndex> last = Snapshots.newestIn(draft.snapshot());
            if (last.isPresent()) {
                JobTable.Image all = Snapshots.readImage(draft.snapshot(), last.get());
                List<JobTable.Row> rows = all.rows().stream()
                        .filter(row -> wanted.test(row.job().id()))
                        .toList();
                Files.delete(Snapshots.imageFile(draft.snapshot(), last.get()));
                Snapshots.writeImage(
                        draft.snapshot(),
                        due.orElse(last.get()),
                        new JobTable.Image(all.term(), rows, Map.of(), all.clock()));
                Durable.move(draft.root(), stateDir.resolve(BATCH + UUID.randomUUID()));
            }
        } finally {
            FileUtils.deleteFully(draft.root());
        }
    }

    /** A job that had not ended cannot have done so before its image was made. */
    private boolean hasExpired(JobTable.Row row, JobTable.Image image, long clock) {
        return retention.hasExpired(row.job().hasEnded() ? row.endedOnClock() : image.clock(), clock);
    }

    /**
     * A coordinator that has just started does not know how much of its log was committed. But a job was, and all before
     * it, if a leader went on to start or to fail it, or if the snapshot has it.
     */
    private static Set<JobId> acceptedIn(List<Command> commands, Set<JobId> inSnapshot) {
        Set<JobId> committed = new HashSet<>();
        List<JobId> inDoubt = new ArrayList<>();
        for (Command command : commands) {
            if (command instanceof Command.Accept accept) {
                inDoubt.add(accept.job());
            }
            int proven = switch (command) {
                case Command.Accept accept when inSnapshot.contains(accept.job()) -> inDoubt.size();
                case Command.Start start -> inDoubt.indexOf(start.attempt().job()) + 1;
                case Command.Fail fail -> inDoubt.indexOf(fail.job()) + 1;
                default -> 0;
            };
            committed.addAll(inDoubt.subList(0, proven));
            inDoubt.subList(0, proven).clear();
        }
        return committed;
    }

    /** Only those that accept, start or fail a job. */
    private static List<Command> unapplied(LedgerMachine machine, RaftLog log) throws IOException {
        List<Command> commands = new ArrayList<>();
        for (long index = machine.getLastAppliedTermIndex().getIndex() + 1; index < log.getNextIndex(); index++) {
            LogEntryProto logged = log.get(index);
            if (logged != null && logged.hasStateMachineLogEntry()) {
                Command command = LedgerEntry.decode(
                                logged.getStateMachineLogEntry().getLogData())
                        .command();
                if (command instanceof Command.Accept
                        || command instanceof Command.Start
                        || command instanceof Command.Fail) {
                    commands.add(command);
                }
            }
        }
        return commands;
    }
}
