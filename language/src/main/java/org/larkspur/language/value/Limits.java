package org.larkspur.language.value;

/**
 * What one run may use.
 *
 * @param work in units of about a nanosecond of one core
 */
public record Limits(
        long instructions, long work, long aggregates, long matrixCells, long liveCells, long outputCells) {
    /** More than a cell takes with its ranges and the samples of its error. */
    private static final int CELLS_WITH_RANGES = 32;

    public static final Limits FEDERATED = new Limits(50_000_000, 50_000_000_000L, 200_000, 1 << 24, 1 << 25, 1 << 23);

    /** A search for bins takes thousands of probes for each column, and the library's scripts are known to end. */
    public static final Limits LIBRARY = FEDERATED.withTime(2_000_000_000, 2_000_000_000_000L, 5_000_000);

    public static final Limits REHEARSAL = FEDERATED.withTime(400_000, 500_000_000, 10_000);
    /** For finding out, in a few seconds at most, whether a long loop is too long. */
    public static final Limits LONG_REHEARSAL = FEDERATED.withTime(5_000_000, 5_000_000_000L, FEDERATED.aggregates);

    public static final Limits POOLED = new Limits(
            FEDERATED.instructions, Long.MAX_VALUE, 0, Integer.MAX_VALUE - 8, Long.MAX_VALUE, Long.MAX_VALUE);

    /** For the replay with ranges of a run that has kept to these. It does the same steps, and its job's account limits its memory. */
    public Limits forRanges() {
        return new Limits(
                instructions,
                Long.MAX_VALUE,
                aggregates,
                matrixCells,
                liveCells == Long.MAX_VALUE ? liveCells : CELLS_WITH_RANGES * liveCells,
                outputCells);
    }

    private Limits withTime(long mostInstructions, long mostWork, long mostAggregates) {
        return new Limits(mostInstructions, mostWork, mostAggregates, matrixCells, liveCells, outputCells);
    }
}
