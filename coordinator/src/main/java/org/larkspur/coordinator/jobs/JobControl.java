package org.larkspur.coordinator.jobs;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.JobCursor;
import org.larkspur.coordinator.ledger.Ledger;

/** What an operator can do with anyone's jobs, at the leader. Nothing here gives out a script, a message or a result. */
public final class JobControl {
    private static final JobError CANCELLED = new JobError(
            ErrorCode.CANCELLED, "an operator cancelled the job", "Ask the operator before submitting it again.");

    public record Listed(Job job, int priority, Optional<String> waitingFor, long memoryBytes) {}

    private final Ledger ledger;
    private final Dispatcher dispatcher;

    JobControl(Ledger ledger, Dispatcher dispatcher) {
        this.ledger = ledger;
        this.dispatcher = dispatcher;
    }

    /** The oldest first. */
    public List<Listed> unfinished(int limit) {
        return ledger.unfinished().stream().limit(limit).map(this::listed).toList();
    }

    /** The newest first, whether or not they have ended. */
    public List<Listed> jobsOf(AnalystId analyst, int limit) {
        return ledger.jobsOf(analyst, JobCursor.NEWEST, limit).stream()
                .map(this::listed)
                .toList();
    }

    public Map<String, Integer> prioritiesOfAnalysts() {
        return dispatcher.priorities().ofAnalysts();
    }

    /** Empty if there is no such job. One that has ended stays as it is. */
    public Optional<Listed> cancel(JobId id) {
        if (ledger.job(id).filter(job -> !job.hasEnded()).isPresent()) {
            dispatcher.fail(id, CANCELLED);
        }
        return ledger.jobForClient(id, _ -> true).map(this::listed);
    }

    /** Empty if there is no such job. */
    public Optional<Listed> setPriority(JobId id, int priority) throws IOException {
        dispatcher.priorities().set(id, priority);
        return ledger.jobForClient(id, _ -> true).map(this::listed);
    }

    /** For the analyst's present and future jobs, except those that have their own. */
    public void setPriority(AnalystId analyst, int priority) throws IOException {
        dispatcher.priorities().set(analyst, priority);
    }

    private Listed listed(Job job) {
        return new Listed(
                job,
                dispatcher.priorities().of(job.analyst(), job.id()),
                job.hasEnded() ? Optional.empty() : dispatcher.reasonToWait(job),
                dispatcher.memoryOf(job.id()));
    }
}
