package org.larkspur.site.policy;

import java.util.List;
import java.util.Set;
import org.larkspur.algebra.rows.RowExpr;

/**
 * A fragment's rows, as the policy sees them.
 *
 * @param declared those of its filters that keep to declared segments and folds
 * @param others the rest, which may divide a part
 * @param own into which the declared ones cut the rows
 * @param ofJob into which all of a procedure's arguments do. An approved script has only its fragments' filters
 */
record SelectedRows(Set<RowExpr> declared, List<RowExpr> others, Division own, Division ofJob) {}
