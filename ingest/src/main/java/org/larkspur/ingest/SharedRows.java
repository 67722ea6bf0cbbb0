package org.larkspur.ingest;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a part of a dataset that has many of its rows in common with another, as an edited copy does. A row that comes twice within a part shows
 * that borrowers share it, and does not count. A large dataset is judged by a sample, which is drawn by the rows' hashes.
 *
 * @param <P> what names a part
 */
public final class SharedRows<P> {
    private static final int MOST_SAMPLED = 1 << 17;
    private static final int FEWEST_SHARED = 10;

    /** However few the values, a borrower's row is that of exactly one other with a chance of at most 1/e. */
    private static final double BEYOND_ANY_CHANCE = 0.6;

    /** With so many, that share is six standard deviations above the chance. */
    private static final int ENOUGH_SHARED = 100;

    /** A row that more parts have is a common one. */
    private static final int MOST_COPIES = 8;

    /** For a row's hash, how often each part has it. */
    private final Map<Long, Map<P, Integer>> sample = new LinkedHashMap<>();

    private int leadingZeros;

    public record Pair<P>(P earlier, P later) {}

    public void add(P part, long hash) {
        if (Long.numberOfLeadingZeros(hash) >= leadingZeros) {
            Map<P, Integer> holders = sample.computeIfAbsent(hash, _ -> LinkedHashMap.newLinkedHashMap(1));
            if (holders.size() <= MOST_COPIES) {
                holders.merge(part, 1, Integer::sum);
            }
            if (sample.size() > MOST_SAMPLED) {
                leadingZeros++;
                sample.keySet().removeIf(other -> Long.numberOfLeadingZeros(other) < leadingZeros);
            }
        }
    }

    /** Two parts that have more than this share of the smaller one in common, and more than chance explains. */
    public Optional<Pair<P>> overlapOver(double share) {
        Map<P, Integer> once = new HashMap<>();
        Map<P, Integer> repeated = new HashMap<>();
        Map<Pair<P>, Integer> shared = new LinkedHashMap<>();
        sample.values().removeIf(holders -> holders.size() > MOST_COPIES);
        for (Map<P, Integer> holders : sample.values()) {
            holders.forEach((part, count) -> (count == 1 ? once : repeated).merge(part, 1, Integer::sum));
            List<P> parts = holders.keySet().stream()
                    .filter(part -> holders.get(part) == 1)
                    .toList();
            for (int later = 1; later < parts.size(); later++) {
                for (P earlier : parts.subList(0, later)) {
                    shared.merge(new Pair<>(earlier, parts.get(later)), 1, Integer::sum);
                }
            }
        }
        for (Map.Entry<Pair<P>, Integer> entry : shared.entrySet()) {
            Pair<P> pair = entry.getKey();
            int fewer = Math.min(once.get(pair.earlier), once.get(pair.later));
            int more = Math.max(once.get(pair.earlier), once.get(pair.later));
            // Different borrowers have equal rows between two parts about as often as within one.
            double byChance = 2.0
                    * (1 + Math.max(repeated.getOrDefault(pair.earlier, 0), repeated.getOrDefault(pair.later, 0)))
                    * fewer
                    / more;
            int both = entry.getValue();
            boolean isBeyondChance = both > 4 * byChance || (both >= ENOUGH_SHARED && both > BEYOND_ANY_CHANCE * fewer);
            if (both >= FEWEST_SHARED && both > share * fewer && isBeyondChance) {
                return Optional.of(pair);
            }
        }
        return Optional.empty();
    }
}
