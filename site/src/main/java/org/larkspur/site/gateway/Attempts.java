package org.larkspur.site.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.Verdict;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.memory.Admission;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.policy.Approvals;
import org.larkspur.site.policy.CertificateFiles;
import org.larkspur.site.policy.JobScript;
import org.larkspur.site.policy.PartRule;
import org.larkspur.site.policy.PolicyChecks;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.policy.Screen;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.store.LendersTerms;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The attempts that this site serves. What an attempt holds is freed when it is closed, or when the site stops hearing
 * of it. A change of leader leaves its version, its kept values and its pass for the new leader.
 */
final class Attempts {
    /** Kept values are only a cache, and memory is scarce. */
    static final Duration VALUES_LAPSE = Duration.ofSeconds(30);

    /** An attempt that keeps no values holds only its last pass, which may have taken hours. */
    private static final Duration PASSES_LAPSE = Duration.ofSeconds(126);

    private static final Logger LOG = LoggerFactory.getLogger(Attempts.class);
    private static final int MAX_ATTEMPTS = 8192;

    private static final long MAX_REPLY_CELLS = 4L << 20;

    sealed interface Outcome<T> {}

    record Granted<T>(Lease lease, T value) implements Outcome<T> {}

    /** A step that is under way. */
    record Running(Permit permit, CompletableFuture<List<Verdict>> verdicts) {}

    record Refused<T>(Refusal refusal) implements Outcome<T> {}

    record Busy<T>() implements Outcome<T> {}

    /** A deposed leader is told nothing but the fence, which is in every heartbeat. */
    record Fenced<T>() implements Outcome<T> {}

    private final Fence fence;
    private final Suspects suspects;
    private final ServedJobs served;
    private final SiteStore store;
    private final PolicyFile policy;
    private final Evaluator evaluator;
    private final AwakeClock clock;
    private final Map<AttemptId, Lease> leases = new HashMap<>();
    /** A leader may close an attempt and die before it has committed the result. The next one counts on from here. */
    private final SequencedMap<AttemptId, Long> lastStepsOfEnded = new LinkedHashMap<>();

    private final WorkMemory memory;
    private final Admission admission;
    private final Claims claims;
    private final PartRule partRule;
    private long claimedAt;

    Attempts(
            Fence fence,
            Suspects suspects,
            ServedJobs served,
            SiteStore store,
            PolicyFile policy,
            Evaluator evaluator,
            AwakeClock clock) {

        this.fence = fence;
        this.suspects = suspects;
        this.served = served;
        this.store = store;
        this.policy = policy;
        this.evaluator = evaluator;
        this.memory = evaluator.workMemory();
        this.admission = new Admission(memory, evaluator::roomForValues);
        this.claims = new Claims(store);
        this.partRule = new PartRule(evaluator, new PolicyChecks(memory), CertificateFiles.in(store), store::fillsOf);
        this.clock = clock;
    }

    /** A job on an erased version hears that it is gone when it next asks. */
    synchronized void erase(Runnable forgetVersions) {
        forgetVersions.run();
        List<DataVersion> held = store.versions();
        claims.keepOnly(held);
        leases.keySet().stream()
                .filter(attempt ->
                        !held.contains(leases.get(attempt).snapshot().version().whole()))
                .toList()
                .forEach(this::end);
    }

    synchronized boolean any() {
        return !leases.isEmpty();
    }

    long fence() {
        return fence.term();
    }

    boolean fenceFailing() {
        return fence.failing();
    }

    Suspects suspects() {
        return suspects;
    }

    ServedJobs served() {
        return served;
    }

    SitePolicy policy() {
        return policy.current();
    }

