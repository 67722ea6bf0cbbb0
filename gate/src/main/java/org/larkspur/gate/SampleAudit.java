package org.larkspur.gate;

import static org.larkspur.kernels.gram.Panel.LANES;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.kernels.gram.StripTally;
import org.larkspur.kernels.gram.TermSummary;

/**
 * Clears one column of a cross product from a few of its rows and a bound on the terms of all the others. It can only
 * clear: where it has doubts, the product must be judged in a pass.
 */
final class SampleAudit {
    private static final int[] EVERY_ROW = IntStream.range(0, Panel.ROWS).toArray();

    private final TallyRules rules;
    private final double[] unseenTwoLargest;
    private final double[] leastMass;
    private final ProbeLayers probes;
    private final StripTally[] strips;
    private final BitSet doubtful;
    private final boolean hasCells;
    private long rowsSeen;

    /**
     * @param unseenTwoLargest for each cell, an upper bound on any two terms of rows that are not outliers, in magnitude
     * @param leastMass for each cell, a lower bound on the sum of the magnitudes of all its terms
     */
    SampleAudit(Rules rules, ProbeLayers probes, IntToDoubleFunction unseenTwoLargest, IntToDoubleFunction leastMass) {
        this.rules = new TallyRules(rules);
        this.probes = probes;
        this.doubtful = probes.numbers();
        this.unseenTwoLargest = new double[probes.end()];
        this.leastMass = new double[probes.end()];
        this.strips = new StripTally[probes.end() / LANES];
        this.hasCells = !doubtful.isEmpty();
        for (int cell = doubtful.nextSetBit(0); cell >= 0; cell = doubtful.nextSetBit(cell + 1)) {
            this.unseenTwoLargest[cell] = unseenTwoLargest.applyAsDouble(cell);
            this.leastMass[cell] = leastMass.applyAsDouble(cell);
        }
        for (int cell = doubtful.nextSetBit(0); cell >= 0; cell = inNextStrip(cell)) {
            int first = cell / LANES * LANES;
            strips[cell / LANES] = new StripTally(lane -> TallyRules.capFor(this.unseenTwoLargest[first + lane] / 2));
        }
    }

    private int inNextStrip(int cell) {
        return doubtful.nextSetBit((cell / LANES + 1) * LANES);
    }

    /** Adds each probe's terms: its column of the table's rows less its shift, times the factors. No row may be added twice. */
    void add(Panel rows, double[] factors) {
        rowsSeen += rows.rows();
        for (int cell = doubtful.nextSetBit(0); cell >= 0; cell = inNextStrip(cell)) {
            int first = probes.col(cell) / LANES * LANES;
            strips[cell / LANES].add(rows, first, probes.shiftsBeside(cell), EVERY_ROW, factors, rows.rows());
        }
    }

    /**
     * Whether every cell is sure to pass. To be asked only once all the outliers have been added.
     *
     * @param allSeen whether the table has no row but those that were added, as at a small site
     */
    boolean settle(boolean allSeen) {
        for (int cell = doubtful.nextSetBit(0); cell >= 0; cell = doubtful.nextSetBit(cell + 1)) {
            TermSummary seen = strips[cell / LANES].tally(cell % LANES);
            double unseen = allSeen ? 0 : unseenTwoLargest[cell];
            if (rules.surelyVaries(seen, rowsSeen)
                    && rules.surelySpread(seen, seen.twoLargest() + unseen, unseen / 2, leastMass[cell])) {
                doubtful.clear(cell);
            }
        }
        return doubtful.isEmpty();
    }

    /**
     * The product, if the audit of each of its columns is settled.
     *
     * @param sizes of each cell's terms
     */
    static Optional<Cleared> clear(Matrix product, double[] sizes, List<SampleAudit> columns) {
        if (columns.size() != product.cols() || !columns.stream().allMatch(audit -> audit.doubtful.isEmpty())) {
            return Optional.empty();
        }
        OptionalLong minRows = columns.stream()
                .filter(audit -> audit.hasCells)
                .mapToLong(audit -> audit.rules.rules().threshold())
                .min();
        double[] told = new double[sizes.length];
        Arrays.setAll(
                told,
                cell -> Terms.EXACT.sizeToTell(product.values()[cell], new Terms.Sizes(sizes[cell], 0, sizes[cell])));
        Optional<Matrix> cancelled =
                Optional.of(new Matrix(product.rows(), product.cols(), told)).filter(any -> !any.isZero());
        return Optional.of(new Cleared(new Cells(product, cancelled), minRows));
    }
}
