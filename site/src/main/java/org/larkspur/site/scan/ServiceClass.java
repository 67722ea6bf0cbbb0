package org.larkspur.site.scan;

import org.larkspur.algebra.rows.Cohort;
import org.larkspur.site.memory.KeptValues;

/**
 * Consumers that share their passes. Each class has a circular scan of its own and a share of the threads' time,
 * so a consumer never waits for a pass that far costlier ones have slowed down ({@code journal/0240}).
 */
public enum ServiceClass {
    /** Next to nothing beside reading the rows, for a job that has not yet made many round trips. See {@link #isTiny}. */
    TINY(4),
    /** A few vectors, for a job that has not yet made many round trips. */
    SHORT(48),
    /** A few vectors, for a job that goes on asking. */
    ITERATING(96),
    /** Many vectors at once, as in a round of a parfor. */
    WIDE(96),
    /** As much as a table of moments. */
    HEAVY(0);

    /** The arithmetic that takes as long as reading a cell from memory, on the usual processors. */
    static final int FLOPS_PER_CELL_IN_MEMORY = 100;

    private static final int STEPS_OF_A_SHORT_JOB = 20;
    private static final int MOST_STEPS_COUNTED = 4;
    private static final int MOST_READS_IF_URGENT = 16;
    private static final int TINY_STEPS_IN_A_READ = 32;

    private final int mostReadsPerPass;

    ServiceClass(int mostReadsPerPass) {
        this.mostReadsPerPass = mostReadsPerPass;
    }

    /** How far a pass may be stretched while most jobs are away, in times that reading the rows takes. */
    int mostReadsPerPass(boolean urgent) {
        return urgent ? Math.min(mostReadsPerPass, MOST_READS_IF_URGENT) : mostReadsPerPass;
    }

    /** Its share of the threads' time when others compete. A job leaves the first class soon, so none starves for it. */
    int weight(boolean urgent) {
        if (urgent) {
            return 16;
        }
        return this == SHORT ? 4 : 1;
    }

    /**
     * A job's first step is often its only one, and a table that jobs share is often all that they wait for. A young job is
     * also urgent while its steps, were they like this one, would not add up to a wide one. No more than a few are counted,
     * or a short loop would end among the long ones that began with it.
     */
    static boolean isUrgent(Request request, long flopsPerRow, long readFlops) {
        long steps = request.kept().steps();
        if (request.kept().isRebuilding()
                && steps < STEPS_OF_A_SHORT_JOB
                && of(flopsPerRow, readFlops, steps) != HEAVY) {
            // A short loop's recipe must not wait among those of the long loops that the same fault has struck.
            return true;
        }
        return steps == 0
                || !request.cancellable()
                || of(Math.min(steps + 1, MOST_STEPS_COUNTED) * flopsPerRow, readFlops, steps) == SHORT;
    }

    /**
     * A first step may cost twice as much as the others, since it also asks what its columns are like. A pass that goes over
     * earlier steps again, to rebuild a value or to check ranges, is judged by those steps. Otherwise a short job would begin or
     * end among the long ones.
     */
    static boolean isTiny(Request request, ScanConsumer consumer, long flopsPerRow, long readFlops) {
        KeptValues job = request.kept();
        if (job.steps() >= STEPS_OF_A_SHORT_JOB) {
            return false;
        }
        return flopsPerRow <= (job.steps() == 0 ? 2 : 1) * readFlops / TINY_STEPS_IN_A_READ
                || ((job.isRebuilding() || consumer.checksEarlierSteps())
                        && job.hadOnlyTinyPasses()
                        && of(flopsPerRow, readFlops, job.steps()) != HEAVY);
    }

    /** Whether the next step of a job that has made so many can be of this class. */
    boolean isOpenTo(long earlierSteps) {
        return earlierSteps < STEPS_OF_A_SHORT_JOB ? this != ITERATING : this != TINY && this != SHORT;
    }

    /** Where the rows are taken to be in memory. */
    public static ServiceClass of(Request request, Cohort cohort, ScanConsumer consumer) {
        long readFlops = (long) FLOPS_PER_CELL_IN_MEMORY * request.widestRow(cohort);
        return of(consumer.flopsPerRow(), readFlops, request.kept().steps());
    }

    /**
     * Costs count relative to reading. Where the disk sets the pace, nearly all work is cheap and shares one pass.
     *
     * @param readFlops the arithmetic that takes as long as reading a row
     */
    static ServiceClass of(long flopsPerRow, long readFlops, long earlierSteps) {
        if (flopsPerRow > 3 * readFlops) {
            return HEAVY;
        } else if (flopsPerRow > readFlops / 4) {
            return WIDE;
        }
        return earlierSteps < STEPS_OF_A_SHORT_JOB ? SHORT : ITERATING;
    }
}