    /**
     * @param included the job's sites, whose ranges make up a linked dataset
     * @param pinned the versions that those ranges must follow, where they are known
     * @param resumed the version that the attempt pinned under an earlier leader, or that of the job that it repeats
     */
    synchronized Outcome<Snapshot> open(
            long term,
            AttemptId attempt,
            AnalystId analyst,
            JobScript script,
            ServedJobs.Job job,
            Set<DatasetName> datasets,
            Set<SiteId> included,
            Map<SiteId, DataVersion> pinned,
            Optional<DataVersion> resumed) {
        if (!leads(term)) {
            return new Fenced<>();
        }
        if (attempt.number() > 1) {
            // The last attempt may have lost its leader, and this one must not wait for the room that it holds.
            abandon(new AttemptId(attempt.job(), attempt.number() - 1));
        }
        Lease lease = leases.get(attempt);
        if (lease == null && leases.size() >= MAX_ATTEMPTS) {
            return new Busy<>();
        }
        if (lease != null && !lease.isOf(analyst, script, resumed)) {
            return new Refused<>(Refusal.MALFORMED);
        }

        Optional<Pin> pin;
        if (lease != null) {
            pin = store.pin(lease.snapshot().version());
        } else if (resumed.isPresent()) {
            pin = pinFor(resumed.get(), () -> served.has(resumed.get(), analyst, script, job));
        } else {
            try (Pin whole = store.pinAnswering(current -> script.demandsIn(current, policy.approvals()), datasets)) {
                pin = store.pin(whole.snapshot().versionAmong(included, pinned));
            }
        }
        if (pin.isEmpty()) {
            return new Refused<>(Refusal.VERSION_GONE);
        }
        Snapshot snapshot = pin.get().snapshot();
        Optional<Refusal> objection = objectionTo(analyst, script, datasets, snapshot)
                .or(() -> Optional.of(Refusal.LINK_PENDING)
                        .filter(_ -> resumed.isEmpty() && snapshot.links().lacksRangeFor(included, datasets)))
                .or(() -> lendersTerms().objectionTo(analyst, script.names(), snapshot, datasets));
        if (objection.isPresent()) {
            pin.get().close();
            return new Refused<>(objection.get());
        }
        if (lease == null && resumed.isEmpty()) {
            served.note(snapshot.version(), analyst, script, job);
        }
        Lease opened = lease == null ? new Lease(analyst, script, pin.get()) : lease.handOver(pin.get(), script);
        Optional.ofNullable(lastStepsOfEnded.remove(attempt)).ifPresent(step -> opened.noteStep(step, List.of()));
        opened.serveUnder(approvalsFor(snapshot, datasets));
        leases.put(attempt, opened);
        LOG.info(
                "job {}: attempt {} of {} {} on version {}",
                attempt.job(),
                attempt.number(),
                analyst,
                resumed.isPresent() ? "resumed" : "opened",
                snapshot.version());

        opened.renew(clock.nanos());
        return new Granted<>(opened, snapshot);
    }

    /** To any job but one that it has served, an old version is as good as gone. */
    private Optional<Pin> pinFor(DataVersion version, BooleanSupplier wasServed) {
        boolean isOld = !version.whole().equals(store.current().version())
                && store.versions().contains(version.whole());
        return isOld && !wasServed.getAsBoolean() ? Optional.empty() : store.pin(version);
    }

    private Optional<Refusal> objectionTo(
            AnalystId analyst, JobScript script, Set<DatasetName> datasets, Snapshot snapshot) {
        SitePolicy terms = policy.current();
        return terms.admits(analyst)
                        && datasets.stream()
                                .filter(snapshot.tables()::containsKey)
                                .allMatch(terms::admits)
                ? script.under(approvalsFor(snapshot, datasets), snapshot.holdings())
                        .objection()
                : Optional.of(Refusal.NOT_ADMITTED);
    }

    private Approvals approvalsFor(Snapshot snapshot, Set<DatasetName> datasets) {
        return policy.approvalsFor(snapshot, datasets, lendersTerms());
    }

    LendersTerms lendersTerms() {
        return store.linking().terms();
    }

    /** Whether a step that was turned away must still wait. Empty if the asker no longer leads. */
    synchronized Optional<Boolean> keepPlace(long term, AttemptId attempt) {
        return leads(term) ? Optional.of(admission.keepPlace(attempt, clock.nanos())) : Optional.empty();
    }

    /**
     * Checks everything afresh: the policy may have changed, and the attempt may have been opened before a restart.
     *
     * @param ofExchange the threshold of the masked exchange that the step is one side of. It binds if it is above the policy's
     * @param mayRepeat whether it may be answered from the pass of a step with another number
     */
    synchronized Outcome<Running> step(
            long term,
            Purpose purpose,
            JobScript script,
            DecodedWork request,
            OptionalInt ofExchange,
            boolean mayRepeat) {
        if (!leads(term)) {
            return new Fenced<>();
        }
        SitePolicy terms = policy.current();
        if (!terms.admits(purpose.analyst()) || !request.datasets().stream().allMatch(terms::admits)) {
            return new Refused<>(Refusal.NOT_ADMITTED);
        }
        if (request.resultCells() > MAX_REPLY_CELLS || request.bytes() > WorkMemory.LARGEST_STEP) {
            return new Refused<>(Refusal.TOO_LARGE);
        }
        AttemptId attempt = purpose.stamp().attempt();
        if (leases.size() >= MAX_ATTEMPTS && !leases.containsKey(attempt)) {
            return new Busy<>();
        }
        Lease lease = leases.computeIfAbsent(
                attempt,
                _ -> pinFor(purpose.version(), () -> served.hasAny(purpose.version(), purpose.analyst(), script))
                        .map(pin -> new Lease(purpose.analyst(), script, pin))
                        .orElse(null));
        if (lease == null || !lease.snapshot().version().equals(purpose.version())) {
            return new Refused<>(Refusal.VERSION_GONE);
        }
        if (!lease.analyst().equals(purpose.analyst())) {
            return new Refused<>(Refusal.MALFORMED);
        }
        Set<DatasetName> read = lease.reading(request.datasets());
        LendersTerms lenders = lendersTerms();
        Permit permit = new Permit(
                policy,
                lenders,
                lease.analyst(),
                lease.script(),
                lease.snapshot(),
                read,
                Math.max(
                        terms.threshold(), Math.max(lenders.thresholdOf(lease.snapshot(), read), ofExchange.orElse(0))),
                approvalsFor(lease.snapshot(), read));
        Optional<Refusal> objection = permit.objection();
        return objection.isPresent()
                ? new Refused<>(objection.get())
                : serve(
                        lease,
                        purpose,
                        request.payingFor(permit.probesFor(request.work())),
                        permit,
                        ofExchange.isPresent(),
                        mayRepeat);
    }

