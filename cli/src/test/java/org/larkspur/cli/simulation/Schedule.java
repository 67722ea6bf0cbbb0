package org.larkspur.cli.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.cli.simulation.Timeline.seconds;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.protocol.Wire;

/** Three lenders, two coordinators, some jobs and some faults, all drawn from one seed. */
final class Schedule {
    private static final int LENDERS = 3;
    private static final int JOBS = 6;
    private static final int FAULTS = 8;
    private static final double BUSY_SECONDS = 12;
    private static final double OUTAGE_SECONDS = 150;

    /** Well after the longest outage has healed, and longer than any lease. */
    private static final double PATIENCE_SECONDS = 300;

    /** On so few rows the planner, left to itself, would keep nothing at the sites. */
    private static final List<Map<String, String>> PLANS =
            List.of(Map.of(), Map.of("gram", "centre", "rows", "keep"), Map.of("gram", "sites", "rows", "keep"));

    private enum Fault {
        PUBLISH,
        RESTART_SITE,
        PAUSE_SITE,
        CUT_SITE,
        RESET_LINK,
        PAUSE_COORDINATOR,
        CUT_COORDINATOR,
        KILL_LEADER,
        DEPOSE_LEADER,
        CANCEL_JOB
    }

    private final long seed;
    private final SplittableRandom random;
    private final Timeline timeline = new Timeline();
    private final Network network;
    private final List<SimulatedSite> sites = new ArrayList<>();
    private final Map<String, SimulatedCoordinator> coordinators = new LinkedHashMap<>();
    private final SimulatedLedger ledger;
    private long calmAt = seconds(BUSY_SECONDS);

