package org.larkspur.language.operator;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Diagonal;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Filled;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.OuterProduct;
import org.larkspur.language.value.Positions;
import org.larkspur.language.value.RowSet;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Selection;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** The rows, and the orientation, that all operands of one operation at the sites must share. */
record Alignment(Graph graph, String operation, Rows leader) {

    /** Empty if no operand is at the sites. */
    static Optional<Alignment> of(Graph graph, String operation, List<? extends Value> operands) {
        for (Value operand : operands) {
            if (operand instanceof Rows rows) {
                return Optional.of(new Alignment(graph, operation, rows));
            }
        }
        return Optional.empty();
    }

    /** The operand's columns, where a scalar or a single row stands for itself in every row. */
    Columns broadcast(Value operand) {
        boolean oneRow =
                operand instanceof Central central && (leader.transposed() ? central.cols() : central.rows()) == 1;
        if (oneRow) {
            return constant(upright((Central) operand));
        }
        if (operand instanceof Filled filled && filled.transposed() != leader.transposed() && filled.width() == 1) {
            return broadcast(Shapes.central(graph, filled, operation));
        }
        if (operand instanceof Filled filled && filled.transposed() == leader.transposed()) {
            requireHeight(filled.height(), true, () -> misfit(operand));
            return constant(filled.row());
        }
        return columns(operand);
    }

    /** The columns of an operand that has one row for each borrower. */
    Columns columns(Value operand) {
        return switch (operand) {
            case Rows rows
            when rows.transposed() == leader.transposed() -> {
                leader.set().requireSame(graph, rows.set());
                yield rows.columns();
            }
            case Rows rows ->
                throw rows.width() == 1 && leader.width() == 1 ? Errors.releasesRows(operation) : misfit(rows);
            case Filled filled
            when filled.transposed() == leader.transposed() -> {
                requireHeight(filled.height(), () -> misfit(operand));
                yield constant(filled.row());
            }
            case Positions _ -> throw Errors.addressesRows("a sequence that runs along the rows");
            case Central _, Filled _, Diagonal _, Selection _, OuterProduct _, Text _, Items _ ->
                constant(onlyRow(Shapes.central(graph, operand, operation)));
        };
    }

    /** Makes the run fail unless the number is that of the rows. */
    void requireHeight(Central claimed, Supplier<LarkspurException> otherwise) {
        requireHeight(claimed, false, otherwise);
    }

    private void requireHeight(Central claimed, boolean orOne, Supplier<LarkspurException> otherwise) {
        if (graph.countedBy(claimed).filter(this::hasTheRowsOf).isEmpty()) {
            Central actual = leader.set().count(graph);
            graph.check(
                    () -> claimed.number() == actual.number() || (orOne && claimed.number() == 1),
                    otherwise,
                    claimed,
                    actual);
        }
    }

    private boolean hasTheRowsOf(RowSet other) {
        return leader.set().isFilteredLike(other) && leader.set().base().hasKeysOf(other.base());
    }

    LarkspurException misfit(Value operand) {
        return Errors.shapes(operation, leader, operand);
    }

    /** A central matrix of the full height may meet the rows only if it cannot tell one from another. */
    private Central onlyRow(Central operand) {
        Central tall = upright(operand);
        if (tall.rows() != graph.need(leader.set().count(graph)).get(0, 0)) {
            throw misfit(operand);
        }
        Supplier<Matrix> first = () -> {
            double[] cells = tall.matrix().values();
            if (!Arrays.equals(cells, tall.cols(), cells.length, cells, 0, cells.length - tall.cols())) {
                throw Errors.addressesRows("a vector of the script's own making with one cell for each borrower");
            }
            return Matrix.row(Arrays.copyOf(cells, tall.cols()));
        };
        return graph.matrix("[", 1, tall.cols(), first, tall);
    }

    private Central upright(Central operand) {
        return leader.transposed() ? Shapes.transpose(graph, operand) : operand;
    }

    private Columns constant(Central row) {
        return Columns.of(graph, row.cols(), () -> RowExpr.constant(graph.broadcast(row)), row.cells());
    }
}
