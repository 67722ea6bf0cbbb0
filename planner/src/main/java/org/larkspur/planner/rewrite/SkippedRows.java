package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.bounds.Interval;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Finds what must be true of the rows that {@link PushFilter} lets the sites skip. Zero times NaN is NaN, and so is zero
 * times infinity, so they add nothing to an aggregate only if its operands are finite there.
 *
 * <p>Sites are asked once whether the values that do not change with the model are of a sane size. For a linear or a
 * logistic model the rest follows from that, whatever the coefficients. An operand for which it does not follow, such as
 * {@code exp(X %*% b)}, is asked about each time.
 */
public final class SkippedRows {
    /** Far beyond any data, yet the product of seven such values is finite. */
    public static final double SANE = 0x1p128;

    private static final int MOST_PREMISES = 16;
    private static final int MASKS_REMEMBERED = 64;

    private final RowMemo<RowTraits> traits;
    private final SiteGroups groups;
    private final Map<RowExpr, RowMemo<Outside>> byMask = new HashMap<>();

    /**
     * A value on the rows where a mask is zero.
     *
     * @param premises the values that must be sane for the interval to hold
     * @param fixed whether it depends on neither the mask nor the model, and lies at one group of sites
     */
    private record Outside(Interval interval, Set<RowExpr> premises, boolean fixed) {}

    public SkippedRows(RowMemo<RowTraits> traits, SiteGroups groups) {
        this.traits = traits;
        this.groups = groups;
    }

    /** The bounds under which the fragment is the same without the rows where some of the masks is zero. */
    public Set<Bound> premises(Fragment written, List<RowExpr> masks) {
        Set<Bound> bounds = new LinkedHashSet<>();
        for (RowExpr mask : masks) {
            for (RowExpr operand : written.operands()) {
                Outside outside = assumedSane(operand, outside(mask).of(operand));
                if (outside.interval.isFinite()) {
                    outside.premises.forEach(value -> bounds.add(new Bound(value, SANE)));
                } else {
                    bounds.add(finite(operand));
                }
            }
        }
        return bounds;
    }

    /** The premise of last resort. */
    public static Bound finite(RowExpr operand) {
        return new Bound(operand, Double.MAX_VALUE);
    }

    private RowMemo<Outside> outside(RowExpr mask) {
        if (byMask.size() > MASKS_REMEMBERED || (!byMask.containsKey(mask) && RowMemo.areTooLarge(byMask.values()))) {
            byMask.clear();
        }
        return byMask.computeIfAbsent(
                mask,
                _ -> new RowMemo<>((node, inputs) ->
                        node.equals(mask) ? new Outside(Interval.ZERO, Set.of(), false) : step(node, inputs)));
    }

    private Outside step(RowExpr node, List<Outside> inputs) {
        boolean fixed = inputs.stream().allMatch(Outside::fixed)
                && !traits.of(node).fitted()
                && groups.together(node.datasets());
        if (node.op() instanceof RowOp.Choose && inputs.getFirst().interval.isZero()) {
            Outside otherwise = assumedSane(node.input(2), inputs.get(2));
            return new Outside(otherwise.interval, union(otherwise.premises, inputs.getFirst().premises), false);
        }
        // A test gives 0 or 1 whatever it is given, and a fixed value is asked about as a whole.
        boolean assumes = !fixed && !traits.of(node).logical();
        List<Interval> intervals = new ArrayList<>(inputs.size());
        Set<RowExpr> premises = Set.of();
        for (int i = 0; i < inputs.size(); i++) {
            Outside input = assumes ? assumedSane(node.input(i), inputs.get(i)) : inputs.get(i);
            intervals.add(input.interval);
            premises = assumes ? union(premises, input.premises) : premises;
        }
        return premises.size() > MOST_PREMISES
                ? new Outside(Interval.UNKNOWN, Set.of(), false)
                : new Outside(Interval.of(node, intervals), premises, fixed);
    }

    private static Outside assumedSane(RowExpr node, Outside outside) {
        return outside.fixed && !outside.interval.isFinite()
                ? new Outside(Interval.around(-SANE, SANE), Set.of(node), true)
                : outside;
    }

    private static Set<RowExpr> union(Set<RowExpr> some, Set<RowExpr> others) {
        if (some.containsAll(others)) {
            return some;
        }
        Set<RowExpr> all = new LinkedHashSet<>(some);
        all.addAll(others);
        return all;
    }
}
