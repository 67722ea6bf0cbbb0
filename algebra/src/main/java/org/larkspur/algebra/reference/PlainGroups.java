package org.larkspur.algebra.reference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.groups.ColumnGroups;
import org.larkspur.algebra.groups.GroupPiece;
import org.larkspur.algebra.groups.RoundNumbers;

/** Finds a column's groups from all its values in memory. Each has enough rows, and none or enough of each counted class. */
public final class PlainGroups {
    /** No range is divided that has under this share of the rows. */
    private static final double FINEST = 1.0 / 96;

    /** The sorted rows {@code from} up to {@code to}, whose values lie in (low, high]. */
    private record Range(int from, int to, double low, double high) {
        int rows() {
            return to - from;
        }
    }

    /** With the missing cells last. */
    private final double[] sorted;
    /** For each counted class, how many of the first so many rows are in it. */
    private final int[][] before;

    private final int present;
    private final int threshold;

    private PlainGroups(double[] values, Matrix counted, int threshold) {
        int[] order = IntStream.range(0, values.length)
                .boxed()
                .sorted(Comparator.comparingDouble(row -> values[row] + 0.0))
                .mapToInt(row -> row)
                .toArray();
        this.sorted = Arrays.stream(order).mapToDouble(row -> values[row] + 0.0).toArray();
        this.before = new int[counted.cols()][values.length + 1];
        for (int col = 0; col < counted.cols(); col++) {
            for (int at = 0; at < order.length; at++) {
                before[col][at + 1] = before[col][at] + (counted.get(order[at], col) != 0 ? 1 : 0);
            }
        }
        this.present = (int) Arrays.stream(values).filter(x -> !Double.isNaN(x)).count();
        this.threshold = threshold;
    }

    public static ColumnGroups of(double[] values, Matrix counted, boolean areLevels, int threshold) {
        PlainGroups column = new PlainGroups(values, counted, threshold);
        int gaps = values.length - column.present;
        boolean few = gaps > 0 && Math.min(gaps, column.present == 0 ? gaps : column.present) < threshold;
        return new ColumnGroups(
                values.length == 0 ? List.of() : areLevels ? column.levels() : column.intervals(),
                gaps == 0 ? ColumnGroups.Gaps.NONE : few ? ColumnGroups.Gaps.FEW : ColumnGroups.Gaps.MANY,
                few ? column.fill() : Double.NaN,
                column.isSummable());
    }

    private double fill() {
        return present < 2 * threshold ? 0 : RoundNumbers.within(sorted[present / 4], sorted[3 * present / 4]);
    }

