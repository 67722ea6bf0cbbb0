package org.larkspur.ingest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Whether a column's largest cells are exactly the sums of ten or more cells beside them. That proves nothing, since a large loan
 * may be such a sum by chance. But even a single subtotal looks like this, so the owner is asked.
 */
final class LargestCells {
    private static final int KEPT = 16;
    private static final int LONGEST_RUN = 4096;

    /** Below this, whole numbers are counts. Any large count is likely to be the sum of its neighbours. */
    private static final int LEAST_AMOUNT = 100;

    /**
     * @param terms of the run that it is the sum of, or 0
     * @param chance that a borrower's cell is such a sum
     */
    private record Cell(long line, double size, int terms, double chance) {}

    private final List<Cell> largest = new ArrayList<>();

    /** Takes a stretch of the cells that are neither zero nor missing. It may overlap the one before. */
    void add(double[] cells, long[] lines, int count) {
        double[] sizes = new double[count];
        Arrays.setAll(sizes, at -> Math.abs(cells[at]));
        double known = largest.size() < KEPT ? 0 : largest.getLast().size;
        double[] rivals =
                Arrays.stream(sizes).filter(size -> size >= known).sorted().toArray();
        double least = rivals.length < KEPT ? known : rivals[rivals.length - KEPT];
        for (int at = 0, ties = 0; at < count; at++) {
            if (Double.isFinite(sizes[at]) && (sizes[at] > least || (sizes[at] == least && ties++ < KEPT))) {
                long line = lines[at];
                largest.removeIf(cell -> cell.line == line && cell.terms == 0);
                if (largest.stream().noneMatch(cell -> cell.line == line)) {
                    largest.add(examined(cells, count, at, line));
                }
            }
        }
        largest.sort(Comparator.comparingDouble(Cell::size).reversed());
        largest.subList(Math.min(KEPT, largest.size()), largest.size()).clear();
    }

    private static Cell examined(double[] cells, int count, int at, long line) {
        double size = Math.abs(cells[at]);
        for (int step : new int[] {-1, 1}) {
            double sum = 0;
            int crossings = 1;
            for (int terms = 1, next = at + step;
                    next >= 0 && next < count && terms <= LONGEST_RUN;
                    terms++, next += step) {
                boolean wasBelow = sum < cells[at];
                sum += cells[next];
                if (terms >= Totals.FEWEST_TERMS && Math.abs(sum - cells[at]) <= RunStatistics.ARITHMETIC * size) {
                    int from = Math.min(next, at + 1);
                    double[] sizes = Arrays.stream(cells, from, from + terms)
                            .map(Math::abs)
                            .sorted()
                            .toArray();
                    // Among gains and losses the sum passes the cell again and again, and each time it might have met
                    // it.
                    return new Cell(line, size, terms, 2 * crossings * RunSums.unitOf(sizes, size) / sizes[terms / 2]);
                }
                crossings += wasBelow == (sum < cells[at]) ? 0 : 1;
            }
        }
        return new Cell(line, size, 0, 1);
    }

    /** The first line of some such sums, if they are over three times as large as every other cell, or less likely than this. */
    OptionalLong firstLine(double mostChance) {
        double chance = 1;
        long first = Long.MAX_VALUE;
        int others = 0;
        for (int rank = 0; rank < largest.size() - 1; rank++) {
            Cell cell = largest.get(rank);
            // A value that comes again is a limit, a code or part of a pattern.
            if (cell.terms == 0
                    || largest.stream().filter(other -> other.size == cell.size).count() > 1) {
                others++;
                continue;
            }
            chance *= cell.chance * (others + 1) * (rank + 1);
            first = Math.min(first, cell.line);
            boolean standsOut =
                    others == 0 && cell.size > 3 * largest.get(rank + 1).size && cell.size >= LEAST_AMOUNT * cell.terms;
            if (standsOut || chance < mostChance) {
                return OptionalLong.of(first);
            }
        }
        return OptionalLong.empty();
    }
}
