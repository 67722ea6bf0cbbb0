package org.larkspur.gate;

import java.util.Arrays;
import org.larkspur.kernels.scan.CompensatedColumnSums;
import org.larkspur.kernels.scan.MagnitudeSums;
import org.larkspur.kernels.scan.PanelRows;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.kernels.scan.RunningSums;
import org.larkspur.kernels.scan.UnequalPairs;

/**
 * The sums {@code t(panel - shifts) %*% weights} for one vector of weights, with the cheap by-products from which a
 * {@link Certificate} can clear them. Only the weights themselves are counted exactly.
 */
public final class StackedEvidence {
    /** Shorter batches bound the mass more tightly, and longer ones cost less. */
    private static final int BATCHES_PER_PASS = 128;

    /** The sample is ample once this share of its mass is known to lie outside its leading terms. */
    private static final double AMPLE_REST = 0.125;

    /** The most rows that are added up plainly, give or take a tile. */
    private static final int LONGEST_BATCH = 2048;

    /** A thread's search for unequal pairs gives up after so many times the threshold in rows. */
    private static final int PATIENCE = 32;

    /** All threads together give up after so many threads' shares, or a site with many would search most of its rows. */
    private static final int MOST_SEARCHERS = 4;

    private final Rules rules;
    private final PanelColumns columns;
    private final long batchLength;
    private final boolean compensated;
    private final RunningSums sums;
    private final CellEvidence weights;
    private final double[] pairs;
    private final double[] masses;
    private final MagnitudeSums sample;

    /** Null if no column is shifted. */
    private final MagnitudeSums rawSample;

    private volatile boolean paired;
    private long rowsPaired;
    private long rows;
    private long batches;

    /**
     * @param expectedRows a guess at the cohort's size, on which only the tightness of the bounds depends
     * @param compensated whether all the rows will be added so that nothing is lost to rounding
     */
    public StackedEvidence(Rules rules, PanelColumns columns, long expectedRows, boolean compensated) {
        this.compensated = compensated;
        this.rules = rules;
        this.columns = columns;
        batchLength = Math.min(expectedRows / BATCHES_PER_PASS, LONGEST_BATCH);
        sums = new RunningSums(columns.shifts(), columns.rawShifts());
        weights = new CellEvidence(rules.threshold());
        pairs = new double[columns.shifts().length];
        masses = new double[compensated ? pairs.length : 0];
        sample = new MagnitudeSums(columns.shifts());
        rawSample =
                Arrays.equals(columns.shifts(), columns.rawShifts()) ? null : new MagnitudeSums(columns.rawShifts());
    }

    /** The most heap that one takes: eight arrays as long as a row of the panel, four more for shifted columns, and one for compensation. */
    public static long mostBytes(Rules rules, PanelColumns columns, boolean compensated) {
        long arrays = (Arrays.equals(columns.shifts(), columns.rawShifts()) ? 8L : 12L) + (compensated ? 1 : 0);
        return arrays * columns.shifts().length * Double.BYTES + CellEvidence.mostBytes(rules);
    }

    /**
     * One thread's rows. It holds only the open batch: a pass has one of these for each job and thread, and whatever they hold
     * the collector must copy while the whole site stands still.
     */
    public final class PartialSum {
        private final double[] batch = new double[pairs.length];
        private final CellEvidence ownWeights = new CellEvidence(rules.threshold());
        private final long length = batchLength;

        /** Null until a tile is added with compensation. */
        private CompensatedColumnSums careful;

        private boolean seeking = true;
        private long ownRows;
        private int batchRows;
        private double batchWeight;

        /** Where a tile's products must be added, after {@link #expect}, with its cells less the {@link SplitShifts#coarse}. */
        public double[] batch() {
            return batch;
        }

        /** Whether the next tile should be shown to {@link StackedEvidence#pair}. */
        public boolean seeksPairs() {
            seeking = seeking && !paired && ownRows < (long) PATIENCE * rules.threshold();
            return seeking;
        }

