package org.larkspur.language.builtin;

import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.language.operator.Axis;
import org.larkspur.language.operator.Elementwise;
import org.larkspur.language.operator.Folds;
import org.larkspur.language.operator.MatrixProduct;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/**
 * {@code svd} of a matrix at the sites, and least squares, by way of its X'X. That squares the condition number, and the
 * accuracy check sees what it costs.
 */
final class TallMatrices {
    private TallMatrices() {}

    /** The left singular vectors have a row for each borrower, and so stay at the sites. */
    static Items singular(Graph graph, Rows matrix) {
        if (matrix.transposed()) {
            return Items.of(singular(graph, matrix.turned()).values().reversed());
        }
        List<Value> ofGram =
                LinearAlgebra.singular(graph, cross(graph, matrix, matrix)).values();
        Value values = Elementwise.unary(graph, UnaryOp.SQRT, ofGram.get(1));
        Value right = ofGram.get(2);
        Value scaled =
                Elementwise.binary(graph, BinaryOp.DIVIDE, right, Folds.fold(graph, RowFold.SUM, Axis.COLUMN, values));
        return Items.of(List.of(MatrixProduct.times(graph, matrix, scaled), values, right));
    }

    /** {@code t(left) %*% right}. */
    static Central cross(Graph graph, Value left, Value right) {
        return Shapes.central(graph, MatrixProduct.times(graph, Shapes.transpose(graph, left), right), "%*%");
    }
}
