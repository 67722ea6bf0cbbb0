package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.approval.Approval;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.RangeCheck.Step;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;

/** A range around a threshold asks whether any row lies in it. That would undo an approval which fixes the threshold. */
class ApprovedRangesTest {
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final RowExpr ABOVE = RowExpr.source(LOANS, 1).zip(BinaryOp.GREATER, RowExpr.constant(5));
    private static final Fragment COUNT = new Fragment.Sums(Cohort.allOf(LOANS), ABOVE);

    @Test
    void onlyAValueThatTheApprovalLeavesOpenMayHaveARange() {
        List<Step> steps = List.of(
                new Step(List.of(), Step.EXACT),
                new Step(List.of(), Matrix.column(4, 6)),
                new Step(List.of(0, 1), Step.EXACT));
        Set<RowExpr> ranged = RangeCheck.rangedIn(
                COUNT, List.of(new RangeCheck(COUNT, RangeCheck.Scope.KINK, steps, List.of(2), Matrix.scalar(0))));

        assertThat(approved(true).fit(COUNT, Set.of(), Map.of())).isEqualTo(ApprovedShapes.Fit.APPROVED);
        assertThat(approved(true).fit(COUNT, ranged, Map.of())).isEqualTo(ApprovedShapes.Fit.NONE);
        assertThat(approved(false).fit(COUNT, ranged, Map.of())).isEqualTo(ApprovedShapes.Fit.APPROVED);
    }

    @Test
    void whatAKeptValueMatchesIsRememberedOnlyWhileItsAttemptRetainsIt() {
        ApprovedShapes approval = approved(true);
        Screen screen = new ApprovedScript(List.of(approval));
        Fragment keeping = new Fragment.Sums(Cohort.allOf(LOANS), ABOVE.kept());
        Fragment recalling = new Fragment.Sums(Cohort.allOf(LOANS), ABOVE.recalled());

        assertThat(screen.objectionTo(keeping, Set.of())).isEmpty();
        screen.screened(new Work(List.of(keeping), Set.of(ABOVE.lineage())));
        screen.screened(new Work(List.of(recalling), Set.of()));
        assertThat(screen.objectionTo(recalling, Set.of())).as("asked again").isEmpty();

        screen.screened(new Work(List.of(COUNT), Set.of()));
        assertThat(screen.objectionTo(recalling, Set.of())).contains(new Verdict.Forgotten());
    }

    @Test
    void aKeptTableTakesSeveralColumnsAtOnceOnlyWhereItsFactorIsOpen() {
        RowExpr rows = ABOVE.input(0);
        Fragment one = new Fragment.KeptGramProduct(Cohort.allOf(LOANS), rows, rows, rows, Matrix.scalar(2));
        Fragment three = new Fragment.KeptGramProduct(Cohort.allOf(LOANS), rows, rows, rows, Matrix.filled(1, 3, 2));
        for (boolean bound : List.of(true, false)) {
            ApprovedShapes shapes = new ApprovedShapes(new Approval(
                    Subject.of("script", Map.of()),
                    List.of(new Approval.Step(0, CanonicalText.of(rows.op(), true), List.of())),
                    List.of(new Approval.Aggregate(CanonicalText.of(one, bound), List.of(), List.of(0, 0, 0)))));

            assertThat(shapes.fit(one, Set.of(), Map.of())).isEqualTo(ApprovedShapes.Fit.APPROVED);
            assertThat(shapes.fit(three, Set.of(), Map.of()))
                    .isEqualTo(bound ? ApprovedShapes.Fit.NONE : ApprovedShapes.Fit.APPROVED);
        }
    }

    private static ApprovedShapes approved(boolean bound) {
        return new ApprovedShapes(new Approval(
                Subject.of("script", Map.of()),
                List.of(
                        new Approval.Step(0, CanonicalText.of(ABOVE.input(0).op(), true), List.of()),
                        new Approval.Step(1, CanonicalText.of(ABOVE.input(1).op(), bound), List.of()),
                        new Approval.Step(2, CanonicalText.of(ABOVE.op(), true), List.of(0, 1))),
                List.of(new Approval.Aggregate(CanonicalText.of(COUNT, true), List.of(), List.of(2)))));
    }
}
