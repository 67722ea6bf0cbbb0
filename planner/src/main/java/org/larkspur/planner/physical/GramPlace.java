package org.larkspur.planner.physical;

/** Where a linear aggregate's X'X is, if anywhere. */
public enum GramPlace {
    /** There is none: each aggregate is a pass and a round trip. */
    SCAN,
    /** Each site builds and keeps its own: each aggregate is a round trip, but no pass. */
    SITES,
    /** It is combined once, and each aggregate is then worked out at the centre. */
    CENTRE
}
