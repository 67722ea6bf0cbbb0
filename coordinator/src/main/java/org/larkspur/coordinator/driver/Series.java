package org.larkspur.coordinator.driver;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.Question;
import org.larkspur.planner.cost.CallSite;

/**
 * One aggregate of a loop. A function's call site may serve several.
 *
 * @param columns the datasets and the selections of their columns that it reads
 * @param turn its number among those of the same round trip that are alike in all the rest
 */
record Series(CallSite origin, int cells, Cohort cohort, Set<RowExpr> columns, int turn) {
    /** The series of each of a round trip's questions. */
    static List<Series> of(List<Question> questions) {
        List<Series> series = new ArrayList<>();
        Map<Series, Integer> turns = new HashMap<>();
        for (Question question : questions) {
            Fragment fragment = question.fragment();
            int cells = fragment.resultRows() * fragment.resultCols();
            Series any = new Series(question.origin(), cells, fragment.cohort(), columnsOf(fragment), 0);
            series.add(new Series(any.origin, cells, any.cohort, any.columns, turns.merge(any, 1, Integer::sum)));
        }
        return series;
    }

    /** A recipe that is longer than the steps that are looked at is never sampled. */
    private static Set<RowExpr> columnsOf(Fragment fragment) {
        Set<RowExpr> columns = new HashSet<>();
        int[] steps = {0};
        RowExpr.inputsFirst(fragment.operands(), node -> {
            boolean read = node.op() instanceof RowOp.Source
                    || (node.op() instanceof RowOp.Select && node.input(0).op() instanceof RowOp.Source);
            if (read) {
                columns.add(node);
            }
            return read || steps[0]++ > Nearness.MOST_STEPS;
        });
        return columns;
    }
}