        /** Takes the weights of a tile whose products are about to be added. */
        public void expect(double[] tileWeights, int count) {
            if (batchRows > 0 && batchRows >= length) {
                closeBatch();
            }
            batchWeight += ownWeights.add(tileWeights, count);
            ownRows += count;
            batchRows += count;
        }

        /** The {@link #batch} of a compensated sum. */
        public CompensatedColumnSums compensated() {
            careful = careful == null ? new CompensatedColumnSums(batch) : careful;
            return careful;
        }

        /** Adds a tile to the {@link #batch} of a compensated sum. */
        public void addCompensated(RowPanel panel, PanelRows tileRows, double[] tileWeights, int firstCol, int endCol) {
            compensated().add(panel, tileRows, columns.split().coarse(), tileWeights, firstCol, endCol);
        }

        /** Call it once, after the last tile. Partial sums finish one after another. */
        public void finish() {
            closeBatch();
            if (careful != null) {
                synchronized (StackedEvidence.this) {
                    sums.restore(careful.lost());
                    Arrays.setAll(masses, col -> masses[col] + careful.masses()[col]);
                }
            }
            weights.merge(ownWeights);
            rows += ownRows;
        }

        private void closeBatch() {
            if (careful != null) {
                columns.split().takeRestsOff(careful, batchWeight);
            } else {
                columns.split().takeRestsOff(batch, batchWeight);
            }
            synchronized (StackedEvidence.this) {
                sums.closeBatch(batch, batchWeight, ownWeights.mass());
                batches += batchRows > 0 ? 1 : 0;
            }
            batchRows = 0;
            batchWeight = 0;
        }
    }

    /** Samples rows that it has not been shown before, and looks for unequal terms, unless it has found enough. */
    public synchronized void pair(RowPanel panel, PanelRows tileRows, double[] tileWeights) {
        if (!paired) {
            UnequalPairs.count(panel, tileRows.list(), tileRows.count(), columns.shifts(), tileWeights, pairs);
            sample.addRows(panel, tileRows.list(), tileRows.count(), tileWeights);
            if (rawSample != null) {
                rawSample.addRows(panel, tileRows.list(), tileRows.count(), tileWeights);
            }
            rowsPaired += tileRows.count();
            paired = hasSeenEnough() || rowsPaired >= (long) MOST_SEARCHERS * PATIENCE * rules.threshold();
        }
    }

    private boolean hasSeenEnough() {
        for (int col : columns.dense()) {
            if (pairs[col] < rules.threshold()
                    || sample.massBeyond(col, rules.leadingRows()) < AMPLE_REST * sample.mass(col)) {
                return false;
            }
        }
        return true;
    }

    /** Adds the evidence of a pass over other rows. */
    public void merge(StackedEvidence other) {
        sums.merge(other.sums);
        weights.merge(other.weights);
        rows += other.rows;
        batches += other.batches;
        sample.merge(other.sample);
        if (rawSample != null) {
            rawSample.merge(other.rawSample);
        }
        for (int col = 0; col < pairs.length; col++) {
            pairs[col] += other.pairs[col];
        }
        Arrays.setAll(masses, col -> masses[col] + other.masses[col]);
    }

    public CellEvidence weights() {
        return weights;
    }

    /** The magnitudes of a column's terms, added up. Zero unless the sums are compensated. */
    double mass(int col) {
        return compensated ? masses[col] : 0;
    }

    boolean isCompensated() {
        return compensated;
    }

    PanelColumns columns() {
        return columns;
    }

    RunningSums sums() {
        return sums;
    }

    /** The terms of the rows that were shown to {@link #pair}. */
    MagnitudeSums sample() {
        return sample;
    }

    MagnitudeSums rawSample() {
        return rawSample == null ? sample : rawSample;
    }

    /** How many disjoint pairs of rows were seen to have unequal terms. */
    long unequalPairs(int col) {
        return (long) pairs[col];
    }

    long rows() {
        return rows;
    }

    long batches() {
        return batches;
    }
}
