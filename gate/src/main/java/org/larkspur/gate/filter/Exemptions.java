package org.larkspur.gate.filter;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Rules;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.gate.view.DatasetStatistics;

/** Every case in which a rule is not applied where its wording might reach. Each is decided before a row is read. */
public final class Exemptions {
    private Exemptions() {}

    /** The vectors inside an aggregate's operands that would pass for filters, but only join the pieces of a function. */
    public static Set<RowExpr> jointsIn(List<RowExpr> operands) {
        return Piecewise.jointsIn(operands);
    }

    /**
     * A stored 0/1 column less a half is a label recoded as -1 and 1, or the first residuals of a fit. As the narrow side
     * of a product it is judged as if it were stored so, without a look through the shift. Otherwise every category would
     * need 50 defaults at every site.
     */
    public static boolean isSignedLabel(ColumnView narrowSide, DatasetStatistics datasets) {
        DatasetName dataset = narrowSide.dataset().orElseThrow();
        return narrowSide.cols() == 1
                && narrowSide.shifts()[0] == 0.5
                && datasets.statistics(dataset, narrowSide.columns()[0]).isFlag(datasets.rows(dataset));
    }

    /**
     * Whether the vector divides the rows as the data do, and not as the script chooses. A constant divides nothing. A
     * dataset's own 0/1 column, or its complement, is judged on all the site's rows instead of the cohort's.
     */
    static boolean isStored(RowExpr vector, Map<RowExpr, ColumnView> views, Rules rules, DatasetStatistics datasets) {
        if (findsMissingCells(vector, views)) {
            return true;
        }
        ColumnView view = views.get(vector);
        if (view == null || view.dataset().isEmpty()) {
            return view != null;
        } else if (view.cols() > 1 || view.columns()[0] == ColumnView.CONSTANT) {
            return view.cols() == 1;
        }
        long rows = datasets.rows(view.dataset().get());
        ColumnStatistics cells = datasets.statistics(view.dataset().get(), view.columns()[0]);
        return cells.isFlag(rows) && !rules.narrow(cells.nonZero(), rows);
    }

    /** The cells that a dataset lacks are no script's choice, so imputing them is allowed however few they are. */
    static boolean findsMissingCells(RowExpr vector, Map<RowExpr, ColumnView> views) {
        return vector.op() instanceof RowOp.Unary(UnaryOp function)
                && function == UnaryOp.IS_NAN
                && views.containsKey(vector.input(0));
    }

    /**
     * A constant over a vector weights nothing yet, and is judged where it does. A sigmoid that is saturated in all but
     * one row divides by just two values.
     */
    static boolean isReciprocal(RowExpr node) {
        return node.op() instanceof RowOp.Binary(BinaryOp function)
                && function == BinaryOp.DIVIDE
                && node.input(0).op() instanceof RowOp.Constant
                && !InnerFilter.logical(node.input(1))
                && node.input(1).inputs().stream().noneMatch(InnerFilter::logical);
    }
}
