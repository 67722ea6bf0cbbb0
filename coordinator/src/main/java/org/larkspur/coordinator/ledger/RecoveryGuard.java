package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft trusts each node to remember what it has promised. This holds a coordinator to its promises even if its disk has
 * been emptied, or put back to an earlier day.
 *
 * <p>Nothing leaves the coordinator until its {@link HighWaterMark} covers what is on its disk. At a restart the mark is
 * therefore a floor under all that it ever promised; without a mark, or with one that a peer knows to be old, the furthest of all
 * its peers serves as one. Until
 * its log is back at the floor it neither votes, stands nor answers. It never again votes in the floor's term, or
 * follows a leader of an earlier one.
 */
final class RecoveryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryGuard.class);

    private final HighWaterMark mark;
    private Supplier<Position> disk;
    private volatile Position floor;
    private volatile boolean over;
    private boolean warned;

    RecoveryGuard(HighWaterMark mark) {
        this.mark = mark;
    }

    synchronized void watch(Supplier<Position> diskPosition) {
        disk = diskPosition;
    }

    boolean hasFloor() {
        return floor != null;
    }

    boolean isOver() {
        return over;
    }

    /**
     * Sets the floor, if the peers that answered are enough for that: one, to show that the mark is not old, or else
     * all.
     */
    synchronized void hear(List<PeerReport> words, int peers) throws IOException {
        long witnessed =
                words.stream().mapToLong(PeerReport::askersEdition).max().orElse(0);
        if (witnessed > mark.edition()) {
            if (mark.position().isPresent()) {
                LOG.error(
                        "the mark is at edition {}, but a peer has seen {}: this machine was put back to an earlier day",
                        mark.edition(),
                        witnessed);
            }
            mark.discard(witnessed);
        }
        if (mark.position().isPresent() && !words.isEmpty()) {
            floor = mark.position().get();
            keepMark();
        } else if (words.size() == peers) {
            takeWordOfPeers(words.stream().map(PeerReport::position).reduce(Position.START, Position::orLater));
        } else {
            throw new IOException("%d of %d peers answer, which is too few to tell whether this disk is old"
                    .formatted(words.size(), peers));
        }
    }

    /** @param furthest of all the other coordinators, since any one of them may hold the only other copy of an entry */
    synchronized void takeWordOfPeers(Position furthest) throws IOException {
        floor = furthest.orLater(disk.get());
        keepMark();
    }

    synchronized PeerReport word(long askersEdition) {
        return new PeerReport(
                disk.get().orLater(mark.position().orElse(Position.START)), mark.edition(), askersEdition);
    }

    /** To be called before a message is sent, and before an entry takes effect. */
    synchronized void keepMark() throws IOException {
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
