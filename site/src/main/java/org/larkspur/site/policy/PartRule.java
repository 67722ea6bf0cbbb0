package org.larkspur.site.policy;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.Verdict;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * Under approvals, a sum leaves only if it could leave for each part of the site's rows alone, and for each part's new rows.
 * Answers for two cohorts, or for two versions, then differ by no rows or by enough. It can only take back what the gate
 * has cleared.
 */
public final class PartRule {
    private static final Executor THREADS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("parts").daemon().factory());

    private final Map<Table, PartCounts> counts = Collections.synchronizedMap(new WeakHashMap<>());

    /**
     * The gate's verdicts on the work, less what is thin. It must see an attempt's steps in their order, and the snapshot must
     * stay pinned until this completes.
     */
    public CompletableFuture<List<Verdict>> applyTo(
            CompletableFuture<List<Verdict>> evaluation,
            Work work,
            JobScript script,
            Approvals approvals,
            Snapshot snapshot,
            int threshold) {
        if (approvals.admitEverything()) {
            return evaluation;
        }
        List<Optional<Fragment>> fragments = script.keptRecipes().spelledOut(work);
        Screen screen = script.under(approvals, snapshot.holdings());
        PartJudge judge = new PartJudge(
                snapshot,
                approvals.segmentsOf(snapshot.holdings()),
                screen,
                new PartRules(threshold),
                table -> counts.computeIfAbsent(table, _ -> new PartCounts()));
        Set<Fragment> own = screen.probes().stream()
                .map(Probe::sums)
                .collect(Collectors.toCollection(() -> Collections.newSetFromMap(new IdentityHashMap<>())));
        return evaluation.thenApplyAsync(
                verdicts -> judge.overrule(
                        verdicts, fragments, i -> !own.contains(work.fragments().get(i))),
                THREADS);
    }
}
