package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.larkspur.protocol.link.AwakeClock;

/** How long one site has been silent, which alone decides whether it is unreachable. */
final class FailureDetector {
    static final Duration HEARTBEAT = Duration.ofSeconds(2);

    static final Duration UNREACHABLE = Absence.USUAL_PATIENCE.plus(Absence.ALLOWANCE);

    /** A new leader may itself have been the one cut off, so it first gives every site time to dial. */
    private static final Duration NEW_LEADERS_PATIENCE = Duration.ofSeconds(5);

    /** The sites could dial in this time already, if the new leader was listening. */
    private static final Duration SHORTEST_ELECTION = Duration.ofSeconds(2);

    private static final Duration CHANGE_OF_LEADER = Duration.ofSeconds(30);
    static final Duration LATE = HEARTBEAT.multipliedBy(3);

    /** Longer than a site keeps its heartbeats back for a stuck link, before it hangs up. */
    private static final Duration QUEUED = Duration.ofSeconds(20);

    private final AwakeClock clock;
    private volatile long since;
    private volatile long judgedFrom;
    private volatile boolean everHeard;
    private boolean heartbeatsAreQueued;
    /** When the silence began, given the age of the last leader's record. Empty once the site has been heard since. */
    private Optional<ToLongFunction<Duration>> inherited = Optional.empty();

    FailureDetector(AwakeClock clock) {
        this.clock = clock;
        this.since = clock.nanos();
        this.judgedFrom = since;
    }

    synchronized void heard() {
        since = clock.nanos();
        everHeard = true;
        inherited = Optional.empty();
        heartbeatsAreQueued = false;
    }

    /** On a slow link the heartbeats can wait behind many answers, which then stand in for them. */
    synchronized void answered() {
        heartbeatsAreQueued |= clock.hasPassed(QUEUED, since);
        if (heartbeatsAreQueued) {
            since = clock.nanos();
        }
    }

    Duration length() {
        return Duration.ofNanos(clock.nanos() - since);
    }

    boolean isLate() {
        return !everHeard || clock.hasPassed(LATE, since);
    }

    boolean isUnreachable() {
        return outlasts(Absence.USUAL_PATIENCE);
    }

    boolean outlasts(Duration patience) {
        return clock.hasPassed(patience.plus(Absence.ALLOWANCE), since) && clock.nanos() - judgedFrom >= 0;
    }

    /**
     * Takes over from the last leader, so that the deadline neither starts again nor comes early. Whichever of the two
     * heard the site last is right. The time since the last leader counts as far as this coordinator was listening.
     * Nobody knows what the site did in the rest, which counts only as far as an election or a restart may take, and only
     * against a site that was silent before it.
     *
     * @param recorded the silence that the last leader wrote down
     * @param ago when it did so
     * @param listened for how long this coordinator has been hearing one site or another
     */
    synchronized void inherit(Duration recorded, Duration ago, Duration listened) {
        long now = clock.nanos();
        Duration given = Collections.min(List.of(listened, SHORTEST_ELECTION));
        judgedFrom = now + NEW_LEADERS_PATIENCE.minus(given).toNanos();
        Duration own = length();
        boolean heardHere = everHeard;
        inherited = Optional.of(age ->
                now - silenceAtTakeOver(recorded, age, listened, own, heardHere).toNanos());
        redate(ago);
    }

    /** Corrects the age that the last leader's record had when this one took over. */
    synchronized void redate(Duration ago) {
        inherited.ifPresent(beginning -> since = beginning.applyAsLong(ago));
    }

    private static Duration silenceAtTakeOver(
            Duration recorded, Duration ago, Duration listened, Duration own, boolean heardHere) {
        Duration presumed = recorded.compareTo(LATE) < 0 ? Duration.ZERO : CHANGE_OF_LEADER;
        Duration theirs = recorded.plus(Collections.min(List.of(ago, Collections.max(List.of(listened, presumed)))));
        Duration mine = heardHere ? own : recorded.compareTo(LATE) < 0 ? own.plus(recorded) : theirs;
        return Collections.min(List.of(mine, theirs));
    }
}
