package org.larkspur.site.policy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.site.memory.BuildQueue;
import org.larkspur.site.memory.SharedBuilds;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.store.Table;

/**
 * Runs the policy's checks of a site's rows, each within memory that it has been granted, and keeps what they find.
 *
 * <p>A check first gets a small {@link Workspace}, which is enough to look findings up but not to read rows. If it outgrows that, it
 * starts again on other threads with a larger one, for which it waits among the builds. So a step whose findings are known never
 * waits for another's reading. The steps that wait have paid for themselves, which limits the queues.
 */
public final class PolicyChecks {
    private static final long BYTES_TO_READ = 40L << 20;
    private static final int MOST_READERS = 3;

    /** Among the builds, all the checks count as one analyst's. */
    private static final AnalystId SITE = new AnalystId("site-policy");

    private record Grant(long bytes, BuildQueue queue, ThreadPoolExecutor threads) {
        /** Like a table that many jobs wait for, a check moves forward in the queue for each that waits behind it. */
        <T> T run(Function<Workspace, T> check) {
            return queue.run(SITE, bytes, () -> 1 + threads.getQueue().size(), () -> check.apply(new Workspace(bytes)));
        }
    }

    private final List<Grant> grants;
    private final SharedBuilds<Findings.Key, Findings.Finding> findings;

    /** What stands for each table in the findings, which must not keep it alive. */
    private final Map<Table, Object> tables = Collections.synchronizedMap(new WeakHashMap<>());

    public PolicyChecks(WorkMemory memory) {
        int cores = Runtime.getRuntime().availableProcessors();
        ThreadPoolExecutor readers = threads("policy-reader", MOST_READERS);
        grants = List.of(
                new Grant(WorkMemory.SMALL_CHECK, new BuildQueue(memory.smallChecks), threads("policy", cores)),
                new Grant(BYTES_TO_READ, memory.buildQueue, readers),
                new Grant(WorkMemory.LARGEST_BUILD, memory.buildQueue, readers));
        findings = new SharedBuilds<>(memory.findings, Findings.Finding::bytes);
    }

    /**
     * @param check may be run several times
     * @param tooLarge the result if it outgrows the largest workspace
     */
    <T> CompletableFuture<T> run(Function<Workspace, T> check, T tooLarge) {
        return run(grants, check, tooLarge);
    }

    private static <T> CompletableFuture<T> run(List<Grant> grants, Function<Workspace, T> check, T tooLarge) {
        if (grants.isEmpty()) {
            return CompletableFuture.completedFuture(tooLarge);
        }
        Grant grant = grants.getFirst();
        return CompletableFuture.supplyAsync(() -> grant.run(check), grant.threads)
                .exceptionallyCompose(failure -> failure.getCause() instanceof Workspace.Outgrown
                        ? run(grants.subList(1, grants.size()), check, tooLarge)
                        : CompletableFuture.failedFuture(failure));
    }

    Findings findingsOn(Table table, Workspace workspace) {
        return new Findings(findings, tables.computeIfAbsent(table, _ -> new Object()), workspace);
    }

    private static ThreadPoolExecutor threads(String name, int count) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                count,
                count,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
