package org.larkspur.planner.loops;

/** How a loop gets its gradients. */
public enum LoopPolicy {
    /** One round trip for each. */
    STEP,
    /** Its path is guessed, and the sites evaluate all of it in one pass. */
    PREDICT
}
