package org.larkspur.site.executor;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.filter.FoldLimit;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.KeptName;
import org.larkspur.site.scan.Request;
import org.larkspur.site.store.Table;

/**
 * What a fragment needs of the site, checked before anything is computed for it. The site trusts nothing that the
 * coordinator says of its datasets.
 *
 * @param keeps the values that become visible if the fragment is cleared
 */
record Inspection(Optional<Verdict> objection, List<KeptName> keeps) {
    private static final long MOST_COLUMNS_IN_ALL = 1 << 21;
    private static final long MOST_CELLS = 1 << 22;

    static Inspection of(Request request, Fragment fragment) {
        List<KeptName> keeps = new ArrayList<>(0);
        try {
            CohortName cohort = request.nameOf(fragment.cohort());
            inspect(request, fragment.cohort().filters(), cohort.unfiltered(), keeps);
            inspect(request, fragment.operands(), cohort, keeps);
            // Another lender's rows may be cut more finely than this site's could be.
            FoldLimit.check(
                    request.rules(),
                    fragment.cohort()
                                    .leavesOut(request.table(fragment.cohort().base())
                                            .holding()
                                            .site())
                            ? fragment.cohort().filters()
                            : fragment.roots(),
                    cohort.rows(),
                    request.kept().folds());
            if ((long) fragment.resultRows() * fragment.resultCols() > MOST_CELLS
                    || (fragment instanceof Fragment.LogisticPath path
                            && Math.max(
                                            path.points().count(),
                                            path.points().basis().cols())
                                    > PathPoints.MOST)) {
                throw Declined.because(Refusal.TOO_LARGE);
            }
            return new Inspection(Optional.empty(), keeps);
        } catch (Declined e) {
            return new Inspection(Optional.of(Declined.verdictOf(e)), List.of());
        }
    }

    private static void inspect(Request request, List<RowExpr> roots, CohortName rows, List<KeptName> keeps) {
        long columns = 0;
        for (RowExpr node : RowExpr.inputsFirst(roots)) {
            columns += node.cols();
            if (node.cols() > RowPanel.MOST_COLUMNS || columns > MOST_COLUMNS_IN_ALL) {
                throw Declined.because(Refusal.TOO_LARGE);
            } else if (node.op() instanceof RowOp.Source source) {
                checkSource(request.table(source.dataset()), source, rows);
            } else if (node.op() instanceof RowOp.Keep) {
                keeps.add(new KeptName(node.lineage(), node.cols(), rows));
            } else if (node.op() instanceof RowOp.Recall
                    && request.kept()
                            .find(new KeptName(node.lineage(), node.cols(), rows))
                            .isEmpty()) {
                throw Declined.forgotten();
            }
        }
    }

    private static void checkSource(Table table, RowOp.Source source, CohortName rows) {
        if (table.cols() != source.cols()) {
            throw Declined.because(Refusal.MALFORMED);
        } else if (table.rows() != rows.rows() || !table.holding().keys().equals(rows.keys())) {
            throw Declined.because(Refusal.DIFFERENT_KEYS);
        }
    }
}
