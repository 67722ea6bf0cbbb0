package org.larkspur.coordinator.federation;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.masked.Pairing;
import org.larkspur.protocol.masked.CpuThrottle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds each pairing once, however many jobs ask. A build is an attempt of its own, so that it outlives the job that
 * began it for as long as another waits, and so that its tries concern only its two sites.
 */
final class MaskedBuilds {
    private static final Logger LOG = LoggerFactory.getLogger(MaskedBuilds.class);
    private static final long STORE_BYTES = 64L << 20;

    private static final int MOST_BUILDS = 4096;

    /** The sites log a build under the job that began it, with step numbers that no script reaches. */
    private static final long STEPS_APART = 1_000_000;

    interface Task {
        void run() throws InterruptedException;
    }

    interface JoinedTry {
        PairSteps.Replies make(PairSteps steps) throws InterruptedException;
    }

    private static final class Build {
        final CompletableFuture<MaskedBuild.Outcome> outcome = new CompletableFuture<>();
        final StepAuthor author;
        final PeerOutage outage;
        final long begun;
        Thread thread;
        int waiters;

        Build(StepAuthor author, PeerOutage outage, long begun) {
            this.author = author;
            this.outage = outage;
            this.begun = begun;
        }

        /**
         * A site that shuts out the analyst or the script that began the build has said nothing of the others who wait for it. Nor has a
         * link that was last tried before they came.
         */
        boolean wasRefusedOnlyToOthers(StepAuthor waiter, long waitingSince) {
            return outcome.state() == Future.State.SUCCESS
                    && outcome.resultNow() instanceof MaskedBuild.Refused(SiteId _, Refusal refusal)
                    && switch (refusal) {
                        case PEER_LOST -> outage.wasGivenUpSince(begun) && !outage.wasGivenUpSince(waitingSince);
                        default -> refusal.code() == ErrorCode.POLICY_DENIED && !waiter.equals(author);
                    };
        }
    }

    /** A build that goes on trying a broken link for a suspended job, so that the outage is still timed. */
    private record Unattended(AttemptId attempt, Pairing pairing, Build build) {}

    private final Hub hub;
    private final Queue<Unattended> unattended = new ConcurrentLinkedQueue<>();
    private final MaskedProductStore store;
    private final CpuThrottle throttle;
    private final Map<Lineage, Build> builds = new HashMap<>();
    private final BuildPlaces places = new BuildPlaces();
    private final BuildPrecedence precedence;
    private final Map<List<SiteId>, PeerOutage> outages = new ConcurrentHashMap<>();
    private final Map<List<SiteId>, PeerOutage> outagesWithDealers = new ConcurrentHashMap<>();
    private final AtomicLong serials = new AtomicLong();
    private final Set<AttemptId> building = ConcurrentHashMap.newKeySet();
    private final Map<AttemptId, String> waiting = new ConcurrentHashMap<>();

    MaskedBuilds(Hub hub, SiteRegister register) {
        this.hub = hub;
        this.precedence = new BuildPrecedence(hub.clock());
        this.store = new MaskedProductStore(register, STORE_BYTES);
        this.throttle = new CpuThrottle(
                Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
                () -> hub.attempts().anyMatch(attempt -> !building.contains(attempt) && !waiting.containsKey(attempt)));
    }

    void takeOver() {
        outages.clear();
        outagesWithDealers.clear();
        store.load();
    }

    void tick() {
        places.takeBackFrom(site -> hub.member(site).silence().isLate());
        for (Unattended left : List.copyOf(unattended)) {
            if (left.build.outcome.isDone() || hub.attempts().noneMatch(left.attempt::equals)) {
                unattended.remove(left);
                leave(left.pairing, left.build);
            }
        }
    }

    boolean has(Pairing pairing) {
        return store.find(pairing.name()).isPresent();
    }

