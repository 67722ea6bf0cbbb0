package org.larkspur.site.survey;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.groups.RoundNumbers;

/**
 * The cells in which one column's rows are counted. Cell i has the values up to bound i that no earlier cell has. One more has
 * those beyond every bound, and the last has the missing ones.
 *
 * @param bounds in order. A common value has a cell to itself, and so has each infinity
 * @param edges the bounds that are {@link RoundNumbers}, each after all the rounder ones whose range it lies in
 */
public record Grid(double[] bounds, double[] edges) {
    private static final int MOST_EDGES = 768;
    /** A range with a smaller share of the rows is not divided. */
    private static final double FINEST = 1.0 / 256;
    /** A sample may understate a range's rows. */
    private static final double LEEWAY = 0.7;

    /** The sample's values {@code from} up to {@code to}, which lie in (low, high]. */
    private record Range(int from, int to, double low, double high) {}

    /** A cell for each code. */
    public static Grid ofCodes(int first, int last) {
        return new Grid(IntStream.rangeClosed(first - 1, last).asDoubleStream().toArray(), new double[0]);
    }

    /** A cell for each up to this size, and others for what lies between. */
    public static Grid ofWholeNumbers(int largest) {
        double[] bounds = IntStream.rangeClosed(-largest, largest)
                .asDoubleStream()
                .flatMap(value -> DoubleStream.of(Math.nextDown(value), value))
                .toArray();
        return new Grid(bounds, new double[0]);
    }

    /**
     * @param sample in order, without missing cells
     * @param least so many of its values stand for the fewest rows of a group
     * @param cuts further bounds. The rows that lie on one get a cell too
     */
    public static Grid of(double[] sample, double least, List<Double> cuts) {
        double fewest = Math.max(FINEST * sample.length, Math.max(2, LEEWAY * least));
        List<Double> edges = new ArrayList<>(List.of(0.0));
        List<Double> common = new ArrayList<>(cuts);
        PriorityQueue<Range> open = new PriorityQueue<>(
                Comparator.<Range>comparingInt(range -> range.from - range.to).thenComparingInt(Range::from));
        divide(new Range(0, sample.length, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY), 0, sample, open);
        while (!open.isEmpty() && edges.size() < MOST_EDGES) {
            Range range = open.poll();
            double edge = RoundNumbers.between(range.low, range.high);
            if (range.to - range.from >= fewest && sample[range.from] < sample[range.to - 1] && !Double.isNaN(edge)) {
                edges.add(edge);
                divide(range, edge, sample, open);
            }
        }
        for (int at = 0, next; at < sample.length; at = next) {
            next = upTo(sample[at], sample);
            if (next - at >= fewest && Double.isFinite(sample[at])) {
                common.add(sample[at]);
            }
        }
        double[] round = edges.stream().mapToDouble(edge -> edge).toArray();
        return new Grid(round, round)
                .with(DoubleStream.of(Double.NEGATIVE_INFINITY, Double.MAX_VALUE))
                .with(common.stream().flatMapToDouble(value -> DoubleStream.of(Math.nextDown(value), value)));
    }

    public Grid with(DoubleStream more) {
        DoubleStream all = DoubleStream.concat(DoubleStream.of(bounds), more);
        return new Grid(all.map(bound -> bound + 0.0).distinct().sorted().toArray(), edges);
    }

    public int cells() {
        return bounds.length + 2;
    }

    public int gapsCell() {
        return bounds.length + 1;
    }

    public int cellOf(double value) {
        return Double.isNaN(value) ? gapsCell() : below(value, bounds);
    }

    /** Whether the cell can hold one finite value only, which is its bound. */
    public boolean isOneValue(int cell) {
        return cell > 0 && cell < bounds.length && Math.nextDown(bounds[cell]) == bounds[cell - 1];
    }

    private static void divide(Range range, double edge, double[] sample, PriorityQueue<Range> open) {
        int at = upTo(edge, sample);
        open.add(new Range(range.from, at, range.low, edge));
        open.add(new Range(at, range.to, edge, range.high));
    }

    private static int upTo(double value, double[] sorted) {
        return value == Double.POSITIVE_INFINITY ? sorted.length : below(Math.nextUp(value), sorted);
    }

    /** How many are less. Unlike {@link Arrays#binarySearch}, it has no branch that the values decide. */
    private static int below(double value, double[] sorted) {
        int first = 0;
        int left = sorted.length;
        for (; left > 1; left -= left / 2) {
            first += sorted[first + left / 2 - 1] < value ? left / 2 : 0;
        }
        return first + (left == 1 && sorted[first] < value ? 1 : 0);
    }
}
