package org.larkspur.planner.physical;

import java.util.Locale;

/** Where an operator runs. */
public enum Placement {
    /** At the coordinator. */
    CENTRAL,
    /** At the sites, and its output is gone when the round trip ends. */
    PUSH_DOWN,
    /** At the sites, which keep its output for later round trips. */
    KEEP_REMOTE,
    /** The sites' partials, added up at the coordinator. */
    COMBINE;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
