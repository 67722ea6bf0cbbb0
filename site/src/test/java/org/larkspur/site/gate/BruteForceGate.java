package org.larkspur.site.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Refusal;

/** The rules for cells and for summed vectors, applied to whole vectors with no cleverness. */
final class BruteForceGate {
    private final int threshold;
    private final List<Long> contributing = new ArrayList<>();
    private final Set<Refusal> broken = EnumSet.noneOf(Refusal.class);

    /** Each side is its columns on the cohort's rows. A raw side is the same without its shifts. */
    BruteForceGate(int threshold, double[][] left, double[][] rawLeft, double[][] right, double[][] rawRight) {
        this.threshold = threshold;
        Stream.concat(Stream.of(left), Stream.of(right)).forEach(this::checkVariety);
        for (int i = 0; i < left.length; i++) {
            for (int j = 0; j < right.length; j++) {
                double[] terms = times(left[i], right[j]);
                contributing.add(Arrays.stream(terms).filter(term -> term != 0).count());
                checkVariety(terms);
                checkTerms(terms);
                checkTerms(times(rawLeft[i], right[j]));
                checkTerms(times(left[i], rawRight[j]));
                checkTerms(times(rawLeft[i], rawRight[j]));
            }
        }
    }

    Set<Refusal> broken() {
        return broken;
    }

    OptionalLong minRows() {
        return contributing.stream()
                .mapToLong(rows -> rows)
                .filter(rows -> rows > 0)
                .min();
    }

    private static double[] times(double[] left, double[] right) {
        return IntStream.range(0, left.length)
                .mapToDouble(row -> left[row] * right[row])
                .toArray();
    }

    private void checkTerms(double[] terms) {
        if (few(terms, term -> term != 0)
                || few(terms, Double::isNaN)
                || few(terms, term -> term == Double.POSITIVE_INFINITY)
                || few(terms, term -> term == Double.NEGATIVE_INFINITY)) {
            broken.add(Refusal.FEW_ROWS_IN_CELL);
        }
        double[] sorted = Arrays.stream(terms).map(Math::abs).sorted().toArray();
        double mass = Arrays.stream(sorted).sum();
        if (Double.isFinite(mass)
                && mass > 0
                && Arrays.stream(sorted).skip(Math.max(0, sorted.length - 2)).sum() >= 0.9 * mass) {
            broken.add(Refusal.DOMINATED_CELL);
        }
        double[] rest = Arrays.stream(sorted)
                .limit(Math.max(0, sorted.length - threshold + 1))
                .filter(term -> term != 0)
                .toArray();
        double share = Math.pow(Math.min(1, (double) rest.length / threshold), 4) / 1024;
        if (Double.isFinite(mass) && Arrays.stream(rest).sum() * (1 + share) < share * mass) {
            broken.add(Refusal.DOMINATED_CELL);
        }
    }

    private boolean few(double[] terms, java.util.function.DoublePredicate counted) {
        long count = Arrays.stream(terms).filter(counted).count();
        return count > 0 && count < threshold;
    }

    private void checkVariety(double[] vector) {
        double[] sorted =
                Arrays.stream(vector).map(value -> value + 0.0).sorted().toArray();
        int commonest = 0;
        for (int start = 0, end = 0; start < sorted.length; start = end) {
            while (end < sorted.length && Double.compare(sorted[end], sorted[start]) == 0) {
                end++;
            }
            commonest = Math.max(commonest, end - start);
        }
        int others = vector.length - commonest;
        if (others > 0 && others < threshold && others < commonest) {
            broken.add(Refusal.NEARLY_CONSTANT);
        }
    }
}
