package org.larkspur.site.scheduler;

import static org.larkspur.site.scheduler.SimulatedMachine.GRADIENT;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.larkspur.site.scheduler.SimulatedMachine.Job;

/** The benchmark's 19 shared tables and 80 descents, as loads for a {@link SimulatedMachine}. */
final class SimulatedBurst {
    private static final int TABLES = 19;
    private static final int DESCENTS = 80;

    final SimulatedMachine machine;
    double secondsToTheLastTable;
    private final Random random;

    SimulatedBurst(int cores, long seed) {
        machine = new SimulatedMachine(cores);
        random = new Random(seed);
    }

    /** Each step has a gradient and its perturbed twin. */
    SimulatedBurst stepped(int steps) {
        for (int table = 0; table < TABLES; table++) {
            buildTable(() -> {});
        }
        for (int descent = 0; descent < DESCENTS; descent++) {
            machine.after(
                    2 * random.nextDouble(), () -> machine.start(Collections.nCopies(steps, 2 * GRADIENT), 0.005));
        }
        return this;
    }

    /** Each descent waits for its cohort's table, and then asks for many gradients in each of a few passes. */
    SimulatedBurst inWidePasses() {
        for (int table = 0; table < TABLES; table++) {
            int first = table;
            buildTable(() -> {
                for (int descent = first; descent < DESCENTS; descent += TABLES) {
                    List<Long> passes = widePasses(descent % 10 == 0 ? 2 : 1);
                    double central = 0.05 + 0.4 * random.nextDouble();
                    machine.after(central, () -> machine.start(passes, central));
                }
            });
        }
        return this;
    }

    private List<Long> widePasses(int difficulty) {
        List<Long> passes = new ArrayList<>();
        for (int round = 0; round < difficulty; round++) {
            random.longs(7, 5, 33).forEach(gradients -> passes.add(difficulty * gradients * GRADIENT));
            passes.add(80 * GRADIENT * difficulty);
        }
        return passes;
    }

    private void buildTable(Runnable then) {
        machine.after(
                2 * random.nextDouble(),
                () -> machine.ask(Optional.empty(), 120 * GRADIENT, () -> {
                    secondsToTheLastTable = machine.seconds();
                    then.run();
                }));
    }

    /** Starts so many jobs, evenly spaced. The list fills as they start. */
    List<Job> stream(int count, double secondsApart, List<Long> steps) {
        List<Job> jobs = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            machine.after(i * secondsApart, () -> jobs.add(machine.start(steps, 0.005)));
        }
        return jobs;
    }

    /** The fault suite's short loop: a first step, twelve more, and a check of ranges. */
    static List<Long> shortLoop() {
        List<Long> steps = new ArrayList<>(Collections.nCopies(12, 912L));
        steps.addFirst(1488L);
        steps.addLast(2600L);
        return steps;
    }
}
