package org.larkspur.site.gate;

import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.kernels.scan.RunningSums;
import org.larkspur.kernels.scan.UnequalPairs;

/**
 * The sums {@code t(panel - shifts) %*% weights} for one vector of weights, with the cheap by-products from which a
 * {@link Certificate} can clear them. Only the weights themselves are counted exactly.
 */
public final class StackedEvidence {
    /** Early batches are short, which keeps the bound on the mass tight where rows are few. */
    private static final int BATCHES_PER_DOUBLING = 48;

    /** The most rows that are added up plainly, give or take a tile. */
    private static final int LONGEST_BATCH = 2048;

    /** The search for unequal pairs gives up after so many times the threshold in rows. */
    private static final int PATIENCE = 32;

    private final Rules rules;
    private final PanelColumns columns;
    private final RunningSums sums;
    private final CellEvidence weights;
    private final double[] pairs;
    private int firstUnpaired;
    private long rows;
    private int batchRows;
    private double batchWeight;

    public StackedEvidence(Rules rules, PanelColumns columns) {
        this.rules = rules;
        this.columns = columns;
        sums = new RunningSums(columns.shifts().length);
        weights = new CellEvidence(rules.threshold());
        pairs = new double[columns.shifts().length];
    }

    /** Where the tile's products must be added before {@link #add} is called. */
    public double[] batch() {
        return sums.batch();
    }

    public void add(RowPanel panel, int[] panelRows, int count, double[] tileWeights) {
        batchWeight += weights.add(tileWeights, count);
        if (wantsPairs()) {
            UnequalPairs.count(panel, panelRows, count, columns.shifts(), tileWeights, pairs);
        }
        rows += count;
        batchRows += count;
        if (batchRows >= Math.min(rows / BATCHES_PER_DOUBLING, LONGEST_BATCH)) {
            closeBatch();
        }
    }

    private boolean wantsPairs() {
        int[] dense = columns.dense();
        while (firstUnpaired < dense.length && pairs[dense[firstUnpaired]] >= rules.threshold()) {
            firstUnpaired++;
        }
        return firstUnpaired < dense.length && rows < (long) PATIENCE * rules.threshold();
    }

    /** Call it after the last tile. */
    public void closeBatch() {
        sums.closeBatch(batchWeight, columns.shifts(), columns.rawShifts());
        batchRows = 0;
        batchWeight = 0;
    }

    /** Adds what was counted on other rows. */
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
