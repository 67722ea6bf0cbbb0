package org.larkspur.algebra.rows;

/** The ways to fold a row's cells into one. Positions count from 1, and the last of several equal cells wins. */
public enum RowFold {
    SUM,
    PRODUCT,
    MIN,
    MAX,
    INDEX_OF_MIN,
    INDEX_OF_MAX
}
