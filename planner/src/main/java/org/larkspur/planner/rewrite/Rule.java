package org.larkspur.planner.rewrite;

import java.util.List;
import java.util.Set;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/**
 * A rewrite that leaves an aggregate's value as it is, up to rounding. {@link RewriteRules} lists them in order. Costing,
 * explain and approvals see only the fragments that come out, so they need not know of any rule.
 *
 * <p>An instance serves one run, and may remember what it has seen. A recipe can be thousands of steps deep, so walk it
 * with a {@link RowMemo}, which also visits only the steps that an iteration has added.
 */
public interface Rule {
    /** The rewritten value, or an equal one if the rule does not apply. */
    RowExpr apply(RowExpr value);

    /** The value as it occurs in the rewritten aggregates of one cohort. */
    default RowExpr apply(Cohort cohort, RowExpr value) {
        return apply(value);
    }

    /** Rewrites each operand, unless the rule overrides this to move work between them. */
    default Fragment apply(Fragment fragment) {
        List<RowExpr> operands = fragment.operands().stream().map(this::apply).toList();
        return operands.equals(fragment.operands()) ? fragment : fragment.with(fragment.cohort(), operands);
    }

    /** What only the data can confirm, if the rewrite of this fragment is to be right. The plan has the sites check it. */
    default Set<Bound> premises(Fragment fragment) {
        return Set.of();
    }

    /** Lets go of what it remembers, once its run has ended. */
    default void forget() {}
}
