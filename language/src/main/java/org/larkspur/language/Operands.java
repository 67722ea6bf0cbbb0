package org.larkspur.language;

import java.util.IdentityHashMap;
import java.util.Map;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;

/**
 * A checksum of the ranges that each instruction of a script was given in one run. It tells whether the other arm of a branch
 * has changed any value that the script goes on to use, even one that leaves the outputs as they were.
 */
public final class Operands {
    private static final double GOLDEN_RATIO = 0.6180339887498949;
    private static final double ALIKE = 1e-11;

    private final Map<Object, Checksum> checksums = new IdentityHashMap<>();

    /** Null unless it holds what was run on a guess at a branch, which may yet be taken back. */
    private final Operands beforeGuess;

    private Operands keptIn = this;

    private static final class Checksum {
        private long count;
        private double low;
        private double high;

        void add(RangedMatrix operand, int position) {
            count++;
            for (int cell = 0; cell < operand.size(); cell++) {
                Range range = operand.full().get(cell).widened(ALIKE);
                // Each cell has a weight of its own, so that one change does not make up for another.
                double weight = 1 + position + (cell * GOLDEN_RATIO - Math.floor(cell * GOLDEN_RATIO));
                if (range.isOpen() || Double.isFinite(range.low())) {
                    low += weight * range.low();
                    high += weight * range.high();
                }
            }
        }

        Checksum with(Checksum other) {
            count += other.count;
            low += other.low;
            high += other.high;
            return this;
        }

        /** An instruction that ran more often in one run is in an arm. */
        boolean differsFrom(Checksum other) {
            return other != null && count == other.count && (low > other.high || other.low > high);
        }
    }

    public Operands() {
        this(null);
    }

    private Operands(Operands beforeGuess) {
        this.beforeGuess = beforeGuess;
    }

    /** For the instructions that are run on a guess. */
    public Operands onAGuess() {
        return new Operands(this);
    }

    /** Takes all the guesses so far for right, and returns the checksums of the whole run. */
    public Operands confirmed() {
        Operands whole = this;
        while (whole.beforeGuess != null) {
            whole = whole.beforeGuess;
        }
        for (Operands part = this; part.beforeGuess != null; part = part.beforeGuess) {
            for (Map.Entry<Object, Checksum> entry : part.checksums.entrySet()) {
                whole.checksums.merge(entry.getKey(), entry.getValue(), Checksum::with);
            }
            part.checksums.clear();
            part.keptIn = whole;
        }
        return whole;
    }

    /** @param operands null where one is no matrix */
    public void add(Object instruction, RangedMatrix[] operands) {
        for (int i = 0; i < operands.length; i++) {
            if (operands[i] != null) {
                keptIn.checksums
                        .computeIfAbsent(instruction, _ -> new Checksum())
                        .add(operands[i], i);
            }
        }
    }

    /** Whether some instruction's differ by more than rounding. */
    public boolean differFrom(Operands other) {
        return checksums.entrySet().stream()
                .anyMatch(entry -> entry.getValue().differsFrom(other.checksums.get(entry.getKey())));
    }
}
