package org.larkspur.coordinator.federation;

/** What a job can expect just now of the sites that hold its datasets. */
public enum Availability {
    AVAILABLE,
    /** One of them answers, but its jobs crowd out others, which go first. */
    SLOW,
    /** It will have to wait: one of them is silent, or two of them cannot reach each other. */
    DELAYED,
    /** That has lasted so long that the job will fail at once. */
    UNREACHABLE
}
