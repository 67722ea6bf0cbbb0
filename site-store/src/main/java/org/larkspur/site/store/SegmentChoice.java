package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.gate.view.ColumnStatistics;

/**
 * Chooses the {@link ServedCuts} of a new version, for a view by a number or a date. There is one rule: each part that both this version
 * and an earlier one tell apart must have changed enough between them. So a thin segment waits among its neighbours, and costs the others
 * nothing.
 *
 * <p>Cuts with no rows between them are served together. A set of <i>borders</i> therefore names the segments with rows that begin a part.
 */
final class SegmentChoice {
    /**
     * An earlier version.
     *
     * @param values of the view's column in it. Its whole book answered at the cuts beyond them
     */
    record Earlier(Publication version, ServedCuts cuts, ColumnStatistics values) {}

    /** @param counted has all that are summed */
    record Borders(BitSet summed, BitSet counted) {
        BitSet of(boolean onlyCounts) {
            return onlyCounts ? counted : summed;
        }
    }

    /** An earlier version that the new one is compared with, in the parts that both tell apart. */
    record Comparison(Publication version, ServedCuts cuts) {}

    interface History {
        Needs.Counts since(Publication version) throws IOException;

        /** Whether these parts have what they need, given the counts since that version. */
        boolean suffice(Publication version, Needs.Counts counts, IntPredicate untouched, Needs.Scope scope);
    }

    /** Below all others. It keeps the cuts of a comparison that parts only the missing cells from being empty. */
    private static final double LOWEST = -Double.MAX_VALUE;

    private final List<Double> starts;
    private final List<Earlier> earlier;
    private final Needs.Counts latest;
    private final IntPredicate untouched;
    private final History history;
    private final BitSet held = new BitSet();
    private final Map<Publication, Needs.Counts> counts = new HashMap<>();

    /**
     * @param earlier newest first. The last is taken to have served every cut
     * @param untouched the segments in which no row has ever changed
     */
    SegmentChoice(List<Double> starts, List<Earlier> earlier, IntPredicate untouched, History history)
            throws IOException {
        this.starts = starts;
        this.earlier = earlier;
        this.untouched = untouched;
        this.history = history;
        this.latest = countsSince(earlier.getFirst().version);
        IntStream.rangeClosed(0, missing())
                .filter(part -> latest.totals()[part][BookGroups.ANY] > 0)
                .forEach(held::set);
    }

    /** Those of the whole view. */
    Borders all() {
        BitSet all = (BitSet) held.clone();
        all.clear(held.nextSetBit(0));
        return new Borders(all, all);
    }

    /**
     * Choices that pass, each worse than the one before. The segments to which enough rows have come are first counted, and summed if
     * they can be. Then each other one is added, from the last. Any but a new one must leave every part enough changed rows for bins.
     */
    List<Borders> choices(int leastPart) throws IOException {
        BitSet ofMissing = all().summed.get(0, missing() + 1);
        ofMissing.clear(0, missing());
        BitSet none = new BitSet();
        Borders chosen = new Borders(none, ofMissing);
        if (!passes(chosen, false)) {
            return List.of();
        }
        int[] growing = segmentsWith(part -> latest.arrived()[part] >= leastPart);
        for (int part : growing) {
            chosen = ifPassing(new Borders(none, with(chosen.counted, part)), !isNew(part), chosen);
        }
        List<Borders> choices = new ArrayList<>(List.of(chosen));
        chosen = new Borders(ofMissing, chosen.counted);
        if (passes(chosen, false)) {
            choices.addFirst(chosen);
            choices.addFirst(summing(growing, chosen));
            if (latest.kind() == Turnover.Kind.REWRITE) {
                choices.addFirst(summing(segmentsWith(_ -> true), choices.getFirst()));
            }
        }
        return choices.stream().distinct().toList();
    }

    private Borders summing(int[] segments, Borders from) throws IOException {
        Borders chosen = from;
        for (int part : segments) {
            chosen =
                    ifPassing(new Borders(with(chosen.summed, part), with(chosen.counted, part)), !isNew(part), chosen);
        }
        return chosen;
    }

    /** It has no answers to lose. */
    private boolean isNew(int part) {
        return part > 0 && starts.get(part - 1) > earlier.getFirst().values.max();
    }

    private int[] segmentsWith(IntPredicate test) {
        return IntStream.iterate(missing() - 1, part -> part >= 0, part -> part - 1)
                .filter(part -> held.get(part) && test.test(part))
                .toArray();
    }

    /** The borders on both sides of a segment too. */
    private BitSet with(BitSet borders, int part) {
        BitSet more = (BitSet) borders.clone();
        more.set(part);
        more.set(Math.max(part, held.nextSetBit(part + 1)));
        more.and(all().summed);
        return more;
    }

    private Borders ifPassing(Borders trial, boolean needsBins, Borders otherwise) throws IOException {
        return passes(trial, needsBins) ? trial : otherwise;
    }

