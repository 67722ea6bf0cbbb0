package org.larkspur.coordinator.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.protocol.masked.KeepAlives;

/** When two sites that lose each other are given up. */
class PeerOutageTest {
    private long now;
    private final AwakeClock clock = new AwakeClock(new Scheduler() {
        @Override
        public long nanos() {
            return now;
        }

        @Override
        public Instant now() {
            return Instant.EPOCH.plusNanos(now);
        }

        @Override
        public Repetition every(Duration period, Runnable task) {
            throw new UnsupportedOperationException();
        }
    });
    private final PeerOutage outage = new PeerOutage(clock);

    @Test
    void aLinkThatNeverWorksIsGivenUpBetween120And130Seconds() {
        assertThat(secondsUntilGivenUp()).isBetween(120L, 129L);
    }

    @Test
    void theTimeSpentStreamingDoesNotCountButTheSilenceBeforeTheBreakDoes() {
        pass(Duration.ofSeconds(500));
        outage.brokeOff(Duration.ofSeconds(60));

        assertThat(secondsUntilGivenUp()).isBetween(60L, 69L);
    }

    @Test
    void aLinkThatHealsAfter118SecondsIsNotGivenUp() {
        pass(Duration.ofSeconds(30));
        long broke = now;
        outage.brokeOff(Duration.ofSeconds(4));
        while (now - broke < Duration.ofSeconds(118).toNanos()) {
            failToConnect();
        }

        assertThat(outage.wasGivenUpSince(broke)).isFalse();
    }

    /** The link broke either just after the last keep-alive, or just before the next was due. */
    @Test
    void wheneverASilentLinkBrokeItIsGivenUp120To130SecondsLater() {
        for (int silence = 0; silence <= 61; silence++) {
            pass(Duration.ofMinutes(2));
            long heard = now;
            pass(Duration.ofSeconds(silence));
            outage.brokeOff(Duration.ofSeconds(silence));
            long latestBreak = Math.min(
                    now, heard + KeepAlives.PERIOD.plus(AwakeClock.TICK).toNanos());
            secondsUntilGivenUp();

            assertThat(outage.wasGivenUpSince(
                            latestBreak + Duration.ofMinutes(2).toNanos()))
                    .isTrue();
            assertThat(Duration.ofNanos(now - heard)).isLessThan(Duration.ofSeconds(130));
        }
    }

    /** Of the ten seconds that the promise leaves, three may go to dating the outage, and a busy machine needs the rest. */
    @Test
    void onlyTheDecidingTryComesBetweenTheDeadlineAndTheFailure() {
        long pause = 0;
        while (!outage.wasGivenUpSince(0)) {
            pass(AwakeClock.TICK.multipliedBy(pause));
            long begun = now;
            pass(outage.timeToConnect());
            outage.couldNotConnect(begun);
            pause = outage.ticksOfPause(begun);
        }

        assertThat(Duration.ofNanos(now)).isEqualTo(Duration.ofSeconds(124));
    }

    /** The link may have healed, and a site be busy. Without pauses a build would use up its tries in seconds. */
    @Test
    void triesAfterTheDeadlineHavePausesBetweenThem() {
        secondsUntilGivenUp();

        assertThat(outage.ticksOfPause(now)).isPositive();
    }

    @Test
    void anyContactStartsTheClockAgain() {
        for (int outages = 0; outages < 3; outages++) {
            for (int tries = 0; tries < 7; tries++) {
                failToConnect();
            }
            outage.brokeOff(Duration.ZERO);
        }

        assertThat(secondsUntilGivenUp()).isBetween(120L, 129L);
    }

    @Test
    void anOutageThatNobodyHasTriedSinceIsForgotten() {
        failToConnect();
        pass(Duration.ofMinutes(10));

        assertThat(outage.lasts()).isFalse();
        assertThat(secondsUntilGivenUp()).isBetween(120L, 129L);
    }

    @Test
    void aTryThatAPausedSiteHeldUpIsNoOutageOfTheLink() {
        pass(Duration.ofSeconds(115));
        outage.couldNotConnect(0);

        assertThat(secondsUntilGivenUp()).isGreaterThan(100);
    }

    @Test
    void aBuildThatBeginsAfterTheVerdictGetsATryOfItsOwn() {
        secondsUntilGivenUp();

        assertThat(outage.wasGivenUpSince(now)).isFalse();
        assertThat(secondsUntilGivenUp()).isLessThan(10);
    }

    @Test
    void aLinkThatNeverStaysUpEndsTheBuildButNotWithinTwoMinutes() {
        FutileTries futile = new FutileTries(clock, FutileTries.MOST_OF_A_BUILD);
        long begun;
        do {
            begun = now;
            pass(Duration.ofSeconds(1));
        } while (!futile.add(begun));

        assertThat(Duration.ofNanos(now).toSeconds()).isBetween(120L, 129L);
    }

    private long secondsUntilGivenUp() {
        long begun = now;
        while (!outage.wasGivenUpSince(begun)) {
            failToConnect();
        }
        return Duration.ofNanos(now - begun).toSeconds();
    }

    private void failToConnect() {
        long begun = now;
        pass(outage.timeToConnect());
        outage.couldNotConnect(begun);
        pass(Duration.ofSeconds(1));
    }

    private void pass(Duration span) {
        for (long end = now + span.toNanos(); now < end; clock.tick()) {
            now = Math.min(end, now + AwakeClock.TICK.toNanos());
        }
    }
}
