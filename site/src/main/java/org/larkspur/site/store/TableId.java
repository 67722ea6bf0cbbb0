package org.larkspur.site.store;

/** The SHA-256 of a table's column names, keys and cells. It would let one test guesses, so it stays at the site. */
public record TableId(String hex) {}
