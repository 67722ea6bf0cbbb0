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
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.policy.CountedClasses.Outcome;
import org.larkspur.site.store.Changes;
import org.larkspur.site.survey.Histogram;
import org.larkspur.site.survey.Histogram.Stratum;

/**
 * Rows that an analyst can reach by subtracting answers: those of one part that are new since an earlier version, or all of the part's.
 *
 * @param all the whole part's
 * @param hidesChanges if so, the newer rows are those that must hide what a version dropped or changed, which could lie anywhere
 * @param left those of them that are no longer in the table
 */
record Layer(Thin place, Counts all, Counts newer, boolean hidesChanges, Counts left) {
    /** Some rows of a histogram, and those of them that each of its flags marks, and does not. */
    record Counts(Distribution rows, IntFunction<Distribution> marked, IntFunction<Distribution> unmarked) {
        /** Among the table's own. */
        static Counts of(Histogram histogram, Predicate<Stratum> taken) {
            return sumOf(histogram, taken.and(Stratum::isOfTable));
        }

        /** Those that have come or gone with a rewrite, or since. */
        static Counts hiding(Histogram histogram, int rewrite) {
            Predicate<Stratum> hides = stratum -> (stratum.hides() & 1 << rewrite) != 0;
            Counts whole =
                    sumOf(histogram, hides.and(stratum -> stratum.isOfTable() || stratum.batch() == Stratum.LEFT));
            Counts moved = sumOf(histogram, hides.and(stratum -> stratum.batch() == Stratum.MOVED));
            Counts zeros = sumOf(histogram, hides.and(stratum -> stratum.batch() == Stratum.MOVED_ZEROS));
            return new Counts(
                    whole.rows.plus(moved.rows),
                    flag -> whole.ones(flag).plus(moved.ones(flag)),
                    flag -> whole.zeros(flag).plus(zeros.ones(flag)));
        }

        static Counts left(Histogram histogram, int rewrite) {
            return sumOf(histogram, stratum -> stratum.batch() == Stratum.LEFT && stratum.hides() == 1 << rewrite);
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

        /** @param binds of 0 for the rows, and from 1 for the flags. Any other is as among the others */
        Counts where(IntPredicate binds, Counts others) {
            return new Counts(
                    binds.test(0) ? rows : others.rows,
                    flag -> (binds.test(1 + flag) ? this : others).ones(flag),
                    flag -> (binds.test(1 + flag) ? this : others).zeros(flag));
        }

        Distribution ones(int flag) {
            return marked.apply(flag);
        }

        Distribution zeros(int flag) {
            return unmarked.apply(flag);
        }
    }

    /** Of each part, and then of each segment with all its folds and of all the rows, since a coarser job may pool other levels. */
    static List<Layer> allOf(Histogram histogram, GroupedVariable subject) {
        int foldCombinations = subject.division().parts().foldCombinations();
        Rewrites all = subject.division().rewrites();
        List<Rewrites.Binding> bindings = Stream.concat(Stream.of(RowExpr.ONE), subject.classes().flags().stream())
                .map(flag -> all.of(Stream.of(subject.variable(), flag)))
                .toList();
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
                        .forEach(own -> addPart(
                                new Histogram(histogram.grid(), histogram.flags(), own), all.all(), bindings, layers));
            }
            found = parts.size();
        }
        return layers;
    }

    /** @param bindings of the rows, and then of each flag */
    private static void addPart(
            Histogram part, List<Changes> rewrites, List<Rewrites.Binding> bindings, List<Layer> layers) {
        Set<Stratum> strata = part.counts().keySet();
        int number = strata.stream().mapToInt(Stratum::part).min().orElseThrow();
        Counts all = Counts.of(part, _ -> true);
        Counts none = Counts.of(part, _ -> false);
        long[] batches = strata.stream()
                .filter(Stratum::isOfTable)
                .mapToLong(Stratum::batch)
                .distinct()
                .sorted()
                .toArray();
        for (long batch : batches) {
            Counts newer = batch == batches[0] ? all : Counts.of(part, stratum -> stratum.batch() >= batch);
            layers.add(new Layer(
                    new Thin(number, batch, batch > 0),
                    all,
                    newer.where(at -> bindings.get(at).judges(batch), all),
                    false,
                    none));
        }
        boolean isSpared = strata.stream().filter(Stratum::isOfTable).allMatch(Stratum::isSpared);
        for (Changes rewrite : isSpared ? List.<Changes>of() : rewrites) {
            IntPredicate binds = at -> bindings.get(at).rewrites().contains(rewrite);
            int bit = rewrites.indexOf(rewrite);
            layers.add(new Layer(
                    new Thin(number, 0, true),
                    all,
                    Counts.hiding(part, bit).where(binds, all),
                    true,
                    Counts.left(part, bit).where(binds, none)));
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

    /** Whether a class of an outcome has rows in these cells but no new one, so that its count moves only by a few dropped or changed rows. */
    boolean exposesChanges(int from, int to, Function<Counts, Distribution> ofClass, int threshold) {
        long known = left.ones(Outcome.EVENTS).in(from, to)
                + left.ones(Outcome.NON_EVENTS).in(from, to);
        return hidesChanges
                && known < threshold
                && ofClass.apply(newer).in(from, to) == ofClass.apply(left).in(from, to)
                && ofClass.apply(all).in(from, to) > 0;
    }

    /** Whether a class has rows, and none of them has come or gone. */
    boolean hidesNoneOf(Function<Counts, Distribution> ofClass) {
        int cells = all.rows().grid().cells();
        return hidesChanges
                && ofClass.apply(newer).in(0, cells) == 0
                && ofClass.apply(all).in(0, cells) > 0;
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
