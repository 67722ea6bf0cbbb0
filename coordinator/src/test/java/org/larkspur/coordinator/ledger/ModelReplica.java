package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Raft in its plainest form, under the real {@link RecoveryGuard} and {@link HighWaterMark}, which it consults where {@link PeerRpc}
 * does. Ratis keeps its own threads and clocks, so no seed could replay it.
 */
final class ModelReplica {
    /** An entry is the term that wrote it and a number that no other has. */
    record Logged(long term, int number) {}

    /** @param snapshot how many of the entries a snapshot has taken the place of */
    record Disk(long term, int votedFor, List<Logged> log, int snapshot) {
        static final Disk EMPTY = new Disk(0, -1, List.of(), 0);

        /** The log's files: a new one for each term and after every few entries, less those that the snapshot has cut. */
        List<LogSegment> segments() {
            List<LogSegment> segments = new ArrayList<>();
            for (int index = 0; index < log.size(); index++) {
                long entryTerm = log.get(index).term();
                boolean opensTerm = index == 0 || log.get(index - 1).term() != entryTerm;
                if (opensTerm || index % 4 == 0) {
                    segments.add(new LogSegment(Path.of("log_" + index), index, new ArrayList<>(), 0, true));
                }
                segments.getLast().entries().add(LedgerFiles.entry(entryTerm, index, opensTerm));
            }
            segments.removeIf(segment -> segment.last().getIndex() < snapshot);
            return segments;
        }

        /** What the real check at the start makes of a snapshot beside some of this log's files. */
        Disk reopened(List<Logged> inSnapshot, List<LogSegment> files) {
            try {
                List<Logged> history = new ArrayList<>(inSnapshot);
                TermIndex last =
                        new Disk(term, votedFor, inSnapshot, 0).position().lastEntry();
                LogSegment.continuing(last, files).stream()
                        .flatMap(segment -> segment.entries().stream())
                        .filter(entry -> entry.getIndex() > last.getIndex())
                        .forEach(entry -> history.add(log.get((int) entry.getIndex())));
                return new Disk(term, votedFor, history, inSnapshot.size());
            } catch (DamagedLedger _) {
                return EMPTY;
            }
        }

        Position position() {
            return new Position(
                    term,
                    log.isEmpty()
                            ? TermIndex.INITIAL_VALUE
                            : TermIndex.valueOf(log.getLast().term(), log.size() - 1));
        }
    }

    final int id;
    final Path markFolder;
    final long[] witnessed = new long[3];
    Disk disk = Disk.EMPTY;
    HighWaterMark mark;
    MarkReceipt receipt;
    RecoveryGuard recoveryGuard;
    boolean status;
    boolean leading;

    ModelReplica(int id, Path markFolder) {
        this.id = id;
        this.markFolder = markFolder;
    }

    boolean isUp() {
        return mark != null;
    }

    void start() throws IOException {
        mark = new HighWaterMark(markFolder);
        receipt = new MarkReceipt(markFolder);
        recoveryGuard = new RecoveryGuard(mark, receipt);
        recoveryGuard.watch(() -> disk.position());
    }

    void crash() throws IOException {
        if (isUp()) {
            mark.close();
            receipt.close();
        }
        mark = null;
        status = false;
        leading = false;
    }

    boolean stand() throws IOException {
        if (leading) {
            return false;
        }
        if (!mayVoteFor(new Position(disk.term() + 1, disk.position().lastEntry()))) {
            // It is refused its own vote, and told the term as any candidate would be.
            learn(termToTell());
            return false;
        }
        write(new Disk(disk.term() + 1, id, disk.log(), disk.snapshot()));
        status = true;
        return true;
    }

    boolean vote(int candidate, Position of) throws IOException {
        if (!mayVoteFor(of)) {
            return false;
        }
        learn(of.raftTerm());
        boolean grants = of.raftTerm() == disk.term()
                && (disk.votedFor() < 0 || disk.votedFor() == candidate)
                && of.hasLogAsLateAs(disk.position());
        if (grants) {
            write(new Disk(disk.term(), candidate, disk.log(), disk.snapshot()));
        }
        return grants;
    }

    /** @param entries the start of the leader's log */
    boolean append(long term, List<Logged> entries) throws IOException {
        if (!recoveryGuard.hasFloor() || term < recoveryGuard.leastRaftTerm() || term < disk.term()) {
            return false;
        }
        learn(term);
        status = false;
        if (entries.size() > disk.log().size()
                || !disk.log().subList(0, entries.size()).equals(entries)) {
            write(new Disk(term, disk.votedFor(), entries, disk.snapshot()));
        }
        return true;
    }

    /** A crash comes just after the snapshot has been put in place, and leaves the old log beside it. */
    void installAndCrash(long term, List<Logged> snapshot) throws IOException {
        if (append(term, List.of()) && snapshot.size() > disk.snapshot()) {
            crash();
            disk = disk.reopened(snapshot, disk.segments());
        }
    }

    void propose(int number) throws IOException {
        write(new Disk(
                disk.term(),
                disk.votedFor(),
                Stream.concat(disk.log().stream(), Stream.of(new Logged(disk.term(), number)))
                        .toList(),
                disk.snapshot()));
    }

    void learn(long term) throws IOException {
        if (term > disk.term()) {
            status = false;
            leading = false;
            write(new Disk(term, -1, disk.log(), disk.snapshot()));
        }
    }

    /** What a refusal tells the sender. */
    long termToTell() throws IOException {
        return recoveryGuard.hasFloor() ? Math.max(disk.term(), recoveryGuard.leastRaftTerm()) : 0;
    }

    private boolean mayVoteFor(Position candidate) {
        return recoveryGuard.mayVote(RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(candidate.raftTerm())
                .setCandidateLastEntry(candidate.lastEntry().toProto())
                .build());
    }

    private void write(Disk next) throws IOException {
        disk = next;
        recoveryGuard.advanceMark();
    }
}
