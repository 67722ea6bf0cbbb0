package org.larkspur.language.machine;

import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.Progress;

/**
 * Puts NaN and the infinities back into the library's tables. The accuracy check takes only finite outputs, so {@code
 * packed} in {@code tables.dml} writes 0 for the others, and beneath the table a second one that says which they are.
 */
final class PackedTables {
    /** A model's tables stay finite, since they are the argument of a later job. */
    private static final Pattern NAMES =
            Pattern.compile("bins|cells|correlations|evidence|exposures|means|moments|quantiles|spread|top"
                    + "|(bins|estimated bins|counts|errors|losses|ranking) \\d+");

    private static final double[] BY_KIND = {0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY};
    private static final String ROW_OF_KINDS = "(not finite)";

    private PackedTables() {}

    /** The second table stays, under a name of its own, since a reader finds the figures by halving the rows. */
    static Progress.Output restored(Progress.Output output) {
        if (!NAMES.matcher(output.name()).matches()) {
            return output;
        }
        Matrix both = output.value();
        double[] cells = both.values().clone();
        int half = cells.length / 2;
        for (int cell = 0; cell < half; cell++) {
            if (cells[half + cell] != 0) {
                cells[cell] = BY_KIND[(int) cells[half + cell]];
            }
        }
        int rows = both.rows() / 2;
        List<String> given = output.names().rows();
        List<String> upper = given.isEmpty() ? Collections.nCopies(rows, "") : given.subList(0, rows);
        List<String> named = Stream.concat(upper.stream(), Collections.nCopies(rows, ROW_OF_KINDS).stream())
                .toList();
        return new Progress.Output(
                output.name(),
                new Matrix(both.rows(), both.cols(), cells),
                new AxisNames(named, output.names().cols()),
                output.line());
    }
}