    /** That of the worst link between two of these sites. */
    Availability availabilityAmong(Collection<SiteId> sites) {
        return outages.entrySet().stream()
                .filter(pair -> sites.containsAll(pair.getKey()))
                .map(pair -> pair.getValue().availability())
                .max(Comparator.naturalOrder())
                .orElse(Availability.AVAILABLE);
    }

    Optional<String> waitingFor(AttemptId attempt) {
        return Optional.ofNullable(waiting.get(attempt));
    }

    /**
     * Waits for the products. A product is given up at its first refusal, so its other pairings may have no outcome.
     *
     * @param products each a list of pairings
     * @param meanwhile is run once the builds have begun
     */
    Map<Pairing, MaskedBuild.Outcome> await(
            Collection<List<Pairing>> products, RoundTrips attempt, StepAuthor author, Task meanwhile)
            throws InterruptedException {
        Map<Pairing, MaskedBuild.Outcome> outcomes = new HashMap<>();
        Map<Pairing, Build> open = new HashMap<>();
        BlockingQueue<Pairing> ended = new LinkedBlockingQueue<>();
        long since = hub.clock().nanos();
        try {
            Consumer<Pairing> follow = pairing -> {
                Build build = join(pairing, attempt, author, since);
                open.put(pairing, build);
                var _ = build.outcome.whenComplete((_, _) -> ended.add(pairing));
            };
            largestFirst(products).forEach(follow);
            meanwhile.run();
            while (!open.isEmpty()) {
                waiting.put(
                        attempt.attempt(),
                        "masked products, of which %d of %d are built"
                                .formatted(outcomes.size(), outcomes.size() + open.size()));
                Pairing pairing = ended.take();
                if (open.containsKey(pairing) && open.get(pairing).wasRefusedOnlyToOthers(author, since)) {
                    leave(pairing, open.remove(pairing));
                    follow.accept(pairing);
                } else if (open.containsKey(pairing)) {
                    MaskedBuild.Outcome outcome = outcomeOf(open.get(pairing));
                    outcomes.put(pairing, outcome);
                    for (Pairing over : settledBy(pairing, outcome, products)) {
                        Optional.ofNullable(open.remove(over)).ifPresent(build -> leave(over, build));
                    }
                }
            }
            return outcomes;
        } catch (InterruptedException suspended) {
            for (Pairing pairing : List.copyOf(open.keySet())) {
                if (open.get(pairing).outage.lasts()) {
                    unattended.add(new Unattended(attempt.attempt(), pairing, open.remove(pairing)));
                }
            }
            throw suspended;
        } finally {
            waiting.remove(attempt.attempt());
            open.forEach(this::leave);
        }
    }

    /** A refusal settles every pairing of the products that it spoils. */
    private static List<Pairing> settledBy(
            Pairing ended, MaskedBuild.Outcome outcome, Collection<List<Pairing>> products) {
        return outcome instanceof MaskedBuild.Refused
                ? products.stream()
                        .filter(product -> product.contains(ended))
                        .flatMap(List::stream)
                        .toList()
                : List.of(ended);
    }

    private static List<Pairing> largestFirst(Collection<List<Pairing>> products) {
        return products.stream()
                .flatMap(List::stream)
                .distinct()
                .sorted(Comparator.comparingLong(Pairing::rows).reversed())
                .toList();
    }

