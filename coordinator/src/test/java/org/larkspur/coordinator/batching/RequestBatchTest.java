package org.larkspur.coordinator.batching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestBatchTest {
    private static final long TRIP = 100;

    private final RequestBatch<String> batch = new RequestBatch<>();

    private void sendOff(String... consumers) {
        Stream.of(consumers).forEach(consumer -> batch.arrive(consumer, 0, TRIP));
        batch.depart(0);
    }

    @Test
    void aLoneJobNeverWaits() {
        sendOff("a");
        batch.arrive("a", 100, TRIP);
        assertThat(batch.due(100, TRIP)).isEqualTo(100);
    }

    @Test
    void itLeavesAsSoonAsAllAreBack() {
        sendOff("a", "b", "c");
        batch.arrive("a", 100, TRIP);
        assertThat(batch.due(100, TRIP)).isEqualTo(200);
        batch.arrive("b", 103, TRIP);
        assertThat(batch.due(100, TRIP)).isEqualTo(123);
        batch.arrive("c", 105, TRIP);
        assertThat(batch.due(105, TRIP)).isEqualTo(105);
    }

    @Test
    void aNewcomerWaitsForTheBatchInsteadOfSplittingIt() {
        sendOff("a");
        batch.arrive("new", 50, TRIP);
        assertThat(batch.due(50, TRIP)).isEqualTo(150);
    }

    @Test
    void theNextBatchFollowsByMostOfThisOnesStayAtTheSites() {
        sendOff("a");
        Stream.generate(() -> 200L).limit(40).forEach(batch::noteStay);
        assertThat(batch.clear(80)).isBetween(149L, 150L);
        assertThat(batch.clear(10)).isEqualTo(30);
    }

    @Test
    void oneSlowConsumerAmongManyHardlyHoldsTheNextBatchBack() {
        sendOff(IntStream.range(0, 40).mapToObj(Integer::toString).toArray(String[]::new));
        batch.noteStay(1000);
        assertThat(batch.clear(80)).isLessThan(10);
    }

    @Test
    void nobodyWaitsForAJobThatHasEnded() {
        sendOff("a", "b");
        batch.arrive("a", 100, TRIP);
        batch.leave("b", 101);
        assertThat(batch.due(100, TRIP)).isEqualTo(100);
    }

    @Test
    void aJobThatMissedADepartureIsNotWaitedForAgain() {
        sendOff("a", "slow");
        batch.arrive("a", 100, TRIP);
        batch.depart(120);
        batch.arrive("a", 220, TRIP);
        assertThat(batch.due(220, TRIP)).isEqualTo(220);
    }

    @Test
    void oneWhoJustMissesItCatchesUpAndOneWhoIsLateTakesTheNext() {
        sendOff("a", "b");
        batch.arrive("just", 20, TRIP);
        batch.arrive("late", 40, TRIP);
        assertThat(batch.holds("just")).isFalse();
        assertThat(batch.holds("late")).isTrue();
    }
}
