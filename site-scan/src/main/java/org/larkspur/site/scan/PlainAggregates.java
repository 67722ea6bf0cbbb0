package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.ReleaseGate;
import org.larkspur.gate.Terms;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.filter.InnerFilter;
import org.larkspur.gate.view.ViewFinder;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.KeptName;

/** Evaluates sums, cross products and extremes: in one pass if they fit, and in more for cells that it left in doubt. */
public final class PlainAggregates {
    private static final long DOUBT_BYTES_PER_PASS = 32L << 20;
    /** The scan adds a cohort's filters to a consumer, and then it is too late to divide the fragments. */
    private static final long ROOM_FOR_FILTERS = 16L << 20;

    private static final Verdict TOO_LARGE = new Verdict.Refused(Refusal.TOO_LARGE);

    private final Scan scan;
    private final ScanStatistics statistics = new ScanStatistics();

    public PlainAggregates(Scan scan) {
        this.scan = scan;
    }

    public SlowPaths slowPaths() {
        return statistics.slowPaths();
    }

    /** A fragment between its passes. */
    private record Pending(ReleaseGate gate, List<Summation> doubts) {}

    /** The first pass of some fragments: the summations of each, and the consumer of them all. */
    private record Fused(List<List<Summation>> plans, FusedConsumer consumer) {}

    /** One verdict for each fragment, all of which are over the cohort. The future does not fail. */
    public CompletableFuture<List<Verdict>> evaluate(Request request, Cohort cohort, List<Fragment> fragments) {
        CompletableFuture<List<Verdict>> verdicts;
        try {
            verdicts = fuseIfFitting(request, cohort, fragments)
                    .map(fused -> firstPass(request, cohort, fragments, fused)
                            .thenCompose(pending -> furtherPasses(request, cohort, pending)))
                    .orElseGet(() -> inHalves(request, cohort, fragments));
        } catch (RuntimeException | Error e) {
            verdicts = CompletableFuture.failedFuture(e);
        }
        return verdicts.exceptionally(failure -> Collections.nCopies(fragments.size(), Declined.verdictOf(failure)));
    }

    /** One after the other, so that the step holds no more than it paid for. One fragment that can never fit ends it. */
    private CompletableFuture<List<Verdict>> inHalves(Request request, Cohort cohort, List<Fragment> fragments) {
        List<Fragment> first = fragments.subList(0, fragments.size() / 2);
        List<Fragment> second = fragments.subList(first.size(), fragments.size());
        return later(request, cohort, first)
                .thenCompose(found -> found.contains(TOO_LARGE)
                        ? CompletableFuture.failedFuture(Declined.because(Refusal.TOO_LARGE))
                        : later(request, cohort, second)
                                .thenApply(rest -> Stream.concat(found.stream(), rest.stream())
                                        .toList()));
    }

    /** Not on the caller's thread, which serves a link or the scan for all jobs. */
    private CompletableFuture<List<Verdict>> later(Request request, Cohort cohort, List<Fragment> fragments) {
        return request.cancelled()
                ? CompletableFuture.failedFuture(new CancellationException())
                : CompletableFuture.completedFuture(fragments)
                        .thenComposeAsync(some -> evaluate(request, cohort, some), Thread::startVirtualThread);
    }

    /** Empty if there are several fragments, and one pass cannot take them all. */
    private Optional<Fused> fuseIfFitting(Request request, Cohort cohort, List<Fragment> fragments) {
        List<RowExpr> operands = new ArrayList<>();
        fragments.forEach(fragment -> operands.addAll(InnerFilter.recipesOf(fragment)));
        List<RowExpr> nodes = RowExpr.inputsFirst(operands);
        CohortName name = request.nameOf(cohort);
        try {
            SummationPlanner planner = new SummationPlanner(request, name, statistics, ViewFinder.among(nodes));
            List<List<Summation>> plans = fragments.stream().map(planner::plan).toList();
            FusedConsumer consumer = new FusedConsumer(
                    request, cohort, plans.stream().flatMap(List::stream).toList(), operands);
            if (fragments.size() > 1) {
                checkRoomForFilters(consumer);
            }
            return Optional.of(new Fused(plans, consumer));
        } catch (Declined declined) {
            if (fragments.size() == 1 || !declined.verdict().equals(TOO_LARGE)) {
                throw declined;
            }
            nodes.stream()
                    .filter(node -> node.op() instanceof RowOp.Keep)
                    .forEach(node -> request.drafts().giveUp(new KeptName(node.lineage(), node.cols(), name)));
            return Optional.empty();
        }
    }

    private static void checkRoomForFilters(FusedConsumer consumer) {
        ConsumerLimits.check(
                consumer.flopsPerRow(), consumer.sharedBytes() + consumer.bytesPerAccumulator() + ROOM_FOR_FILTERS);
        if (consumer.footprint().bytes() + ROOM_FOR_FILTERS > ReadBuffers.LEAST_LIMIT) {
            throw Declined.because(Refusal.TOO_LARGE);
        }
    }

    private CompletableFuture<List<Pending>> firstPass(
            Request request, Cohort cohort, List<Fragment> fragments, Fused fused) {
        List<List<Summation>> plans = fused.plans();
        FusedConsumer consumer = fused.consumer();
        return scan.submit(request, cohort, consumer).thenApply(pass -> {
            List<Pending> pending = new ArrayList<>();
            for (int i = 0; i < fragments.size(); i++) {
                Fragment fragment = fragments.get(i);
                Optional<Refusal> filters =
                        pass.refusal().or(() -> consumer.program().refusal(InnerFilter.recipesOf(fragment)));
                ReleaseGate gate = new ReleaseGate(
                        request.rules(),
                        fragment.resultRows(),
                        fragment.resultCols(),
                        filters,
                        Terms.of(fragment, request));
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
