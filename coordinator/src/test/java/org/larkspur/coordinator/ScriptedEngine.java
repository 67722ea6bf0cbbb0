package org.larkspur.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.driver.DatasetNotPinned;
import org.larkspur.coordinator.driver.Engine;
import org.larkspur.coordinator.driver.JobResult;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.federation.Absence;
import org.larkspur.coordinator.federation.Availability;
import org.larkspur.coordinator.federation.Consortium;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.PinnedVersionLost;
import org.larkspur.coordinator.federation.Resumption;
import org.larkspur.coordinator.jobs.JobRequest;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.Explanation;
import org.larkspur.planner.cost.Estimate;

/**
 * An engine whose scripts are single words. {@code draw} writes a random matrix from the arguments {@code rows},
 * {@code cols} and {@code seed}; {@code hold} does the same once released, and so does {@code persist}, whose
 * attempt alone can be resumed, and {@code hoard}, which needs much memory, and {@code stock}, of which three fit; the rest fail in their several ways.
 */
public final class ScriptedEngine implements Engine {
    public static final Estimate ESTIMATE = new Estimate(3, 100, 50, 1, 64, 0.25, 0, 0);

    /** It holds every dataset, and is never missing. */
    public static final SiteId NEARBY = new SiteId("nearby");

    public final AtomicInteger planned = new AtomicInteger();
    public final List<AttemptId> started = new CopyOnWriteArrayList<>();
    public final List<AttemptId> interrupted = new CopyOnWriteArrayList<>();
    public final List<AttemptId> closed = new CopyOnWriteArrayList<>();
    public final Map<JobId, JobRequest> requests = new ConcurrentHashMap<>();
    public final CountDownLatch release = new CountDownLatch(1);
    /** Of the sites that scripts need if they have the argument {@code remote}. It changes nothing in how they run. */
    public volatile Availability remote = Availability.AVAILABLE;

    /** Whether the jobs with that argument count as waiting for a reply. */
    public volatile boolean remoteOwesReplies;

    /** Whether the jobs with that argument find a site unreachable if they look. */
    public volatile boolean remoteIsLost;

    /** The resumptions that have waited for the sites for ever, as those of a job with this argument do. */
    public final AtomicInteger unanswered = new AtomicInteger();

    /** So many of the next looks for absent sites throw. */
    public final AtomicInteger faultyLooks = new AtomicInteger();

    /** Doubles of every magnitude, so that any rounding on the way would show. */
    public static double[] draw(long seed, int cells) {
        return new SplittableRandom(seed)
                .longs()
                .mapToDouble(Double::longBitsToDouble)
                .filter(Double::isFinite)
                .limit(cells)
                .toArray();
    }

    @Override
    public Explanation explain(Submission submission, RunOptions options) {
        planned.incrementAndGet();
        if (submission.script().equals("trip")) {
            throw new StackOverflowError("a secret");
        }
        if (!Set.of("draw", "hold", "persist", "stop", "crash", "spoil", "gorge", "relapse", "hoard", "stock", "loop")
                        .contains(submission.script())
                && !submission.script().startsWith("#")) {
            throw new LarkspurException(ErrorCode.SCRIPT_ERROR, "unknown word", "Try draw.", 7);
        }
        return new Explanation(
                ESTIMATE,
                List.of(new Explanation.Operator(
                        1, 1, "sum", "1 x 1", "combine", List.of(0), List.of("lender-01"), 1, ESTIMATE)),
                List.of(new Explanation.Choice(
                        "gram", 1, "X", List.of(new Explanation.Alternative("keep", true, ESTIMATE)))),
                List.of(),
                "plan of " + submission.script(),
                true);
    }

    @Override
    public JobResult run(AttemptId attempt, Submission submission, RunOptions options, RecoveryLog recovery)
            throws InterruptedException {
        requests.put(attempt.job(), new JobRequest(submission, options));
        if (submission.args().containsKey("stores") && !recovery.isResumed()) {
            // So that its pins are in the ledger by the time that it counts as started.
            recovery.recordBeforePinning();
        }
        BooleanSupplier lost = () -> remoteIsLost && submission.args().containsKey("remote");
        recovery.open(new Sites(closed, lost, unanswered), attempt, submission, Set::of);
        started.add(attempt);
        if (submission.args().containsKey("needs") && remoteIsLost) {
            throw new LarkspurException(ErrorCode.SITE_UNREACHABLE, "lender-01 is silent", "Try later.");
        }
        if (submission.args().containsKey("unforeseen") && attempt.number() == 1) {
            throw new DatasetNotPinned(Set.of(new DatasetName("remote")));
        }
        switch (submission.script()) {
            case "stop" -> throw new LarkspurException(ErrorCode.TOO_FEW_ROWS, "too few", "Widen it.", 3);
            case "crash" -> throw new AssertionError("a secret");
            case "gorge" -> {
                if (!submission.args().containsKey("times") || attempt.number() <= argument(submission, "times")) {
                    throw new OutOfMemoryError("Java heap space");
                }
            }
            case "relapse" -> relapse(attempt);
            case "hoard" -> {
                claimHalfOfTheHeap(attempt);
                hold(attempt);
            }
            case "stock" -> {
                MemoryAccount.current().hold(attempt, Runtime.getRuntime().maxMemory() / 12 / Double.BYTES);
                hold(attempt);
            }
            case "loop" -> {
                while (!release.await(10, TimeUnit.MILLISECONDS)) {
                    if (submission.args().containsKey("large")) {
                        claimHalfOfTheHeap(attempt);
                    } else {
                        MemoryAccount.current().hold(attempt, 1);
                    }
                }
            }
            case "hold", "persist" -> hold(attempt);
            case "# fit" -> {
                return new JobResult(
                        List.of(new JobResult.Output("model", Matrix.scalar(1), AxisNames.NONE, 0)), List.of());
            }
            default -> {}
        }
        int rows = argument(submission, "rows");
        int cols = argument(submission, "cols");
        Matrix drawn = new Matrix(rows, cols, draw(argument(submission, "seed"), rows * cols));
        return new JobResult(
                List.of(
                        new JobResult.Output("attempt", Matrix.scalar(attempt.number()), AxisNames.NONE, 0),
                        new JobResult.Output("drawn", drawn, AxisNames.NONE, 1e-13),
                        new JobResult.Output("out/last", Matrix.row(-0.0, 0.1), AxisNames.NONE, 0)),
                List.of("done"));
    }

