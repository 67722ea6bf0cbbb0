package org.larkspur.algebra.id;

/** One run of a job under one leader. Pins and kept intermediates belong to an attempt. */
public record AttemptId(JobId job, int number) {
    @Override
    public String toString() {
        return job + "#" + number;
    }
}
