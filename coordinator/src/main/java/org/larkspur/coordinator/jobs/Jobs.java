package org.larkspur.coordinator.jobs;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Repeat;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.coordinator.driver.Engine;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.JobCursor;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Leadership;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.NotLeading;
import org.larkspur.coordinator.ledger.ReplicaStatus;
import org.larkspur.planner.Explanation;
import org.larkspur.planner.cost.Estimate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What analysts can do with jobs. A job that has ended is served by any coordinator that knows of it. All else is for
 * the leader, and any method throws {@link NotLeading} rather than answer from a state that may be stale.
 */
public final class Jobs implements Leadership, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);
    private static final JobError CANCELLED =
            new JobError(ErrorCode.CANCELLED, "the job was cancelled", "Submit it again to run it.");

    private static final int TRIPS_OF_A_SHORT_JOB = 8;
    private static final int BYTES_OF_A_SHORT_JOB = 1 << 20;

    @SuppressWarnings("ArrayRecordComponent")
    private record Planned(byte[] document, boolean isShort) {}

    private final Ledger ledger;
    private final Engine engine;
    private final JobLimits limits;
    private final Function<AttemptId, Optional<String>> waitReasons;
    private final JobDocuments documents;
    private final Explainer explainer;
    private final HeapSuspects suspects;
    private final ThreadFactory threads;
    private final SubmissionsInFlight inFlight = new SubmissionsInFlight();
    private volatile Dispatcher dispatcher;

    /** @param waitReasons says what a running attempt is waiting for, if anything */
    public Jobs(
            Ledger ledger,
            Path markFolder,
            Engine engine,
            JobLimits limits,
            Function<AttemptId, Optional<String>> waitReasons) {
        this(ledger, markFolder, engine, limits, waitReasons, Attempt.DEEP_THREADS);
    }

    Jobs(
            Ledger ledger,
            Path markFolder,
            Engine engine,
            JobLimits limits,
            Function<AttemptId, Optional<String>> waitReasons,
            ThreadFactory threads) {
        this.threads = threads;
        this.ledger = ledger;
        this.engine = engine;
        this.limits = limits;
        this.waitReasons = waitReasons;
        documents = new JobDocuments(ledger);
        explainer = new Explainer(engine);
        suspects = new HeapSuspects(markFolder);
    }

    @Override
    public void lead(LeaderTerm leaderTerm) {
        AttemptSeries.beginAfterALoss(ledger, leaderTerm);
        Dispatcher next = new Dispatcher(
                leaderTerm, ledger, engine, limits, suspects, waitReasons, explainer::hasBacklog, threads);
        try {
            next.enqueue(ledger.unfinished(), false);
        } finally {
            dispatcher = next;
        }
    }

    @Override
    public void stepDown() {
        Dispatcher last = dispatcher;
        dispatcher = null;
        if (last != null) {
            last.stop();
        }
    }

    /**
     * Returns once the job is durable.
     *
     * @param requestId may be null; if the analyst has used it before, that job is returned and nothing else is done
     * @throws LarkspurException if the script is refused
     * @throws Overloaded if there is no room for it
     * @throws RequestIdReused if that earlier job has another script, or other arguments, sites or options
     */
    public JobId submit(JobRequest request, String requestId) throws IOException, InterruptedException {
        return inFlight.submit(request, requestId, () -> accept(request, requestId));
    }

    /** @param requestId may be null */
    public boolean wasAccepted(AnalystId analyst, String requestId) {
        checkLead();
        return ledger.requested(analyst, requestId).isPresent();
    }

    private JobId accept(JobRequest request, String requestId) throws IOException, InterruptedException {
        AnalystId analyst = request.submission().analyst();
        Dispatcher leading = leading();
        Optional<Job> earlier = ledger.requested(analyst, requestId);
        if (earlier.isPresent()) {
            return repeated(earlier.get().id(), request);
        }
        leading.checkRoomFor(analyst);
        documents.checkRoomForJob(analyst);
        JobId id = new JobId(UUID.randomUUID().toString());
        Planned plan = planOf(request);
        JobDocuments.accept(leading.leaderTerm(), id, requestId, request, plan.document);
        LOG.info("job {}: accepted from {}", id, analyst);
        leading.enqueue(List.of(ledger.job(id).orElseThrow()), plan.isShort);
        Optional.ofNullable(request.resumes()).ifPresent(leading.resumable()::forget);
        return id;
    }

    /** A repeat keeps the first run's plan, since today's catalog may lack its columns. */
    private Planned planOf(JobRequest request) throws IOException, InterruptedException {
        Repeat repeat = request.submission().repeats();
        Optional<byte[]> first = repeat == null ? Optional.empty() : documents.plan(new JobId(repeat.job()));
        if (first.isPresent()) {
            return new Planned(first.get(), false);
        }
        Explanation plan;
        try {
            plan = explain(request);
        } catch (LarkspurException refusal) {
            if (!Refusal.LINK_PENDING.isCauseOf(refusal)) {
                throw refusal;
            }
            String note = "The job was accepted while a link was being made, and is planned once it has been.";
            return new Planned(
                    JobDocuments.encodePlan(
                            new Explanation(Estimate.ZERO, List.of(), List.of(), List.of(), note, false)),
                    false);
        }
        return new Planned(
                JobDocuments.encodePlan(plan),
                plan.estimate().roundTrips() <= TRIPS_OF_A_SHORT_JOB
                        && plan.estimate().bytesFromSites() <= BYTES_OF_A_SHORT_JOB);
    }

    /** @throws LarkspurException if the script is refused */
    public Explanation explain(JobRequest request) throws InterruptedException {
        Dispatcher leading = leading();
        try {
            return explainer.explain(request);
        } catch (LarkspurException refusal) {
            // A deposed leader's catalog may lack what the script reads.
            leading.leaderTerm().confirm();
            throw request.submission().choice().equals(SiteChoice.ALL) ? refusal : amongNamedSites(refusal);
        }
    }

    /** The script knows nothing of the sites that were left out, though they may be why it fails. */
    private static LarkspurException amongNamedSites(LarkspurException refusal) {
        String cause;
        if (refusal.code() == ErrorCode.KEY_MISMATCH && refusal.refusal().isEmpty()) {
            cause =
                    "A partner's dataset has every lender's borrowers, so a job that joins it can leave out no lender. Otherwise: ";
        } else if (refusal.getMessage().startsWith(Catalog.NO_SUCH_DATASET)) {
            cause = "The job sees only the sites that it has chosen, so include those that hold it. ";
        } else {
            return refusal;
        }
        return new LarkspurException(refusal.code(), refusal.getMessage(), cause + refusal.hint(), refusal.line());
    }

    /** Empty if there is no such job, or it is another analyst's. */
    public Optional<JobStatus> status(AnalystId analyst, JobId id, Duration patience)
            throws IOException, InterruptedException {
        if (ledger.status().role() != ReplicaStatus.Role.CATCHING_UP) {
            Optional<Job> ended = own(analyst, id).filter(Job::hasEnded);
            if (ended.isPresent()) {
                return Optional.of(finalStatus(ended.get()));
            }
        }
        Dispatcher leading = leading();
        if (own(analyst, id).isPresent()) {
            leading.awaitEnd(id, patience);
        }
        if (own(analyst, id).filter(Job::hasEnded).isEmpty()) {
            leading.leaderTerm().confirm();
        }
        // Before the job is read, since an attempt's figures are dropped once it has ended.
        AttemptReport progress = leading.progress(id);
        Job job = ledger.jobForClient(id, found -> found.analyst().equals(analyst))
                .orElse(null);
        if (job == null) {
            return Optional.empty();
        }
        return Optional.of(job.hasEnded() ? finalStatus(job) : new JobStatus(job, progress, leading.reasonToWait(job)));
    }

    /** The job that the analyst submitted under that request id. */
    public Optional<JobId> requested(AnalystId analyst, String requestId) {
        return ledger.requested(analyst, requestId).map(Job::id);
    }

    /** Whether the job has failed for want of a site, and a new one can go on where it stopped. */
    public boolean isResumable(JobStatus status) {
        AttemptReport report = status.report();
        return report.error() != null
                && report.error().lackedASite()
                && (report.versions().isEmpty()
                        || documents.hasReplies(status.job().id()));
    }

    /** A job that has already ended stays as it is, but can no longer be resumed. */
    public Optional<JobStatus> cancel(AnalystId analyst, JobId id) throws IOException, InterruptedException {
        if (own(analyst, id).filter(job -> !job.hasEnded()).isPresent()) {
            leading().fail(id, CANCELLED);
        }
        if (own(analyst, id).isPresent() && documents.hasReplies(id)) {
            leading().resumable().drop(id);
        }
        return status(analyst, id, Duration.ZERO);
    }

    /** The newest first. */
    public List<Job> list(AnalystId analyst, JobCursor before, int limit) {
        confirmLead();
        return ledger.jobsOf(analyst, before, limit);
    }

    /** Cheap, and may pass for a moment after the lead is lost. */
    public void checkLead() {
        leading();
    }

    /** For anything else that only a leader knows. */
    public LeaderTerm confirmLead() {
        LeaderTerm term = leading().leaderTerm();
        term.confirm();
        return term;
    }

    /** To be read only for a job that {@link #status} has shown to be the analyst's. */
    public Optional<AnalystId> analystOf(JobId id) {
        return ledger.job(id).map(Job::analyst);
    }

    public JobDocuments documents() {
        return documents;
    }

    public JobControl control() {
        Dispatcher leading = leading();
        leading.leaderTerm().confirm();
        return new JobControl(ledger, leading);
    }

    /** Call it if the process is about to exit of this failure. */
    public void dying(Throwable cause) {
        suspects.died(cause);
    }

    /** Whether this leader runs that attempt, or has yet to. Takes no lock. */
    public boolean isPending(AttemptId attempt) {
        Dispatcher current = dispatcher;
        return current != null && current.isPending(attempt);
    }

    /** Whether this leader has planned its job, and found few round trips and bytes. Takes no lock. */
    public boolean isShort(AttemptId attempt) {
        Dispatcher current = dispatcher;
        return current != null && current.isShort(attempt.job());
    }

    /** The versions that the sites must keep for jobs. Empty until this leader knows them. Takes no lock. */
    public Optional<Map<SiteId, Set<DataVersion>>> heldVersions() {
        return Optional.ofNullable(dispatcher).map(Dispatcher::heldVersions);
    }

    public JobLoad load() {
        return Optional.ofNullable(dispatcher).map(Dispatcher::load).orElse(JobLoad.NONE);
    }

    @Override
    public void close() {
        explainer.close();
    }

    /** @throws RequestIdReused unless that job was submitted with this request */
    public JobId repeated(JobId earlier, JobRequest request) throws IOException {
        JobRequest accepted = documents.request(earlier);
        Submission first = accepted.submission();
        String script = request.submission().script();
        if (Procedures.isEditionOf(first.script(), script)) {
            first = new Submission(first.analyst(), script, first.args(), first.choice(), first.repeats());
        }
        if (!first.equals(request.submission())) {
            throw new RequestIdReused(earlier, difference(first, request.submission()));
        }
        if (!accepted.options().equals(request.options())) {
            throw new RequestIdReused(earlier, "another tolerance, wait or forced plan");
        }
        return earlier;
    }

    private static String difference(Submission first, Submission second) {
        if (!first.script().equals(second.script())) {
            return "another script";
        } else if (!Objects.equals(first.repeats(), second.repeats())) {
            return "other versions of the data";
        }
        return first.args().equals(second.args()) ? "other sites" : "other arguments";
    }

    private Dispatcher leading() {
        Dispatcher current = dispatcher;
        if (current == null) {
            throw new NotLeading();
        }
        return current;
    }

    private Optional<Job> own(AnalystId analyst, JobId id) {
        return ledger.job(id).filter(job -> job.analyst().equals(analyst));
    }

    private JobStatus finalStatus(Job job) throws IOException {
        return new JobStatus(job, documents.report(job.id()), Optional.empty());
    }
}
