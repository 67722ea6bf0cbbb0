package org.larkspur.site.scan;

import java.util.List;
import org.larkspur.gate.FilterEvidence;

/** Counts how each column of a filter divides one accumulator's rows, and adds that to the pass's total in the end. */
record FilterStep(double[] in, List<FilterEvidence> columns, List<FilterEvidence> total) implements Step {
    @Override
    public void run(Tile tile) {
        for (int col = 0; col < columns.size(); col++) {
            columns.get(col).add(in, col, columns.size(), tile.count());
        }
    }

    @Override
    public void finish() {
        for (int col = 0; col < columns.size(); col++) {
            total.get(col).merge(columns.get(col));
        }
    }
}
