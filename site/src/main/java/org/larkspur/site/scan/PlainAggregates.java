package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.ReleaseGate;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.gate.view.ViewFinder;

/** Evaluates sums, cross products and extremes: one pass, and more only for cells that the first left in doubt. */
public final class PlainAggregates {
    private static final long DOUBT_BYTES_PER_PASS = 32L << 20;

    private final Scan scan;
    private final ScanStatistics statistics = new ScanStatistics();

    public PlainAggregates(Scan scan) {
        this.scan = scan;
    }

    /** A fragment between its passes. */
    private record Pending(ReleaseGate gate, List<Summation> doubts) {}

    /** One verdict for each fragment, all of which are over the cohort. The future does not fail. */
    public CompletableFuture<List<Verdict>> evaluate(Request request, Cohort cohort, List<Fragment> fragments) {
        CompletableFuture<List<Verdict>> verdicts;
        try {
            verdicts = firstPass(request, cohort, fragments)
                    .thenCompose(pending -> furtherPasses(request, cohort, pending));
        } catch (RuntimeException | Error e) {
            verdicts = CompletableFuture.failedFuture(e);
        }
        return verdicts.exceptionally(failure -> Collections.nCopies(fragments.size(), Declined.verdictOf(failure)));
    }

    private CompletableFuture<List<Pending>> firstPass(Request request, Cohort cohort, List<Fragment> fragments) {
        List<RowExpr> operands = new ArrayList<>();
        fragments.forEach(fragment -> operands.addAll(fragment.operands()));
        Map<RowExpr, ColumnView> views = ViewFinder.among(RowExpr.inputsFirst(operands));
        SummationPlanner planner = new SummationPlanner(request, request.nameOf(cohort), statistics, views);
        List<List<Summation>> plans = fragments.stream().map(planner::plan).toList();
        FusedConsumer consumer = new FusedConsumer(
                request, cohort, plans.stream().flatMap(List::stream).toList(), operands);
        return scan.submit(request, cohort, consumer).thenApply(pass -> {
            List<Pending> pending = new ArrayList<>();
            for (int i = 0; i < fragments.size(); i++) {
                Fragment fragment = fragments.get(i);
                Optional<Refusal> filters =
                        pass.refusal().or(() -> consumer.program().refusal(fragment.operands()));
                ReleaseGate gate =
                        new ReleaseGate(request.rules(), fragment.resultRows(), fragment.resultCols(), filters);
                pending.add(new Pending(gate, present(plans.get(i), gate)));
            }
            return pending;
        });
    }

    /** Counts the doubtful cells, as many in a pass as memory allows, and then gives the verdicts. */
    private CompletableFuture<List<Verdict>> furtherPasses(Request request, Cohort cohort, List<Pending> pending) {
        List<Pending> now = new ArrayList<>();
        List<Pending> later = new ArrayList<>();
        long bytes = 0;
        for (Pending one : pending) {
            List<Summation> doubts = one.gate().refused() ? List.of() : one.doubts();
            int taken = 0;
            for (; taken < doubts.size() && bytes < DOUBT_BYTES_PER_PASS; taken++) {
                bytes += doubts.get(taken).bytesPerAccumulator();
            }
            now.add(new Pending(one.gate(), doubts.subList(0, taken)));
            later.add(new Pending(one.gate(), doubts.subList(taken, doubts.size())));
        }
        List<Summation> sums =
                now.stream().flatMap(one -> one.doubts().stream()).toList();
        if (sums.isEmpty()) {
            return CompletableFuture.completedFuture(
                    pending.stream().map(one -> one.gate().verdict()).toList());
        }
        return scan.submit(request, cohort, new FusedConsumer(request, cohort, sums, List.of()))
                .thenCompose(_ -> {
                    now.forEach(one -> present(one.doubts(), one.gate()));
                    return furtherPasses(request, cohort, later);
                });
    }

    /** Returns what is left to count, which is nothing once the gate has refused. */
    private static List<Summation> present(List<Summation> sums, ReleaseGate gate) {
        List<Summation> doubts = new ArrayList<>();
        for (Summation sum : sums) {
            if (!gate.refused()) {
                doubts.addAll(sum.present(gate));
            }
        }
        return gate.refused() ? List.of() : doubts;
    }
}
