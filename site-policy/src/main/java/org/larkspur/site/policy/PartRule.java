package org.larkspur.site.policy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.store.Changes;
import org.larkspur.site.store.Snapshot;

/**
 * Decides before a step's pass which of its fragments may take it, and answers those that the certified groups settle. Under
 * approvals, a sum may leave only if it could leave for each part of the site's rows alone, and for each part's new rows. Answers
 * for two cohorts, or for two versions, then differ by no rows or by enough. A job may name any lenders, so a sum over a linked
 * dataset must also pass for each lender's range alone.
 */
public final class PartRule {
    /**
     * @param probes so many of the work's first fragments are the site's own, and never leave
     * @param isOfExchange its verdict then vouches for one side of a masked exchange, so a sum must pass whole and by the strict rules
     * @param snapshot must stay pinned until the verdicts are there
     */
    public record Step(
            AttemptId attempt,
            AnalystId analyst,
            JobScript script,
            Approvals approvals,
            Snapshot snapshot,
            int threshold,
            Work work,
            int probes,
            boolean isOfExchange) {}

    private final Evaluator evaluator;
    private final PolicyChecks checks;
    private final Certifier certifier;
    private final Fills fills;

    public PartRule(Evaluator evaluator, PolicyChecks checks, CertificateFiles files, Fills fills) {
        this.fills = fills;
        this.evaluator = evaluator;
        this.checks = checks;
        this.certifier = new Certifier(evaluator.passes(), checks, files);
    }

    /** Numbers the combinations of the declared segments and folds that a cohort tests. A view that waits has only its served cuts. */
    public static RowExpr partOfEachRow(Cohort cohort, SitePolicy policy, Snapshot snapshot) {
        Segments segments = new Approvals(policy).segmentsOf(snapshot.holdings());
        List<RowExpr> filters = Divisions.conjunctsOf(cohort).stream()
                .map(ProcedureShapes::plainOf)
                .toList();
        Parts all = filters.stream()
                .flatMap(filter -> segments.cutBy(filter).stream())
                .reduce(Parts.ONE, Parts::and);
        Parts pooled = all;
        for (StoredColumn column : all.starts().keySet()) {
            Changes view = ServedParts.changesBy(column, snapshot);
            List<Double> tested = segments.testedBy(filters).starts().getOrDefault(column, List.of());
            boolean onlyCounts = !view.cuts().serve(tested, false);
            if (!view.isServed() && view.cuts().serve(tested, onlyCounts)) {
                pooled = pooled.cutOnlyAt(column, view.cuts().of(onlyCounts));
            }
        }
        return pooled.asRecipe();
    }

    /**
     * One verdict for each fragment. It must see an attempt's steps in their order.
     *
     * @param scan is given the work that is admitted, once, and gives the gate's verdicts on it
     */
    public CompletableFuture<List<Verdict>> answer(Step step, Function<Work, CompletableFuture<List<Verdict>>> scan) {
        if (step.approvals.admitEverything()
                && step.work.fragments().stream().noneMatch(Fragment.Groups.class::isInstance)) {
            return scan.apply(step.work);
        }
        return new StepChecks(step, evaluator, checks, certifier, fills).run(scan);
    }
}
