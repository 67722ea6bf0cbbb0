package org.larkspur.language.value;

/**
 * What one run may use.
 *
 * @param work in units of about a nanosecond of one core
 */
public record Limits(long instructions, long work, long aggregates, long matrixCells, long liveCells) {
    public static final Limits FEDERATED = new Limits(50_000_000, 50_000_000_000L, 200_000, 1 << 24, 1 << 25);
    public static final Limits REHEARSAL = new Limits(400_000, 500_000_000, 10_000, 1 << 24, 1 << 25);
    public static final Limits POOLED =
            new Limits(FEDERATED.instructions, Long.MAX_VALUE, 0, Integer.MAX_VALUE - 8, Long.MAX_VALUE);
}
