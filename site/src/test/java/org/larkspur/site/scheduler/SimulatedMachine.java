package org.larkspur.site.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import org.larkspur.site.scheduler.SharingPolicy.Lane;
import org.larkspur.site.scheduler.SharingPolicy.Place;

/**
 * The stand-in's 14 lenders on one machine, in simulated time. Each has a real {@link SharingPolicy}. The cores are divided
 * among the sites that have work by weight, as a local cluster has the kernel do. A step ends when every site has made its pass.
 */
final class SimulatedMachine {
    static final long GRADIENT = 1600;

    private static final double[] SHARES = {.24, .17, .13, .1, .08, .065, .05, .04, .035, .03, .02, .017, .013, .01};
    private static final int BLOCKS = 2050;
    private static final double NANOS_TO_READ_A_BLOCK = 1024 * 600;
    private static final double NANOS_PER_FLOP_AND_BLOCK = 1024 * 50.0 / GRADIENT;
    private static final long TICK = 250_000;
    private static final double ROUND_TRIP_SECONDS = 0.08;

    private final int cores;
    private final List<Site> sites = new ArrayList<>();
    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::time));
    private long now;
    private double arithmeticNanos;

    private record Event(long time, Runnable action) {}

    static final class Job {
        double seconds = Double.NaN;
    }

    SimulatedMachine(int cores) {
        this.cores = cores;
        for (double share : SHARES) {
            sites.add(new Site(share));
        }
    }

    /** Starts a job of so many operations a row in each step, which computes centrally for a while after each. */
    Job start(List<Long> steps, double centralSeconds) {
        Job job = new Job();
        goOn(job, now, steps, centralSeconds);
        return job;
    }

    private void goOn(Job job, long began, List<Long> steps, double centralSeconds) {
        if (steps.isEmpty()) {
            job.seconds = (now - began) / 1e9;
            return;
        }
        Runnable next = () -> goOn(job, began, steps.subList(1, steps.size()), centralSeconds);
        ask(Optional.of(job), steps.getFirst(), () -> after(centralSeconds, next));
    }

    void ask(Optional<Job> job, long flops, Runnable then) {
        arithmeticNanos += flops * NANOS_PER_FLOP_AND_BLOCK * BLOCKS;
        int[] owing = {sites.size()};
        sites.forEach(site -> site.add(job, flops, () -> {
            if (--owing[0] == 0) {
                after(ROUND_TRIP_SECONDS, then);
            }
        }));
    }

    void after(double seconds, Runnable action) {
        events.add(new Event(now + (long) (seconds * 1e9), action));
    }

    void run() {
        while (!events.isEmpty() || sites.stream().anyMatch(site -> site.consumers > 0)) {
            while (!events.isEmpty() && events.peek().time <= now) {
                events.remove().action.run();
            }
            sites.forEach(Site::takeBlocks);
            now += TICK;
            divideCores();
        }
    }

    private void divideCores() {
        List<Site> busy = new ArrayList<>(sites);
        busy.removeIf(site -> site.running == 0);
        busy.sort(Comparator.comparingDouble(site -> site.running / site.weight));
        double coresLeft = cores;
        double weightLeft = busy.stream().mapToDouble(site -> site.weight).sum();
        for (Site site : busy) {
            double given = Math.min(site.running, coresLeft * site.weight / weightLeft);
            coresLeft -= given;
            weightLeft -= site.weight;
            site.work(TICK * given / site.running);
        }
    }

    double seconds() {
        return now / 1e9;
    }

    /** The time that all the arithmetic so far takes, with no reading and no idle core. */
    double leastSeconds() {
        return arithmeticNanos / cores / 1e9;
    }

    double passesOverTheLargest() {
        return (double) sites.getFirst().blocksRead / sites.getFirst().blocks;
    }

    private static final class Pass {
        Place<Job> place;
        Runnable done;
        int blocksTaken;
        int blocksScanned;
    }

    private record Block(Lane lane, List<Pass> passes, long cost, long began) {
        double nanos() {
            return NANOS_TO_READ_A_BLOCK + cost * NANOS_PER_FLOP_AND_BLOCK;
        }
    }

    private final class Site {
        final SharingPolicy<Job> policy = new SharingPolicy<>(() -> now, job -> !Double.isNaN(job.seconds));
        final Map<Lane, List<Pass>> readers = new LinkedHashMap<>();
        final int blocks;
        final double weight;
        final Block[] inHand;
        final double[] nanosToGo;
        int running;
        int consumers;
        long blocksRead;

        Site(double share) {
            blocks = (int) Math.round(share * BLOCKS);
            weight = Math.pow(1.25, Math.rint(Math.log(share + 0.015) / Math.log(1.25)));
            inHand = new Block[(int) Math.ceil(2 * (share + 0.015) * cores)];
            nanosToGo = new double[inHand.length];
        }

        void add(Optional<Job> job, long flops, Runnable done) {
            Pass pass = new Pass();
            pass.place = policy.enter(job, "loans", flops);
            pass.done = done;
            readers.computeIfAbsent(pass.place.lane(), _ -> new ArrayList<>()).add(pass);
            consumers++;
        }

        void takeBlocks() {
            for (int thread = 0; thread < inHand.length && !readers.isEmpty(); thread++) {
                if (inHand[thread] == null) {
                    take(thread);
                }
            }
        }

        private void take(int thread) {
            List<Lane> ready = new ArrayList<>(readers.keySet());
            ready.removeIf(lane -> policy.pause(lane, thread) > 0);
            if (ready.isEmpty()) {
                return;
            }
            Lane lane = policy.next(ready);
            List<Pass> passes = readers.get(lane);
            long cost = passes.stream().mapToLong(pass -> pass.place.cost()).sum();
            inHand[thread] = new Block(lane, List.copyOf(passes), cost, now);
            nanosToGo[thread] += inHand[thread].nanos();
            running++;
            passes.removeIf(pass -> ++pass.blocksTaken == blocks);
            readers.values().removeIf(List::isEmpty);
        }

        void work(double nanos) {
            for (int thread = 0; thread < inHand.length; thread++) {
                if (inHand[thread] != null) {
                    nanosToGo[thread] -= nanos;
                    if (nanosToGo[thread] <= 0) {
                        finish(thread, inHand[thread]);
                    }
                }
            }
        }

        private void finish(int thread, Block block) {
            long took = now - block.began;
            policy.scanned(block.lane, thread, block.cost, took, (long) (took * NANOS_TO_READ_A_BLOCK / block.nanos()));
            inHand[thread] = null;
            running--;
            blocksRead++;
            for (Pass pass : block.passes) {
                if (++pass.blocksScanned == blocks) {
                    policy.leave(pass.place);
                    consumers--;
                    pass.done.run();
                }
            }
        }
    }
}
