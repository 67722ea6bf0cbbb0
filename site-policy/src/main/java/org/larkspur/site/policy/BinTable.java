package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows that each bin of one variable shares with each bin of another, in one part. As a graph it has the bins for nodes, and those
 * counts for weights. A cut's weight is then the number of rows in which a union of one's bins differs from a union of the other's.
 */
final class BinTable {
    /** Two of the first variable's bins, which a thin cut parts. */
    record Neighbours(int lower, int upper) {}

    private final int own;
    private final int others;
    private final int threshold;
    /** No count needs to go beyond twice the threshold. */
    private final int[] shared;

    BinTable(int own, int others, int threshold) {
        this.own = own;
        this.others = others;
        this.threshold = threshold;
        this.shared = new int[own * others];
    }

    void add(int bin, int other) {
        shared[bin * others + other] = Math.min(shared[bin * others + other] + 1, 2 * threshold);
    }

    /** If so, no thin cut parts any two of these bins, whatever rows are added. */
    boolean links(BitSet bins) {
        int[] classes = classesOf(bins);
        return bins.stream().allMatch(bin -> classes[bin] == classes[bins.nextSetBit(0)]);
    }

    /**
     * Any thin cut among these bins parts one of them from the next that it is connected with at all. The small tails of any two related
     * columns share many rows, so a cut counts only up to half the rows of its smaller side.
     */
    List<Neighbours> partedAmong(BitSet bins) {
        int[] classes = classesOf(bins);
        List<Neighbours> parted = new ArrayList<>();
        for (int lower : bins.stream().toArray()) {
            int next = bins.nextSetBit(lower + 1);
            if (next >= 0 && classes[next] != classes[lower]) {
                int[] reached = search(lower, new int[shared.length]);
                bins.stream().filter(upper -> upper > lower && reached[upper] >= 0).findFirst().stream()
                        .filter(upper -> hasThinCut(lower, upper))
                        .forEach(upper -> parted.add(new Neighbours(lower, upper)));
            }
        }
        return parted;
    }

    /** Gives one number to nodes that no thin cut parts. It may miss some where another cut is thin. */
    private int[] classesOf(BitSet bins) {
        int[] all = bins.stream().toArray();
        if (IntStream.range(1, all.length).allMatch(at -> overlapOf(all[at - 1], all[at]) >= threshold)) {
            return new int[own];
        }
        int[] classes = IntStream.range(0, own + others).toArray();
        while (contract(classes)) {
            // Each round leaves fewer.
        }
        return classes;
    }

    /** The flow through single bins of the other variable, which settles most tables. */
    private long overlapOf(int one, int another) {
        long flow = 0;
        for (int other = 0; other < others; other++) {
            flow += Math.min(shared[one * others + other], shared[another * others + other]);
        }
        return flow;
    }

    /**
     * Nagamochi and Ibaraki's round: take next the class that shares most with those taken. No cut between it and the one before is lighter
     * than that share. A class is numbered by one of its nodes.
     */
    private boolean contract(int[] classes) {
        long[] share = new long[classes.length];
        int[] open = IntStream.of(classes).distinct().toArray();
        int[] before = classes.clone();
        int last = -1;
        for (int left = open.length; left > 0; left--) {
            int best = 0;
            for (int at = 1; at < left; at++) {
                best = share[open[at]] > share[open[best]] ? at : best;
            }
            int taken = open[best];
            open[best] = open[left - 1];
            last = share[taken] >= threshold ? last : taken;
            for (int node = 0; node < classes.length; node++) {
                if (before[node] == taken) {
                    classes[node] = last;
                    for (int far = firstOpposite(node); far < endOpposite(node); far++) {
                        share[before[far]] += shared[cellOf(node, far)];
                    }
                }
            }
        }
        return !Arrays.equals(before, classes);
    }

    /** The least cut equals the greatest flow, which is raised by one row at a time. */
    private boolean hasThinCut(int source, int sink) {
        int[] flows = new int[shared.length];
        for (int flow = 0; flow < threshold; flow++) {
            int[] reached = search(source, flows);
            if (reached[sink] < 0) {
                long[] sides = new long[2];
                IntStream.range(0, shared.length)
                        .forEach(cell -> sides[reached[cell / others] < 0 ? 0 : 1] += shared[cell]);
                return Math.min(sides[0], sides[1]) >= Math.max(threshold, 2L * flow);
            }
            for (int node = sink; node != source; node = reached[node]) {
                flows[cellOf(node, reached[node])] += node < own ? -1 : 1;
            }
        }
        return false;
    }

    /** For each node that more can flow to, the one before it on a shortest way. Else -1. */
    private int[] search(int source, int[] flows) {
        int[] from = new int[own + others];
        Arrays.fill(from, -1);
        from[source] = source;
        int[] queue = new int[from.length];
        queue[0] = source;
        for (int next = 0, end = 1; next < end; next++) {
            int node = queue[next];
            for (int far = firstOpposite(node); far < endOpposite(node); far++) {
                int cell = cellOf(node, far);
                if (from[far] < 0 && shared[cell] > (node < own ? flows[cell] : -flows[cell])) {
                    from[far] = node;
                    queue[end++] = far;
                }
            }
        }
        return from;
    }

    /** The first variable's bins are the first nodes. */
    private int firstOpposite(int node) {
        return node < own ? own : 0;
    }

    private int endOpposite(int node) {
        return node < own ? own + others : own;
    }

    private int cellOf(int node, int opposite) {
        return Math.min(node, opposite) * others + Math.max(node, opposite) - own;
    }
}
