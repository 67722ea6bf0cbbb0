package org.larkspur.accuracy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.larkspur.accuracy.ranges.AggregateHistory.Kind;
import org.larkspur.planner.Question;

/**
 * Decides which cells of one run's products get the larger error of {@link Total#ofTermsThatMayRepeat}. All do, except
 * those that a loop has driven to zero, as a fit does its gradient. With more noise there, a run might never meet the bound that
 * ends its loop. Nor does it need any: the runs of a sensitive fit have different scores, so the sites round each anew.
 */
final class RepeatedTerms {
    /** The cells that had not cancelled in some earlier turn. */
    private final Map<Kind, BitSet> driven = new HashMap<>();

    Total of(Question question, Combined.Summed reply) {
        Total total = reply.total();
        BitSet spared =
                driven.computeIfAbsent(Kind.of(question.origin().line(), question.fragment()), _ -> new BitSet());
        double[] sizes = total.magnitudes().clone();
        for (int cell = 0; cell < sizes.length; cell++) {
            if (!spared.get(cell) && reply.magnitudesIfRepeated().isPresent()) {
                sizes[cell] = reply.magnitudesIfRepeated().get().values()[cell];
            }
            if (!total.hasCancelled(cell) && total.sum().values()[cell] != 0) {
                spared.set(cell);
            }
        }
        return new Total(total.sum(), sizes, total.balances());
    }
}
