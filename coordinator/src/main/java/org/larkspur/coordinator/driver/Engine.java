package org.larkspur.coordinator.driver;

import java.util.function.Consumer;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.planner.Explanation;

/** What the job queue and the API need of the planner and the driver. Failures are {@link LarkspurException}s. */
public interface Engine {
    /** Compiles and rehearses the script against the newest catalog. No row is read and no site is asked. */
    Explanation explain(Submission submission, RunOptions options);

    /**
     * Runs one attempt on the calling thread, which may be interrupted to abandon it.
     *
     * @param onPinned is handed the attempt's federation as soon as it exists, for its versions and live traffic
     */
    JobResult run(AttemptId attempt, Submission submission, RunOptions options, Consumer<Federation> onPinned)
            throws InterruptedException;
}
