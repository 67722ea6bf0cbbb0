package org.larkspur.site.policy;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.site.store.Snapshot;

/**
 * Under approvals, a sum leaves only if it could leave for each part of the site's rows alone, and for each part's new rows.
 * Answers for two cohorts, or for two versions, then differ by no rows or by enough. It can only take back what the gate
 * has cleared. A job may name any lenders, so a sum over a linked dataset must also pass for each lender's range alone.
 */
public final class PartRule {
    private final PolicyChecks checks;

    public PartRule(PolicyChecks checks) {
        this.checks = checks;
    }

    /** Numbers the combinations of the declared segments and folds that a cohort tests. */
    public static RowExpr partOfEachRow(Cohort cohort, SitePolicy policy, Snapshot snapshot) {
        Segments segments = new Approvals(policy).segmentsOf(snapshot.holdings());
        return PartJudge.conjunctsOf(cohort).stream()
                .flatMap(filter -> segments.cutBy(ProcedureShapes.plainOf(filter)).stream())
                .reduce(Parts.ONE, Parts::and)
                .asRecipe();
    }

    /**
     * The gate's verdicts on the work, less what is thin. It must see an attempt's steps in their order, and the snapshot must
     * stay pinned until this completes.
     *
     * @param probes so many of its first fragments are the site's own, and never leave
     */
    public CompletableFuture<List<Verdict>> applyTo(
            CompletableFuture<List<Verdict>> evaluation,
            Work work,
            int probes,
            JobScript script,
            Approvals approvals,
            Snapshot snapshot,
            int threshold) {
        if (approvals.admitEverything()) {
            return evaluation;
        }
        List<Optional<Fragment>> fragments = script.keptRecipes().spelledOut(work);
        Screen screen = script.under(approvals, snapshot.holdings());
        Segments segments = approvals.segmentsOf(snapshot.holdings());
        CompletableFuture<List<Verdict>> left = evaluation;
        for (Snapshot rows : snapshot.withEachLender()) {
            Rules rules = new Rules(threshold).forPeopleWith(rows.rowsPerPerson(work.bases()));
            IntPredicate leaves = i -> i >= probes
                    && (rows.version().equals(snapshot.version())
                            || rows.isLinked(work.fragments().get(i).cohort().base()));
            left = left.thenCompose(verdicts -> checks.run(
                    workspace -> new PartJudge(
                                    rows, segments, screen, new PartRules(rules.threshold()), checks, workspace)
                            .overrule(verdicts, fragments, leaves),
                    Collections.nCopies(verdicts.size(), new Verdict.Refused(Refusal.TOO_LARGE))));
        }
        return left;
    }
}
