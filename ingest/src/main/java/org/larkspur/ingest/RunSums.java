package org.larkspur.ingest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.larkspur.ingest.Subtotals.Place;

/**
 * The cells in a stretch of one column that are the sum of a run of cells beside them, wherever the run begins, and how likely
 * that is to be chance. Among amounts of about 5,000 in cents, a large cell is such a sum once in 500,000 tries.
 */
final class RunSums {
    /** A likelier match says nothing. */
    private static final double MOST_CHANCE = 0.1;

    /** Regular numbers, such as a schedule's, match a few times as often as random ones. */
    private static final int LEAST_EXCESS = 8;

    /** Equal cells are counted among the first so many of each block. */
    private static final int NEIGHBOURS = 512;

    private static final int BLOCK = 8 * NEIGHBOURS;

    /**
     * @param chance that a cell which is no subtotal comes this close to the sum of a run
     * @param share of the sum that its nearest term has. Columns that are multiples of each other have the same
     */
    record Match(long line, Place place, int terms, double chance, double share) {
        /** The share, to within 2%. */
        long shape() {
            return Math.round(50 * Math.log(Math.abs(share)));
        }
    }

    /** @param chance that a column without subtotals has so many matches, and such close ones */
    record Finding(long line, long terms, double chance) {}

    private final double[] cells;
    private final int count;
    private final Map<Integer, Double> repeats = new HashMap<>();
    private final List<Match> matches = new ArrayList<>();

    /** At k, how often a cell was as large as the 2^k cells beside it, or more of them. */
    private final Map<Place, long[]> tries = new EnumMap<>(Place.class);

    /** @param cells neither zero nor missing */
    RunSums(double[] cells, long[] lines, int count) {
        this.cells = cells;
        this.count = count;
        for (Place place : Place.values()) {
            long[] tried = tries.computeIfAbsent(place, _ -> new long[Integer.SIZE]);
            int step = place == Place.BELOW ? -1 : 1;
            int first = place == Place.BELOW ? 2 : 0;
            for (int at = first; at < first + count - 2; at++) {
                if (mayMatch(at, step)) {
                    match(at, step, lines[at], tried);
                }
            }
        }
    }

    /** Spares most cells the walk. It is arithmetic, since branches on random cells would be mispredicted. */
    private boolean mayMatch(int at, int step) {
        if (at < 4 || at >= count - 4) {
            return true;
        }
        double cell = cells[at];
        double two = cells[at + step] + cells[at + 2 * step];
        double three = two + cells[at + 3 * step];
        double slack = Subtotals.slack(cell, 4);
        double beyondFour = Math.abs(cell) - Math.abs(three + cells[at + 4 * step]);
        double off = Math.min(-beyondFour, Math.min(Math.abs(cell - two), Math.abs(cell - three)));
        boolean isCount = Math.abs(cell) * MOST_CHANCE < 2 && cell == Math.rint(cell) && two == Math.rint(two);
        return !isCount && off <= slack;
    }

    private void match(int at, int step, long line, long[] tried) {
        double total = cells[at];
        double sum = 0;
        int terms = 0;
        for (int next = at + step;
                next >= 0 && next < count && Math.abs(sum + cells[next] / 2) < Math.abs(total);
                next += step) {
            sum += cells[next];
            terms++;
        }
        for (int k = 1; (terms >> k) > 0; k++) {
            tried[k]++;
        }
        double off = Math.abs(total - sum);
        if (terms < 2 || !(off <= Subtotals.slack(total, terms))) {
            return;
        }
        int from = step < 0 ? at - terms : at + 1;
        double[] sizes = new double[terms];
        Arrays.setAll(sizes, term -> Math.abs(cells[from + term]));
        Arrays.sort(sizes);
        double chance = (2 * off + unitOf(sizes, Math.abs(total))) / sizes[(terms - 1) / 2];
        // Terms that cancel bring their sum near the cell more than once.
        chance *= Math.max(1, Arrays.stream(sizes).sum() / Math.abs(total));
        chance = chance > MOST_CHANCE ? chance : Math.max(chance, 2 * repeatsNear(at));
        if (chance <= MOST_CHANCE) {
            matches.add(new Match(line, step < 0 ? Place.BELOW : Place.ABOVE, terms, chance, cells[at + step] / total));
        }
    }

    /** The greatest common divisor: a cent, say, or 500 among round amounts. */
    static double unitOf(double[] sizes, double total) {
        double digit = Math.pow(10, Math.ceil(Math.log10(total)) - 13);
        long unit = Math.round(total / digit);
        for (double size : sizes) {
            for (long rest = Math.round(size / digit); rest != 0; ) {
                long before = rest;
                rest = unit % rest;
                unit = before;
            }
        }
        return unit * digit;
    }

    /**
     * How often two cells about this place are equal, not counting a cell that repeats the one above. Round amounts that were
     * converted from another currency have no common divisor, but they recur, and so do their sums.
     */
    double repeatsNear(int at) {
        return repeats.computeIfAbsent(at / BLOCK, block -> {
            int end = Math.min(count, block * BLOCK + NEIGHBOURS);
            Map<Double, Integer> seen = HashMap.newHashMap(NEIGHBOURS);
            int taken = 0;
            long pairs = 0;
            for (int next = Math.max(1, end - NEIGHBOURS); next < end; next++) {
                if (cells[next] != cells[next - 1]) {
                    pairs += seen.merge(cells[next], 1, Integer::sum) - 1;
                    taken++;
                }
            }
            return taken < Subtotals.FEWEST_TERMS ? 1 : 2.0 * pairs / taken / taken;
        });
    }

    List<Match> matches() {
        return matches;
    }

    /** Whether any cell was as large as the 2^k cells beside it. */
    boolean tried(Place place, int k) {
        return tries.get(place)[k] > 0;
    }

    /** Of the sets of matches with 2^k terms or more, and with some greatest chance, the least likely. */
    Optional<Finding> finding(Place place, int k, ToDoubleFunction<Match> chanceOf) {
        // A pattern that comes round again is no news.
        Set<List<Long>> patterns = new HashSet<>();
        List<Finding> ranked = matches.stream()
                .filter(match -> match.place == place && (match.terms >> k) > 0)
                .filter(match -> patterns.add(List.of((long) match.terms, match.shape())))
                .map(match -> new Finding(match.line, match.terms, chanceOf.applyAsDouble(match)))
                .sorted(Comparator.comparingDouble(Finding::chance))
                .toList();
        // Most cells that are only as large as two or three others were not followed.
        long tried = Math.max(tries.get(place)[k], k == 1 ? count / 4 : 0);
        List<Finding> sets = new ArrayList<>();
        long terms = 0;
        long first = Long.MAX_VALUE;
        double logOfWays = 0;
        for (int taken = 1; taken <= ranked.size(); taken++) {
            Finding next = ranked.get(taken - 1);
            first = Math.min(first, next.line);
            terms += next.terms;
            logOfWays += Math.log((tried - taken + 1.0) / taken);
            if (terms >= Subtotals.FEWEST_TERMS && taken >= next.chance * LEAST_EXCESS * tried) {
                sets.add(new Finding(first, terms, Math.exp(logOfWays + taken * Math.log(next.chance))));
            }
        }
        return sets.reversed().stream().min(Comparator.comparingDouble(Finding::chance));
    }
}
