package org.larkspur.site.policy;

import java.util.stream.DoubleStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowExpr;

/**
 * A test that divides the rows by one variable. Of the splits that some rows allow, any two differ in none of those rows or in
 * enough, so the site needs no record of the bins that it has released.
 */
sealed interface Split permits Edge, LevelSet {
    RowExpr variable();

    Lineage lineage();

    /** The values up to which a {@link Distribution} must count the rows. */
    DoubleStream bounds();

    /** @param counted those of the rows that count towards the threshold */
    boolean isAllowedBy(Distribution rows, Distribution counted, int threshold);

    /** Whether these rows allow it whatever others are added. */
    boolean isSettledBy(Distribution rows, int threshold);
}
