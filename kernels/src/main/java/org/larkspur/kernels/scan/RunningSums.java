package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/**
 * Each column's sum of {@code (cell - shift) * weight}: plain within a batch of rows and compensated across batches, so
 * that the error does not grow with the rows. The batches' magnitudes are added up too. By the triangle inequality they
 * bound the magnitudes of the terms from below, at no cost for each row.
 */
public final class RunningSums {
    private final double[] batch;
    private final double[] sums;
    private final double[] carries;
    private final double[] mass;
    private final double[] rawMass;
    private final long[] hits;

    public RunningSums(int stride) {
        batch = new double[stride];
        sums = new double[stride];
        carries = new double[stride];
        mass = new double[stride];
        rawMass = new double[stride];
        hits = new long[stride];
    }

    /** Where {@link ColumnProducts} adds the open batch's {@code cell * weight}. */
    public double[] batch() {
        return batch;
    }

    /**
     * Moves the open batch into the sums.
     *
     * @param weight the sum of the batch's weights
     * @param rawShifts a second set of shifts, for which only the mass is wanted
     */
    public void closeBatch(double weight, double[] shifts, double[] rawShifts) {
        // Short loops: in one long one the compiler runs out of room to inline, and boxes the vectors.
        addMass(weight, shifts, mass);
        addMass(weight, rawShifts, rawMass);
        addSums(weight, shifts);
        countHitsAndClear();
    }

    private void addMass(double weight, double[] shifts, double[] total) {
        DoubleVector less = DoubleVector.broadcast(SPECIES, -weight);
        for (int col = 0; col < batch.length; col += LANES) {
            DoubleVector term = at(shifts, col).fma(less, at(batch, col));
            at(total, col).add(term.abs()).intoArray(total, col);
        }
    }

    private void addSums(double weight, double[] shifts) {
        DoubleVector less = DoubleVector.broadcast(SPECIES, -weight);
        for (int col = 0; col < batch.length; col += LANES) {
            DoubleVector carry = at(carries, col);
            DoubleVector before = at(sums, col);
            DoubleVector term = at(shifts, col).fma(less, at(batch, col));
            DoubleVector after = before.add(term);
            DoubleVector taken = after.sub(before);
            DoubleVector lost = before.sub(after.sub(taken)).add(term.sub(taken));
            after.intoArray(sums, col);
            carry.add(lost).intoArray(carries, col);
        }
    }

    private void countHitsAndClear() {
        for (int col = 0; col < batch.length; col++) {
            long magnitude = Double.doubleToRawLongBits(batch[col]) & Long.MAX_VALUE;
            hits[col] += -magnitude >>> (Long.SIZE - 1);
        }
        Arrays.fill(batch, 0);
    }

    /** Adds the closed batches of other rows. */
    public void merge(RunningSums other) {
        for (int col = 0; col < sums.length; col++) {
            double after = sums[col] + other.sums[col];
            carries[col] += other.carries[col] + CarefulSum.lost(sums[col], other.sums[col], after);
            sums[col] = after;
            mass[col] += other.mass[col];
            rawMass[col] += other.rawMass[col];
            hits[col] += other.hits[col];
        }
    }

    public double sum(int col) {
        return sums[col] + carries[col];
    }

    public double mass(int col) {
        return mass[col];
    }

    public double rawMass(int col) {
        return rawMass[col];
    }

    /** How many batches had a {@code cell * weight} that is not zero, at least. */
    public long hits(int col) {
        return hits[col];
    }

    private static DoubleVector at(double[] values, int col) {
        return DoubleVector.fromArray(SPECIES, values, col);
    }
}
