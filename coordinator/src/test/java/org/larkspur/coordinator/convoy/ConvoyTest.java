package org.larkspur.coordinator.convoy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConvoyTest {
    private static final long TRIP = 100;

    private final Convoy<String> convoy = new Convoy<>();

    private void sendOff(String... riders) {
        Stream.of(riders).forEach(rider -> convoy.arrive(rider, 0, TRIP));
        convoy.depart(0);
    }

    @Test
    void aLoneJobNeverWaits() {
        sendOff("a");
        convoy.arrive("a", 100, TRIP);
        assertThat(convoy.due(100, TRIP)).isEqualTo(100);
    }

    @Test
    void itLeavesAsSoonAsAllAreBack() {
        sendOff("a", "b", "c");
        convoy.arrive("a", 100, TRIP);
        assertThat(convoy.due(100, TRIP)).isEqualTo(200);
        convoy.arrive("b", 103, TRIP);
        assertThat(convoy.due(100, TRIP)).isEqualTo(123);
        convoy.arrive("c", 105, TRIP);
        assertThat(convoy.due(105, TRIP)).isEqualTo(105);
    }

    @Test
    void aNewcomerWaitsForTheConvoyInsteadOfSplittingIt() {
        sendOff("a");
        convoy.arrive("new", 50, TRIP);
        assertThat(convoy.due(50, TRIP)).isEqualTo(150);
    }

    @Test
    void theNextConvoyFollowsByMostOfThisOnesStayAtTheSites() {
        sendOff("a");
        Stream.generate(() -> 200L).limit(40).forEach(convoy::noteStay);
        assertThat(convoy.clear(80)).isBetween(149L, 150L);
        assertThat(convoy.clear(10)).isEqualTo(30);
    }

    @Test
    void oneSlowRiderAmongManyHardlyHoldsTheNextConvoyBack() {
        sendOff(IntStream.range(0, 40).mapToObj(Integer::toString).toArray(String[]::new));
        convoy.noteStay(1000);
        assertThat(convoy.clear(80)).isLessThan(10);
    }

    @Test
    void nobodyWaitsForAJobThatHasEnded() {
        sendOff("a", "b");
        convoy.arrive("a", 100, TRIP);
        convoy.leave("b", 101);
        assertThat(convoy.due(100, TRIP)).isEqualTo(100);
    }

    @Test
    void aJobThatMissedADepartureIsNotWaitedForAgain() {
        sendOff("a", "slow");
        convoy.arrive("a", 100, TRIP);
        convoy.depart(120);
        convoy.arrive("a", 220, TRIP);
        assertThat(convoy.due(220, TRIP)).isEqualTo(220);
    }

    @Test
    void oneWhoJustMissesItCatchesUpAndOneWhoIsLateTakesTheNext() {
        sendOff("a", "b");
        convoy.arrive("just", 20, TRIP);
        convoy.arrive("late", 40, TRIP);
        assertThat(convoy.holds("just")).isFalse();
        assertThat(convoy.holds("late")).isTrue();
    }
}
