package org.larkspur.kernels.gram;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.larkspur.kernels.gram.Panel.LANES;
import static org.larkspur.kernels.gram.Panel.SPECIES;

import jdk.incubator.vector.DoubleVector;

/** Marks some of 64 neighbouring cells of a row, one bit for each. The arrays are padded to a multiple of that. */
public final class RowMarks {
    private RowMarks() {}

    public static long outside(double[] row, double[] floors, double[] caps, int first) {
        long bits = 0;
        for (int bit = 0; bit < Long.SIZE; bit += LANES) {
            DoubleVector x = DoubleVector.fromArray(SPECIES, row, first + bit);
            long below = x.compare(LT, DoubleVector.fromArray(SPECIES, floors, first + bit))
                    .toLong();
            long above = x.compare(GT, DoubleVector.fromArray(SPECIES, caps, first + bit))
                    .toLong();
            bits |= (below | above) << bit;
        }
        return bits;
    }

    public static long missing(double[] row, int first) {
        long bits = 0;
        for (int bit = 0; bit < Long.SIZE; bit += LANES) {
            DoubleVector x = DoubleVector.fromArray(SPECIES, row, first + bit);
            bits |= x.compare(NE, x).toLong() << bit;
        }
        return bits;
    }
}
