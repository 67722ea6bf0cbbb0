package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Absence;
import org.larkspur.coordinator.federation.Hub;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.testing.KnownIssue;

/** A leader's jobs hold its hub's lock for 9 s at a time, as was measured in a large burst. The process is never paused. */
@Timeout(120)
class BusyHubTest {
    private static final SiteId LENDER = new SiteId("lender");
    private static final Duration HOLD = Duration.ofSeconds(9);

    private final Timers timers = new Timers();
    private final Hub hub = new Hub(List.of(LENDER), new MemoryRegister(), timers);

    @AfterEach
    void close() {
        hub.close();
    }

    @Test
    void anIdleLeaderBeatsAndKeepsTheDeadline() throws InterruptedException {
        assertKeepsTheDeadline(new Object());
        assertBeatsDuringAHold(new Object());
    }

    @Test
    @KnownIssue(value = "HA4: a busy leader sends no beat, so healthy sites hang up", symptom = "beats in 9 s")
    void aBusyOneStillBeats() throws InterruptedException {
        assertBeatsDuringAHold(hub);
    }

    @Test
    @KnownIssue(value = "HA5: a busy leader's clock takes a wait for its lock for a pause", symptom = "after 135 s")
    void aBusyOneStillKeepsTheDeadline() throws InterruptedException {
        assertKeepsTheDeadline(hub);
    }

    private void assertBeatsDuringAHold(Object lock) throws InterruptedException {
        CountingLink link = new CountingLink();
        assertThat(hub.accept(LENDER, LinkKind.MAIN, link)).isPresent();
        link.sent.set(0);
        synchronized (lock) {
            timers.pass(HOLD);
            assertThat(link.sent).as("beats in 9 s").hasPositiveValue();
        }
    }

    private void assertKeepsTheDeadline(Object lock) throws InterruptedException {
        for (int holds = 0; holds < 15; holds++) {
            synchronized (lock) {
                timers.pass(HOLD);
            }
            timers.finish();
        }
        assertThat(hub.absences().getFirst().silence())
                .as("a site's silence after 135 s")
                .isGreaterThan(Absence.USUAL_PATIENCE);
    }

    private static final class CountingLink implements Link {
        final AtomicInteger sent = new AtomicInteger();

        @Override
        public void send(ByteString message) {
            sent.incrementAndGet();
        }

        @Override
        public long backlog() {
            return 0;
        }

        @Override
        public void close() {}
    }

    /** As the system's, each task runs on a thread of its own, and not again until it has ended. */
    private static final class Timers implements Scheduler {
        private final Map<Runnable, Thread> lastRuns = new ConcurrentHashMap<>();
        private final AtomicLong nanos = new AtomicLong();

        void pass(Duration span) throws InterruptedException {
            for (long ticks = span.dividedBy(AwakeClock.TICK); ticks > 0; ticks--) {
                nanos.addAndGet(AwakeClock.TICK.toNanos());
                lastRuns.replaceAll(
                        (task, run) -> run.isAlive() ? run : Thread.ofPlatform().start(task));
                for (Thread run : lastRuns.values()) {
                    while (run.isAlive() && !waitsForTheCaller(run)) {
                        run.join(1);
                    }
                }
            }
        }

        void finish() throws InterruptedException {
            for (Thread run : lastRuns.values()) {
                run.join();
            }
        }

        private static boolean waitsForTheCaller(Thread run) {
            ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(run.threadId());
            return info != null
                    && info.getLockOwnerId() == Thread.currentThread().threadId();
        }

        @Override
        public long nanos() {
            return nanos.get();
        }

        @Override
        public Instant now() {
            return Instant.EPOCH.plusNanos(nanos());
        }

        @Override
        public Repetition every(Duration period, Runnable task) {
            lastRuns.put(task, Thread.ofPlatform().unstarted(task));
            return () -> lastRuns.remove(task);
        }
    }
}
