package org.larkspur.gate;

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

    /** The bound grows with the root of this product, so a larger cohort needs fewer batches. */
    private static final double AMPLE_ROWS_TIMES_BATCHES = 1e6;

    /** The most rows that are added up plainly, give or take a tile. */
    private static final int LONGEST_BATCH = 2048;

    /** A thread's search for unequal pairs gives up after so many times the threshold in rows. */
    private static final int PATIENCE = 32;

    private final Rules rules;
    private final PanelColumns columns;
    private final long batchLength;
    private final RunningSums sums;
    private final CellEvidence weights;
    private final double[] pairs;
    private volatile boolean paired;
    private long rows;

    /** @param expectedRows a guess at the cohort's size, on which only the tightness of the bounds depends */
    public StackedEvidence(Rules rules, PanelColumns columns, long expectedRows) {
        this.rules = rules;
        this.columns = columns;
        double batches = Math.min(BATCHES_PER_PASS, AMPLE_ROWS_TIMES_BATCHES / (expectedRows + 1));
        batchLength = (long) Math.min((double) expectedRows / batches, LONGEST_BATCH);
        sums = new RunningSums(columns.shifts(), columns.rawShifts());
        weights = new CellEvidence(rules.threshold());
        pairs = new double[columns.shifts().length];
    }

    /**
     * One thread's rows. It holds only the open batch: a pass has one of these for each job and thread, and whatever they hold
     * the collector must copy while the whole site stands still.
     */
    public final class PartialSum {
        private final double[] batch = new double[pairs.length];
        private final CellEvidence ownWeights = new CellEvidence(rules.threshold());
        private final long length = batchLength;
        private boolean seeking = true;
        private long ownRows;
        private int batchRows;
        private double batchWeight;

        /** Where a tile's products must be added, after {@link #expect}. */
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

        /** Call it once, after the last tile. Partial sums finish one after another. */
        public void finish() {
            closeBatch();
            weights.merge(ownWeights);
            rows += ownRows;
        }

        private void closeBatch() {
            synchronized (StackedEvidence.this) {
                sums.closeBatch(batch, batchWeight);
            }
            batchRows = 0;
            batchWeight = 0;
        }
    }

    /** Looks for unequal terms among rows that it has not been shown before, unless it has found enough. */
    public synchronized void pair(RowPanel panel, PanelRows tileRows, double[] tileWeights) {
        if (!paired) {
            UnequalPairs.count(panel, tileRows.list(), tileRows.count(), columns.shifts(), tileWeights, pairs);
            paired = hasEnoughPairs();
        }
    }

    private boolean hasEnoughPairs() {
        for (int col : columns.dense()) {
            if (pairs[col] < rules.threshold()) {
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
        for (int col = 0; col < pairs.length; col++) {
            pairs[col] += other.pairs[col];
        }
    }

    public CellEvidence weights() {
        return weights;
    }

    PanelColumns columns() {
        return columns;
    }

    RunningSums sums() {
        return sums;
    }

    /** How many disjoint pairs of rows were seen to have unequal terms. */
    long unequalPairs(int col) {
        return (long) pairs[col];
    }

    long rows() {
        return rows;
    }
}
