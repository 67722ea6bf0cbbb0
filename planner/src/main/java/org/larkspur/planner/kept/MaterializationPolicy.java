package org.larkspur.planner.kept;

/** What becomes of a row-length value that a later round trip needs again. */
public enum MaterializationPolicy {
    /** It becomes a single product if it is linear in the data, and is otherwise kept. */
    FUSE,
    /** It stays at the sites if its recipe takes more than one product, or keeps coming back. */
    KEEP,
    /** It is computed anew from the data in each pass. */
    RECOMPUTE,
    /** It stays at the sites if it took any product, as a naive planner would have it. */
    KEEP_ALL
}
