package org.larkspur.site.gate;

import java.util.concurrent.atomic.AtomicBoolean;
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
    private static final int BATCHES_PER_LAP = 128;

    /** The most rows that are added up plainly, give or take a tile. */
    private static final int LONGEST_BATCH = 2048;

    /** A lane's search for unequal pairs gives up after so many times the threshold in rows. */
    private static final int PATIENCE = 32;

    private final Rules rules;
    private final PanelColumns columns;
    private final long batchLength;
    private final AtomicBoolean paired;
    private final RunningSums sums;
    private final CellEvidence weights;
    private final double[] pairs;
    private boolean seeking = true;
    private long rows;
    private int batchRows;
    private double batchWeight;

    /** @param expectedRows a guess at the cohort's size, on which only the tightness of the bounds depends */
    public StackedEvidence(Rules rules, PanelColumns columns, long expectedRows) {
        this(rules, columns, Math.min(expectedRows / BATCHES_PER_LAP, LONGEST_BATCH), new AtomicBoolean());
    }

    private StackedEvidence(Rules rules, PanelColumns columns, long batchLength, AtomicBoolean paired) {
        this.rules = rules;
        this.columns = columns;
        this.batchLength = batchLength;
        this.paired = paired;
        sums = new RunningSums(columns.shifts().length);
        weights = new CellEvidence(rules.threshold());
        pairs = new double[columns.shifts().length];
    }

    /** Empty evidence for one thread's rows, to be merged into this. Once one lane has enough pairs, all stop looking. */
    public StackedEvidence newLane() {
        return new StackedEvidence(rules, columns, batchLength, paired);
    }

    /** Where a tile's products must be added, after {@link #expect}. */
    public double[] batch() {
        return sums.batch();
    }

    /** Whether the next tile should be shown to {@link #pair}. */
    public boolean seeksPairs() {
        seeking = seeking && !paired.get() && rows < (long) PATIENCE * rules.threshold();
        return seeking;
    }

    public void pair(RowPanel panel, PanelRows tileRows, double[] tileWeights) {
        UnequalPairs.count(panel, tileRows.list(), tileRows.count(), columns.shifts(), tileWeights, pairs);
        if (hasEnoughPairs()) {
            paired.set(true);
        }
    }

    /** Takes the weights of a tile whose products are about to be added. */
    public void expect(double[] tileWeights, int count) {
        if (batchRows > 0 && batchRows >= batchLength) {
            closeBatch();
        }
        batchWeight += weights.add(tileWeights, count);
        rows += count;
        batchRows += count;
    }

    private boolean hasEnoughPairs() {
        for (int col : columns.dense()) {
            if (pairs[col] < rules.threshold()) {
                return false;
            }
        }
        return true;
    }

    private void closeBatch() {
        sums.closeBatch(batchWeight, columns.shifts(), columns.rawShifts());
        batchRows = 0;
        batchWeight = 0;
    }

    /** Adds a lane that has seen its last tile. */
    public void merge(StackedEvidence lane) {
        lane.closeBatch();
        sums.merge(lane.sums);
        weights.merge(lane.weights);
        rows += lane.rows;
        for (int col = 0; col < pairs.length; col++) {
            pairs[col] += lane.pairs[col];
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
