package org.larkspur.site.executor;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.site.memory.KeptName;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.moments.MomentService;
import org.larkspur.site.scan.PlainAggregates;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowCursor;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.ScanGauges;
import org.larkspur.site.scan.SlowPaths;
import org.larkspur.site.scan.SummarizedSums;
import org.larkspur.site.scan.WorkerGauges;
import org.larkspur.site.scheduler.SharedScan;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Snapshot;

/** A site's executor: it runs the steps of all attempts in one shared scan, and returns only what the gate has judged. */
public final class Evaluator implements AutoCloseable {

    private final RowMemory memory;
    private final SharedScan scan;
    private final Scan passes;
    private final BoundProofs bounds;
    private final SharedAggregates aggregates;
    private final MomentService moments;
    private final SlowPaths slowPaths;
    private final DoubtfulBlocks doubtful;
    private final Map<AttemptId, KeptValues> attempts = new ConcurrentHashMap<>();
    private final Map<AttemptId, Integer> openSteps = new ConcurrentHashMap<>();
    private volatile boolean closed;

    /** @param spillFolder is emptied, since nothing in it outlives the process */
    public Evaluator(int threads, long memoryBudgetBytes, Path spillFolder) {
        this(threads, new RowMemory(memoryBudgetBytes, RowMemory.spillFor(memoryBudgetBytes), spillFolder));
    }

    public Evaluator(int threads, RowMemory memory) {
        this(threads, memory, own -> own);
    }

    /** @param workers given this process's own scan, the one that takes the passes */
    public Evaluator(int threads, RowMemory memory, UnaryOperator<Scan> workers) {
        this.memory = memory;
        scan = new SharedScan(threads, memory);
        passes = workers.apply(scan);
        PlainAggregates plain = new PlainAggregates(passes);
        slowPaths = plain.slowPaths();
        doubtful = new DoubtfulBlocks(passes);
        bounds = new BoundProofs(plain);
        aggregates = new SharedAggregates(new SummarizedSums(passes, plain, memory.work().summaries));
        moments = new MomentService(passes, plain, memory.work());
    }

    /** For a step that nothing has been charged for. */
    public CompletableFuture<List<Verdict>> evaluate(
            AttemptId attempt, AnalystId analyst, Snapshot snapshot, int threshold, Work work) {
        return evaluate(attempt, analyst, snapshot, threshold, work, PlanMemory.roomFor(work, WorkMemory.LARGEST_STEP));
    }

    /**
     * One verdict for each fragment, in order. The future may be completed on a scan thread, so hand long work on. It
     * fails only by cancellation, when the attempt is discarded. Keep the snapshot pinned until it is done.
     *
     * @param planBytes what the step has paid for its plans. The fragments of a larger one are refused
     */
    public CompletableFuture<List<Verdict>> evaluate(
            AttemptId attempt, AnalystId analyst, Snapshot snapshot, int threshold, Work work, long planBytes) {
        KeptValues kept = keptBy(attempt);
        Rules rules = new Rules(threshold).forPeopleWith(snapshot.rowsPerPerson(work.bases()));
        Request request = new Request(attempt, analyst, snapshot, rules, kept, kept.newDrafts(), true);
        List<Inspection> inspections = work.fragments().stream()
                .map(fragment -> Inspection.of(request, fragment))
                .toList();
        Verdict[] verdicts = new Verdict[inspections.size()];
        PlanQueue plans = new PlanQueue(planBytes, () -> request.cancelled() || closed);
        CompletableFuture<Void> begun = start(request, work.fragments(), inspections, verdicts, plans);
        openSteps.merge(attempt, 1, Integer::sum);
        return begun.thenCompose(_ -> checkRanges(request, work, verdicts, planBytes))
                .handle((_, failure) -> {
                    openSteps.computeIfPresent(attempt, (_, steps) -> steps == 1 ? null : steps - 1);
                    Set<KeptName> cleared = new HashSet<>();
                    for (int i = 0; i < verdicts.length; i++) {
                        // What is cleared but was not checked would pass for confirmed.
                        if (verdicts[i] == null
                                || (failure != null && !work.checks().isEmpty())) {
                            verdicts[i] = Declined.verdictOf(failure);
                        } else if (verdicts[i] instanceof Cleared) {
                            cleared.addAll(inspections.get(i).keeps());
                        }
                    }
                    request.drafts().settle(cleared, work.retained());
                    if (request.cancelled() || closed) {
                        throw new CancellationException();
                    }
                    return List.of(verdicts);
                });
    }

