package org.larkspur.coordinator.driver;

import java.util.List;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.Matrix;

/** What a completed job returns. */
public record JobResult(List<Output> outputs, List<String> printed, Prediction prediction) {
    public JobResult(List<Output> outputs, List<String> printed) {
        this(outputs, printed, Prediction.NONE);
    }

    /** The passes that a loop which ran ahead took, the points that the sites evaluated in them, and the loop's turns. */
    public record Prediction(int passes, int evaluations, int iterations) {
        static final Prediction NONE = new Prediction(0, 0, 0);
    }

    /** @param estimatedError relative, in the Frobenius norm */
    public record Output(String name, Matrix value, AxisNames names, double estimatedError) {}
}
