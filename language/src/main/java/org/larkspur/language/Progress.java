package org.larkspur.language;

import java.util.List;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.Matrix;

/** Where an {@link Execution} has stopped. */
public sealed interface Progress {
    /** Aggregates that do not depend on each other, and so can share a round trip. Never empty. */
    record Waiting(List<Demand> demands) implements Progress {}

    /** @param outputs in the order of writing; a scalar is 1 x 1 */
    record Finished(List<Output> outputs, List<PrintedLine> lines) implements Progress {
        /** As the script formatted them, with digits that may be only rounding. */
        public List<String> printed() {
            return lines.stream().map(line -> PrintedLine.textOf(line.pieces())).toList();
        }
    }

    record Output(String name, Matrix value, AxisNames names, int line) {}
}
