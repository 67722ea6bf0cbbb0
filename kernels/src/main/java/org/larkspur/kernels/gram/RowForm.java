package org.larkspur.kernels.gram;

import static org.larkspur.kernels.gram.Panel.LANES;
import static org.larkspur.kernels.gram.Panel.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/** Linear forms of rows, with the magnitudes that their rounding is proportional to. */
public final class RowForm {
    private RowForm() {}

    /**
     * The sum of {@code coefficients * (row - pivots)}, or zero if it is no more than {@code noise} times the sum of its terms'
     * magnitudes. A cell without a coefficient may be anything. The arrays have the length {@link Panel#widthFor}.
     */
    public static double valueAboveNoise(double[] row, double[] pivots, double[] coefficients, double noise) {
        DoubleVector values = DoubleVector.zero(SPECIES);
        DoubleVector magnitudes = values;
        for (int col = 0; col < coefficients.length; col += LANES) {
            DoubleVector coefficient = DoubleVector.fromArray(SPECIES, coefficients, col);
            DoubleVector term = DoubleVector.fromArray(SPECIES, row, col)
                    .sub(DoubleVector.fromArray(SPECIES, pivots, col))
                    .mul(coefficient)
                    .blend(coefficient, coefficient.compare(VectorOperators.EQ, 0.0));
            values = values.add(term);
            magnitudes = magnitudes.add(term.abs());
        }
        double value = values.reduceLanes(VectorOperators.ADD);
        return Math.abs(value) > noise * magnitudes.reduceLanes(VectorOperators.ADD) ? value : 0;
    }

    /** The length of {@code scales * (row - centre)}, with arrays as above. A cell without a scale may be anything. */
    public static double distance(double[] row, double[] centre, double[] scales) {
        DoubleVector squares = DoubleVector.zero(SPECIES);
        for (int col = 0; col < scales.length; col += LANES) {
            DoubleVector scale = DoubleVector.fromArray(SPECIES, scales, col);
            DoubleVector offset = DoubleVector.fromArray(SPECIES, row, col)
                    .sub(DoubleVector.fromArray(SPECIES, centre, col))
                    .mul(scale)
                    .blend(scale, scale.compare(VectorOperators.EQ, 0.0));
            squares = offset.fma(offset, squares);
        }
        return Math.sqrt(squares.reduceLanes(VectorOperators.ADD));
    }

    /** Adds {@code coefficient * row} to the sums, and its magnitudes to theirs. */
    public static void addTerms(double[] row, double coefficient, double[] sums, double[] magnitudes) {
        int col = 0;
        for (; col < SPECIES.loopBound(sums.length); col += LANES) {
            DoubleVector term = DoubleVector.fromArray(SPECIES, row, col).mul(coefficient);
            DoubleVector.fromArray(SPECIES, sums, col).add(term).intoArray(sums, col);
            DoubleVector.fromArray(SPECIES, magnitudes, col).add(term.abs()).intoArray(magnitudes, col);
        }
        for (; col < sums.length; col++) {
            sums[col] += coefficient * row[col];
            magnitudes[col] += Math.abs(coefficient * row[col]);
        }
    }
}
