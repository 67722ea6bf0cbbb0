package org.larkspur.site.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.scheduler.ServiceLevel.BRIEF;
import static org.larkspur.site.scheduler.ServiceLevel.HEAVY;
import static org.larkspur.site.scheduler.ServiceLevel.LONG;
import static org.larkspur.site.scheduler.ServiceLevel.SHARED;
import static org.larkspur.site.scheduler.ServiceLevel.SHORT;
import static org.larkspur.site.scheduler.ServiceLevel.WIDE;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.site.scheduler.SharingPolicy.Lane;
import org.larkspur.site.scheduler.SharingPolicy.Place;

/** All times here are simulated. The costs are those of the fault suite's jobs on 400 columns. */
class SharingPolicyTest {
    private final Set<Integer> ended = new HashSet<>();
    private long now;
    private final SharingPolicy<Integer> policy = new SharingPolicy<>(() -> now, ended::contains);

    private Place<Integer> enter(int job, long flops) {
        return policy.enter(Optional.of(job), "loans", flops);
    }

    private List<ServiceLevel> levelsOf(int job, List<Long> steps) {
        return steps.stream()
                .map(flops -> {
                    Place<Integer> place = enter(job, flops);
                    policy.leave(place);
                    return place.lane().level();
                })
                .toList();
    }

    @Test
    void noPassOfAShortLoopIsSharedWithADescentNotEvenItsRebuildOrItsCheck() {
        assertThat(levelsOf(1, List.of(1488L, 912L, 2216L, 912L, 912L, 912L, 912L, 912L, 2600L)))
                .containsOnly(BRIEF);
        assertThat(levelsOf(2, List.of(4184L, 3312L, 2400L, 1664L, 1664L))).containsOnly(SHORT);
    }

    @Test
    void aLoopSinksWithItsServiceHoweverCheapItsSteps() {
        assertThat(levelsOf(1, Collections.nCopies(200, 1L)).stream().distinct())
                .containsExactly(BRIEF, SHORT, LONG);
    }

    @Test
    void aCostlyPassDoesNotJoinTheLightOnesOnItsJobsGoodRecord() {
        assertThat(levelsOf(1, List.of(900L, 900L, 50_000L, 4_000_000L))).containsExactly(BRIEF, BRIEF, WIDE, HEAVY);
    }

    @Test
    void eachLevelTakesItsShareOfWhatTheEarlierOnesLeave() {
        Lane tables = policy.enter(Optional.empty(), "loans", 170_000).lane();
        List<Lane> lanes =
                List.of(enter(1, 900).lane(), tables, enter(2, 50_000).lane());
        double[] shares = new double[lanes.size()];
        for (int block = 0; block < 1000; block++) {
            Lane next = policy.next(lanes);
            policy.scanned(next, 0, 1, 1000, 0);
            shares[lanes.indexOf(next)] += 0.001;
        }

        assertThat(tables.level()).isEqualTo(SHARED);
        assertThat(shares).containsExactly(new double[] {12 / 16.0, 3 / 16.0, 1 / 16.0}, within(0.003));
    }

    /** Of five equal jobs, four have left. A block takes 1,000 ns for each, apart from the reading. */
    private Lane laneWithFourJobsAway() {
        IntStream.range(1, 5).forEach(job -> policy.leave(enter(job, 3200)));
        Lane lane = enter(0, 3200).lane();
        policy.scanned(lane, 0, 3200, 1500, 500);
        return lane;
    }

    @Test
    void aLanePausesOnlyWhileMostOfItsWorkIsAway() {
        Lane lane = laneWithFourJobsAway();
        assertThat(policy.pause(lane, 0)).isEqualTo(1500);
        now += 1000;
        assertThat(policy.pause(lane, 0)).isEqualTo(500);
        now = 0;
        enter(1, 3200);
        enter(2, 3200);
        assertThat(policy.pause(lane, 0)).isZero();
    }

    @Test
    void nobodyWaitsForJobsThatHaveEndedOrStayAway() {
        Lane lane = laneWithFourJobsAway();
        ended.addAll(List.of(1, 2));
        now = SharingPolicy.LONGEST_PAUSE;
        policy.scanned(lane, 0, 3200, 1500, 500);
        assertThat(policy.pause(lane, 0)).isCloseTo(500, within(1L));

        now = SharingPolicy.BACK_WITHIN;
        policy.scanned(lane, 0, 3200, 1500, 500);
        assertThat(policy.pause(lane, 0)).isZero();
    }

    @Test
    void aBurstInWidePassesKeepsTheCoresBusyAndReadsLittle() {
        SimulatedMachine machine = new SimulatedBurst(32, 1).inWidePasses().machine;
        machine.run();

        assertThat(machine.seconds()).isLessThan(1.07 * machine.leastSeconds());
        assertThat(machine.passesOverTheLargest()).isLessThan(55);
    }

    @Test
    void steppedDescentsShareTheirPassesAndLetTheTablesGoFirst() {
        SimulatedBurst burst = new SimulatedBurst(32, 1).stepped(60);
        burst.machine.run();

        assertThat(burst.machine.passesOverTheLargest()).isLessThan(80);
        assertThat(burst.secondsToTheLastTable).isLessThan(12);
    }

    @Test
    void shortLoopsStayQuickOnCoresThatABurstOverloads() {
        SimulatedBurst burst = new SimulatedBurst(8, 1).stepped(12);
        var loops = burst.stream(30, 1.33, SimulatedBurst.shortLoop());
        burst.machine.run();

        assertThat(loops).hasSize(30).allMatch(loop -> loop.seconds < burst.machine.seconds() / 4);
    }
}
