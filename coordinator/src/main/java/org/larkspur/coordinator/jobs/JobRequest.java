package org.larkspur.coordinator.jobs;

import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.driver.RunOptions;

/**
 * All that is needed to run a job, under any leader.
 *
 * @param resumes null unless it carries on a job that failed for want of a site
 */
public record JobRequest(Submission submission, RunOptions options, JobId resumes) {
    public JobRequest(Submission submission, RunOptions options) {
        this(submission, options, null);
    }
}
