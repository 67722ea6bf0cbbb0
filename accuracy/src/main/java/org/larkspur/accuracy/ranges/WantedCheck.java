package org.larkspur.accuracy.ranges;

import org.larkspur.algebra.fragment.RangeCheck;

/** A check that a replay has relied on, and the line of its aggregate. Its allowance is for all sites together. */
public record WantedCheck(RangeCheck check, int line) {}
