package org.larkspur.gate.joint;

import java.util.Arrays;
import java.util.Optional;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Variety;
import org.larkspur.protocol.PeerWire;
import org.larkspur.protocol.masked.FixedPoint;

/** What two passes show of one column of an operand. The first finds its peak, and the second measures against that. */
final class ColumnSurvey {
    /** A double's exponent and the first two bits of its fraction name its bin, so an octave has four. */
    private static final int BIN_SHIFT = 50;

    private static final int BINS = 96;

    private final Variety variety;
    private final long[] bins = new long[BINS + 1];
    private double peak;
    private double second;
    private double sum;
    private double squares;
    private long nonZero;
    private long atPeak;

    ColumnSurvey(Rules rules) {
        variety = new Variety(rules.threshold());
    }

    /** A value that is not a number spoils the peak, and so the norm. */
    void glance(double value) {
        double magnitude = Math.abs(value);
        if (!(magnitude <= second)) {
            second = Math.min(peak, magnitude);
            peak = Math.max(peak, magnitude);
        }
        variety.add(value, 1);
    }

    void measure(double value) {
        if (value != 0) {
            nonZero++;
            sum += value;
            atPeak += Math.abs(value) == peak ? 1 : 0;
            squares += (value / peak) * (value / peak);
            bins[Math.clamp(binOf(peak) - binOf(value), 0, BINS)]++;
        }
    }

    /** The scale leaves the site. It follows from the sum of squares, so that is judged as if it left too. */
    Optional<Refusal> refusal(Rules rules) {
        if (FixedPoint.exponentFor(norm()).isEmpty()) {
            return Optional.of(Refusal.OUT_OF_RANGE);
        } else if (rules.few(nonZero)) {
            return Optional.of(Refusal.FEW_ROWS_IN_CELL);
        } else if (rules.nearlyConstant(variety)) {
            return Optional.of(Refusal.NEARLY_CONSTANT);
        }
        return nonZero > 0 && rules.dominated(1 + (second / peak) * (second / peak), squares)
                ? Optional.of(Refusal.DOMINATED_CELL)
                : Optional.empty();
    }

    int exponent() {
        return FixedPoint.exponentFor(norm()).orElseThrow();
    }

    long nonZero() {
        return nonZero;
    }

    /** In units of the peak. It never leaves the site. */
    MagnitudeBound fine() {
        double[] heights = new double[BINS + 1];
        for (int bin = 0; bin < BINS && nonZero > 0; bin++) {
            heights[bin] = floorOf(bin) / peak;
        }
        long[] rows = bins.clone();
        Arrays.parallelPrefix(rows, Long::sum);
        return new MagnitudeBound(heights, rows);
    }

    /** In units of the least power of two that no row exceeds. The unit itself is not told. */
    MagnitudeBound coarse() {
        double unit = unit();
        MagnitudeBound outline = MagnitudeBound.outline(new long[MagnitudeBound.OUTLINE_STEPS]);
        for (int step = 0; step < MagnitudeBound.OUTLINE_STEPS; step++) {
            for (int bin = 0; bin <= BINS && floorOf(bin) >= unit * outline.heights()[step]; bin++) {
                outline.rows()[step] += bins[bin];
            }
        }
        return outline;
    }

    /**
     * What the peer is shown. Blurring takes less than two thresholds off a count. The exact count of a column of one
     * magnitude is told, since it follows from sums that may leave.
     */
    PeerWire.Outline.Column.Builder outline(Rules rules, long all) {
        MagnitudeBound blurred = coarse().blurred(rules, all);
        boolean exact = atPeak == nonZero && blurred.nonZero() == nonZero;
        return PeerWire.Outline.Column.newBuilder()
                .addAllRows(Arrays.stream(blurred.rows()).boxed().toList())
                .setMostRows(exact ? nonZero : Math.min(all, blurred.nonZero() + 2L * rules.threshold()));
    }

    JoinedColumns.Column joined(Rules rules, long all) {
        return new JoinedColumns.Column(
                exponent(), sum / all, unit(), largest(2), largest(rules.leadingRows()), nonZero);
    }

    /** An upper bound on the sum of so many magnitudes, in the unit. */
    private double largest(long count) {
        double bound = 0;
        long left = count;
        for (int bin = 0; bin <= BINS; bin++) {
            long taken = Math.min(left, bins[bin]);
            bound += (double) taken * (bin == 0 ? peak : floorOf(bin - 1));
            left -= taken;
        }
        return bound / unit();
    }

    /** The least power of two that no row exceeds. */
    double unit() {
        return Math.scalb(1.0, Math.getExponent(Math.nextDown(peak)) + 1);
    }

    private double norm() {
        return peak * Math.sqrt(squares);
    }

    private double floorOf(int bin) {
        return bin == BINS ? 0 : Double.longBitsToDouble(Math.max(0, binOf(peak) - bin) << BIN_SHIFT);
    }

    private static long binOf(double value) {
        return Double.doubleToRawLongBits(Math.abs(value)) >>> BIN_SHIFT;
    }
}
