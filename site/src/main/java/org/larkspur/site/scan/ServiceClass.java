package org.larkspur.site.scan;

/**
 * Consumers that share their passes. Each class has a circular scan of its own and an equal share of the threads' time,
 * so a consumer never waits for a pass that far costlier ones have slowed down ({@code journal/0240}).
 */
enum ServiceClass {
    /** A few vectors, for a job that has not yet made many passes. */
    SHORT,
    /** A few vectors, for a job that goes on asking. */
    ITERATING,
    /** Many vectors at once, as in a round of a predicted loop. */
    WIDE,
    /** As much as a table of moments. */
    HEAVY;

    private static final int PASSES_OF_A_SHORT_JOB = 20;

    /**
     * Costs count relative to reading. Where the disk sets the pace, nearly all work is cheap and shares one pass.
     *
     * @param readFlops the arithmetic that takes as long as reading a row
     */
    static ServiceClass of(long flopsPerRow, long readFlops, int earlierPasses) {
        if (flopsPerRow > 3 * readFlops) {
            return HEAVY;
        } else if (flopsPerRow > readFlops / 4) {
            return WIDE;
        }
        return earlierPasses < PASSES_OF_A_SHORT_JOB ? SHORT : ITERATING;
    }
}
