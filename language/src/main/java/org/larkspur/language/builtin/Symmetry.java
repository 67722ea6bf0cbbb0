package org.larkspur.language.builtin;

import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.value.Graph;

/** Shows the accuracy check what is lost when a nearly symmetric matrix is decomposed as the mean of itself and its transpose. */
final class Symmetry {
    private Symmetry() {}

    /** A perturbed run reads only the upper triangle, as other engines do, and so differs by the asymmetry that was removed. */
    static Matrix disturbed(Graph graph, Matrix square) {
        return graph.rounding().isExact()
                ? square
                : Cellwise.tabulate(
                        square.rows(), square.cols(), (row, col) -> square.get(Math.min(row, col), Math.max(row, col)));
    }
}
