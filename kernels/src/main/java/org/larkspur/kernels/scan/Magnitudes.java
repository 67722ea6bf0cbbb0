package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** A summary of a tile's terms, taken in one sweep. If any term is not finite, neither is the mass. */
public final class Magnitudes {
    private double sum;
    private double mass;
    private double plainMass;
    private int notable;
    private int zeros;
    private int faint;

    /** Replaces the summary with that of the first {@code count} terms. */
    public void measure(double[] terms, int count, double noteAbove) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector bar = DoubleVector.broadcast(SPECIES, noteAbove);
        DoubleVector floor = DoubleVector.broadcast(SPECIES, Lanes.FAINT);
        DoubleVector sums = zero;
        DoubleVector masses = zero;
        DoubleVector plainMasses = zero;
        int above = 0;
        int none = 0;
        int small = 0;
        int whole = SPECIES.loopBound(count);
        for (int i = 0; i < whole; i += LANES) {
            DoubleVector term = DoubleVector.fromArray(SPECIES, terms, i);
            DoubleVector magnitude = term.abs();
            sums = sums.add(term);
            masses = masses.add(magnitude);
            VectorMask<Double> noted = bar.lt(magnitude);
            plainMasses = plainMasses.add(magnitude.blend(zero, noted));
            above += noted.trueCount();
            none += magnitude.eq(zero).trueCount();
            small += magnitude.lt(floor).trueCount();
        }
        sum = sums.reduceLanes(VectorOperators.ADD);
        mass = masses.reduceLanes(VectorOperators.ADD);
        plainMass = plainMasses.reduceLanes(VectorOperators.ADD);
        for (int i = whole; i < count; i++) {
            double magnitude = Math.abs(terms[i]);
            sum += terms[i];
            mass += magnitude;
            plainMass += magnitude > noteAbove ? 0 : magnitude;
            above += magnitude > noteAbove ? 1 : 0;
            none += magnitude == 0 ? 1 : 0;
            small += magnitude < Lanes.FAINT ? 1 : 0;
        }
        notable = above;
        zeros = none;
        faint = small;
    }

    public double sum() {
        return sum;
    }

    /** The sum of the magnitudes. */
    public double mass() {
        return mass;
    }

    /** The sum of the magnitudes that are not {@link #notable}. */
    public double plainMass() {
        return plainMass;
    }

    /** How many magnitudes exceed the one given. */
    public int notable() {
        return notable;
    }

    public int zeros() {
        return zeros;
    }

    /** How many magnitudes are under {@link Lanes#FAINT}, the zeros included. */
    public int faint() {
        return faint;
    }
}
