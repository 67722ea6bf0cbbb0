package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import org.larkspur.kernels.dense.CompensatedSum;

/**
 * Each column's sum of {@code (cell - shift) * weight}: plain within a batch of rows and compensated across batches, so
 * that the error does not grow with the rows. The batches' magnitudes are added up too. By the triangle inequality they
 * bound the magnitudes of the terms from below, at no cost for each row.
 */
public final class RunningSums {
    /** More than the relative rounding error of a batch's plain sum. */
    public static final double ROUNDING = 0x1p-40;

    private final double[] shifts;
    private final double[] rawShifts;
    private final boolean twoMasses;
    private final double[] sums;
    private final double[] carries;
    private final MagnitudeSums batches;
    private final MagnitudeSums rawBatches;
    private final long[] hits;

    /** @param rawShifts a second set of shifts, for which only the mass is wanted */
    public RunningSums(double[] shifts, double[] rawShifts) {
        int stride = shifts.length;
        this.shifts = shifts;
        this.rawShifts = rawShifts;
        twoMasses = !Arrays.equals(shifts, rawShifts);
        sums = new double[stride];
        carries = new double[stride];
        batches = new MagnitudeSums(shifts);
        rawBatches = twoMasses ? new MagnitudeSums(rawShifts) : batches;
        hits = new long[stride];
    }

    /**
     * Moves a batch into the sums, and leaves it empty.
     *
     * @param batch some rows' sums of {@code (cell - shift) * weight}
     * @param weight the sum of the batch's weights
     * @param weightMass no less than the sum of their magnitudes
     */
    public void closeBatch(double[] batch, double weight, double weightMass) {
        // Short loops: in one long one the compiler runs out of room to inline, and boxes the vectors.
        batches.addBatch(batch);
        addSums(batch);
        if (twoMasses) {
            undoShifts(batch, weight, weightMass);
            rawBatches.addBatch(batch);
        }
        countHitsAndClear(batch);
    }

    /** Turns the batch into that of the raw cells. A sum that rounding may have made of nothing becomes zero. */
    private void undoShifts(double[] batch, double weight, double weightMass) {
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector weights = DoubleVector.broadcast(SPECIES, weight);
        for (int col = 0; col < batch.length; col += LANES) {
            DoubleVector shift = at(shifts, col).sub(at(rawShifts, col));
            DoubleVector raw = shift.fma(weights, at(batch, col));
            DoubleVector noise = shift.abs().mul(ROUNDING * weightMass).add(Double.MIN_NORMAL);
            raw.blend(zero, raw.abs().lt(noise)).intoArray(batch, col);
        }
    }

    private void addSums(double[] batch) {
        for (int col = 0; col < batch.length; col += LANES) {
            DoubleVector carry = at(carries, col);
            DoubleVector before = at(sums, col);
            DoubleVector term = at(batch, col);
            DoubleVector after = before.add(term);
            DoubleVector taken = after.sub(before);
            DoubleVector lost = before.sub(after.sub(taken)).add(term.sub(taken));
            after.intoArray(sums, col);
            carry.add(lost).intoArray(carries, col);
        }
    }

    private void countHitsAndClear(double[] batch) {
        for (int col = 0; col < batch.length; col++) {
            long magnitude = Double.doubleToRawLongBits(batch[col]) & Long.MAX_VALUE;
            hits[col] += -magnitude >>> (Long.SIZE - 1);
        }
        Arrays.fill(batch, 0);
    }

    /** Adds what the batches' own additions have lost. */
    public void restore(double[] lost) {
        Arrays.setAll(carries, col -> carries[col] + lost[col]);
    }

    /** Adds the closed batches of other rows. */
    public void merge(RunningSums other) {
        for (int col = 0; col < sums.length; col++) {
            double after = sums[col] + other.sums[col];
            carries[col] += other.carries[col] + CompensatedSum.lost(sums[col], other.sums[col], after);
            sums[col] = after;
            hits[col] += other.hits[col];
        }
        batches.merge(other.batches);
        if (twoMasses) {
            rawBatches.merge(other.rawBatches);
        }
    }

    public double sum(int col) {
        return sums[col] + carries[col];
    }

    public double mass(int col) {
        return batches.mass(col);
    }

    public double rawMass(int col) {
        return rawBatches.mass(col);
    }

    public MagnitudeSums batches() {
        return batches;
    }

    public MagnitudeSums rawBatches() {
        return rawBatches;
    }

    /** How many batches had a raw {@code cell * weight} that is not zero, at least. */
    public long hits(int col) {
        return hits[col];
    }

    private static DoubleVector at(double[] values, int col) {
        return DoubleVector.fromArray(SPECIES, values, col);
    }
}
