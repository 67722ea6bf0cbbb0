package org.larkspur.kernels.path;

import static org.larkspur.kernels.path.BatchProducts.LANES;
import static org.larkspur.kernels.path.BatchProducts.SPECIES;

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

    /** A lower bound holds for any subset of the rows, so it rests while it is so many times the root of the upper squares. */
    private static final int AMPLE = 16;

    private static final int BATCHES_BETWEEN_REVIEWS = 16;

    private final double[] origins;
    private final BitSet wanted;
    private final double[] leastMass;
    private final double[] leastSquares;
    private final double[] mostSquares;
    private final boolean[] watched;
    private final boolean[] lacking;
    private int batches;

    /**
     * @param origins for each place of a batch's stride
     * @param wanted the places that will be asked about
     */
    public TermBounds(double[] origins, BitSet wanted) {
        this.origins = origins;
        this.wanted = wanted;
        leastMass = new double[origins.length];
        leastSquares = new double[origins.length];
        mostSquares = new double[origins.length];
        watched = new boolean[origins.length / BatchProducts.WIDTH];
        wanted.stream().forEach(place -> watched[place / BatchProducts.WIDTH] = true);
        lacking = watched.clone();
    }

    /** Takes a batch, with the least and the greatest magnitude of each row's residuals. */
    public void add(PathBatch batch, double[] least, double[] most) {
        for (int block = 0; block < watched.length; block++) {
            int first = block * BatchProducts.WIDTH;
            if (watched[block]) {
                addUpper(batch.design, batch.rows, batch.stride, first, most);
            }
            for (int col = first; lacking[block] && col < first + BatchProducts.WIDTH; col += LANES) {
                addLower(batch.design, batch.rows, batch.stride, col, least);
            }
        }
        if (++batches % BATCHES_BETWEEN_REVIEWS == 0) {
            Arrays.fill(lacking, false);
            for (int place = wanted.nextSetBit(0); place >= 0; place = wanted.nextSetBit(place + 1)) {
                lacking[place / BatchProducts.WIDTH] |=
                        leastMass[place] * leastMass[place] <= AMPLE * AMPLE * mostSquares[place];
            }
        }
    }

    private void addUpper(double[] cells, int rows, int stride, int col, double[] most) {
        DoubleVector o0 = DoubleVector.fromArray(SPECIES, origins, col);
        DoubleVector o1 = DoubleVector.fromArray(SPECIES, origins, col + LANES);
        DoubleVector o2 = DoubleVector.fromArray(SPECIES, origins, col + 2 * LANES);
        DoubleVector s0 = DoubleVector.fromArray(SPECIES, mostSquares, col);
        DoubleVector s1 = DoubleVector.fromArray(SPECIES, mostSquares, col + LANES);
        DoubleVector s2 = DoubleVector.fromArray(SPECIES, mostSquares, col + 2 * LANES);
        for (int row = 0, at = col; row < rows; row++, at += stride) {
            DoubleVector residual = DoubleVector.broadcast(SPECIES, most[row]);
            DoubleVector t0 = DoubleVector.fromArray(SPECIES, cells, at).sub(o0).mul(residual);
            DoubleVector t1 =
                    DoubleVector.fromArray(SPECIES, cells, at + LANES).sub(o1).mul(residual);
            DoubleVector t2 = DoubleVector.fromArray(SPECIES, cells, at + 2 * LANES)
                    .sub(o2)
                    .mul(residual);
            s0 = t0.fma(t0, s0);
            s1 = t1.fma(t1, s1);
            s2 = t2.fma(t2, s2);
        }
        s0.intoArray(mostSquares, col);
        s1.intoArray(mostSquares, col + LANES);
        s2.intoArray(mostSquares, col + 2 * LANES);
    }

    private void addLower(double[] cells, int rows, int stride, int col, double[] least) {
        DoubleVector origin = DoubleVector.fromArray(SPECIES, origins, col);
        DoubleVector mass = DoubleVector.fromArray(SPECIES, leastMass, col);
        DoubleVector squares = DoubleVector.fromArray(SPECIES, leastSquares, col);
        for (int row = 0, at = col; row < rows; row++, at += stride) {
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
        return mostOf(mostSquares[place], terms);
    }

    /** The magnitudes of all the terms but any so many add up to no less than this. */
    public double leastWithout(int place, int terms) {
        return leastMass[place] * (1 - ROUNDING) - mostOf(leastSquares[place], terms);
    }

    private static double mostOf(double squares, int terms) {
        return Math.sqrt(terms * squares) * (1 + ROUNDING) + terms * UNDERFLOW;
    }
}
