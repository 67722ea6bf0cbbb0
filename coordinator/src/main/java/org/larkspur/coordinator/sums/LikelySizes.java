package org.larkspur.coordinator.sums;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.RowExpr;

/** What each cell of one site's unweighted X'X would be if the signs of its terms were random. The diagonal tells. */
record LikelySizes(Matrix norms, double perRow) {
    static LikelySizes of(Matrix gram, double rows) {
        double[] norms = new double[gram.rows()];
        Arrays.setAll(norms, i -> Double.isFinite(gram.get(i, i)) ? Math.sqrt(Math.abs(gram.get(i, i))) : 0);
        return new LikelySizes(Matrix.row(norms), 1 / Math.sqrt(Math.max(1, rows)));
    }

    /** The size at which the sites have rounded each cell of their tables together, whatever is left of it. */
    static Matrix ofLeaningTerms(Collection<LikelySizes> sites, double share) {
        return over(
                sites.stream().map(site -> new LikelySizes(site.norms, share)).toList(), Double::sum);
    }

    /** Weights that rest on a score differ between the perturbed runs, so the sites round each anew, and the runs show part of it. */
    static double leaningShareOf(Fragment.Moments table) {
        boolean rerounded =
                RowExpr.inputsFirst(List.of(table.weight())).stream().anyMatch(step -> !step.isRepeatable());
        return MomentTable.LEANING_SHARE / (rerounded ? 2 : 1);
    }

    static Matrix over(Collection<LikelySizes> sites, DoubleBinaryOperator merge) {
        int width = sites.iterator().next().norms.cols();
        double[] cells = new double[width * width];
        for (LikelySizes site : sites) {
            double[] norms = site.norms.values();
            for (int row = 0, at = 0; row < width; row++) {
                for (int col = 0; col < width; col++, at++) {
                    cells[at] = merge.applyAsDouble(cells[at], norms[row] * norms[col] * site.perRow);
                }
            }
        }
        return new Matrix(width, width, cells);
    }
}
