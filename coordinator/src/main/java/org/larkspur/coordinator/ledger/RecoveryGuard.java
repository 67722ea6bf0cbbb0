package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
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
 */
final class RecoveryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryGuard.class);

    interface Disk {
        /** How far the log has come that would outlast a loss of power. */
        Position get() throws IOException;
    }

    private final HighWaterMark mark;
    private Disk disk;
    private volatile Position floor;
    private volatile boolean over;
    private boolean warned;

    RecoveryGuard(HighWaterMark mark) {
        this.mark = mark;
    }

    synchronized void watch(Disk diskPosition) {
        disk = diskPosition;
    }

    boolean hasFloor() {
        return floor != null;
    }

    boolean isOver() {
        return over;
    }

    /** Sets the floor. One peer's report is enough to confirm the mark, while replacing the mark takes every peer's. */
    synchronized void hear(List<PeerReport> reports, int peers) throws IOException {
        long seenByPeers =
                reports.stream().mapToLong(PeerReport::askersRevision).max().orElse(0);
        if (seenByPeers > mark.revision()) {
            if (mark.position().isPresent()) {
                LOG.error(
                        "the mark is at revision {}, but a peer has seen {}: this machine was restored from a backup",
                        mark.revision(),
                        seenByPeers);
            }
            mark.discard(seenByPeers);
        }
        if (mark.position().isPresent() && !reports.isEmpty()) {
            floor = mark.position().get();
            advanceMark();
        } else if (reports.size() == peers) {
            trustPeers(reports.stream().map(PeerReport::position).reduce(Position.START, Position::orLater));
        } else {
            throw new IOException("%d of %d peers answer, which is too few to tell whether this disk is old"
                    .formatted(reports.size(), peers));
        }
    }

    /** @param furthest of all the other coordinators, since any one of them may hold the only other copy of an entry */
    synchronized void trustPeers(Position furthest) throws IOException {
        floor = furthest.orLater(disk.get());
        advanceMark();
    }

    synchronized PeerReport report(long askersRevision) throws IOException {
        return new PeerReport(
                disk.get().orLater(mark.position().orElse(Position.START)), mark.revision(), askersRevision);
    }

    /** To be called before a message is sent, and before an entry takes effect. */
    synchronized void advanceMark() throws IOException {
        if (floor == null) {
            return;
        }
        Position reached = disk.get();
        if (!over && reached.hasLogAsLateAs(floor)) {
            over = true;
            LOG.info("the log reaches {}, and lacks nothing that this coordinator has promised", reached.lastEntry());
        } else if (!over && !warned) {
            warned = true;
            LOG.warn(
                    "the log ends at {} but must reach {}; waiting for a leader elected by the others",
                    reached.lastEntry(),
                    floor.lastEntry());
        }
        mark.moveTo(reached.orLater(over ? new Position(floor.raftTerm(), reached.lastEntry()) : floor));
    }

    /** Applies as much to the vote that a candidate casts for itself. A pre-vote binds nobody to a term. */
    boolean mayVote(RequestVoteRequestProto request) {
        return over && (request.getPreVote() || request.getCandidateTerm() > floor.raftTerm());
    }

    /** The term below which leaders are refused. */
    long leastRaftTerm() throws IOException {
        if (floor == null) {
            throw new IOException("the coordinator has yet to hear from enough of its peers");
        }
        return floor.raftTerm();
    }
}
