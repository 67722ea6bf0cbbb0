package org.larkspur.coordinator.jobs;

import org.larkspur.algebra.id.JobId;

/** The analyst gave this request id to a job with another script or other arguments. */
public final class RequestIdReused extends RuntimeException {
    RequestIdReused(JobId job, String difference) {
        super("that request_id belongs to job %s, which has %s".formatted(job, difference), null, false, false);
    }
}
