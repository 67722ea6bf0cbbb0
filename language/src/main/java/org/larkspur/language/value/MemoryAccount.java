package org.larkspur.language.value;

import java.util.Map;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** The memory that a run shares with other jobs' runs. Whoever starts a job binds {@link #OF_JOB} on its thread. */
@FunctionalInterface
public interface MemoryAccount {
    ScopedValue<MemoryAccount> OF_JOB = ScopedValue.newInstance();
    String FOR_ONE_JOB = " MiB that the coordinator's heap has for one job";

    /**
     * Says how much one part of the job holds, or is about to, and ends the run if there is no room for that. Giving
     * a part back, with 0 cells, never ends it, and so hides no failure when it is done in a {@code finally}.
     *
     * @param part replaces what the same part said before
     */
    void hold(Object part, long cells) throws InterruptedException;

    /**
     * The same for things that are one object for all the jobs that name them by equal keys, and so are counted once.
     *
     * @param cellsByKey replaces all that the job has shared before
     */
    default void share(Map<?, Long> cellsByKey) throws InterruptedException {
        hold(
                MemoryAccount.class,
                cellsByKey.values().stream().mapToLong(Long::longValue).sum());
    }

    /** Ends the run if its memory is wanted for another job. */
    default void giveWayIfAsked() {}

    /** What {@link #hold} throws if the job would have more than the most that any may. */
    static LarkspurException exhausted(long mostBytes) {
        return Errors.limit(
                "the job needs more than the " + (mostBytes >> 20) + FOR_ONE_JOB,
                "Use smaller matrices, or fewer at a time, or ask the operator for a larger heap.");
    }

    /** Whichever of a job's runs meets it, that failure is the whole job's. */
    static boolean isExhausted(LarkspurException failure) {
        return failure.code() == ErrorCode.LIMIT_EXCEEDED
                && failure.getMessage().endsWith(FOR_ONE_JOB);
    }

    /** Boundless outside a job. */
    static MemoryAccount current() {
        return OF_JOB.orElse((_, _) -> {});
    }
}
