package org.larkspur.site.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Searches all combinations of the totals over some groups of rows for one that rests on one row or two. */
final class ServedTotals {
    private ServedTotals() {}

    /** For groups of keys. Rows that are in the same groups go together, so three of them stand for all. */
    static boolean isolateFewOf(Collection<Set<Long>> groups) {
        Map<List<Boolean>, Integer> alike = new HashMap<>();
        List<Long> keys = groups.stream()
                .flatMap(Set::stream)
                .distinct()
                .filter(key -> alike.merge(
                                groups.stream()
                                        .map(group -> group.contains(key))
                                        .toList(),
                                1,
                                Integer::sum)
                        <= 3)
                .toList();
        return isolatesFew(
                groups.stream()
                        .map(group -> IntStream.range(0, keys.size())
                                .filter(at -> group.contains(keys.get(at)))
                                .collect(BitSet::new, BitSet::set, BitSet::or))
                        .toList(),
                keys.size());
    }

    /** A vector of one or two rows lies in the span just if what is left of those rows' unit vectors outside it is dependent. */
    static boolean isolatesFew(List<BitSet> groups, int rows) {
        List<double[]> basis = new ArrayList<>();
        for (BitSet group : groups) {
            double[] rest = IntStream.range(0, rows)
                    .mapToDouble(row -> group.get(row) ? 1 : 0)
                    .toArray();
            for (double[] known : basis) {
                double share = dot(rest, known);
                Arrays.setAll(rest, row -> rest[row] - share * known[row]);
            }
            double length = Math.sqrt(dot(rest, rest));
            if (length > 1e-6) {
                basis.add(Arrays.stream(rest).map(cell -> cell / length).toArray());
            }
        }
        double[][] inSpan = IntStream.range(0, rows)
                .mapToObj(row -> basis.stream().mapToDouble(known -> known[row]).toArray())
                .toArray(double[][]::new);
        double[] outside =
                Arrays.stream(inSpan).mapToDouble(own -> 1 - dot(own, own)).toArray();
        return IntStream.range(0, rows)
                .anyMatch(one -> IntStream.range(0, rows)
                        .anyMatch(other -> other != one
                                && outside[one] * outside[other] - Math.pow(dot(inSpan[one], inSpan[other]), 2)
                                        < 1e-9));
    }

    private static double dot(double[] one, double[] other) {
        double sum = 0;
        for (int at = 0; at < one.length; at++) {
            sum += one[at] * other[at];
        }
        return sum;
    }
}
