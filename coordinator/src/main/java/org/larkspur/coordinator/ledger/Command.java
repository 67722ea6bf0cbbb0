package org.larkspur.coordinator.ledger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;

/** A change to the ledger. A time in it is the leader's wall clock, and is only for showing. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Command {
    /**
     * A leader writes this only for a {@code requestId} that it does not know. If another ledger still has a job under that id,
     * as it may just after an upgrade, the id passes to the new job, and both jobs are kept.
     */
    record Accept(JobId job, AnalystId analyst, String requestId, long time) implements Command {}

    /** Supersedes every earlier attempt, and drops the outputs and the recovery log that they left. */
    record Start(AttemptId attempt, long time) implements Command {}

    /** Carries the current attempt on under a new leader, and drops any outputs that the last one had begun to write. */
    record Resume(AttemptId attempt) implements Command {}

    /** Adds a piece to the recovery logs of many attempts. The attachment holds the pieces, one after another. */
    record Checkpoint(List<Piece> pieces) implements Command {
        public record Piece(AttemptId attempt, int length) {}
    }

    /** Adds to the documents of the current attempt, for outputs that do not fit in one entry. */
    record Extend(AttemptId attempt) implements Command {}

    /** Has no effect if the job has ended, or the attempt has been superseded. */
    record Complete(AttemptId attempt, long time) implements Command {}

    /** Has no effect if the job has ended. */
    record Fail(JobId job, long time) implements Command {}

    /** The same, but the job keeps its recovery log for {@link Retention#OF_REPLIES}, so that another can carry it on. */
    record FailResumably(JobId job, long time) implements Command {}

    /** Accepts a job whose first attempt has the recovery log that a failed job kept, if that job still does. */
    record CarryOn(Accept accept, JobId failed) implements Command {}

    /** Drops the recovery log that a failed job has kept. */
    record DropReplies(JobId job) implements Command {}

    /** As {@link Fail}, for many jobs, each of which gets the attached report. */
    record FailAll(List<JobId> jobs, long time) implements Command {}

    /**
     * Takes in a job that has ended in another ledger. Where it has ended here too, this only supplies pieces that were
     * lost, and starts its retention anew. So it may be repeated, and holds in any leader term.
     *
     * @param displaced jobs that are forgotten in the same step
     */
    record Import(JobRow row, List<JobId> displaced) implements Command {}

    /** Keeps a small value on behalf of the sites: what one has announced, or the head of its boundary log. */
    record Put(String key, byte[] value) implements Command {}

    /** Opens a leader term, whose term is greater than any before it and no less than {@code leastTerm}. */
    record Inaugurate(long leastTerm) implements Command {}

    /**
     * Moves the ledger's clock, by no more than the time for which its writer has led, and forgets the oldest jobs and replies.
     *
     * @param keptMillis the longest of the coordinators' settings, as the leader knows them, so that all coordinators forget the same jobs
     */
    record Age(long millis, long keptMillis, int mostForgotten) implements Command {}

    /** Changes nothing. That it commits proves that its writer still leads. */
    record Confirm() implements Command {}
}
