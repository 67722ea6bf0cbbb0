package org.larkspur.planner;

import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.rewrite.SiteGroups;

/** What must hold after each stage of planning. A failure is a bug in a rule, and says which. */
final class PlanCheck {
    private PlanCheck() {}

    static void sameShape(String stage, Fragment before, Fragment after) {
        if (before.resultRows() != after.resultRows() || before.resultCols() != after.resultCols()) {
            throw broken(stage, "the aggregate changed shape", after);
        }
    }

    static void atOneGroup(String stage, Fragment fragment, SiteGroups groups) {
        FederationMap group = groups.of(fragment.cohort().base());
        for (DatasetName dataset : RowExpr.datasetsOf(fragment.roots())) {
            if (groups.of(dataset) != group) {
                throw broken(stage, "it reads '" + dataset + "', which its sites do not hold", fragment);
            }
        }
    }

    static void fits(String stage, Fragment fragment, Matrix value) {
        if (value.rows() != fragment.resultRows() || value.cols() != fragment.resultCols()) {
            throw broken(stage, "its value is " + value, fragment);
        }
    }

    private static IllegalStateException broken(String stage, String fault, Fragment fragment) {
        return new IllegalStateException("after %s, %s: %s of %s"
                .formatted(
                        stage,
                        fault,
                        fragment.getClass().getSimpleName(),
                        RowExpr.inputsFirst(fragment.roots()).stream()
                                .limit(100)
                                .toList()));
    }
}
