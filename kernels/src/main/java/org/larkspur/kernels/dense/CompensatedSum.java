package org.larkspur.kernels.dense;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** A running sum that carries its own rounding error along, so that the error does not grow with the terms. */
public final class CompensatedSum {
    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;

    private double sum;
    private double carry;

    /** Exactly what {@code rounded}, the sum of two finite numbers, lacks. */
    public static double lost(double x, double y, double rounded) {
        double taken = rounded - x;
        return (x - (rounded - taken)) + (y - taken);
    }

    public void add(double term) {
        double after = sum + term;
        carry += lost(sum, term, after);
        sum = after;
    }

    /** Adds the first {@code count} terms. */
    public void addAll(double[] terms, int count) {
        int whole = SPECIES.loopBound(count);
        if (whole > 0) {
            for (double part : sumsOfLanes(terms, whole)) {
                add(part);
            }
        }
        for (int i = whole; i < count; i++) {
            add(terms[i]);
        }
    }

    /** Adds what the first {@code count} products have lost in being rounded. */
    public void addRests(double[] left, double[] right, double[] products, int count) {
        DoubleVector rests = DoubleVector.zero(SPECIES);
        int i = 0;
        for (; i < SPECIES.loopBound(count); i += SPECIES.length()) {
            DoubleVector product = DoubleVector.fromArray(SPECIES, products, i);
            rests = rests.add(DoubleVector.fromArray(SPECIES, left, i)
                    .fma(DoubleVector.fromArray(SPECIES, right, i), product.neg()));
        }
        carry += rests.reduceLanes(VectorOperators.ADD);
        for (; i < count; i++) {
            carry += Math.fma(left[i], right[i], -products[i]);
        }
    }

    /** What they lack goes into the carry. */
    private double[] sumsOfLanes(double[] terms, int count) {
        DoubleVector sums = DoubleVector.zero(SPECIES);
        DoubleVector lost = sums;
        for (int i = 0; i < count; i += SPECIES.length()) {
            DoubleVector term = DoubleVector.fromArray(SPECIES, terms, i);
            DoubleVector after = sums.add(term);
            DoubleVector taken = after.sub(sums);
            lost = lost.add(sums.sub(after.sub(taken)).add(term.sub(taken)));
            sums = after;
        }
        carry += lost.reduceLanes(VectorOperators.ADD);
        return sums.toArray();
    }

    public void merge(CompensatedSum other) {
        add(other.sum);
        carry += other.carry;
    }

    public double value() {
        return Double.isFinite(sum) ? sum + carry : sum;
    }
}
