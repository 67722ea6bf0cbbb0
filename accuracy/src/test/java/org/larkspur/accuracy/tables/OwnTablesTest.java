package org.larkspur.accuracy.tables;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.Question;
import org.larkspur.planner.physical.CallSite;

class OwnTablesTest {
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final RowExpr X = RowExpr.source(LOANS, OwnTables.FEWEST_COLUMNS);

    /** A table that stands in is not probed for ties, and the other cohort's filter may have one. */
    @Test
    void aTableStandsInOnlyForItsOwnCohort() {
        Cohort all = Cohort.allOf(LOANS);
        Cohort some = all.and(List.of(X.select(0).map(UnaryOp.LOG).zip(BinaryOp.GREATER, RowExpr.ONE)));
        OwnTables tables = OwnTables.standingIn(_ -> true);

        tables.standsIn(new OwnTables.Twin(squareOver(all).fragment(), List.of()));

        assertThat(tables.isStandingIn(squareOver(all))).isTrue();
        assertThat(tables.isStandingIn(squareOver(some))).isFalse();
    }

    private static Question squareOver(Cohort cohort) {
        Fragment table = new Fragment.Moments(cohort, X, X, RowExpr.ONE);
        return new Question(table, List.of(), CallSite.of(1, table));
    }
}