    /** Takes a verdict that needed no pass through its fragment's range checks. */
    public CompletableFuture<Verdict> confirm(Request request, Work ofOneFragment, Verdict verdict) {
        Verdict[] verdicts = {verdict};
        return checkRanges(request, ofOneFragment, verdicts, PlanMemory.roomFor(ofOneFragment, WorkMemory.LARGEST_STEP))
                .handle((_, failure) -> failure == null ? verdicts[0] : Declined.verdictOf(failure));
    }

    /** What {@link #evaluate} would refuse at once, for a check that comes before it. */
    public Optional<Verdict> objectionTo(Request request, Fragment fragment) {
        return Inspection.of(request, fragment).objection();
    }

    /** For the site's own consumers. */
    public Scan passes() {
        return passes;
    }

    /** Sends each fragment on its way. The plain aggregates of one cohort go together. */
    private CompletableFuture<Void> start(
            Request request,
            List<Fragment> fragments,
            List<Inspection> inspections,
            Verdict[] verdicts,
            PlanQueue plans) {
        Map<Cohort, List<Integer>> byCohort = new LinkedHashMap<>();
        List<CompletableFuture<?>> running = new ArrayList<>();

        for (int i = 0; i < verdicts.length; i++) {
            int index = i;
            Fragment fragment = fragments.get(i);
            Optional<Verdict> atOnce = inspections.get(i).objection().or(() -> bounds.settle(request, fragment));
            if (atOnce.isPresent()) {
                verdicts[i] = atOnce.get();
            } else if (PlanMemory.restsOnMoments(fragment)) {
                running.add(plans.add(
                                List.of(fragment),
                                () -> fromMoments(request, fragment).thenAccept(verdict -> verdicts[index] = verdict))
                        .exceptionally(failure -> decline(List.of(index), failure, verdicts)));
            } else {
                byCohort.computeIfAbsent(fragment.cohort(), _ -> new ArrayList<>())
                        .add(i);
            }
        }
        byCohort.forEach((cohort, all) -> PlanMemory.divide(all, fragments).forEach(indices -> {
            List<Fragment> own = indices.stream().map(fragments::get).toList();
            CompletableFuture<Void> done = plans.add(
                    own,
                    () -> bounds.simplify(request, own)
                            .thenCompose(simpler -> aggregates.evaluate(request, cohort, simpler))
                            .thenAccept(found -> {
                                for (int i = 0; i < indices.size(); i++) {
                                    verdicts[indices.get(i)] = found.get(i);
                                }
                            }));
            running.add(done.exceptionally(failure -> decline(indices, failure, verdicts)));
        }));
        CompletableFuture<Void> over = CompletableFuture.allOf(running.toArray(CompletableFuture[]::new));
        plans.run();
        return over;
    }

    private static Void decline(List<Integer> indices, Throwable failure, Verdict[] verdicts) {
        Verdict verdict = Declined.verdictOf(failure);
        indices.forEach(i -> verdicts[i] = verdict);
        return null;
    }

