package org.larkspur.site.boundary;

/**
 * The sum of some lines.
 *
 * @param fewestRows the least {@code min_rows} among them, or null if none had one
 * @param first the time of the first line, or null if there is none
 */
public record ReceiptTotals(
        long lines,
        long aggregates,
        long refusals,
        long cells,
        long bytes,
        Long fewestRows,
        String first,
        String last) {
    static final ReceiptTotals NOTHING = new ReceiptTotals(0, 0, 0, 0, 0, null, null, null);

    ReceiptTotals then(ReceiptTotals next) {
        boolean nextHasFewer = fewestRows == null || (next.fewestRows != null && next.fewestRows < fewestRows);
        return new ReceiptTotals(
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
