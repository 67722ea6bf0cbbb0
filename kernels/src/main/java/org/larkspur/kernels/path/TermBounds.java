package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;
import static org.larkspur.kernels.path.PathBatch.STRIP;

import java.util.Arrays;
import java.util.BitSet;
import jdk.incubator.vector.DoubleVector;

/**
 * Bounds on the terms {@code (cell - origin) * residual} of each column, which hold at every point of a path at once. They
 * come from each row's least and greatest residual, so they cost no more for 300 points than for one.
 */
public final class TermBounds {
    /** More than the relative rounding error of these plain sums. */
    private static final double ROUNDING = 0x1p-20;

    /** More than the root of all the squares that may have underflowed. */
    private static final double UNDERFLOW = 0x1p-480;

    /** A lower bound holds for any subset of the rows, so it rests while it is so many times what a proof needs. */
    private static final double AMPLE = 1.5;

    private static final int BATCHES_BETWEEN_REVIEWS = 32;

    private final double[] origins;
    private final double[] reaches;
    private final BitSet wanted;
    private final int leadingRows;
    private final double[] leastMass;
    private final double[] leastSquares;
    private final double[] mostSquares;

    /** For each vector of places, whether its upper bound is taken from the rows at present, and whether its lower is. */
    private final boolean[] watched;

    private final boolean[] lacking;

    /** The vectors that were not watched in some rows. Those rows' terms are at most the reach times the peak. */
    private final BitSet unwatched = new BitSet();

    private double peak;
    private int batches;

    /**
     * @param origins for each place of a batch's stride
     * @param reaches likewise, a bound on the magnitude of its cells, which may be infinite
     * @param wanted the places that will be asked about
     * @param leadingRows the most terms that will be asked about together
     */
    public TermBounds(double[] origins, double[] reaches, BitSet wanted, int leadingRows) {
        this.origins = origins;
        this.reaches = reaches;
        this.wanted = wanted;
        this.leadingRows = leadingRows;
        leastMass = new double[origins.length];
        leastSquares = new double[origins.length];
        mostSquares = new double[origins.length];
        watched = new boolean[origins.length / LANES];
        wanted.stream().forEach(place -> watched[place / LANES] = true);
        lacking = watched.clone();
    }

    /** Takes a batch, with the least and the greatest magnitude of each row's residuals. */
    public void add(PathBatch batch, double[] least, double[] most) {
        for (int row = 0; row < batch.rows; row++) {
            if (most[row] > peak) {
                peak = most[row];
            }
        }
        for (int vector = 0; vector < watched.length; vector++) {
            if (watched[vector]) {
                addUpper(batch.design, batch.rows, vector * LANES, most);
            }
            if (lacking[vector]) {
                addLower(batch.design, batch.rows, vector * LANES, least);
            }
        }
        if (++batches % BATCHES_BETWEEN_REVIEWS == 0) {
            review();
        }
    }

    /** After some thousands of rows most columns need no more work, however many rows follow. */
    private void review() {
        Arrays.fill(watched, false);
        Arrays.fill(lacking, false);
        for (int place = wanted.nextSetBit(0); place >= 0; place = wanted.nextSetBit(place + 1)) {
            double mass = leastMass[place] / AMPLE;
            double unseen = mostUnseen(place);
            boolean thin = mass * mass <= Math.max(leadingRows * leastSquares[place], 8 * mostSquares[place]);
            boolean exposed = !(mass > 4 * unseen);
            lacking[place / LANES] |= thin || (exposed && Double.isFinite(unseen));
            watched[place / LANES] |= thin || exposed;
        }
        for (int vector = 0; vector < watched.length; vector++) {
            if (!watched[vector]) {
                unwatched.set(vector);
            }
        }
    }

    private double mostUnseen(int place) {
        return (reaches[place] + Math.abs(origins[place])) * peak * (1 + ROUNDING);
    }

    /** Two rows at a time, so that no addition waits for the last. */
    private void addUpper(double[] cells, int rows, int col, double[] most) {
        DoubleVector origin = DoubleVector.fromArray(SPECIES, origins, col);
        DoubleVector even = DoubleVector.fromArray(SPECIES, mostSquares, col);
        DoubleVector odd = DoubleVector.zero(SPECIES);
        int row = 0;
        for (int at = PathBatch.indexOf(col); row < rows - 1; row += 2, at += 2 * STRIP) {
            DoubleVector first = DoubleVector.fromArray(SPECIES, cells, at)
                    .sub(origin)
                    .mul(DoubleVector.broadcast(SPECIES, most[row]));
            DoubleVector second = DoubleVector.fromArray(SPECIES, cells, at + STRIP)
                    .sub(origin)
                    .mul(DoubleVector.broadcast(SPECIES, most[row + 1]));
            even = first.fma(first, even);
            odd = second.fma(second, odd);
        }
        DoubleVector last = DoubleVector.fromArray(SPECIES, cells, (rows - 1) * STRIP + PathBatch.indexOf(col))
                .sub(origin)
                .mul(DoubleVector.broadcast(SPECIES, (rows - row) * most[rows - 1]));
        last.fma(last, even).add(odd).intoArray(mostSquares, col);
    }

    private void addLower(double[] cells, int rows, int col, double[] least) {
        DoubleVector origin = DoubleVector.fromArray(SPECIES, origins, col);
        DoubleVector mass = DoubleVector.fromArray(SPECIES, leastMass, col);
        DoubleVector squares = DoubleVector.fromArray(SPECIES, leastSquares, col);
        for (int row = 0, at = PathBatch.indexOf(col); row < rows; row++, at += STRIP) {
            DoubleVector term = DoubleVector.fromArray(SPECIES, cells, at)
                    .sub(origin)
                    .mul(DoubleVector.broadcast(SPECIES, least[row]));
            mass = mass.add(term.abs());
            squares = squares.add(term.mul(term));
        }
        mass.intoArray(leastMass, col);
        squares.intoArray(leastSquares, col);
    }

    /** Adds the bounds of other rows. */
    public void merge(TermBounds other) {
        peak = Math.max(peak, other.peak);
        unwatched.or(other.unwatched);
        for (int place = 0; place < origins.length; place++) {
            leastMass[place] += other.leastMass[place];
            leastSquares[place] += other.leastSquares[place];
            mostSquares[place] += other.mostSquares[place];
        }
    }

    public double origin(int place) {
        return origins[place];
    }

    /** The magnitudes of so many terms add up to no more than this, by Cauchy and Schwarz. */
    public double mostOf(int place, int terms) {
        return mostOf(mostSquares[place], terms) + (unwatched.get(place / LANES) ? terms * mostUnseen(place) : 0);
    }

    /** The magnitudes of all the terms but any so many add up to no less than this. */
    public double leastWithout(int place, int terms) {
        return leastMass[place] * (1 - ROUNDING) - mostOf(leastSquares[place], terms);
    }

    private static double mostOf(double squares, int terms) {
        return Math.sqrt(terms * squares) * (1 + ROUNDING) + terms * UNDERFLOW;
    }
}
