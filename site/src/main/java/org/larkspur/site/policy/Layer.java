package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.site.survey.Histogram;
import org.larkspur.site.survey.Histogram.Stratum;

/**
 * Rows that an analyst can reach by subtracting answers: those of one part that are new since an earlier version, or all of the part's.
 *
 * @param all the whole part's
 * @param hidesChanges if so, the newer rows are those that must hide what a version dropped or changed, which could lie anywhere
 */
record Layer(Thin place, Counts all, Counts newer, boolean hidesChanges) {
    /** Some rows of a histogram, and those of them that each of its flags marks, and does not. */
    record Counts(Distribution rows, IntFunction<Distribution> marked, IntFunction<Distribution> unmarked) {
        /** Among the table's own. */
        static Counts of(Histogram histogram, Predicate<Stratum> taken) {
            return sumOf(histogram, taken.and(Stratum::isOfTable));
        }

        /** Those that have come or gone with a rewrite, or since. */
        static Counts hiding(Histogram histogram, int rewrite) {
            Predicate<Stratum> hides = stratum -> (stratum.hides() & 1 << rewrite) != 0;
            Counts arrived = of(histogram, hides);
            Counts moved = sumOf(histogram, hides.and(stratum -> stratum.batch() == Stratum.MOVED));
            Counts zeros = sumOf(histogram, hides.and(stratum -> stratum.batch() == Stratum.MOVED_ZEROS));
            return new Counts(
                    arrived.rows.plus(moved.rows),
                    flag -> arrived.ones(flag).plus(moved.ones(flag)),
                    flag -> arrived.zeros(flag).plus(zeros.ones(flag)));
        }

        private static Counts sumOf(Histogram histogram, Predicate<Stratum> taken) {
            int cells = histogram.grid().cells();
            long[] before = new long[(1 + histogram.flags()) * cells + 1];
            histogram.counts().forEach((stratum, counts) -> {
                if (taken.test(stratum)) {
                    IntStream.range(0, counts.length).forEach(cell -> before[cell + 1] += counts[cell]);
                }
            });
            IntStream.range(1, before.length).forEach(cell -> before[cell] += before[cell - 1]);
            IntFunction<Distribution> ones =
                    flag -> new Distribution(histogram.grid(), cell -> before[(1 + flag) * cells + cell]);
            Distribution rows = ones.apply(-1);
            return new Counts(rows, ones, flag -> rows.less(ones.apply(flag)));
        }

        Distribution ones(int flag) {
            return marked.apply(flag);
        }

        Distribution zeros(int flag) {
            return unmarked.apply(flag);
        }
    }

    /** Of each part, and then of each segment with all its folds and of all the rows, since a coarser job may pool other levels. */
    static List<Layer> allOf(Histogram histogram, int foldCombinations, int rewrites) {
        List<Layer> layers = new ArrayList<>();
        int found = Integer.MAX_VALUE;
        for (int run : new int[] {1, foldCombinations, Integer.MAX_VALUE}) {
            Map<Integer, Map<Stratum, long[]>> parts = new TreeMap<>();
            histogram
                    .counts()
                    .forEach((stratum, counts) -> parts.computeIfAbsent(stratum.part() / run, _ -> new HashMap<>())
                            .put(stratum, counts));
            if (parts.size() < found) {
                parts.values()
                        .forEach(own ->
                                addPart(new Histogram(histogram.grid(), histogram.flags(), own), rewrites, layers));
            }
            found = parts.size();
        }
        return layers;
    }

    private static void addPart(Histogram part, int rewrites, List<Layer> layers) {
        Set<Stratum> strata = part.counts().keySet();
        int number = strata.stream().mapToInt(Stratum::part).min().orElseThrow();
        Counts all = Counts.of(part, _ -> true);
        long[] batches = strata.stream()
                .filter(Stratum::isOfTable)
                .mapToLong(Stratum::batch)
                .distinct()
                .sorted()
                .toArray();
        for (long batch : batches) {
            Counts newer = batch == batches[0] ? all : Counts.of(part, stratum -> stratum.batch() >= batch);
            layers.add(new Layer(new Thin(number, batch, batch > 0), all, newer, false));
        }
        for (int rewrite = 0; batches.length > 0 && rewrite < rewrites; rewrite++) {
            layers.add(new Layer(new Thin(number, 0, true), all, Counts.hiding(part, rewrite), true));
        }
    }

    /** Whether one class of its rows allows the edge. */
    boolean allows(Edge edge, Function<Counts, Distribution> ofClass, int threshold) {
        Distribution whole = ofClass.apply(all);
        Distribution own = ofClass.apply(newer);
        if (hidesChanges) {
            return edge.isAllowedBy(whole::upTo, own::upTo, threshold);
        }
        // If the older rows did not allow it, an earlier answer may lie just beside it, and new rows must hide that.
        Distribution older = whole.less(own);
        return edge.isAllowedBy(own::upTo, own::upTo, threshold)
                && (edge.isAllowedBy(older::upTo, older::upTo, threshold)
                        || edge.isAllowedBy(whole::upTo, own::upTo, threshold));
    }

    /** Whether one class has none of its rows or enough in these cells. */
    boolean allows(int from, int to, Function<Counts, Distribution> ofClass, int threshold) {
        return ofClass.apply(newer).in(from, to) >= threshold
                || ofClass.apply(hidesChanges ? all : newer).in(from, to) == 0;
    }

    /** Whether a class has rows in these cells but no new one, so that its count moves only by what was dropped or changed. */
    boolean exposesChanges(int from, int to, Function<Counts, Distribution> ofClass) {
        return hidesChanges
                && ofClass.apply(newer).in(from, to) == 0
                && ofClass.apply(all).in(from, to) > 0;
    }

    /** The levels that it keeps together, for the same reasons as bind an edge. */
    List<BitSet> poolsOf(Codes codes, int threshold) {
        BitSet ofAll = poolOf(codes, all.rows(), newer.rows(), threshold);
        if (hidesChanges) {
            return List.of(ofAll);
        }
        Distribution older = all.rows().less(newer.rows());
        BitSet ofNewer = poolOf(codes, newer.rows(), newer.rows(), threshold);
        return ofAll.stream().allMatch(ofNewer::get)
                ? List.of(ofNewer)
                : List.of(ofNewer, poolOf(codes, older, older, threshold));
    }

    private static BitSet poolOf(Codes codes, Distribution rows, Distribution counted, int threshold) {
        return codes.pool(
                code -> counted.in(codes.cellOf(code), codes.cellOf(code) + 1),
                code -> rows.in(codes.cellOf(code), codes.cellOf(code) + 1) > 0,
                threshold);
    }
}
