package org.larkspur.site.store;

/** The SHA-256 of a table's {@link SegmentList}, and so of all its rows. It would let one test guesses, so it stays at the site. */
public record TableId(String hex) {}
