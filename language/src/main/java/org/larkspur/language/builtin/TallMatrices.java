package org.larkspur.language.builtin;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.language.operator.Axis;
import org.larkspur.language.operator.Elementwise;
import org.larkspur.language.operator.MatrixProduct;
import org.larkspur.language.operator.Reductions;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/**
 * {@code svd} of a matrix at the sites, and least squares, by way of its X'X. That squares the condition number, and the
 * accuracy check sees what it costs.
 *
 * <p>It also squares the magnitudes. A matrix whose squares overflow gives a result that is not finite, and one whose
 * squares underflow is refused.
 */
final class TallMatrices {
    private static final double SMALLEST_SQUARE = 0x1p-900;

    private TallMatrices() {}

    /** The left singular vectors have a row for each borrower, and so stay at the sites. */
    static Items singular(Graph graph, Rows matrix) {
        if (matrix.transposed()) {
            return Items.of(singular(graph, matrix.turned()).values().reversed());
        }
        List<Value> ofGram = LinearAlgebra.singular(graph, gram(graph, matrix)).values();
        Value values = Elementwise.unary(graph, UnaryOp.SQRT, ofGram.get(1));
        Value right = ofGram.get(2);
        Value scaled = Elementwise.binary(
                graph, BinaryOp.DIVIDE, right, Reductions.fold(graph, RowFold.SUM, Axis.COLUMN, values));
        return Items.of(List.of(MatrixProduct.times(graph, matrix, scaled), values, right));
    }

    /**
     * {@code t(matrix) %*% matrix}. Whether a column is tiny or all zeros cannot be told from its squares, so a zero on
     * the diagonal is let through only beside a column that dwarfs it either way.
     */
    static Central gram(Graph graph, Value matrix) {
        Central gram = cross(graph, matrix, matrix);
        return graph.provided(gram, graph.verdict(() -> !hasUnderflowed(gram.matrix()), TallMatrices::underflow, gram));
    }

    private static boolean hasUnderflowed(Matrix gram) {
        double[] squares =
                IntStream.range(0, gram.rows()).mapToDouble(i -> gram.get(i, i)).toArray();
        return Arrays.stream(squares).allMatch(square -> square < SMALLEST_SQUARE)
                || Arrays.stream(squares).anyMatch(square -> square > 0 && square < SMALLEST_SQUARE);
    }

    private static LarkspurException underflow() {
        return new LarkspurException(
                ErrorCode.NUMERICALLY_UNSTABLE,
                "the matrix is zero, or has a column so small that its squares underflow",
                "Scale the columns to a moderate size first.");
    }

    /** {@code t(left) %*% right}. */
    static Central cross(Graph graph, Value left, Value right) {
        return Shapes.central(graph, MatrixProduct.times(graph, Shapes.transpose(graph, left), right), "%*%");
    }
}