    /** @param tamper what arrives in place of the named site's answers */
    Schedule(long seed, Path root, BiFunction<String, Wire.Reply, Wire.Reply> tamper) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.ledger = new SimulatedLedger(timeline, sites, new SplittableRandom(~seed));
        this.network = new Network(timeline, random.split(), tamper);
        for (int index = 0; index < LENDERS; index++) {
            sites.add(new SimulatedSite(index, root, timeline, network, coordinators));
        }
        List<SiteId> ids = sites.stream().map(site -> site.id).toList();
        for (String name : List.of("coordinator-1", "coordinator-2")) {
            coordinators.put(name, new SimulatedCoordinator(name, ids, ledger.registerOf(name), timeline));
        }
    }

    /**
     * @return all that happened until the last job ended
     * @throws AssertionError on a violation, with the seed and the last events
     */
    List<String> run() {
        coordinators.values().forEach(SimulatedCoordinator::start);
        sites.forEach(SimulatedSite::start);
        try {
            ledger.elect(coordinators.get("coordinator-1"));
            draw();
            runUntil(() -> timeline.now() > calmAt && allHaveEnded());
            assertThat(ledger.openJobs()).as("jobs that never end").isEmpty();
            assertThat(allHaveEnded()).as("every abandoned attempt ends").isTrue();
            List<String> trace = timeline.trace();
            requireNothingHeld();
            return trace;
        } catch (AssertionError | RuntimeException violation) {
            List<String> trace = timeline.trace();
            String last = String.join("\n", trace.subList(Math.max(0, trace.size() - 40), trace.size()));
            throw new AssertionError("seed %d: %s%n%s".formatted(seed, violation.getMessage(), last), violation);
        } finally {
            coordinators.values().forEach(SimulatedCoordinator::stop);
            sites.forEach(SimulatedSite::stop);
        }
    }

    private void draw() {
        for (int job = 1; job <= JOBS; job++) {
            JobId id = new JobId("job-" + job);
            Workload workload = pick(List.of(Workload.values()));
            Map<String, String> force = pick(PLANS);
            timeline.after(
                    someTime(), () -> ledger.submit(id, workload, new RunOptions(RunOptions.DEFAULT_TOLERANCE, force)));
        }
        for (int fault = 0; fault < FAULTS; fault++) {
            timeline.after(someTime(), () -> strike(pick(List.of(Fault.values()))));
        }
        // One more, since most faults test little unless a pinned version is no longer the current one.
        timeline.after(someTime(), () -> strike(Fault.PUBLISH));
        if (random.nextInt(10) == 0) {
            ledger.planOutage();
            calmAt = seconds(BUSY_SECONDS + OUTAGE_SECONDS);
            timeline.after(someTime(), () -> {
                String site = pick(sites).id.name();
                timeline.note("OUTAGE of " + site);
                network.cut(site, seconds(OUTAGE_SECONDS));
            });
        }
    }

    private void strike(Fault fault) {
        SimulatedSite site = pick(sites);
        SimulatedCoordinator coordinator = pick(List.copyOf(coordinators.values()));
        // The long ones outlast a link's patience, and some the lease of a kept value.
        long length = seconds(random.nextInt(4) == 0 ? random.nextDouble(8, 45) : random.nextDouble(0.05, 3));
        calmAt = Math.max(calmAt, timeline.now() + length + 1);
        timeline.note("%s (%s, %s, %d ms)".formatted(fault, site.id, coordinator.life().node, length / 1_000_000));
        switch (fault) {
            case PUBLISH -> site.life().after(0, site::publish);
            case RESTART_SITE -> restart(site, length);
            case PAUSE_SITE -> site.life().pause(length);
            case CUT_SITE -> network.cut(site.id.name(), length);
            case RESET_LINK -> network.resetOne();
            case PAUSE_COORDINATOR -> coordinator.life().pause(length);
            case CUT_COORDINATOR -> network.cut(coordinator.life().node, length);
            case KILL_LEADER -> killLeader(length);
            case DEPOSE_LEADER -> deposeLeader(length);
            case CANCEL_JOB -> ledger.cancelOldest();
        }
    }

    private void restart(SimulatedSite site, long downtime) {
        if (!site.life().isOver()) {
            site.stop();
            timeline.after(downtime, site::start);
        }
    }

    /** If the other is down too, whichever comes back first leads. */
    private void killLeader(long downtime) {
        SimulatedCoordinator leader = ledger.leader();
        if (!leader.life().isOver()) {
            leader.stop();
            timeline.after(seconds(random.nextDouble(0.1, 1)), this::replaceDeadLeader);
            timeline.after(downtime, () -> {
                leader.start();
                if (ledger.leader().life().isOver() || ledger.leader().equals(leader)) {
                    ledger.elect(leader);
                }
            });
        }
    }

    private void replaceDeadLeader() {
        if (ledger.leader().life().isOver()) {
            successor().ifPresent(ledger::elect);
        }
    }

    /** The old leader carries on with its attempts until it hears the news. */
    private void deposeLeader(long ignorance) {
        SimulatedCoordinator old = ledger.leader();
        successor().ifPresent(next -> {
            long term = ledger.elect(next);
            old.life().after(ignorance, () -> old.hearOf(term));
        });
    }

    private Optional<SimulatedCoordinator> successor() {
        return coordinators.values().stream()
                .filter(other -> !other.equals(ledger.leader()) && !other.life().isOver())
                .findFirst();
    }

    private boolean allHaveEnded() {
        return ledger.openJobs().isEmpty() && coordinators.values().stream().allMatch(SimulatedCoordinator::isIdle);
    }

    /** A pin on the current version cannot be seen, so each site first publishes another. */
    private void requireNothingHeld() {
        sites.forEach(SimulatedSite::publish);
        runUntil(() -> sites.stream().allMatch(site -> site.held() == 0));
        for (SimulatedSite site : sites) {
            assertThat(site.heldInTheEnd())
                    .as("intermediates and old versions at %s", site.id)
                    .isZero();
        }
    }

    private void runUntil(BooleanSupplier over) {
        long deadline = timeline.now() + seconds(PATIENCE_SECONDS);
        while (timeline.now() < deadline && !over.getAsBoolean()) {
            network.collect();
            timeline.next();
            ledger.requireNoViolation();
        }
    }

    private long someTime() {
        return seconds(random.nextDouble(BUSY_SECONDS));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