    /** Only what the gate has cleared is checked, and a check can do nothing but turn that into a refusal. */
    private CompletableFuture<Void> checkRanges(Request request, Work work, Verdict[] verdicts, long planBytes) {
        if (work.checks().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        PlanQueue plans = new PlanQueue(planBytes, () -> request.cancelled() || closed);
        List<CompletableFuture<?>> running = new ArrayList<>();
        Function<List<RangeCheck>, List<Integer>> indices = checks -> checks.stream()
                .map(check -> work.fragments().indexOf(check.fragment()))
                .toList();
        List<RangeCheck> cleared = work.checks().stream()
                .filter(check -> verdicts[work.fragments().indexOf(check.fragment())] instanceof Cleared)
                .toList();
        // A failed check replaces its fragment's verdict while other groups are still running.
        Verdict[] judged = verdicts.clone();
        Function<RangeCheck, Matrix> values =
                check -> ((Cells) judged[work.fragments().indexOf(check.fragment())].answer()).values();
        for (CheckGroup group : CheckGroup.of(cleared)) {
            running.add(plans.add(
                            group.checks().stream()
                                    .map(RangeCheck::fragment)
                                    .distinct()
                                    .toList(),
                            () -> RangeConsumer.run(passes, doubtful, slowPaths, request, group, values)
                                    .thenAccept(failed -> decline(
                                            indices.apply(failed),
                                            Declined.because(Refusal.ROUNDING_DECIDES),
                                            verdicts)))
                    .exceptionally(failure -> decline(indices.apply(group.checks()), failure, verdicts)));
        }
        CompletableFuture<Void> over = CompletableFuture.allOf(running.toArray(CompletableFuture[]::new));
        plans.run();
        return over;
    }

    private CompletableFuture<Verdict> fromMoments(Request request, Fragment fragment) {
        CompletableFuture<Verdict> verdict = switch (fragment) {
            case Fragment.KeptGramProduct product -> moments.evaluate(request, product);
            case Fragment.Curvature curvature -> moments.evaluate(request, curvature);
            default -> moments.evaluate(request, (Fragment.Moments) fragment);
        };
        return verdict.exceptionally(Declined::verdictOf);
    }

    /** They last until the attempt is {@linkplain #discard discarded}. */
    public KeptValues keptBy(AttemptId attempt) {
        return attempts.computeIfAbsent(attempt, _ -> new KeptValues(memory));
    }

    /** Whether a step of the attempt is in the scan, or waits for its turn there. */
    public boolean isEvaluating(AttemptId attempt) {
        return openSteps.containsKey(attempt);
    }

    /** Cancels the attempt's steps and frees its kept values. A later step of the attempt starts afresh. */
    public void discard(AttemptId attempt) {
        KeptValues kept = attempts.remove(attempt);
        if (kept != null) {
            kept.close();
        }
    }

    /** Cancels the attempt's steps, and leaves its kept values for its next leader. */
    public void supersedeSteps(AttemptId attempt) {
        Optional.ofNullable(attempts.get(attempt)).ifPresent(KeptValues::supersedeSteps);
    }

    /** A request that keeps and recalls nothing. */
    public Request request(AttemptId attempt, AnalystId analyst, Snapshot snapshot, Rules rules) {
        KeptValues none = new KeptValues(memory);
        return new Request(attempt, analyst, snapshot, rules, none, none.newDrafts(), false);
    }

    /** For expressions that {@link #evaluate} has accepted, in a fragment on the same base. */
    public RowCursor cursor(Request request, DatasetName base, List<RowExpr> roots, long firstRow, long rows) {
        return scan.cursor(request, base, roots, firstRow, rows);
    }

    /** See {@link SharedScan#roomForCursors}. */
    public Optional<Runnable> roomForCursors(long bytes) {
        return scan.roomForCursors(bytes);
    }

    public DiskWatch diskWatch() {
        return memory.diskWatch();
    }

    public SlowPaths slowPaths() {
        return slowPaths;
    }

    public WorkerGauges workerGauges() {
        return passes.workerGauges();
    }

    /** Also for what the gateway and masked products hold. */
    public WorkMemory workMemory() {
        return memory.work();
    }

    /** The bytes that all kept values together may take. Workers keep theirs on their own disks. */
    public long roomForValues() {
        return passes.isSharded() ? Long.MAX_VALUE : memory.roomForValues();
    }

    /** In this process's own scan. */
    public double mostPassesOfAJob() {
        return scan.mostPassesOfAJob();
    }

    public ScanGauges gauges() {
        return passes.including(scan.gauges(memory));
    }

    @Override
    public void close() {
        closed = true;
        attempts.keySet().forEach(this::discard);
        passes.close();
    }
}