    boolean passes(Borders borders, boolean needsBins) throws IOException {
        for (boolean onlyCounts : new boolean[] {false, true}) {
            Map<Earlier, BitSet> shared = sharedWithEarlier(borders, onlyCounts);
            for (Earlier version : earlier.stream().filter(shared::containsKey).toList()) {
                List<Double> cuts = cutsAt(shared.get(version));
                int[] runs = runsOf(cuts);
                if (!history.suffice(
                        version.version,
                        countsSince(version.version).pooled(runs, aloneAmong(cuts)),
                        run -> isUntouched(run, runs),
                        new Needs.Scope(onlyCounts, needsBins))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Newest first. */
    List<Comparison> comparisonsFor(Borders borders) {
        Map<Earlier, BitSet> summed = sharedWithEarlier(borders, false);
        Map<Earlier, BitSet> counted = sharedWithEarlier(borders, true);
        return earlier.stream()
                .filter(version -> summed.containsKey(version) || counted.containsKey(version))
                .map(version -> new Comparison(
                        version.version, new ServedCuts(listed(summed.get(version)), listed(counted.get(version)))))
                .toList();
    }

    private List<Double> listed(BitSet shared) {
        return shared == null
                ? List.of()
                : Stream.concat(Stream.of(LOWEST), cutsAt(shared).stream()).toList();
    }

    /** Without a version whose parts a newer one divides further, or that shares only the whole book. */
    private Map<Earlier, BitSet> sharedWithEarlier(Borders borders, boolean onlyCounts) {
        Map<Earlier, BitSet> shared = new HashMap<>();
        for (Earlier version : earlier) {
            BitSet both = version == earlier.getLast() ? all().summed : bordersOf(version, onlyCounts);
            both.and(borders.of(onlyCounts));
            if (!both.isEmpty()
                    && shared.values().stream().noneMatch(newer -> both.stream().allMatch(newer::get))) {
                shared.put(version, both);
            }
        }
        return shared;
    }

    private BitSet bordersOf(Earlier version, boolean onlyCounts) {
        List<Double> served = version.cuts.of(onlyCounts);
        BitSet borders = new BitSet();
        for (int at = 0; at < starts.size(); at++) {
            double cut = starts.get(at);
            if (divides(at) && (served.contains(cut) || cut > version.values.max() || cut <= version.values.min())) {
                borders.set(held.nextSetBit(at + 1));
            }
        }
        borders.set(missing(), !served.isEmpty());
        return borders;
    }

    /** Whether there are rows on both sides of that cut. */
    private boolean divides(int cut) {
        int above = held.nextSetBit(cut + 1);
        return held.previousSetBit(cut) >= 0 && above >= 0 && above < missing();
    }

    ServedCuts cutsOf(Borders borders) {
        boolean partsMissing = borders.summed.get(missing()) == all().summed.get(missing());
        return new ServedCuts(partsMissing ? cutsAt(borders.summed) : List.of(), cutsAt(borders.counted));
    }

    private List<Double> cutsAt(BitSet borders) {
        return IntStream.range(0, starts.size())
                .filter(at -> !divides(at) || borders.get(held.nextSetBit(at + 1)))
                .mapToObj(starts::get)
                .toList();
    }

    /** For each segment, the first of those that it is pooled with. */
    int[] runsOf(List<Double> cuts) {
        int[] runs = new int[missing() + 1];
        Arrays.setAll(
                runs,
                part -> part == 0 || part == missing() || cuts.contains(starts.get(part - 1)) ? part : runs[part - 1]);
        return runs;
    }

    /** The segments with rows that are pooled with no other. */
    BitSet aloneAmong(List<Double> cuts) {
        int[] runs = runsOf(cuts);
        int[] sizes = new int[runs.length];
        held.stream().forEach(part -> sizes[runs[part]]++);
        return held.stream().filter(part -> sizes[runs[part]] == 1).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** The parts between these cuts in which no row has ever changed, as {@link Covers.Cover#untouched} has them. */
    List<String> untouchedAmong(List<Double> cuts) {
        int[] runs = runsOf(cuts);
        int[] firsts = IntStream.of(runs).distinct().toArray();
        List<Double> own = starts.stream().filter(cuts::contains).toList();
        return IntStream.range(0, firsts.length)
                .filter(at -> isUntouched(firsts[at], runs))
                .mapToObj(at -> Changes.Span.of(at, own).text())
                .toList();
    }

    private boolean isUntouched(int run, int[] runs) {
        int[] parts = IntStream.range(0, runs.length)
                .filter(part -> runs[part] == run)
                .toArray();
        return parts.length > 0 && IntStream.of(parts).allMatch(untouched);
    }

    private Needs.Counts countsSince(Publication version) throws IOException {
        if (!counts.containsKey(version)) {
            counts.put(version, history.since(version));
        }
        return counts.get(version);
    }

    private int missing() {
        return starts.size() + 1;
    }
}
