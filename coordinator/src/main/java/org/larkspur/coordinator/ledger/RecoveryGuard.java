package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft assumes that no node forgets a vote or an entry that it has acknowledged. This keeps a coordinator from doing harm
 * when it has forgotten some, because its disk was emptied or restored from a backup.
 *
 * <p>Before any message is sent, the {@link HighWaterMark} is moved up to the end of the log. So at a restart the mark is a
 * <i>floor</i>: the position that the log must reach again to hold all that this node acknowledged. If the mark is missing,
 * or a peer has seen a later revision of it, the floor is the furthest position among all the peers instead.
 *
 * <p>Until its log reaches the floor the node does not vote, stand for election or answer clients. It never again votes in
 * the floor's term, or follows a leader of an earlier one.
 *
 * <p>A mark may also have gone back together with the log, unseen by a peer that was away. So unless its {@link MarkReceipt}
 * confirms it, the node waits for all its peers. Until it holds as much as the furthest of them, it answers no client, and
 * votes only for a candidate that does.
 */
final class RecoveryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryGuard.class);

    interface Disk {
        /** How far the log has come that would outlast a loss of power. */
        Position get() throws IOException;
    }

    private final HighWaterMark mark;
    private final MarkReceipt receipt;
    private volatile Disk disk;
    private volatile TermIndex marked = TermIndex.INITIAL_VALUE;
    private volatile Position floor;

    /** Beyond the floor, what this node may have acknowledged under a later mark than the one that it found. */
    private volatile Position possiblyPromised = Position.START;

    private volatile boolean reachedFloor;
    private volatile boolean over;
    private volatile boolean logIsEmpty = true;
    private volatile boolean mayBeginLog = true;
    private boolean warned;

    RecoveryGuard(HighWaterMark mark, MarkReceipt receipt) {
        this.mark = mark;
        this.receipt = receipt;
    }

    synchronized void watch(Disk diskPosition) {
        disk = diskPosition;
    }

    boolean hasFloor() {
        return floor != null;
    }

    /** Whether it waits for entries that only a peer's report has named. That peer may yet lose them, so it must be heard again. */
    boolean isInDoubt() {
        return reachedFloor && !over;
    }

    boolean isOver() {
        return over;
    }

    void beginNoLogYet() {
        mayBeginLog = false;
    }

    void allowNewLog() {
        mayBeginLog = true;
    }

    /**
     * Whether the log is empty, perhaps only because its disk is not mounted. The node then does not stand for election. It votes
     * only for a peer that may begin a log, since one that has its disk again may lack what this node's disk holds.
     */
    boolean holdsBack() {
        return logIsEmpty && !mayBeginLog;
    }

    /** Sets the floor. That takes every peer's report, or one if the receipt confirms the mark. */
    synchronized void hear(List<PeerReport> reports, int peers) throws IOException {
        discardMarkIfOld(reports);
        if (mark.position().isPresent() && !reports.isEmpty() && receipt.confirms(mark.revision())) {
            trustMark(Position.START);
        } else if (reports.size() < peers) {
            throw new IOException("%d of %d peers answer, which is too few to tell whether this disk is old"
                    .formatted(reports.size(), peers));
        } else if (hasFloor()) {
            Position stored = furthestStored(reports);
            if (possiblyPromised.hasLogAsLateAs(stored)) {
                possiblyPromised = stored;
            }
            advanceMark();
        } else if (mark.position().isPresent()) {
            trustMark(furthestStored(reports));
        } else {
            trustPeers(furthestOf(reports));
        }
    }

    /**
     * Sets the floor on the operator's word that the mark is not old. If that was wrong, the absent peer holds another history.
     * Terms are skipped, so that it cannot replace what is acknowledged from now on.
     */
    synchronized void hearWithoutTheRest(List<PeerReport> reports) throws IOException {
        discardMarkIfOld(reports);
        Position furthest = furthestStored(reports)
                .orLater(mark.position()
                        .orElseThrow(() ->
                                new IOException("this coordinator's mark is old or lost, so it needs all its peers")));
        trustMark(new Position(furthest.raftTerm() + StartupCheck.TERMS_SKIPPED_AFTER_A_LOSS, furthest.lastEntry()));
    }

    private void trustMark(Position furthest) throws IOException {
        if (!receipt.confirms(mark.revision())) {
            receipt.withdraw(); // Or an old mark could grow into it.
        }
        possiblyPromised = furthest;
        floor = mark.position().orElseThrow().orLater(new Position(furthest.raftTerm(), Position.START.lastEntry()));
        advanceMark();
    }

    private static Position furthestOf(List<PeerReport> reports) {
        return reports.stream().map(PeerReport::position).reduce(Position.START, Position::orLater);
    }

    /** An entry that is in no log any more cannot be waited for. If a majority had it, two have lost their disks at once. */
    private static Position furthestStored(List<PeerReport> reports) {
        return reports.stream()
                .map(report -> new Position(report.position().raftTerm(), report.stored()))
                .reduce(Position.START, Position::orLater);
    }

    private void discardMarkIfOld(List<PeerReport> reports) throws IOException {
        long seenByPeers =
                reports.stream().mapToLong(PeerReport::askersRevision).max().orElse(0);
        if (!hasFloor() && seenByPeers > mark.revision()) {
            if (mark.position().isPresent()) {
                LOG.error(
                        "the mark is at revision {}, but a peer has seen {}: this machine was restored from a backup",
                        mark.revision(),
                        seenByPeers);
            }
            mark.discard(seenByPeers);
        }
    }

    /** @param furthest of all the other coordinators, since any one of them may hold the only other copy of an entry */
    synchronized void trustPeers(Position furthest) throws IOException {
        floor = furthest.orLater(disk.get());
        advanceMark();
    }

    synchronized PeerReport report(long askersRevision, Supplier<List<LedgerId>> ids) throws IOException {
        Position reached = disk.get();
        return new PeerReport(
                reached.orLater(mark.position().orElse(Position.START)),
                reached.lastEntry(),
                mark.revision(),
                askersRevision,
                ids.get());
    }

    /** No entry that this coordinator has ever acknowledged lies beyond this. Empty while it cannot tell. */
    synchronized Optional<Position> promised() {
        return mark.position().filter(_ -> hasFloor()).map(possiblyPromised::orLater);
    }

    /** Makes what the log has flushed outlast a loss of power, and leaves the mark where it is. */
    void secureLog() throws IOException {
        disk.get();
    }

    boolean hasMarked(TermIndex applied) {
        return marked.compareTo(applied) >= 0;
    }

    /** For a lone coordinator, whose log is never cut back. */
    void advanceMarkTo(TermIndex applied) throws IOException {
        if (hasMarked(applied)) {
            return;
        }
        synchronized (this) {
            if (floor != null && !hasMarked(applied)) {
                mark.moveTo(mark.position().orElseThrow().orLater(new Position(applied.getTerm(), applied)));
                marked = applied;
            }
        }
    }

    /** To be called before a message is sent, and as {@link MarkTiming} says. */
    synchronized void advanceMark() throws IOException {
        if (floor == null) {
            return;
        }
        Position reached = disk.get();
        logIsEmpty = Position.START.hasLogAsLateAs(reached);
        if (reached.hasLogAsLateAs(floor)) {
            reachedFloor = true;
        } else if (!reachedFloor && !warned) {
            warned = true;
            LOG.warn(
                    "the log ends at {} but must reach {}; waiting for a leader elected by the others",
                    reached.lastEntry(),
                    floor.lastEntry());
        }
        mark.moveTo(reached.orLater(reachedFloor ? new Position(floor.raftTerm(), reached.lastEntry()) : floor));
        if (!over && mark.position().orElseThrow().hasLogAsLateAs(possiblyPromised)) {
            mark.keepCurrent(receipt);
        }
        if (!over && reachedFloor && reached.hasLogAsLateAs(possiblyPromised)) {
            over = true;
            LOG.info("the log reaches {}, and lacks nothing that this coordinator has promised", reached.lastEntry());
        }
    }

    /** Applies as much to the vote that a candidate casts for itself. A pre-vote binds nobody to a term. */
    boolean mayVote(RequestVoteRequestProto request) {
        if (holdsBack() && request.getCandidateLastEntry().getTerm() > 0) {
            return false;
        }
        boolean lacksNothing = over
                || (reachedFloor
                        && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(possiblyPromised.lastEntry())
                                >= 0);
        return lacksNothing && (request.getPreVote() || request.getCandidateTerm() > floor.raftTerm());
    }

    /** The term below which leaders are refused. */
    long leastRaftTerm() throws IOException {
        if (floor == null) {
            throw new IOException("the coordinator has yet to hear from enough of its peers");
        }
        return floor.raftTerm();
    }
}
