package org.larkspur.accuracy.proof;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.fragment.PathPoints;

/**
 * The unknown vectors that one run's {@link LinearError}s are made of: one for the error of each gradient, and one for the rounding
 * of each operation. Of each only a bound on its length is known.
 */
final class ErrorSources {
    private double[] lengths = new double[64];
    private int count;
    private int added;
    private final boolean numbersRoundings;
    private final List<Integer> gradients = new ArrayList<>();

    /** The cells that some factor treats otherwise than the first cell, as a penalty that spares the intercept does. */
    private BitSet secondGroup = new BitSet();

    /** @param numbersRoundings if not, a {@link LinearError} has only the multiples of gradients, and is several times shorter */
    ErrorSources(boolean numbersRoundings) {
        this.numbersRoundings = numbersRoundings;
    }

    /** Returns the number of a rounding's new source, or -1 if it gets none. */
    int add(double length) {
        return add(length, numbersRoundings);
    }

    private int add(double length, boolean numbered) {
        Unproved.unless(Double.isFinite(length), "its values or their errors are not finite");
        added++;
        if (!numbered) {
            return -1;
        }
        lengths = count < lengths.length ? lengths : Arrays.copyOf(lengths, 2 * count);
        lengths[count] = length;
        return count++;
    }

    int addGradient(double length) {
        Unproved.unless(turns() < PathPoints.MOST, "it may have more than " + PathPoints.MOST + " turns");
        gradients.add(count);
        return add(length, true);
    }

    int ofGradient(int turn) {
        return gradients.get(turn);
    }

    /** With or without a number. */
    int added() {
        return added;
    }

    int count() {
        return count;
    }

    int turns() {
        return gradients.size();
    }

    /** By number, and not to be changed. */
    double[] lengths() {
        return lengths;
    }

    /** The factor's one value, or its value in each of the two groups of cells. Empty if it has others. */
    Optional<double[]> byGroup(double[] factor) {
        BitSet others = new BitSet();
        for (int cell = 1; cell < factor.length; cell++) {
            others.set(cell, factor[cell] != factor[0]);
        }
        if (others.isEmpty()) {
            return Optional.of(new double[] {factor[0]});
        }
        double second = factor[others.nextSetBit(0)];
        if (others.stream().anyMatch(cell -> factor[cell] != second)
                || !(secondGroup.isEmpty() || secondGroup.equals(others))) {
            return Optional.empty();
        }
        secondGroup = others;
        return Optional.of(new double[] {factor[0], second});
    }
}
