package org.larkspur.planner.kept;

import java.util.function.Function;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/**
 * A row-length value that a run can still name, with its plan's choice for it.
 *
 * @param asSent the value as it occurs in a cohort's fragments, after the rewrites
 */
public record LiveValue(int line, MaterializationPolicy policy, Function<Cohort, RowExpr> asSent) {}
