package org.larkspur.site.moments;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The indicators of a shared table, by which a fill becomes a coefficient. Columns whose gaps agree in a sample share one. Any row in
 * which they turn out to differ is corrected, like a clamped cell.
 *
 * @param missing for each indicator of gaps, the column that it is taken from
 * @param known likewise for each indicator of the other rows. They follow those of the gaps
 * @param missingAt for each column, its indicator's place in the shared table, or {@link #NONE}
 * @param knownAt likewise
 */
record GapPatterns(int[] missing, int[] known, int[] missingAt, int[] knownAt) {
    static final int NONE = -1;

    private static final int MOST = 64;

    /** Rarer gaps cost less to correct than their indicator would to multiply. */
    private static final double FEWEST_GAPS_IN_A_ROW = 0.1;

    static GapPatterns of(List<double[]> sample, double[] pivots) {
        Map<BitSet, List<Integer>> byGaps = new LinkedHashMap<>();
        for (int col = 0; col < pivots.length; col++) {
            BitSet gaps = new BitSet();
            for (int row = 0; row < sample.size(); row++) {
                gaps.set(row, Double.isNaN(sample.get(row)[col]));
            }
            byGaps.computeIfAbsent(gaps, _ -> new ArrayList<>()).add(col);
        }
        List<BitSet> common = byGaps.keySet().stream()
                .filter(gaps -> gaps.cardinality() * byGaps.get(gaps).size() > FEWEST_GAPS_IN_A_ROW * sample.size())
                .sorted(Comparator.comparingInt(
                        gaps -> -gaps.cardinality() * byGaps.get(gaps).size()))
                .limit(MOST)
                .toList();
        // These columns, once filled, may lie nearer their fill than their pivot. They are then summed about the fill.
        List<List<Integer>> aboutFills = common.stream()
                .filter(gaps -> 2 * gaps.cardinality() > sample.size()
                        || byGaps.get(gaps).stream().anyMatch(col -> pivots[col] != 0))
                .map(byGaps::get)
                .toList();
        List<List<Integer>> all = common.stream().map(byGaps::get).toList();
        return new GapPatterns(
                firstOfEach(all),
                firstOfEach(aboutFills),
                places(all, pivots.length, pivots.length),
                places(aboutFills, pivots.length, pivots.length + all.size()));
    }

    private static int[] firstOfEach(List<List<Integer>> groups) {
        return groups.stream().mapToInt(List::getFirst).toArray();
    }

    private static int[] places(List<List<Integer>> groups, int cols, int first) {
        int[] places = new int[cols];
        Arrays.fill(places, NONE);
        IntStream.range(0, groups.size())
                .forEach(group -> groups.get(group).forEach(col -> places[col] = first + group));
        return places;
    }
}
