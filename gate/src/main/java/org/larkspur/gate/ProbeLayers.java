package org.larkspur.gate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.larkspur.kernels.gram.Panel;

/**
 * The left columns of a product as the gate looks at them: each a column of the table, less a shift. They keep their places in the
 * table's rows, which therefore need no gathering. A column's second shift goes into a second layer, and a probe's number is its layer
 * times the width, plus its column.
 */
final class ProbeLayers {
    private final int width;
    private final List<double[]> layers = new ArrayList<>();
    private final BitSet taken = new BitSet();

    ProbeLayers(int cols) {
        width = Panel.widthFor(cols);
    }

    /** Unless it is there already. */
    void add(int col, double shift) {
        int probe = col;
        for (; taken.get(probe); probe += width) {
            if (shift(probe) == shift) {
                return;
            }
        }
        if (probe >= end()) {
            layers.add(new double[width]);
        }
        shiftsBeside(probe)[col] = shift;
        taken.set(probe);
    }

    BitSet numbers() {
        return (BitSet) taken.clone();
    }

    /** Above every number. */
    int end() {
        return layers.size() * width;
    }

    int col(int probe) {
        return probe % width;
    }

    double shift(int probe) {
        return shiftsBeside(probe)[col(probe)];
    }

    /** Those of its layer, by column. */
    double[] shiftsBeside(int probe) {
        return layers.get(probe / width);
    }
}
