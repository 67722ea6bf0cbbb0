package org.larkspur.coordinator.jobs;

import org.larkspur.algebra.Submission;
import org.larkspur.coordinator.driver.RunOptions;

/** All that is needed to run a job, under any leader. */
public record JobRequest(Submission submission, RunOptions options) {}
