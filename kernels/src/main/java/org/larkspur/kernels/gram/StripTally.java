package org.larkspur.kernels.gram;

import static jdk.incubator.vector.VectorOperators.EQ;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.larkspur.kernels.gram.Panel.LANES;
import static org.larkspur.kernels.gram.Panel.SPECIES;

import java.util.function.IntToDoubleFunction;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;

/** A {@link TermTally} for each of {@link Panel#LANES} adjacent cells. */
public final class StripTally {
    private static final int CONTRIBUTING = 0;
    private static final int MASS = LANES;
    private static final int LARGEST = 2 * LANES;
    private static final int SECOND = 3 * LANES;
    private static final int LEADER = 4 * LANES;
    private static final int LEAD = 5 * LANES;
    private static final int CAP = 6 * LANES;
    private static final int CAPPED_MASS = 7 * LANES;

    private final double[] state = new double[8 * LANES];

    public StripTally(IntToDoubleFunction capOfLane) {
        for (int lane = 0; lane < LANES; lane++) {
            state[CAP + lane] = capOfLane.applyAsDouble(lane);
        }
    }

    /** Adds {@code factors[k] * (panel[rows[k], col] - pivots[col])}, for k under {@code count} and each lane's column. */
    public void add(Panel panel, int firstCol, double[] pivots, int[] rows, double[] factors, int count) {
        double[] cells = panel.cells;
        int start = Panel.start(firstCol);
        DoubleVector pivot = DoubleVector.fromArray(SPECIES, pivots, firstCol);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1);
        DoubleVector contributing = DoubleVector.fromArray(SPECIES, state, CONTRIBUTING);
        DoubleVector mass = DoubleVector.fromArray(SPECIES, state, MASS);
        DoubleVector largest = DoubleVector.fromArray(SPECIES, state, LARGEST);
        DoubleVector second = DoubleVector.fromArray(SPECIES, state, SECOND);
        DoubleVector leader = DoubleVector.fromArray(SPECIES, state, LEADER);
        DoubleVector lead = DoubleVector.fromArray(SPECIES, state, LEAD);
        for (int k = 0; k < count; k++) {
            DoubleVector term = DoubleVector.fromArray(SPECIES, cells, start + rows[k] * Panel.STRIP_WIDTH)
                    .sub(pivot)
                    .mul(factors[k]);
            DoubleVector magnitude = term.abs();
            DoubleVector counts = DoubleVector.zero(SPECIES).blend(one, term.compare(NE, 0.0));
            contributing = contributing.add(counts);
            mass = mass.add(magnitude);
            VectorMask<Double> record = magnitude.compare(GT, largest);
            second = second.blend(magnitude, magnitude.compare(GT, second)).blend(largest, record);
            largest = largest.blend(magnitude, record);
            // Neither comparison waits for the other, since each row's lead must wait for the last one's.
            VectorMask<Double> vacant = lead.compare(EQ, 0.0);
            lead = lead.sub(counts)
                    .blend(lead.add(counts), term.compare(EQ, leader).or(vacant));
            leader = leader.blend(term, vacant);
        }
        contributing.intoArray(state, CONTRIBUTING);
        mass.intoArray(state, MASS);
        largest.intoArray(state, LARGEST);
        second.intoArray(state, SECOND);
        leader.intoArray(state, LEADER);
        lead.intoArray(state, LEAD);
        addCapped(cells, start, pivots, firstCol, rows, factors, count);
    }

    /** A loop of its own: in a longer one the compiler runs out of room to inline, and boxes the vectors. */
    private void addCapped(
            double[] cells, int start, double[] pivots, int firstCol, int[] rows, double[] factors, int count) {
        DoubleVector pivot = DoubleVector.fromArray(SPECIES, pivots, firstCol);
        DoubleVector cap = DoubleVector.fromArray(SPECIES, state, CAP);
        DoubleVector capped = DoubleVector.fromArray(SPECIES, state, CAPPED_MASS);
        for (int k = 0; k < count; k++) {
            DoubleVector magnitude = DoubleVector.fromArray(SPECIES, cells, start + rows[k] * Panel.STRIP_WIDTH)
                    .sub(pivot)
                    .mul(factors[k])
                    .abs();
            capped = capped.add(magnitude.blend(cap, magnitude.compare(GT, cap)));
        }
        capped.intoArray(state, CAPPED_MASS);
    }

    /** Adds what was counted on other rows, as {@link TermTally#merge} does. */
    public void merge(StripTally other) {
        for (int lane = 0; lane < LANES; lane++) {
            state[CONTRIBUTING + lane] += other.state[CONTRIBUTING + lane];
            state[MASS + lane] += other.state[MASS + lane];
            state[CAPPED_MASS + lane] += other.state[CAPPED_MASS + lane];
            state[SECOND + lane] = Math.max(
                    Math.min(state[LARGEST + lane], other.state[LARGEST + lane]),
                    Math.max(state[SECOND + lane], other.state[SECOND + lane]));
            state[LARGEST + lane] = Math.max(state[LARGEST + lane], other.state[LARGEST + lane]);
            double lead = state[LEAD + lane];
            double otherLead = other.state[LEAD + lane];
            state[LEAD + lane] =
                    state[LEADER + lane] == other.state[LEADER + lane] ? lead + otherLead : Math.abs(lead - otherLead);
            state[LEADER + lane] = otherLead > lead ? other.state[LEADER + lane] : state[LEADER + lane];
        }
    }

    /** One cell's tally, to go on with by itself. */
    public TermTally copyOf(int lane) {
        return new TermTally(tally(lane), state[LARGEST + lane], state[LEADER + lane], (long) state[LEAD + lane]);
    }

    public TermSummary tally(int lane) {
        long contributing = (long) state[CONTRIBUTING + lane];
        return new TermSummary(
                contributing,
                state[MASS + lane],
                state[LARGEST + lane] + state[SECOND + lane],
                state[SECOND + lane],
                state[CAP + lane],
                state[CAPPED_MASS + lane],
                (contributing - (long) state[LEAD + lane]) / 2);
    }
}
