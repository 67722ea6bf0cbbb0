package org.larkspur.coordinator.recovery;

/**
 * Where a job's time went, in seconds by the leader's clock. No site says anything about its own timing.
 *
 * @param queued from its acceptance until its last leader began it, or began it again, and while it was suspended
 * @param planning at the coordinator, up to its first question
 * @param links pinning its versions, and each round trip's measured delay to the farthest site
 * @param scanning the rest of its waits for the sites
 * @param checking the same, for round trips that check ranges
 * @param computing at the coordinator, between and after round trips, with the accuracy check's own runs
 */
public record TimeSpent(
        double queued, double planning, double links, double scanning, double checking, double computing) {}
