package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.language.machine.Script;

/** Runs scripts that leave their result in {@code B}, through the driver or pooled, after a common opening. */
record Scripts(MemoryConsortium consortium, String opening) {
    static final RunOptions STEPPED = new RunOptions(1e-9, Map.of("loops", "step"));

    static final RunOptions PREDICTED = new RunOptions(1e-9, Map.of("loops", "predict"));

    interface Cell {
        double at(int row, int col);
    }

    static Matrix table(int cols, Cell cell) {
        double[] cells = new double[MemoryConsortium.ROWS * cols];
        Arrays.setAll(cells, i -> cell.at(i / cols, i % cols));
        return new Matrix(MemoryConsortium.ROWS, cols, cells);
    }

    Matrix run(String script) throws InterruptedException {
        return run(script, STEPPED);
    }

    Matrix run(String script, RunOptions options) throws InterruptedException {
        return result(script, options).outputs().getFirst().value();
    }

    JobResult result(String script, RunOptions options) throws InterruptedException {
        AttemptId attempt = new AttemptId(new JobId("job"), 1);
        try (RecoveryLog log = new RecoveryLog()) {
            return new Driver(consortium).run(attempt, submission(script), options, log);
        }
    }

    Matrix pooled(String script) {
        return Script.compile(submission(script).script())
                .runPooled(Map.of(), consortium::pooled)
                .outputs()
                .getFirst()
                .value();
    }

    void assertRight(String script) throws InterruptedException {
        assertThat(RelativeError.of(pooled(script), run(script))).as(script).isLessThan(1e-11);
    }

    void assertFails(String script, ErrorCode code) {
        consortium.forget();
        assertThatThrownBy(() -> run(script), "%s", script)
                .isInstanceOfSatisfying(
                        LarkspurException.class,
                        failure -> assertThat(failure.code()).isEqualTo(code));
    }

    Submission submission(String script) {
        return new Submission(new AnalystId("analyst"), opening + script + "\nwrite(B, 'B')", new TreeMap<>());
    }
}
