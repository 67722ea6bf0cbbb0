package org.larkspur.coordinator.ledger;

import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.larkspur.algebra.id.AttemptId;

/**
 * Says which entries of a log with gaps may be applied to a table. A job that was running at a gap may lack a piece, so
 * it is left to run again.
 */
public final class LogGaps {
    private final JobTable table;

    /** Starting an attempt drops the job's outputs, and so does resuming it. */
    private final Set<AttemptId> begunSinceGap = new HashSet<>();

    private TermIndex last;
    private boolean pastGap;

    /** @param last the last entry that the table is known to hold */
    public LogGaps(JobTable table, TermIndex last) {
        this.table = table;
        this.last = last;
    }

    public TermIndex last() {
        return last;
    }

    public boolean any() {
        return pastGap;
    }

    /** @param logged must come after {@link #last} */
    public void reach(LogEntryProto logged) {
        if (logged.getIndex() > last.getIndex() + 1 || !LogSegment.hasTermAfter(last, logged)) {
            note();
        }
        last = TermIndex.valueOf(logged);
    }

    /** The next entry may not carry on from what the table holds. */
    void note() {
        pastGap = true;
        begunSinceGap.clear();
    }

    /** Opens an entry's leader term, if the entry that opened it is among the missing. */
    public void enter(long term) throws IOException {
        if (pastGap && term > table.term()) {
            table.apply(new LedgerEntry(0, new Command.Inaugurate(term), Map.of()));
        }
    }

    /** To be asked of every command, before it is applied. */
    public boolean admits(long term, Command command) throws IOException {
        if (!pastGap || term != table.term()) {
            return true;
        }
        return switch (command) {
            case Command.Extend extend -> begunSinceGap.contains(extend.attempt());
            case Command.Complete complete -> begunSinceGap.contains(complete.attempt());
            case Command.Start start -> {
                if (takesEffect(start.attempt())) {
                    begunSinceGap.add(start.attempt());
                }
                yield true;
            }
            case Command.Resume resume -> {
                begunSinceGap.add(resume.attempt());
                yield true;
            }
            default -> true;
        };
    }

    private boolean takesEffect(AttemptId started) throws IOException {
        return table.row(started.job())
                .filter(row -> row.job().attempt() < started.number())
                .isPresent();
    }
}
