package org.larkspur.coordinator.ledger;

import java.nio.ByteBuffer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;

/** How far a coordinator has come: the latest Raft term that it knows of, and the last entry on its disk. */
record Position(long raftTerm, TermIndex lastEntry) {
    static final int BYTES = 3 * Long.BYTES;
    static final Position START = new Position(0, TermIndex.INITIAL_VALUE);

    static Position of(RaftServer.Division raft) {
        TermIndex flushed = raft.getRaftLog().getTermIndex(raft.getRaftLog().getFlushIndex());
        SnapshotInfo snapshot = raft.getStateMachine().getLatestSnapshot();
        long raftTerm = raft.getInfo().getCurrentTerm();
        return new Position(raftTerm, flushed == null ? START.lastEntry : flushed)
                .orLater(snapshot == null ? START : new Position(raftTerm, snapshot.getTermIndex()));
    }

    static Position read(ByteBuffer in) {
        return new Position(in.getLong(), TermIndex.valueOf(in.getLong(), in.getLong()));
    }

    ByteBuffer writeTo(ByteBuffer out) {
        return out.putLong(raftTerm).putLong(lastEntry.getTerm()).putLong(lastEntry.getIndex());
    }

    /** In Raft's order of logs: by the term of the last entry, then by length. */
    boolean hasLogAsLateAs(Position other) {
        return lastEntry.compareTo(other.lastEntry) >= 0;
    }

    Position orLater(Position other) {
        return new Position(Math.max(raftTerm, other.raftTerm), hasLogAsLateAs(other) ? lastEntry : other.lastEntry);
    }
}
