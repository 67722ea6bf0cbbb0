package org.larkspur.accuracy;

/** A dearer form of the check, for a script that the plain one cannot decide. */
enum Escalation {
    /** Further runs with far larger rounding errors tell true zeros and ties from those of rounding. */
    AMPLIFIED,
    /** The sums within a row come out a little high in one run, and a little low in another. */
    BIASED_ROWS
}
