package org.larkspur.coordinator.ledger;

import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;

/**
 * What the ledger holds in memory of one job. Times are milliseconds since 1970, and 0 until they have come.
 *
 * @param requestId null if the analyst gave none
 * @param attempt 0 until a leader starts it
 * @param outcome null until it ends; from then on the job never changes
 */
public record Job(
        JobId id,
        AnalystId analyst,
        String requestId,
        long acceptedAt,
        int attempt,
        long startedAt,
        Outcome outcome,
        long endedAt) {

    public enum Outcome {
        COMPLETED,
        FAILED
    }

    public boolean hasEnded() {
        return outcome != null;
    }

    Job started(int number, long time) {
        return new Job(id, analyst, requestId, acceptedAt, number, attempt == 0 ? time : startedAt, null, 0);
    }

    public Job withoutRequestId() {
        return new Job(id, analyst, null, acceptedAt, attempt, startedAt, outcome, endedAt);
    }

    public boolean hasEndedAs(Job other) {
        return withoutRequestId().equals(other.withoutRequestId());
    }

    Job ended(Outcome how, long time) {
        return new Job(id, analyst, requestId, acceptedAt, attempt, startedAt, how, time);
    }
}