    /** From an earlier pass if the same is asked again, and otherwise once there is room for it. */
    private Outcome<Running> serve(
            Lease lease, Purpose purpose, DecodedWork request, Permit permit, boolean isOfExchange, boolean mayRepeat) {
        AttemptId attempt = purpose.stamp().attempt();
        lease.noteStep(
                purpose.stamp().step(),
                request.datasets().stream()
                        .filter(lease.snapshot().tables()::containsKey)
                        .toList());
        lease.renew(clock.nanos());
        if (lease.noteThreshold(permit.threshold())) {
            // The filters within a kept value were judged only as it was made.
            lease.evaluations().forget();
            discard(attempt);
        }
        Evaluation.Question question = new Evaluation.Question(
                permit.threshold(),
                permit.approvals(),
                request.lineages(),
                request.work().checks().stream().map(RangeCheck::lineage).toList(),
                isOfExchange);
        long step = purpose.stamp().step();
        Optional<CompletableFuture<List<Verdict>>> known = lease.evaluations()
                .verdictsFrom(earlier -> earlier.asked(question)
                        && (earlier.step() == step
                                || (mayRepeat && earlier.serves(request.keeps(), evaluator.keptBy(attempt)))));
        if (known.isPresent()) {
            return new Granted<>(lease, new Running(permit, known.get()));
        }
        if (lease.evaluations().dropInheritedUseOfValues()) {
            evaluator.supersedeSteps(attempt);
        }
        Admission.Need need = request.needOn(
                lease.snapshot(), permit.threshold() * lease.snapshot().rowsPerPerson(request.datasets()));
        if (suspects.mustWait(attempt.job()) || !admission.tryEnter(attempt, need, clock.nanos())) {
            return new Busy<>();
        }
        CompletableFuture<List<Verdict>> verdicts = evaluate(attempt, lease, question, request, need);
        if (!request.isOfCommonTables()) {
            lease.evaluations()
                    .add(Evaluation.of(
                            question, step, request, verdicts, memory.lastVerdicts, evaluator.keptBy(attempt)));
        }
        return new Granted<>(lease, new Running(permit, verdicts));
    }

    /**
     * @param versions what the running attempts have pinned here, as far as the leader knows
     * @param held further versions that jobs will need again
     * @param areAll no other attempt will come back, so none need keep a version: neither one that this site forgot as
     *     it restarted, nor one whose close was lost with a link or a leader
     */
    synchronized void renew(
            long term,
            List<AttemptId> running,
            Map<AttemptId, DataVersion> versions,
            Set<DataVersion> held,
            boolean areAll) {
        if (leads(term)) {
            if (areAll) {
                Map<AttemptId, DataVersion> unleased = new HashMap<>(versions);
                unleased.keySet().removeAll(leases.keySet());
                claims.renew(running, unleased, held);
                claimedAt = clock.nanos();
            }
            if (areAll
                    && running.stream()
                            .allMatch(attempt -> leases.containsKey(attempt) || versions.containsKey(attempt))) {
                store.endGrace();
            }
            running.stream().map(leases::get).filter(Objects::nonNull).forEach(lease -> lease.renew(clock.nanos()));
            if (areAll) {
                // Not at once, since an attempt may have opened after the list was drawn up.
                leases.keySet().stream()
                        .filter(attempt -> clock.hasPassed(
                                VALUES_LAPSE, leases.get(attempt).renewedAt()))
                        .toList()
                        .forEach(this::end);
            }
        }
    }

    synchronized void close(long term, AttemptId attempt) {
        if (leads(term)) {
            abandon(attempt);
        }
    }

