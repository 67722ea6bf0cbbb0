package org.larkspur.ingest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Finds subtotals that nothing labels, by cutting one column into groups that each have their sum beside them. Any one such
 * sum may be chance, so it follows several ways of cutting, and believes one only if that explains most of the column.
 */
final class Subtotals {
    /** Where a subtotal stands: below its rows, or above them as in a pivot table. */
    enum Place {
        BELOW,
        ABOVE
    }

    private static final int MOST_CUTS = 4;
    static final int FEWEST_TERMS = 10;

    /** Shorter groups add up by chance, as 1, 2, 3 does. */
    private static final int LONG_GROUP = 5;

    /** A column of flags is all groups of one row, which prove nothing. */
    private static final int MOST_LONE_ROWS = 20;

    /** A run of equal loans looks like groups of one row, and must not crowd out the cut that takes them for loans. */
    private static final Comparator<Cut> PROMISE =
            Comparator.<Cut>comparingLong(cut -> cut.closed.terms).thenComparing(cut -> cut.followsSeveral);

    private static final double MOST_CHANCE = 1e-7;

    /** A sparse column of counts may hold little more than 1, 1, 1, 1, 1, 5 twice over. */
    private static final int FEWEST_COUNTS = 40;

    private static final double REPEATS_OF_COUNTS = 0.1;

    private final Place place;

    private final List<Cut> cuts = new ArrayList<>(List.of(new Cut(Groups.NONE, true, 0)));

    private Groups longest = Groups.NONE;
    private long cells;
    private double net;
    private double gross;

    /**
     * What a way of cutting has explained.
     *
     * @param cells from the top of the column to the end of the last group
     * @param count of the groups of several rows, which alone count for the other figures
     * @param logOfTries the sum of the logarithms of the groups' lengths
     * @param worstMiss of a group's sum, as a share of it
     */
    private record Groups(
            long cells,
            long loneRows,
            long count,
            long terms,
            double lastSum,
            boolean varied,
            long line,
            double logOfTries,
            double worstMiss) {
        static final Groups NONE = new Groups(0, 0, 0, 0, 0, false, 0, 0, 0);

        Groups and(long rows, double sum, double miss, long lineOfSum, long end) {
            long first = line == 0 ? lineOfSum : line;
            return rows < 2
                    ? new Groups(end, loneRows + rows, count, terms, lastSum, varied, first, logOfTries, worstMiss)
                    : new Groups(
                            end,
                            loneRows,
                            count + 1,
                            terms + rows,
                            sum,
                            varied || (count > 0 && sum != lastSum),
                            first,
                            logOfTries + Math.log((double) rows),
                            Math.max(worstMiss, miss));
        }

        boolean explain(long all) {
            boolean areLong = terms >= LONG_GROUP * count;
            return count > 1 && terms >= FEWEST_TERMS && (areLong ? 2 * cells > all : varied && cells >= all - 1);
        }
    }

    /** Some closed groups, and the one that has begun after them. */
    private static final class Cut {
        final Groups closed;
        final boolean followsSeveral;

        /** Of the subtotals that no higher one has taken up, as a region's does its branches'. */
        final double outerSum;

        double sum;
        long terms;
        double head;
        long lineOfHead;

        Cut(Groups closed, boolean followsSeveral, double outerSum) {
            this.followsSeveral = followsSeveral;
            this.closed = closed;
            this.outerSum = outerSum;
        }
    }

    Subtotals(Place place) {
        this.place = place;
    }

    /** Takes the column's next cell that is neither zero nor missing. */
    void add(double cell, long line) {
        cells++;
        net += cell;
        gross += Math.abs(cell);
        for (int at = 0, open = cuts.size(); at < open; at++) {
            switch (place) {
                case BELOW -> addBeforeSum(cuts.get(at), cell, line);
                case ABOVE -> addAfterSum(cuts.get(at), cell, line);
            }
        }
        while (cuts.size() > MOST_CUTS) {
            cuts.remove(Collections.min(cuts, PROMISE));
        }
    }

    /**
     * The line of the first subtotal, once the whole column has been added. Where gains and losses cancel, a running sum stays as small as
     * a cell, so that each row of a group had its chance to match.
     *
     * @param repeats how often two of the cells are equal
     */
    OptionalLong firstLine(double repeats) {
        boolean mayBeChance = gross > 1.2 * Math.abs(net)
                && Math.exp(longest.logOfTries + longest.count * Math.log(repeats + longest.worstMiss)) > MOST_CHANCE;
        boolean fewCounts = repeats > REPEATS_OF_COUNTS && longest.terms < FEWEST_COUNTS;
        return longest.explain(cells) && !mayBeChance && !fewCounts
                ? OptionalLong.of(longest.line)
                : OptionalLong.empty();
    }

    private void addBeforeSum(Cut cut, double cell, long line) {
        if (isSum(cell, cut.sum, cut.terms)) {
            close(cut, cell, line, cut.outerSum + cell);
        } else if (cut.terms == 0 && isSum(cell, cut.outerSum, cut.closed.cells)) {
            close(cut, cell, line, 0);
        }
        cut.sum += cell;
        cut.terms++;
    }

    private void addAfterSum(Cut cut, double cell, long line) {
        if (cut.lineOfHead == 0) {
            cut.head = cell;
            cut.lineOfHead = line;
            return;
        }
        cut.sum += cell;
        cut.terms++;
        if (isSum(cut.head, cut.sum, cut.terms)) {
            close(cut, cut.head, cut.lineOfHead, 0);
        }
    }

    private void close(Cut cut, double sum, long line, double outerSum) {
        Groups closed = cut.closed.and(cut.terms, sum, Math.abs(1 - cut.sum / sum), line, cells);
        if (closed.loneRows <= MOST_LONE_ROWS + closed.terms) {
            cuts.add(new Cut(closed, cut.terms > 1 || (cut.terms == 0 && cut.followsSeveral), outerSum));
            longest = closed.terms >= longest.terms ? closed : longest;
        }
    }

    private static boolean isSum(double total, double sum, long terms) {
        double off = Math.abs(total - sum);
        return off * off <= terms && off <= slack(total, terms);
    }

    /** How far a total may be from the sum of its terms, which may have been rounded for show, to whole numbers at most. */
    static double slack(double total, long terms) {
        return Math.min(Totals.ROUNDED_FOR_SHOW * Math.abs(total), Math.sqrt((double) terms));
    }
}
