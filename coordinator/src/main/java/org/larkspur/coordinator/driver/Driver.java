package org.larkspur.coordinator.driver;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.accuracy.AccuracyCheck;
import org.larkspur.accuracy.AccuracyVerdict;
import org.larkspur.accuracy.ReplyLog;
import org.larkspur.accuracy.fit.FitReplies;
import org.larkspur.accuracy.loops.ProvenLoop;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.LeavingOut;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.coordinator.federation.Absence;
import org.larkspur.coordinator.federation.Availability;
import org.larkspur.coordinator.federation.Consortium;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.language.Execution;
import org.larkspur.language.Progress;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.DescentChoice;
import org.larkspur.planner.Explanation;
import org.larkspur.planner.Forcing;
import org.larkspur.planner.Plan;
import org.larkspur.planner.Planner;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.cost.Load;
import org.larkspur.planner.rewrite.SiteGroups;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs scripts over the consortium, and returns a result only if its accuracy can be vouched for. */
public final class Driver implements Engine {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);

    /** Each job's log has this much, so that those of a burst leave most of the heap to the jobs themselves. */
    private static final long MOST_BYTES_LOGGED = Runtime.getRuntime().maxMemory() / 1024;

    /** A script that still meets a new dataset after so many attempts has all of them pinned whose sites can be reached. */
    private static final int ATTEMPTS_TO_FIND_NAMES = 5;

    private final Consortium consortium;

    private final CentralCores cores = new CentralCores();
    private final Combine combine = new Combine();
    private final PlannerCache rehearsed = new PlannerCache();

    public Driver(Consortium consortium) {

        this.consortium = consortium;
    }

    @Override
    public Explanation explain(Submission submission, RunOptions options) {
        Script script = compile(submission);
        Consortium sites = consortium.among(submission.choice());
        Catalog catalog = sites.catalog();
        Planner planner = new Planner(script, submission.args(), catalog, sites);
        Explanation explanation = planner.explain(Forcing.parse(options.force()), () -> ProvenLoop.objection(planner));
        LongLoops.check(script, submission.args(), catalog, explanation);
        rehearsed.keep(submission, planner);
        return explanation;
    }

    @Override
    public JobResult run(AttemptId attempt, Submission submission, RunOptions options, RecoveryLog recovery)
            throws InterruptedException {
        try {
            return attempted(attempt, submission, options, recovery);
        } catch (LarkspurException failure) {
            boolean needsThem = failure.refusal()
                    .filter(refusal -> refusal.canLeaveOut()
                            && !LeavingOut.isAllowed(
                                    consortium.among(submission.choice()).catalog(),
                                    datasets(submission),
                                    refusal.allSites().stream().map(SiteId::new).collect(Collectors.toSet())))
                    .isPresent();
            throw needsThem ? failure.needingItsSites() : failure;
        }
    }

    private JobResult attempted(AttemptId attempt, Submission submission, RunOptions options, RecoveryLog recovery)
            throws InterruptedException {
        Script script = compile(submission);
        Forcing forcing = Forcing.parse(options.force());
        Consortium sites = consortium.among(submission.choice()).waitingAtMost(options.patience());
        Supplier<Set<DatasetName>> datasets = () -> script.datasets(submission.args(), sites.catalog());
        Federation federation = recovery.open(sites, attempt, submission, datasets);
        Conditions conditions = recovery.conditions(sites);
        Set<DatasetName> read = ConcurrentHashMap.newKeySet();
        Planner planner =
                new Planner(script, submission.args(), federation.catalog().reportingTo(read::add), conditions);
        rehearsed.take(submission).ifPresent(planner::learnFrom);
        // The library prints findings for its client, and only those of a job that completes.
        Consumer<Execution> watcher =
                Procedures.TEXTS.containsValue(submission.script()) ? _ -> {} : recovery.printed()::lookAt;
        try (CentralCores.Share share = cores.shareOf(MemoryAccount.current())) {
            ReplyLog log = new ReplyLog(
                    new FitReplies(
                            new SiteGroups(federation.catalog()),
                            recovery.replies(
                                    share.whileAsking(new StackedProducts(new SiteReplies(federation, combine))))),
                    MOST_BYTES_LOGGED);
            JobResult result = ScopedValue.where(MemoryAccount.OF_JOB, share)
                    .call(() -> run(attempt, planner, forcing, options, log, watcher));
            federation.requireNoErasure();
            return result;
        } catch (LarkspurException failure) {
            if (failure.getMessage().startsWith(Catalog.NO_SUCH_DATASET) && submission.repeats() == null) {
                Set<DatasetName> published = sites.catalog().names();
                read.retainAll(published);
                if (!federation.catalog().names().containsAll(read)) {
                    read.addAll(federation.catalog().names());
                    if (attempt.number() >= ATTEMPTS_TO_FIND_NAMES) {
                        published.stream()
                                .filter(other -> sites.availability(Set.of(other)) == Availability.AVAILABLE)
                                .forEach(read::add);
                    }
                    throw new DatasetNotPinned(read);
                }
            }
            throw failure;
        }
    }

    private JobResult run(
            AttemptId attempt,
            Planner planner,
            Forcing forcing,
            RunOptions options,
            ReplyLog log,
            Consumer<Execution> watcher)
            throws InterruptedException {
        Plan plan = planner.plan(forcing);
        if (planner.descentIn(plan).filter(DescentChoice::runsAhead).isPresent()) {
            switch (ProvenLoop.run(planner, plan, log, options.tolerance())) {
                case ProvenLoop.Outcome.Proven(
                        AccuracyVerdict.Vouched verdict,
                        int passes,
                        int evaluations,
                        int turns) -> {
                    return resultOf(planner, verdict, new JobResult.Prediction(passes, evaluations, turns));
                }
                case ProvenLoop.Outcome.GivenUp(String reason) ->
                    LOG.info("{} steps its loop beside a perturbed run, since {}", attempt, reason);
            }
        }
        return checked(planner, plan, log, options.tolerance(), watcher);
    }

    @Override
    public Set<DatasetName> datasets(Submission submission) {
        return Script.compile(submission.script())
                .datasets(
                        submission.args(), consortium.among(submission.choice()).catalog());
    }

    @Override
    public boolean hasOutage() {
        return consortium.hasOutage();
    }

    @Override
    public List<Absence> absences() {
        return consortium.absences();
    }

    @Override
    public Availability availability(SiteChoice choice, Set<DatasetName> datasets) {
        return consortium.among(choice).availability(datasets);
    }

    @Override
    public Set<SiteId> sitesOf(SiteChoice choice, Set<DatasetName> datasets) {
        return consortium.among(choice).sitesOf(datasets);
    }

    @Override
    public Map<AttemptId, Set<SiteId>> sitesAwaited() {
        return consortium.sitesAwaited();
    }

    @Override
    public void requireSites(SiteChoice choice, Set<DatasetName> datasets) {
        consortium.among(choice).requireSites(datasets);
    }

    /** A long script compiles to tens of megabytes, which each of its jobs holds to the end. */
    private static Script compile(Submission submission) {
        PlanningBudget.hold(Script.class, Script.bytesToCompile(submission.script()));
        return Script.compile(submission.script());
    }

    /** Each new start gives up a shortcut for good, so there are few, and the log replays what they have in common. */
    private JobResult checked(Planner planner, Plan plan, ReplyLog log, double tolerance, Consumer<Execution> watcher)
            throws InterruptedException {
        Forcing forcing = plan.forcing();
        AccuracyVerdict verdict;
        // The first run that the check starts is the script's own.
        AtomicReference<Consumer<Execution>> next = new AtomicReference<>(watcher);
        try (AnswerFile answers = new AnswerFile()) {
            verdict = new AccuracyCheck(
                            rounding -> planner.start(plan, rounding).watchedBy(next.getAndSet(_ -> {})), log, answers)
                    .run(tolerance, Load.perturbedRunsFor(plan.estimate().passes()));
        }
        return switch (verdict) {
            case AccuracyVerdict.Vouched vouched -> resultOf(planner, vouched, JobResult.Prediction.NONE);
            // X'X squares the condition number. A script that is stable as written must not fail for a rewrite.
            case AccuracyVerdict.Unstable unstable
            when unstable.reordered() && forcing.leavesThePlanOpen() ->
                checked(planner, planner.plan(forcing.asWritten()), log, tolerance, watcher);
            case AccuracyVerdict.Replan(Forcing safer) -> {
                LOG.info("a premise failed; starting again with the rewrites of {}", safer.stages());
                yield checked(planner, planner.plan(safer), log, tolerance, watcher);
            }
            case AccuracyVerdict.Unstable unstable -> throw unstable.reason();
            case AccuracyVerdict.Unchecked unchecked -> throw unchecked.reason();
        };
    }

    private static JobResult resultOf(
            Planner planner, AccuracyVerdict.Vouched vouched, JobResult.Prediction prediction) {
        List<Progress.Output> outputs = planner.script().outputsOf(vouched.result());
        return new JobResult(
                IntStream.range(0, outputs.size())
                        .mapToObj(i -> new JobResult.Output(
                                outputs.get(i).name(),
                                outputs.get(i).value(),
                                outputs.get(i).names(),
                                vouched.estimatedErrors().get(i)))
                        .toList(),
                vouched.printed(),
                prediction);
    }
}
