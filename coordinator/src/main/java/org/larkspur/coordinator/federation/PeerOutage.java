package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.masked.KeepAlives;

/**
 * For how long one site has been unable to reach another, going by all their masked builds. The coordinator hears only of
 * tries that have ended, so an outage lasts for as long as one failure follows another.
 */
final class PeerOutage {
    /** The pair is given up if a try that begins so far into an outage cannot connect. */
    private static final Duration LONGEST = Duration.ofMinutes(2);

    private static final Duration TO_CONNECT = Duration.ofSeconds(15);

    /** Short, since the promise leaves ten seconds in which to end the jobs, and dating the outage may take three. */
    private static final Duration TO_CONNECT_AT_LAST = Duration.ofSeconds(4);

    /** Longer than any try takes that cannot connect. With no failure for so long, the link works or nobody has tried it. */
    static final Duration LAPSES = Duration.ofSeconds(40);

    private static final int PAUSE_TICKS = 4;

    private final AwakeClock clock;
    private long since;
    private boolean hasBeenTried;
    private OptionalLong lastFailure = OptionalLong.empty();
    private OptionalLong givenUp = OptionalLong.empty();
    private Optional<Object> prober = Optional.empty();

    PeerOutage(AwakeClock clock) {
        this.clock = clock;
    }

    synchronized boolean lasts() {
        return lastFailure.isPresent() && !clock.hasPassed(LAPSES, lastFailure.getAsLong());
    }

    synchronized Availability availability() {
        if (!lasts()) {
            return Availability.AVAILABLE;
        }
        return wasGivenUpSince(since) ? Availability.UNREACHABLE : Availability.DELAYED;
    }

    /** Whether the builds that were under way at that time have failed. */
    synchronized boolean wasGivenUpSince(long nanos) {
        return givenUp.isPresent() && givenUp.getAsLong() >= nanos;
    }

    /** Whether this build is the one to try the link. */
    synchronized boolean beginProbe(Object build) {
        if (prober.isPresent()) {
            return false;
        }
        prober = Optional.of(build);
        return true;
    }

    synchronized void endProbe(Object build) {
        prober = prober.filter(other -> !other.equals(build));
    }

    /** For the next try. No wait runs far past the deadline, so that the deciding try begins on time. */
    synchronized Duration timeToConnect() {
        if (!lasts()) {
            return TO_CONNECT;
        }
        long left = since + LONGEST.toNanos() - clock.nanos();
        return left <= 0
                ? TO_CONNECT_AT_LAST
                : Duration.ofNanos(Math.clamp(left, AwakeClock.TICK.toNanos(), TO_CONNECT.toNanos()));
    }

    /** The ticks to wait after a try that began then, and failed. None puts off the deciding try. */
    synchronized long ticksOfPause(long begun) {
        long left = since + LONGEST.toNanos() - clock.nanos();
        boolean undecided = lasts() && begun - since < LONGEST.toNanos();
        return undecided ? Math.clamp(Math.ceilDiv(left, AwakeClock.TICK.toNanos()), 0, PAUSE_TICKS) : PAUSE_TICKS;
    }

    /** A try has run to its end. */
    synchronized void end() {
        hasBeenTried = true;
        lastFailure = OptionalLong.empty();
        since = clock.nanos();
    }

    /** A try broke off, in which the two had heard each other until so long ago. */
    synchronized void brokeOff(Duration silence) {
        failed(clock.nanos() - KeepAlives.outageWithin(silence).toNanos());
    }

    /** A try that took longer than the wait for a connection was held up by something else, such as a paused site. */
    synchronized void couldNotConnect(long begun) {
        boolean goesOn = lasts();
        failed(goesOn ? since : Math.max(begun, clock.nanos() - TO_CONNECT.toNanos()));
        if (goesOn && begun - since >= LONGEST.toNanos()) {
            // The link may have healed since this try dialled, so it says nothing to whoever came later.
            givenUp = OptionalLong.of(begun);
        }
    }

    /**
     * The same, with what both sites say of the outage. A leader's first try takes their word for the time before it led, but
     * never decides alone.
     */
    synchronized void couldNotConnect(long begun, Duration apart) {
        boolean first = !hasBeenTried;
        couldNotConnect(begun);
        if (first) {
            since = Math.min(since, clock.nanos() - apart.toNanos());
        }
    }

    private void failed(long apartSince) {
        hasBeenTried = true;
        if (!lasts()) {
            // An earlier outage's probe may still be streaming.
            prober = Optional.empty();
        }
        since = Math.max(since, apartSince);
        lastFailure = OptionalLong.of(clock.nanos());
    }
}
