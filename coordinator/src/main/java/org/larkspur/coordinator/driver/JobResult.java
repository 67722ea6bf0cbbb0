package org.larkspur.coordinator.driver;

import java.util.List;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.Matrix;

/** What a completed job returns. */
public record JobResult(List<Output> outputs, List<String> printed) {
    /** @param estimatedError relative, in the Frobenius norm */
    public record Output(String name, Matrix value, AxisNames names, double estimatedError) {}
}
