package org.larkspur.site.source;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds a part that has most of its rows in common with another, as an edited copy does. A row that comes twice within a part shows
 * that borrowers share it, and does not count. A large folder is judged by a sample, which is drawn by the rows' hashes.
 */
final class SharedRows {
    private static final int MOST_SAMPLED = 1 << 17;
    private static final int FEWEST_SHARED = 10;

    /** A row that more parts have is a common one. */
    private static final int MOST_COPIES = 8;

    /** For a row's hash, how often each part has it. */
    private final Map<Long, Map<Path, Integer>> sample = new LinkedHashMap<>();

    private int leadingZeros;

    private record Pair(Path earlier, Path later) {}

    void add(Path part, long hash) {
        if (Long.numberOfLeadingZeros(hash) >= leadingZeros) {
            Map<Path, Integer> holders = sample.computeIfAbsent(hash, _ -> LinkedHashMap.newLinkedHashMap(1));
            if (holders.size() <= MOST_COPIES) {
                holders.merge(part, 1, Integer::sum);
            }
            if (sample.size() > MOST_SAMPLED) {
                leadingZeros++;
                sample.keySet().removeIf(other -> Long.numberOfLeadingZeros(other) < leadingZeros);
            }
        }
    }

    void requireNoCopy() throws ImportException {
        Map<Path, Integer> once = new HashMap<>();
        Map<Path, Integer> repeated = new HashMap<>();
        Map<Pair, Integer> shared = new LinkedHashMap<>();
        sample.values().removeIf(holders -> holders.size() > MOST_COPIES);
        for (Map<Path, Integer> holders : sample.values()) {
            holders.forEach((part, count) -> (count == 1 ? once : repeated).merge(part, 1, Integer::sum));
            List<Path> parts = holders.keySet().stream()
                    .filter(part -> holders.get(part) == 1)
                    .toList();
            for (int later = 1; later < parts.size(); later++) {
                for (Path earlier : parts.subList(0, later)) {
                    shared.merge(new Pair(earlier, parts.get(later)), 1, Integer::sum);
                }
            }
        }
        for (Map.Entry<Pair, Integer> entry : shared.entrySet()) {
            Pair pair = entry.getKey();
            int fewer = Math.min(once.get(pair.earlier), once.get(pair.later));
            int more = Math.max(once.get(pair.earlier), once.get(pair.later));
            // Different borrowers have equal rows between two parts about as often as within one.
            double byChance = 2.0
                    * (1 + Math.max(repeated.getOrDefault(pair.earlier, 0), repeated.getOrDefault(pair.later, 0)))
                    * fewer
                    / more;
            if (entry.getValue() >= FEWEST_SHARED && 2 * entry.getValue() > fewer && entry.getValue() > 4 * byChance) {
                throw new ImportException(
                        "%s and %s have most of the rows of one of them in common. Move the copy away or, if these are other borrowers, %s"
                                .formatted(pair.earlier, pair.later, Format.adviceToStateRows()));
            }
        }
    }
}
