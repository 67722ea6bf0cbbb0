package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft trusts each node to remember what it has promised. This holds a coordinator to its promises even if its disk has
 * been emptied, or put back to an earlier day.
 *
 * <p>Nothing leaves the coordinator until its {@link Mark} covers what is on its disk. At a restart the mark is
 * therefore a floor under all that it ever promised; without a mark, the furthest of all its peers serves as one. Until
 * its log is back at the floor it neither votes, stands nor answers. It never again votes in the floor's term, or
 * follows a leader of an earlier one.
 */
final class Probation {
    private static final Logger LOG = LoggerFactory.getLogger(Probation.class);

    private final Mark mark;
    private Supplier<Position> disk;
    private volatile Position floor;
    private volatile boolean over;
    private boolean warned;

    Probation(Mark mark) {
        this.mark = mark;
        floor = mark.position().orElse(null);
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

    /** @param furthest of all the other coordinators, since any one of them may hold the only other copy of an entry */
    synchronized void takeWordOfPeers(Position furthest) throws IOException {
        floor = furthest.orLater(disk.get());
        keepMark();
    }

    /** What to tell a peer that has no mark. */
    synchronized Position word() {
        return disk.get().orLater(mark.position().orElse(Position.START));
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
            throw new IOException("the coordinator has no mark, and has yet to hear from all its peers");
        }
        return floor.raftTerm();
    }
}
