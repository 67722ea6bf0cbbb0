package org.larkspur.planner.rewrite;

/** What becomes of a row-length value that a later round trip needs again. */
public enum MaterializationPolicy {
    /** It becomes a single product if it is linear in the data, and is otherwise kept. */
    FUSE,
    /** It stays at the sites if its recipe takes more than one product, or keeps coming back. */
    KEEP,
    /** It is computed anew from the data in each pass. */
    RECOMPUTE,
    /** Every named value that took a product stays at the sites, as a naive planner would have it. */
    KEEP_ALL
}
