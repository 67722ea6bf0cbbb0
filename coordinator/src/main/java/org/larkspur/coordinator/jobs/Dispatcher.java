package org.larkspur.coordinator.jobs;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.driver.Engine;
import org.larkspur.coordinator.federation.Absence;
import org.larkspur.coordinator.federation.Availability;
import org.larkspur.coordinator.jobs.SlowSiteSurvey.State;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.NotLeading;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.link.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the unfinished jobs for the length of one leader term. All that the next leader needs is in the ledger. */
final class Dispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
    private static final Duration BETWEEN_TRIES_TO_START = Duration.ofSeconds(1);

    /** Starting a burst's threads takes seconds, and every submission needs the lock. So it is let go after this long, for as long. */
    private static final Duration STARTING = Duration.ofMillis(10);

    private static final Duration BETWEEN_EXPIRIES = Duration.ofMinutes(1);

    /** After so long a job that may wait for hours gives up its place and memory. A restart is usually over sooner. */
    private static final Duration LONG_SILENCE = Duration.ofSeconds(15);

    private static final class Tracked {
        final Job job;
        final boolean isShort;
        /** Those of the attempt that it brings along, until that is taken up. */
        final Map<String, String> storedVersions;
        /** Opens when the job has ended, or the leader term has. */
        final CountDownLatch settled = new CountDownLatch(1);

        volatile Attempt attempt;
        boolean hasThread;
        long startNumber;
        Future<?> deadline;

        Optional<SiteWait> lastWait = Optional.empty();

        Tracked(Job job, Map<String, String> storedVersions, boolean isShort) {
            this.job = job;
            this.isShort = isShort;
            this.storedVersions = storedVersions;
        }

        Map<String, String> versions() {
            return attempt == null ? storedVersions : attempt.versions();
        }

        SlowSiteSurvey.Seen seen(Map<AttemptId, Set<SiteId>> awaited) {
            if (hasThread && !attempt.waitsForMemory()) {
                Set<SiteId> sites = awaited.getOrDefault(attempt.id(), Set.of());
                return new SlowSiteSurvey.Seen(job.id(), job.analyst(), State.RUNNING, attempt.memory(), sites);
            }
            return new SlowSiteSurvey.Seen(
                    job.id(), job.analyst(), hasThread ? State.WAITING_FOR_MEMORY : State.QUEUED, 0, Set.of());
        }
    }

    private final LeaderTerm leaderTerm;
    private final Attempt.Context context;
    private final JobLimits limits;
    private final FairQueue queue;
    private final OutageWatch outages;

    private final Map<JobId, Tracked> tracked = new ConcurrentHashMap<>();
    /** Those of them that wait for their sites outside the queue. */
    private final Map<JobId, SiteWait> setAside = new ConcurrentHashMap<>();

    private final ScheduledThreadPoolExecutor deadlines = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("job-deadlines").daemon().factory());
    private final Scheduler.Repetition checkpointing;
    private final ThreadFactory threads;
    private final Function<AttemptId, Optional<String>> waitReasons;
    private final BooleanSupplier scriptsQueue;
    private long starts;
    private boolean willGoOn;
    private boolean stopped;
    private boolean lacksThreads;

    Dispatcher(
            LeaderTerm leaderTerm,
            Ledger ledger,
            Engine engine,
            JobLimits limits,
            HeapSuspects suspects,
            Function<AttemptId, Optional<String>> waitReasons,
            BooleanSupplier scriptsQueue,
            ThreadFactory threads) {
        this.scriptsQueue = scriptsQueue;
        JobDocuments documents = new JobDocuments(ledger);
        this.waitReasons = waitReasons;
        this.leaderTerm = leaderTerm;
        this.threads = threads;
        // Now, since there may be no thread to be had when it is needed.
        deadlines.prestartCoreThread();
        // The rest of the heap is for one very large job, for planning, for copies of tables, and for the collector.
        JobMemory memory = new JobMemory(Runtime.getRuntime().maxMemory() / 8 * 3);
        Checkpointer checkpointer = new Checkpointer(leaderTerm);
        context = new Attempt.Context(
                leaderTerm,
                documents,
                engine,
                limits,
                memory,
                checkpointer,
                new Priorities(ledger, leaderTerm),
                suspects,
                new ResumableJobs(ledger, leaderTerm, documents));
        checkpointing = Scheduler.system().every(Checkpointer.PERIOD, checkpointer::storeWhatIsDue);
        this.limits = limits;
        queue = new FairQueue(limits, context.priorities()::of, System::nanoTime);
        outages = new OutageWatch(documents, engine, System::nanoTime);
        deadlines.setRemoveOnCancelPolicy(true);
        every(BETWEEN_TRIES_TO_START, this::reconsider);
        every(BETWEEN_EXPIRIES, context.resumable()::expire);
    }

    /** The executor would swallow whatever the task throws, and never run it again. */
    private void every(Duration rest, Runnable task) {
        Runnable guarded = () -> {
            try {
                task.run();
            } catch (NotLeading _) {
                LOG.debug("a review of the jobs is left to the next leader");
            } catch (RuntimeException e) {
                LOG.error("a review of the jobs failed, and will be tried again", e);
            } catch (Error e) {
                FatalErrors.cannotGoOn(e);
            }
        };
        var _ = deadlines.scheduleWithFixedDelay(guarded, rest.toMillis(), rest.toMillis(), TimeUnit.MILLISECONDS);
    }

    LeaderTerm leaderTerm() {
        return leaderTerm;
    }

    Priorities priorities() {
        return context.priorities();
    }

    ResumableJobs resumable() {
        return context.resumable();
    }

    /** The versions of all jobs that have not ended, or can be resumed. Takes no lock. */
    Map<SiteId, Set<DataVersion>> heldVersions() {
        // In this order, since a job that fails, or is resumed, passes from one to the other.
        Set<Map<String, String>> distinct = new HashSet<>(context.resumable().versions());
        tracked.values().forEach(job -> distinct.add(job.versions()));
        distinct.addAll(context.resumable().versions());
        return distinct.stream()
                .flatMap(versions -> versions.entrySet().stream())
                .distinct()
                .collect(Collectors.groupingBy(
                        pin -> new SiteId(pin.getKey()),
                        Collectors.mapping(pin -> new DataVersion(pin.getValue()), Collectors.toSet())));
    }

    /** Submissions that are still on their way into the ledger are not counted, so the limits are not exact. */
    synchronized void checkRoomFor(AnalystId analyst) {
        long unfinished = queue.unfinished(analyst)
                + setAside.keySet().stream()
                        .filter(id -> tracked.get(id).job.analyst().equals(analyst))
                        .count();
        if (unfinished >= limits.unfinishedPerAnalyst()) {
            throw new Overloaded("you have %d unfinished jobs, the most allowed".formatted(unfinished));
        }
        if (tracked.size() >= limits.unfinished()) {
            throw new Overloaded("the coordinator has %d unfinished jobs, the most allowed".formatted(tracked.size()));
        }
    }

    /** Does nothing for a job that it has already. */
    synchronized void enqueue(List<Job> jobs, boolean areShort) {
        for (Job job : jobs) {
            if (!stopped && !job.hasEnded() && !tracked.containsKey(job.id())) {
                Map<String, String> versions =
                        job.attempt() == 0 ? Map.of() : context.documents().storedVersions(job.id());
                tracked.put(job.id(), new Tracked(job, versions, areShort));
                queue.add(job.analyst(), job.id());
                if (areShort) {
                    queue.noteShort(job.id());
                }
            }
        }
        startWhatFits();
    }

    /** Takes no lock. */
    boolean isShort(JobId id) {
        Tracked job = tracked.get(id);
        return job != null && job.isShort;
    }

    /** Records the failure first and stops the thread second, so the job ends at once whatever the thread is at. */
    void fail(JobId id, JobError failure) {
        context.resumable().fail(id, progress(id).failed(failure));
        LOG.info("job {}: told to end with {}", id, failure.code());
        synchronized (this) {
            Tracked job = tracked.get(id);
            if (job == null) {
                return;
            }
            JobMetrics.ended(job.job.acceptedAt(), failure.code());
            if (job.hasThread) {
                job.attempt.abandon();
                job.settled.countDown();
            } else {
                release(job);
            }
        }
    }

    void awaitEnd(JobId id, Duration patience) throws InterruptedException {
        Optional<CountDownLatch> settled = find(id).map(job -> job.settled);
        if (settled.isPresent()) {
            settled.get().await(patience.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    /** Whether its job has not ended, nor gone on to a later attempt. Takes no lock. */
    boolean isPending(AttemptId id) {
        Tracked job = tracked.get(id.job());
        return job != null && (job.attempt == null || job.attempt.id().equals(id));
    }

    AttemptReport progress(JobId id) {
        return attempt(id).map(Attempt::progress).orElse(AttemptReport.BLANK);
    }

    long memoryOf(JobId id) {
        return attempt(id).map(Attempt::memory).orElse(0L);
    }

    Optional<String> reasonToWait(Job job) {
        return Optional.ofNullable(setAside.get(job.id()))
                .map(SiteWait::reason)
                .or(() -> waitReasons.apply(new AttemptId(job.id(), job.attempt())))
                .or(() -> reasonToWaitHere(job));
    }

    private synchronized Optional<String> reasonToWaitHere(Job job) {
        return attempt(job.id())
                .filter(Attempt::waitsForMemory)
                .map(_ -> "memory at the coordinator, which other jobs hold")
                .or(() -> queue.reasonToWait(job.analyst(), job.id())
                        .map(turn ->
                                lacksThreads ? "a thread, which the coordinator's system refuses just now" : turn));
    }

    synchronized JobLoad load() {
        Duration longestWait = tracked.values().stream()
                .filter(job -> !job.hasThread || job.attempt.waitsForMemory())
                .map(job -> JobMetrics.since(job.job.acceptedAt()))
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
        return new JobLoad(
                queue.running(),
                queue.waiting() + setAside.size(),
                context.memory().waiting(),
                context.memory().held(),
                longestWait);
    }

    synchronized void stop() {
        stopped = true;
        deadlines.shutdownNow();
        checkpointing.cancel();
        for (Tracked job : tracked.values()) {
            job.settled.countDown();
            if (job.attempt != null) {
                job.attempt.abandon();
            }
        }
    }

    private synchronized Optional<Tracked> find(JobId id) {
        return Optional.ofNullable(tracked.get(id));
    }

    private synchronized Optional<Attempt> attempt(JobId id) {
        return find(id).map(job -> job.attempt);
    }

    private void reconsider() {
        List<Absence> absences = context.engine().absences();
        reviewThoseSetAside(absences);
        rearrange();
        secureThoseHeldUpBy(absences);
    }

    private void secureThoseHeldUpBy(List<Absence> absences) {
        if (absences.isEmpty()) {
            return;
        }
        context.engine()
                .sitesAwaited()
                .forEach((id, sites) -> absences.stream()
                        .filter(absence -> sites.contains(absence.site()))
                        .map(Absence::silence)
                        .max(Comparator.naturalOrder())
                        .ifPresent(silence -> {
                            context.checkpointer().hurry(id);
                            // Later than that, it is started only to be set aside.
                            if (silence.compareTo(LONG_SILENCE) > 0 && silence.compareTo(Absence.USUAL_PATIENCE) < 0) {
                                suspendIfItWaitsLonger(id.job());
                            }
                        }));
    }

    private synchronized void suspendIfItWaitsLonger(JobId id) {
        find(id).filter(job -> job.hasThread && job.attempt.waitsLonger()).ifPresent(job -> job.attempt.suspend());
    }

    private void reviewThoseSetAside(List<Absence> absences) {
        Map<JobId, JobError> overdue = new HashMap<>();
        synchronized (this) {
            setAside.forEach((id, wait) -> {
                Job job = tracked.get(id).job;
                switch (wait.next(absences, JobMetrics.since(job.acceptedAt()), System.nanoTime())) {
                    case WAIT -> {}
                    case GIVE_UP -> overdue.put(id, wait.failure());
                    case TRY_AGAIN -> {
                        setAside.remove(id);
                        queue.add(job.analyst(), id);
                    }
                }
            });
        }
        overdue.forEach(this::fail);
    }

    private void rearrange() {
        Set<JobId> jobs = jobsIfAnyWaits(context.engine().hasOutage());
        outages.retain(jobs);
        Function<JobId, Optional<OutageWatch.Known>> known = id -> attempt(id).flatMap(Attempt::knownNeeds);
        Map<JobId, Availability> surveyed = new HashMap<>(outages.survey(jobs, known));
        outages.failuresOf(neverStarted(surveyed.keySet())).forEach(this::failTogether);
        if (!jobs.isEmpty()) {
            SlowSiteSurvey now = surveyOf(context.engine().sitesAwaited());
            now.judge(outages.sitesNeeded(now.waiting(), known))
                    .forEach((id, sites) -> surveyed.merge(
                            id, sites, (outage, _) -> outage == Availability.AVAILABLE ? sites : outage));
        }
        synchronized (this) {
            queue.note(surveyed);
            tracked.keySet().forEach(id -> attempt(id).ifPresent(attempt -> attempt.noteSites(surveyed.get(id))));
            queue.inTheWay().forEach(id -> attempt(id).ifPresent(Attempt::suspend));
            if (runningWith(surveyed, Availability.AVAILABLE).anyMatch(Attempt::waitsForMemory)) {
                runningWith(surveyed, Availability.DELAYED)
                        .filter(attempt -> attempt.memory() > 0)
                        .forEach(Attempt::suspend);
                // They would notice only at their next round trip.
                runningWith(surveyed, Availability.SLOW)
                        .filter(Attempt::isAskedForItsMemory)
                        .forEach(Attempt::suspend);
            }
            startWhatFits();
        }
    }

    private synchronized SlowSiteSurvey surveyOf(Map<AttemptId, Set<SiteId>> awaited) {
        return new SlowSiteSurvey(
                tracked.values().stream()
                        .filter(job -> !setAside.containsKey(job.job.id()))
                        .sorted(Comparator.comparingLong(job -> -job.startNumber))
                        .map(job -> job.seen(awaited))
                        .toList(),
                limits);
    }

    private synchronized List<JobId> neverStarted(Collection<JobId> jobs) {
        return jobs.stream()
                .filter(id -> find(id).filter(job -> job.attempt == null && job.job.attempt() == 0)
                        .isPresent())
                .toList();
    }

    /** Thousands may wait for one site. A thread and two entries for each would take longer than promise 5 allows. */
    private void failTogether(JobError failure, List<JobId> jobs) {
        List<JobId> taken;
        synchronized (this) {
            taken = neverStarted(jobs);
            taken.forEach(id -> queue.remove(tracked.get(id).job.analyst(), id));
        }
        JobDocuments.failAll(leaderTerm, taken, AttemptReport.BLANK.failed(failure));
        synchronized (this) {
            taken.stream().map(tracked::remove).filter(Objects::nonNull).forEach(job -> {
                job.settled.countDown();
                JobMetrics.ended(job.job.acceptedAt(), failure.code());
            });
        }
        taken.forEach(id -> LOG.info("job {}: failed with {}", id, failure.code()));
    }

    private Stream<Attempt> runningWith(Map<JobId, Availability> surveyed, Availability sites) {
        return tracked.values().stream()
                .filter(job -> job.hasThread && surveyed.get(job.job.id()) == sites)
                .map(job -> job.attempt);
    }

    /** One that is about to be suspended for a long wait counts too, or the queue would start it again at once. */
    private synchronized Set<JobId> jobsIfAnyWaits(boolean hasOutage) {
        boolean anyWaits = (queue.waiting() > 0 && (hasOutage || queue.isAtALimit()))
                || context.memory().waiting() > 0
                || (hasOutage && tracked.values().stream().anyMatch(job -> job.hasThread && job.attempt.waitsLonger()));
        return anyWaits
                ? tracked.keySet().stream()
                        .filter(id -> !setAside.containsKey(id))
                        .collect(Collectors.toSet())
                : Set.of();
    }

    private synchronized void goOnStarting() {
        willGoOn = false;
        startWhatFits();
    }

    private synchronized void startWhatFits() {
        queue.noteScriptsQueue(scriptsQueue.getAsBoolean());
        long began = System.nanoTime();
        for (boolean mustPause = false; !stopped; mustPause = System.nanoTime() - began > STARTING.toNanos()) {
            Optional<JobId> next = mustPause ? queue.nextShort() : queue.next();
            if (next.isEmpty()) {
                if (mustPause && !willGoOn) {
                    willGoOn = true;
                    var _ = deadlines.schedule(this::goOnStarting, STARTING.toNanos(), TimeUnit.NANOSECONDS);
                }
                return;
            }
            Tracked job = tracked.get(next.get());
            try {
                Attempt attempt = job.attempt != null ? job.attempt : new Attempt(context, job.job);
                attempt.start(threads, () -> threadEnded(job));
                job.attempt = attempt;
                job.hasThread = true;
                job.startNumber = ++starts;
                lacksThreads = false;
            } catch (RuntimeException | OutOfMemoryError e) {
                queue.putBack(job.job.analyst(), job.job.id());
                if (!lacksThreads) {
                    lacksThreads = true;
                    LOG.warn("job {}: cannot start yet, and will be tried again: {}", job.job.id(), e.toString());
                }
                return;
            }
            if (job.deadline == null) {
                job.deadline = deadlines.schedule(
                        () -> fail(job.job.id(), outOfTime()), limits.runTime().toMillis(), TimeUnit.MILLISECONDS);
            }
        }
    }

    /** A cancelled job keeps its place until its thread has really gone. */
    private synchronized void threadEnded(Tracked job) {
        job.hasThread = false;
        if (!job.attempt.isSuspended()) {
            release(job);
            return;
        }
        job.attempt
                .siteWait()
                .ifPresentOrElse(wait -> setAside(job, wait), () -> queue.putBack(job.job.analyst(), job.job.id()));
        startWhatFits();
    }

    /** Its time to run begins anew when it goes on. */
    private void setAside(Tracked job, SiteWait wait) {
        LOG.info("job {}: set aside until its sites are back", job.job.id());
        queue.remove(job.job.analyst(), job.job.id());
        job.deadline.cancel(false);
        job.deadline = null;
        job.lastWait = Optional.of(wait.after(job.lastWait));
        setAside.put(job.job.id(), wait);
    }

    private synchronized void release(Tracked job) {
        if (job.attempt != null) {
            job.attempt.closeIfSuspended();
        }
        if (job.deadline != null) {
            job.deadline.cancel(false);
        }
        setAside.remove(job.job.id());
        tracked.remove(job.job.id());
        queue.remove(job.job.analyst(), job.job.id());
        job.settled.countDown();
        startWhatFits();
    }

    private JobError outOfTime() {
        return new JobError(
                ErrorCode.LIMIT_EXCEEDED,
                "the job ran for %d minutes, the longest allowed"
                        .formatted(limits.runTime().toMinutes()),
                "Check that its loops end, or give them fewer iterations.");
    }
}
