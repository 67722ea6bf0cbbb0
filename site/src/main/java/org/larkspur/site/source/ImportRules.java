package org.larkspur.site.source;

/** Which release's rules turn a file into rows. */
public enum ImportRules {
    CURRENT,
    /**
     * The previous release's, mistakes and all. They serve only to rebuild a table that it published, whose digest shows
     * whether they gave the same rows.
     */
    EARLIER
}