    private synchronized Build join(Pairing pairing, RoundTrips attempt, StepAuthor author, long since) {
        Lineage name = pairing.name();
        Build build = Optional.ofNullable(builds.get(name))
                .filter(known -> !known.wasRefusedOnlyToOthers(author, since))
                .orElseGet(
                        () -> new Build(author, outageOf(pairing), hub.clock().nanos()));
        if (build.waiters == 0) {
            if (builds.size() >= MOST_BUILDS) {
                throw new LarkspurException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "too many masked products are waiting to be built",
                        "Try again later.");
            }
            builds.put(name, build);
            store.find(name)
                    .ifPresentOrElse(
                            table -> build.outcome.complete(new MaskedBuild.Built(table)),
                            () -> build.thread = Thread.ofVirtual()
                                    .name("masked-build")
                                    .start(() -> run(build, pairing, attempt, author)));
        }
        build.waiters++;
        return build;
    }

    private PeerOutage outageOf(Pairing pairing) {
        return outages.computeIfAbsent(sitesOf(pairing), _ -> new PeerOutage(hub.clock()));
    }

    private synchronized void leave(Pairing pairing, Build build) {
        if (--build.waiters == 0) {
            builds.remove(pairing.name(), build);
            if (!build.outcome.isDone()) {
                build.thread.interrupt();
            }
        }
    }

    private void run(Build build, Pairing pairing, RoundTrips first, StepAuthor author) {
        try {
            MaskedBuild.Outcome outcome = build(pairing, first, author);
            if (outcome instanceof MaskedBuild.Built(MomentTable table)) {
                keep(pairing, table);
            }
            build.outcome.complete(outcome);
        } catch (InterruptedException | RuntimeException | Error e) {
            build.outcome.completeExceptionally(e);
        }
    }

    private MaskedBuild.Outcome build(Pairing pairing, RoundTrips first, StepAuthor author)
            throws InterruptedException {
        RoundTrips trips = enrolFor(first);
        try (BuildPrecedence.Turn turn = turnOf(pairing)) {
            PairSteps steps = new PairSteps(hub, trips, pairing, author, throttle, turn);
            return new MaskedBuild(steps, pairing, first.attempt().job(), throttle).run(places, outageOf(pairing));
        } finally {
            close(trips);
        }
    }

    /** An attempt for the steps of two sites, which they log under the job's name. The caller must {@link #close} it. */
    RoundTrips enrolFor(RoundTrips job) throws InterruptedException {
        long serial = serials.incrementAndGet();
        // Serials start again under each leader, while a site may still hold the last leader's build.
        AttemptId own = new AttemptId(
                new JobId(job.attempt().job() + ".masked-" + job.resumption() + "-" + serial),
                job.attempt().number());
        RoundTrips trips = hub.enrol(own, job.resumption(), serial * STEPS_APART);
        building.add(own);
        return trips;
    }

    void close(RoundTrips enrolled) {
        enrolled.close();
        building.remove(enrolled.attempt());
    }

    /** Makes a joined sum's tries. They take the same places at the sites as builds do, and time their outages apart. */
    Optional<PairSteps.Replies> settle(RoundTrips trips, Pairing pairing, StepAuthor author, JoinedTry once)
            throws InterruptedException {
        PeerOutage outage = outagesWithDealers.computeIfAbsent(sitesOf(pairing), _ -> new PeerOutage(hub.clock()));
        try (BuildPrecedence.Turn turn = turnOf(pairing)) {
            PairSteps steps = new PairSteps(hub, trips, pairing, author, throttle, turn);
            return steps.untilSettled(places, outage, () -> once.make(steps));
        }
    }

    void noteWait(RoundTrips attempt, String what) {
        waiting.put(attempt.attempt(), what);
    }

    void endWait(RoundTrips attempt) {
        waiting.remove(attempt.attempt());
    }

    private BuildPrecedence.Turn turnOf(Pairing pairing) {
        return precedence.join(Set.copyOf(sitesOf(pairing)));
    }

    private static List<SiteId> sitesOf(Pairing pairing) {
        return List.of(pairing.caller().site(), pairing.host().site());
    }

    private void keep(Pairing pairing, MomentTable table) throws InterruptedException {
        try {
            store.put(pairing.name(), table).get();
        } catch (ExecutionException e) {
            LOG.warn("A masked product could not be stored, and the next leader may have to build it again", e);
        }
    }

    private static MaskedBuild.Outcome outcomeOf(Build build) throws InterruptedException {
        try {
            return build.outcome.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case InterruptedException _ -> throw RoundTripFailures.deposed();
                case LarkspurException named -> throw named;
                default -> throw new IllegalStateException("a masked product failed", e.getCause());
            }
        }
    }
}
