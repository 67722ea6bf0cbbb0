package org.larkspur.planner.physical;

/** How a loop gets the aggregates that each of its iterations needs. */
public enum LoopStrategy {
    /** It asks the sites in every iteration. */
    STEP,
    /** It runs at the centre against a surrogate, which a few passes correct. */
    PREDICT
}
