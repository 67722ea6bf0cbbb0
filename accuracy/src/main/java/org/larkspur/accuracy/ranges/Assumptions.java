package org.larkspur.accuracy.ranges;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.larkspur.algebra.Lineage;

/**
 * How a replay takes its ranges. The first is cheap and wide. Only if it refuses are they narrowed, at more cost.
 *
 * @param isExact whether a sum that came out whole is taken for exact, by its lineage
 * @param relatesErrors whether samples of the errors go with the ranges
 * @param confirmed the aggregates whose checks the sites have confirmed in an earlier replay
 * @param refuted the aggregates whose checks the sites have refused in an earlier replay
 * @param allowsSmallKinks whether those are allowed a small kink, which goes on with them
 */
public record Assumptions(
        Predicate<Lineage> isExact,
        boolean relatesErrors,
        Set<Lineage> confirmed,
        Set<Lineage> refuted,
        boolean allowsSmallKinks) {
    public static final Assumptions FIRST = new Assumptions(_ -> false, false, Set.of(), Set.of(), false);

    /** The same, with what the sites have said since. */
    public Assumptions after(Set<Lineage> nowConfirmed, Set<Lineage> nowRefuted) {
        Set<Lineage> all = new HashSet<>(refuted);
        all.addAll(nowRefuted);
        return new Assumptions(isExact, relatesErrors, nowConfirmed, all, allowsSmallKinks);
    }
}
