package org.larkspur.gate;

import static org.larkspur.kernels.gram.Panel.LANES;

import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.kernels.gram.StripTally;
import org.larkspur.kernels.gram.TermSummary;
import org.larkspur.kernels.gram.TermTally;

/**
 * The doubtful cells of one left column. Their terms are tallied a strip at a time, on the rows where that column is off its
 * pivot, and a strip is dropped as soon as no unseen row could make one of its cells fail.
 */
final class CellAudit {
    private final TallyRules rules;
    private final MomentSums sums;
    private final int col;
    private final double pivot;
    private final double[] rightPivots;
    private final int[] doubtfulLanes;
    private final StripTally[] strips;
    private final TableEvidence known;
    private final BitSet asked = new BitSet();
    private int doubtful;

    record Doubts(int[] lanes, StripTally[] strips) {}

    /** @param rightPivots padded as a panel is */
    CellAudit(TallyRules rules, MomentSums sums, int col, double pivot, double[] rightPivots, TableEvidence evidence) {
        this.known = evidence.of(col, pivot);
        this.rules = rules;
        this.sums = sums;
        this.col = col;
        this.pivot = pivot;
        this.rightPivots = rightPivots;
        this.doubtfulLanes = new int[Math.ceilDiv(sums.cells().cols(), LANES)];
        this.strips = new StripTally[doubtfulLanes.length];
    }

    /** A cell of which there is evidence already needs no rows. */
    void doubt(int rightCol, Suppression suppression) {
        asked.set(rightCol);
        Optional<TableEvidence.Cell> evidence = knownOf(rightCol);
        if (evidence.isEmpty()) {
            doubtfulLanes[rightCol / LANES] |= 1 << (rightCol % LANES);
            doubtful++;
        } else if (!showsLawful(evidence.get())) {
            suppression.cellFails(col, rightCol);
        }
    }

    /** Wider ranges make an audit's bounds coarser. Evidence serves only if it decides its cell under those too, as a fresh audit would. */
    private Optional<TableEvidence.Cell> knownOf(int other) {
        return known.cell(other, rightPivots[other]).filter(cell -> showsLawful(cell) || wouldFailAfresh(cell));
    }

    /** A cap only grows, and the terms that were cut to an earlier one add up to no more than they would now. */
    private boolean showsLawful(TableEvidence.Cell cell) {
        return cell.tally()
                .map(TermTally::tally)
                .map(all -> passes(all, Math.max(all.cap(), capOf(cell.other())), all.cappedMass()))
                .orElse(peakOf(cell.other()) <= cell.limit());
    }

    /** For a cell that is not shown to be lawful: its tally has the present cap, or no cap would help. */
    private boolean wouldFailAfresh(TableEvidence.Cell cell) {
        return cell.tally()
                .map(TermTally::tally)
                .filter(all -> all.cap() == capOf(cell.other()) || !passes(all, 0, all.mass()))
                .isPresent();
    }

    private boolean passes(TermSummary all, double cap, double cappedMass) {
        return rules.passes(
                new TermSummary(
                        all.contributing(),
                        all.mass(),
                        all.twoLargest(),
                        all.second(),
                        cap,
                        cappedMass,
                        all.unequalPairs()),
                sums.weights().rows());
    }

    private double capOf(int other) {
        return TallyRules.capFor(peakOf(other));
    }

    private double peakOf(int other) {
        return sums.peak(col, pivot, other, rightPivots[other]);
    }

    /** Once no doubt is left, or every row has been added. */
    TableEvidence.Cells evidence() {
        return TableEvidence.pack(
                col,
                pivot,
                rightPivots,
                asked.stream()
                        .mapToObj(other -> knownOf(other).orElseGet(() -> learntOf(other)))
                        .toList());
    }

    private TableEvidence.Cell learntOf(int other) {
        return isDoubtful(other)
                ? new TableEvidence.Cell(other, 0, Optional.of(strips[other / LANES].copyOf(other % LANES)))
                : new TableEvidence.Cell(other, peakOf(other), Optional.empty());
    }

    private boolean isDoubtful(int other) {
        return (doubtfulLanes[other / LANES] >> (other % LANES) & 1) != 0;
    }

    int col() {
        return col;
    }

    /** Whether a row in which its column is zero has no term in its cells. */
    boolean skipsZeros() {
        return pivot == 0;
    }

    boolean open() {
        return doubtful > 0;
    }

    /**
     * @param rowsSeen counts the panels' rows too
     * @param rows scratch, of a panel's length, as is {@code factors}
     */
    void add(Panel left, Panel right, double[] weights, long rowsSeen, int[] rows, double[] factors) {
        int count = factorsOf(left, col, pivot, weights, rows, factors);
        for (int strip = 0; strip < strips.length; strip++) {
            if (doubtfulLanes[strip] != 0 && (count > 0 || strips[strip] == null)) {
                if (strips[strip] == null) {
                    strips[strip] = newTally(strip);
                }
                strips[strip].add(right, strip * LANES, rightPivots, rows, factors, count);
                settle(strip, rowsSeen);
            }
        }
    }

    /** Lists the rows in which a column is off its pivot, with their weighted offsets, and returns how many they are. */
    static int factorsOf(Panel left, int col, double pivot, double[] weights, int[] rows, double[] factors) {
        int count = 0;
        for (int row = 0; row < left.rows(); row++) {
            rows[count] = row;
            factors[count] = weights[row] * (left.get(row, col) - pivot);
            count += factors[count] != 0 ? 1 : 0;
        }
        return count;
    }

    private StripTally newTally(int strip) {
        return new StripTally(lane -> {
            int other = strip * LANES + lane;
            return other < sums.cells().cols() ? capOf(other) : 0;
        });
    }

    private void settle(int strip, long rowsSeen) {
        for (int lanes = doubtfulLanes[strip]; lanes != 0; lanes &= lanes - 1) {
            int lane = Integer.numberOfTrailingZeros(lanes);
            int other = strip * LANES + lane;
            TermSummary seen = strips[strip].tally(lane);
            double peak = peakOf(other);
            double leastMass = Math.abs(sums.about(col, pivot, other, rightPivots[other]));
            if (rules.surelyVaries(seen, rowsSeen) && rules.surelySpread(seen, 2 * peak, peak, leastMass)) {
                doubtfulLanes[strip] &= ~(1 << lane);
                doubtful--;
            }
        }
        if (doubtfulLanes[strip] == 0) {
            strips[strip] = null;
        }
    }

    Doubts doubts() {
        return new Doubts(doubtfulLanes, strips);
    }

    /** Adds the same audit of other rows. */
    void merge(Doubts other) {
        doubtful = 0;
        for (int strip = 0; strip < strips.length; strip++) {
            doubtfulLanes[strip] &= other.lanes()[strip];
            doubtful += Integer.bitCount(doubtfulLanes[strip]);
            if (strips[strip] == null) {
                strips[strip] = other.strips()[strip];
            } else if (other.strips()[strip] != null) {
                strips[strip].merge(other.strips()[strip]);
            }
        }
    }

    /** Reports the cells that fail, once every row has been added. */
    void close(long rows, Suppression suppression) {
        IntStream.range(0, sums.cells().cols())
                .filter(this::isDoubtful)
                .filter(other -> !rules.passes(strips[other / LANES].tally(other % LANES), rows))
                .forEach(other -> suppression.cellFails(col, other));
    }
}
