package org.larkspur.site.boundary;

/**
 * The sum of some lines.
 *
 * @param fewestRows the least {@code min_rows} among them, or null if none had one
 * @param first the time of the first line, or null if there is none
 */
public record Received(
        long lines,
        long aggregates,
        long refusals,
        long cells,
        long bytes,
        Long fewestRows,
        String first,
        String last) {
    static final Received NOTHING = new Received(0, 0, 0, 0, 0, null, null, null);

    Received then(Received next) {
        boolean nextHasFewer = fewestRows == null || (next.fewestRows != null && next.fewestRows < fewestRows);
        return new Received(
                lines + next.lines,
                aggregates + next.aggregates,
                refusals + next.refusals,
                cells + next.cells,
                bytes + next.bytes,
                nextHasFewer ? next.fewestRows : fewestRows,
                first == null ? next.first : first,
                next.last);
    }
}
