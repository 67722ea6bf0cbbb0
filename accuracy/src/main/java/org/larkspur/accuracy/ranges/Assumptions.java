package org.larkspur.accuracy.ranges;

import java.util.HashSet;
import java.util.Set;
import org.larkspur.algebra.Lineage;

/**
 * How a replay takes its ranges. The first is cheap and wide. Only if it refuses are they narrowed, at more cost.
 *
 * @param rounded the cells that came out whole and are taken for rounded
 * @param kinksWholeSums whether the range of such a sum is a kink too, since no perturbed run has moved it
 * @param relatesErrors whether samples of the errors go with the ranges
 * @param confirmed the aggregates whose checks the sites have confirmed in an earlier replay
 * @param refuted the aggregates whose checks the sites have refused in an earlier replay
 * @param allowsSmallKinks whether those are allowed a small kink, which goes on with them
 */
public record Assumptions(
        RoundedCells rounded,
        boolean kinksWholeSums,
        boolean relatesErrors,
        Set<Lineage> confirmed,
        Set<Lineage> refuted,
        boolean allowsSmallKinks) {
    public static final Assumptions FIRST = new Assumptions(RoundedCells.ALL, false, false, Set.of(), Set.of(), false);

    /** The other whole sums are exact. */
    public Assumptions withKinksIn(RoundedCells wholeSums) {
        return new Assumptions(wholeSums, true, relatesErrors, confirmed, refuted, allowsSmallKinks);
    }

    public Assumptions relatingErrors() {
        return new Assumptions(rounded, kinksWholeSums, true, confirmed, refuted, allowsSmallKinks);
    }

    public Assumptions allowingSmallKinks() {
        return new Assumptions(rounded, kinksWholeSums, relatesErrors, confirmed, refuted, true);
    }

    /** The same, with what the sites have said since. */
    public Assumptions after(Set<Lineage> nowConfirmed, Set<Lineage> nowRefuted) {
        Set<Lineage> all = new HashSet<>(refuted);
        all.addAll(nowRefuted);
        return new Assumptions(rounded, kinksWholeSums, relatesErrors, nowConfirmed, all, allowsSmallKinks);
    }
}
