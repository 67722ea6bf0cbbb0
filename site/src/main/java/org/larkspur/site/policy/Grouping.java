package org.larkspur.site.policy;

import java.util.List;
import org.larkspur.algebra.rows.RowExpr;

/** A value by which some job could group the rows, and so have the sums over any union of its groups. */
sealed interface Grouping {
    RowExpr recipe();

    /** A text or a flag, with its {@link Codes}. */
    record Levels(RowExpr recipe, int first, int gaps) implements Grouping {}

    /** A number, which may be cut at any {@link Edge}. */
    record Bins(RowExpr recipe, List<Double> cuts) implements Grouping {}

    /** A number's bands on one side of an edge. Its value rises towards that edge, and is -Inf beyond it. */
    record Bands(RowExpr recipe) implements Grouping {}

    /** It has one value in each group, such as each of a number's declared segments. */
    record Cohorts(RowExpr recipe) implements Grouping {}
}
