package org.larkspur.cli.generate;

/** What the cells of a synthetic book look like. Both kinds have the same sites, datasets, shapes and keys. */
public enum Book {
    /** Measurements that are already scaled, with every digit random. */
    DENSE,

    /** Fields as a lender's systems export them: cents, rates, counts and flags, with gaps and few defaults. */
    TAPE
}
