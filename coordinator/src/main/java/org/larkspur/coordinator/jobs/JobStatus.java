package org.larkspur.coordinator.jobs;

import java.util.Optional;
import org.larkspur.coordinator.ledger.Job;

/** A job at one moment. {@code waitingFor} says why it is queued, or held up while it runs. */
public record JobStatus(Job job, AttemptReport report, Optional<String> waitingFor) {
    public enum State {
        QUEUED,
        RUNNING,
        COMPLETED,
        FAILED
    }

    /** A job never goes back to {@code QUEUED}, even while it waits for its next attempt. */
    public static State stateOf(Job job) {
        return switch (job.outcome()) {
            case COMPLETED -> State.COMPLETED;
            case FAILED -> State.FAILED;
            case null -> job.attempt() == 0 ? State.QUEUED : State.RUNNING;
        };
    }
}