    @Override
    public Set<DatasetName> datasets(Submission submission) {
        if (submission.args().containsKey("deep")) {
            throw new StackOverflowError();
        }
        return submission.args().containsKey("remote") ? Set.of(new DatasetName("remote")) : Set.of();
    }

    @Override
    public boolean hasOutage() {
        return remote != Availability.AVAILABLE;
    }

    @Override
    public List<Absence> absences() {
        if (faultyLooks.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
            throw new IllegalStateException("a passing fault");
        }
        return remoteIsLost ? List.of(new Absence(new SiteId("lender-01"), Duration.ofSeconds(126))) : List.of();
    }

    @Override
    public Availability availability(SiteChoice choice, Set<DatasetName> datasets) {
        return datasets.isEmpty() || choice.named().equals(Set.of(NEARBY)) ? Availability.AVAILABLE : remote;
    }

    @Override
    public Set<SiteId> sitesOf(SiteChoice choice, Set<DatasetName> datasets) {
        return datasets.isEmpty() ? Set.of() : Set.of(new SiteId("lender-01"));
    }

    @Override
    public Map<AttemptId, Set<SiteId>> sitesAwaited() {
        return started.stream()
                .distinct()
                .filter(attempt -> remoteOwesReplies
                        && requests.get(attempt.job()).submission().args().containsKey("remote"))
                .collect(Collectors.toMap(attempt -> attempt, _ -> Set.of(new SiteId("lender-01"))));
    }

    @Override
    public void requireSites(SiteChoice choice, Set<DatasetName> datasets) {
        if (availability(choice, datasets) == Availability.UNREACHABLE) {
            throw new LarkspurException(ErrorCode.SITE_UNREACHABLE, "lender-01 is silent", "Try later.");
        }
    }

    /** One job at a time may. */
    private static void claimHalfOfTheHeap(AttemptId attempt) throws InterruptedException {
        MemoryAccount.current().hold(attempt, Runtime.getRuntime().maxMemory() / 2 / Double.BYTES);
    }

    /** In its first attempt it finds its version gone. */
    private static void relapse(AttemptId attempt) throws InterruptedException {
        claimHalfOfTheHeap(attempt);
        if (attempt.number() == 1) {
            throw new PinnedVersionLost(new SiteId("lender-01"));
        }
    }

    private void hold(AttemptId attempt) throws InterruptedException {
        try {
            release.await();
        } catch (InterruptedException e) {
            interrupted.add(attempt);
            throw e;
        }
    }

    private static int argument(Submission submission, String name) {
        return submission.args().get(name) instanceof Long value ? Math.clamp(value, 0, 10_000) : 2;
    }

    private record Sites(List<AttemptId> closed, BooleanSupplier lost, AtomicInteger unanswered) implements Consortium {
        @Override
        public Federation open(AttemptId attempt, Submission submission, Set<DatasetName> datasets) {
            return new Pinned(attempt, closed, lost);
        }

        @Override
        public Federation resume(AttemptId attempt, Submission submission, Resumption from)
                throws InterruptedException {
            if (!submission.script().equals("persist")) {
                throw new PinnedVersionLost(new SiteId("lender-01"));
            }
            if (submission.args().containsKey("unanswered")) {
                unanswered.incrementAndGet();
                new CountDownLatch(1).await();
            }
            return new Pinned(attempt, closed, lost);
        }

        @Override
        public Catalog catalog() {
            return new Catalog(List.of());
        }

        @Override
        public SiteRates rates(SiteId site) {
            return SiteRates.ASSUMED;
        }

        @Override
        public boolean shares(Fragment.Moments moments) {
            return false;
        }
    }

    private record Pinned(AttemptId attempt, List<AttemptId> closed, BooleanSupplier lost) implements Federation {
        @Override
        public Catalog catalog() {
            return new Catalog(List.of());
        }

        @Override
        public Map<SiteId, DataVersion> versions() {
            return Map.of(new SiteId("lender-01"), new DataVersion("v" + attempt.number()));
        }

        @Override
        public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) {
            return Map.of();
        }

        @Override
        public Traffic traffic() {
            return new Traffic(3, 100, 50);
        }

        @Override
        public void requireSites() {
            if (lost.getAsBoolean()) {
                throw new LarkspurException(ErrorCode.SITE_UNREACHABLE, "lender-01 is silent", "Try later.");
            }
        }

        @Override
        public void close() {
            closed.add(attempt);
        }
    }
}
