package org.larkspur.accuracy.proof;

import java.util.Arrays;

/**
 * How a vector differs from its exact value, as a sum of multiples of {@link ErrorSources}. Unlike a range it remembers which errors
 * two vectors share, so that they cancel in a difference. The multiples may differ between the two groups of cells.
 */
final class LinearError {
    static final LinearError NONE = new LinearError(new double[][] {{}});

    /** Null for a group that the vector lacks, as coefficients lack an intercept that is kept apart from them. */
    private final double[][] multiples;

    private double length = -1;

    private LinearError(double[][] multiples) {
        this.multiples = multiples;
    }

    static LinearError of(int source) {
        return NONE.times(new double[] {1}, source);
    }

    int groups() {
        return multiples.length;
    }

    /** The first in which the vector has cells. */
    int firstGroup() {
        return multiples[0] == null ? 1 : 0;
    }

    boolean lacksAGroup() {
        return in(0) == null || in(1) == null;
    }

    /** Of the cells in one group, as a vector of their own. */
    LinearError only(int group) {
        return beside(group, null);
    }

    /** Of a vector with this one in a group, and exact zeros in the other. */
    LinearError paddedFrom(int group) {
        return beside(group, new double[0]);
    }

    private LinearError beside(int group, double[] other) {
        Unproved.unless(groups() == 1 || in(1 - group) == null, "it mixes its intercept with its other coefficients");
        double[][] both = {other, other};
        both[group] = in(group);
        return new LinearError(both);
    }

    double multipleOf(int source, int group) {
        double[] own = in(group);
        return source < own.length ? own[source] : 0;
    }

    private double[] in(int group) {
        return multiples[Math.min(group, multiples.length - 1)];
    }

    /** This times a factor for each group, plus a source that is newer than all of its own. */
    LinearError times(double[] factors, int rounding) {
        return NONE.plus(factors, this, rounding);
    }

    LinearError plus(double factor, LinearError other) {
        return plus(new double[] {factor}, other, -1);
    }

    /** @param rounding a source to add that is newer than those of both, or -1 */
    LinearError plus(double[] factors, LinearError other, int rounding) {
        double[][] sum = new double[Math.max(factors.length, Math.max(groups(), other.groups()))][];
        for (int group = 0; group < sum.length; group++) {
            double factor = factors[Math.min(group, factors.length - 1)];
            double[] theirs = other.in(group);
            if (in(group) == null || theirs == null) {
                continue;
            }
            double[] cells =
                    Arrays.copyOf(in(group), Math.max(rounding + 1, Math.max(in(group).length, theirs.length)));
            for (int source = 0; source < theirs.length; source++) {
                cells[source] += factor * theirs[source];
            }
            if (rounding >= 0) {
                cells[rounding] += 1;
            }
            sum[group] = cells;
        }
        return new LinearError(sum);
    }

    /** A bound on its length, if all its sources point the same way. */
    double length(ErrorSources sources) {
        if (length < 0) {
            length = distance(0, NONE, sources);
        }
        return length;
    }

    /** The same of this less a multiple of the other. */
    double distance(double factor, LinearError other, ErrorSources sources) {
        double[] lengths = sources.lengths();
        double[] ofGroups = new double[Math.max(groups(), other.groups())];
        for (int group = 0; group < ofGroups.length; group++) {
            double[] own = in(group);
            double[] theirs = other.in(group);
            ofGroups[group] = own == null || theirs == null ? 0 : distance(own, factor, theirs, lengths);
        }
        return ofGroups.length == 1 ? ofGroups[0] : Math.hypot(ofGroups[0], ofGroups[1]);
    }

    /** In four sums, so that no addition waits for the one before. */
    private static double distance(double[] own, double factor, double[] theirs, double[] lengths) {
        double[] other = factor == 0 ? own : theirs;
        double s0 = 0, s1 = 0, s2 = 0, s3 = 0;
        int at = 0;
        for (int end = Math.min(own.length, other.length) - 3; at < end; at += 4) {
            s0 += Math.abs(own[at] - factor * other[at]) * lengths[at];
            s1 += Math.abs(own[at + 1] - factor * other[at + 1]) * lengths[at + 1];
            s2 += Math.abs(own[at + 2] - factor * other[at + 2]) * lengths[at + 2];
            s3 += Math.abs(own[at + 3] - factor * other[at + 3]) * lengths[at + 3];
        }
        for (; at < Math.max(own.length, other.length); at++) {
            s0 += Math.abs((at < own.length ? own[at] : 0) - (at < other.length ? factor * other[at] : 0))
                    * lengths[at];
        }
        return s0 + s1 + s2 + s3;
    }
}