    private boolean isSummable() {
        Range all = new Range(0, present, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
        double mode = modeOf(all);
        int others = Double.isNaN(mode) ? present : present - (upTo(mode) - upTo(Math.nextDown(mode)));
        return (others == 0 || others >= threshold)
                && Arrays.stream(sorted, 0, present).allMatch(Double::isFinite);
    }

    private List<GroupPiece> intervals() {
        boolean gapsApart = present == 0 || (isGroup(present, sorted.length) && isGroup(0, present));
        int end = gapsApart ? present : sorted.length;
        NavigableSet<Integer> cuts = new TreeSet<>(List.of(0, end));
        TreeMap<Integer, Range> leaves = new TreeMap<>();
        PriorityQueue<Range> open = new PriorityQueue<>(
                Comparator.comparingInt(Range::rows).reversed().thenComparingInt(Range::from));
        if (present > 0) {
            open.add(new Range(0, present, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY));
        }
        while (!open.isEmpty()) {
            Range range = narrowed(open.poll());
            double edge = RoundNumbers.between(range.low, range.high);
            if (range.rows() < Math.max(2 * threshold, FINEST * present)
                    || Double.isNaN(edge)
                    || cuts.size() > Fragment.Groups.MOST_INTERVALS) {
                leaves.put(range.from, range);
                continue;
            }
            int at = upTo(edge);
            if (Math.min(at - range.from, range.to - at) >= threshold
                    && isGroup(cuts.lower(at), at)
                    && isGroup(at, cuts.higher(at))) {
                cuts.add(at);
            }
            open.add(new Range(range.from, at, range.low, edge));
            open.add(new Range(at, range.to, edge, range.high));
        }
        List<GroupPiece> pieces = new ArrayList<>();
        for (int from : cuts.headSet(end)) {
            Range last = leaves.lowerEntry(cuts.higher(from)).getValue();
            Range first = leaves.get(from);
            double low = first == last || first.low < first.high ? first.low : Math.nextDown(first.low);
            pieces.add(new GroupPiece(pieces.size(), low, last.high, modeOf(new Range(from, last.to, low, last.high))));
        }
        if (present < sorted.length) {
            pieces.add(GroupPiece.gaps(gapsApart ? pieces.size() : pieces.size() - 1));
        }
        return pieces;
    }

    /** The smallest range of the tree that holds the same rows. Of a few rows it tells nothing more. */
    private Range narrowed(Range range) {
        if (range.rows() < threshold) {
            return range;
        }
        double least = sorted[range.from];
        double most = sorted[range.to - 1];
        if (least == most) {
            return new Range(range.from, range.to, least, most);
        }
        double low = range.low;
        double high = range.high;
        for (double edge = RoundNumbers.between(low, high);
                edge < least || edge >= most;
                edge = RoundNumbers.between(low, high)) {
            low = edge < least ? edge : low;
            high = edge < least ? high : edge;
        }
        return new Range(range.from, range.to, low, high);
    }

    private double modeOf(Range range) {
        if (range.rows() < threshold) {
            return Double.NaN;
        }
        double middle = sorted[(range.from + range.to) / 2];
        int sharing = upTo(middle) - (middle == Double.NEGATIVE_INFINITY ? 0 : upTo(Math.nextDown(middle)));
        return sharing >= threshold && 2 * sharing > range.rows() ? middle : Double.NaN;
    }

    /** Levels merge with their neighbours, at the edges of a fixed binary tree of their codes. The missing cells are the last. */
    private List<GroupPiece> levels() {
        List<Integer> starts = new ArrayList<>();
        for (int at = 0; at < sorted.length; at = at < present ? upTo(sorted[at]) : sorted.length) {
            starts.add(at);
        }
        NavigableSet<Integer> cuts = new TreeSet<>(List.of(0, sorted.length));
        starts.stream()
                .skip(1)
                .sorted(Comparator.comparingInt(at -> at == present ? 0 : -heightOfCut(at)))
                .forEach(at -> {
                    if (isGroup(cuts.lower(at), at) && isGroup(at, cuts.higher(at))) {
                        cuts.add(at);
                    }
                });
        return starts.stream()
                .map(at -> {
                    int group = cuts.headSet(at, true).size() - 1;
                    return at == present ? GroupPiece.gaps(group) : GroupPiece.value(group, sorted[at]);
                })
                .toList();
    }

    private int heightOfCut(int at) {
        return Integer.highestOneBit(((int) sorted[at - 1] - 1) ^ ((int) sorted[at] - 1));
    }

    private boolean isGroup(int from, int to) {
        return to - from >= threshold
                && Arrays.stream(before)
                        .mapToInt(running -> running[to] - running[from])
                        .allMatch(ones -> isNoneOrEnough(ones) && isNoneOrEnough(to - from - ones));
    }

    private boolean isNoneOrEnough(int rows) {
        return rows == 0 || rows >= threshold;
    }

    /** How many values are at most this. */
    private int upTo(double edge) {
        int low = 0;
        int high = present;
        while (low < high) {
            int middle = (low + high) >>> 1;
            low = sorted[middle] <= edge ? middle + 1 : low;
            high = sorted[middle] <= edge ? high : middle;
        }
        return low;
    }
}
