package org.larkspur.language;

import java.util.List;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.Matrix;

/** Where an {@link Execution} has stopped. */
public sealed interface Progress {
    /** Aggregates that do not depend on each other, and so can share a round trip. Never empty. */
    record Waiting(List<Demand> demands) implements Progress {}

    /** @param outputs in the order of writing; a scalar is 1 x 1 */
    record Finished(List<Output> outputs, List<String> printed, List<Figures> figures) implements Progress {
        public Finished(List<Output> outputs, List<String> printed) {
            this(outputs, printed, List.of());
        }
    }

    /**
     * Printed text that rests on the data, but not on an iteration, whose progress and length may differ between engines.
     *
     * @param hasRange whether the run carries ranges, and a value in the text is not exact
     */
    record Figures(String text, int line, boolean hasRange) {}

    record Output(String name, Matrix value, AxisNames names, int line) {}
}