    synchronized void closeAll() {
        List.copyOf(leases.keySet()).forEach(this::end);
        claims.dropAll();
    }

    synchronized void expire() {
        List<AttemptId> over = new ArrayList<>();
        leases.forEach((attempt, lease) -> {
            Duration lapse = lease.evaluations().usedValues() ? VALUES_LAPSE : PASSES_LAPSE;
            if (clock.hasPassed(Gateway.PINS_LAPSE, lease.renewedAt())) {
                over.add(attempt);
            } else if (clock.hasPassed(lapse, lease.renewedAt()) && lease.lapse()) {
                LOG.info(
                        "job {}: not heard of for {} s, so its kept values are freed",
                        attempt.job(),
                        lapse.toSeconds());
                discard(attempt);
            }
        });
        over.forEach(this::end);
        if (clock.hasPassed(Gateway.PINS_LAPSE, claimedAt)) {
            claims.dropAll();
        }
        admission.tick(clock.nanos());
    }

    private boolean leads(long term) {
        if (fence.raise(term)) {
            LOG.info("Following the leader of term {}, for which {} attempts stay pinned", term, leases.size());
            // Values and passes are named by their lineage, so those that the new leader finds cannot be stale.
            leases.replaceAll((_, lease) ->
                    lease.handOver(store.pin(lease.snapshot().version()).orElseThrow(), lease.script()));
        }
        return term > 0 && term == fence.term();
    }

    /** Ends the attempt at a leader's word. */
    private void abandon(AttemptId attempt) {
        Optional.ofNullable(leases.get(attempt)).ifPresent(Lease::abandon);
        end(attempt);
    }

    private void end(AttemptId attempt) {
        claims.drop(attempt);
        Lease lease = leases.remove(attempt);
        if (lease != null) {
            LOG.info("job {}: attempt {} closed", attempt.job(), attempt.number());
            lastStepsOfEnded.put(attempt, lease.nextStep() - 1);
            if (lastStepsOfEnded.size() > MAX_ATTEMPTS) {
                lastStepsOfEnded.pollFirstEntry();
            }
            lease.end();
            discard(attempt);
        }
    }

    private void discard(AttemptId attempt) {
        admission.leave(attempt);
        evaluator.discard(attempt);
    }

    /** The step has a pin of its own, because the lease may end while the scan is still reading. */
    private CompletableFuture<List<Verdict>> evaluate(
            AttemptId attempt, Lease lease, Evaluation.Question question, DecodedWork request, Admission.Need need) {
        Pin reading = store.pin(lease.snapshot().version()).orElseThrow();
        suspects.begin(attempt.job());
        CompletableFuture<List<Verdict>> verdicts;
        try {
            lease.serveUnder(question.approvals());
            Screen screen = lease.script()
                    .under(question.approvals(), reading.snapshot().holdings());
            ScreenedWork screening = ScreenedWork.of(
                    request.work(),
                    screen,
                    lease.script()
                            .probesFor(
                                    request.work(),
                                    question.approvals(),
                                    reading.snapshot().holdings()));
            PartRule.Step step = new PartRule.Step(
                    attempt,
                    lease.analyst(),
                    lease.script(),
                    question.approvals(),
                    reading.snapshot(),
                    question.threshold(),
                    screening.admitted(),
                    screening.probes().size(),
                    question.isOfExchange());
            KeptValues kept = evaluator.keptBy(attempt);
            KeptValues.Drafts asked = kept.noDrafts();
            verdicts = screening.completed(
                    partRule.answer(step, admitted -> scan(step, admitted, request.planBytes(), kept, asked)),
                    () -> lease.script().passed(screen));
            lease.script().chargeRecipesTo(kept);
        } catch (RuntimeException | Error e) {
            verdicts = CompletableFuture.failedFuture(e);
        }
        var _ = verdicts.whenComplete((found, failure) -> {
            reading.close();
            admission.finish(attempt, need);
            suspects.end(attempt.job());
            if (failure == null && found.stream().noneMatch(Verdict.Forgotten.class::isInstance)) {
                suspects.acquit(attempt.job());
            }
        });
        return verdicts;
    }

    /** The attempt may have ended, lost its values or superseded the step while the policy was checking the step. */
    private synchronized CompletableFuture<List<Verdict>> scan(
            PartRule.Step step, Work admitted, long planBytes, KeptValues kept, KeptValues.Drafts asked) {
        if (kept.closed() || asked.superseded()) {
            throw new CancellationException();
        }
        return evaluator.evaluate(
                step.attempt(), step.analyst(), step.snapshot(), step.threshold(), admitted, planBytes);
    }
}
