package org.larkspur.accuracy.ranges;

import org.larkspur.algebra.fragment.RangeCheck;

/** A check that a replay has relied on, and the line of its aggregate. Its allowance is for all sites together. */
public record WantedCheck(RangeCheck check, int line) {
    /** What it adds to its fragment, in doubles. */
    public long cells() {
        return check.allowance().values().length
                + check.steps().stream()
                        .mapToLong(step -> step.ends().values().length
                                + step.names().values().length
                                + step.extremes().values().length)
                        .sum();
    }
}
