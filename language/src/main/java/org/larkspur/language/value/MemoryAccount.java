package org.larkspur.language.value;

/** The memory that a run shares with other jobs' runs. Whoever starts a job binds {@link #OF_JOB} on its thread. */
@FunctionalInterface
public interface MemoryAccount {
    ScopedValue<MemoryAccount> OF_JOB = ScopedValue.newInstance();

    /**
     * Says how much one part of the job holds, or is about to, and ends the run if there is no room for that. Giving
     * a part back, with 0 cells, never ends it, and so hides no failure when it is done in a {@code finally}.
     *
     * @param part replaces what the same part said before
     */
    void hold(Object part, long cells) throws InterruptedException;

    /** Ends the run if its memory is wanted for another job. */
    default void giveWayIfAsked() {}

    /** Boundless outside a job. */
    static MemoryAccount current() {
        return OF_JOB.orElse((_, _) -> {});
    }
}
