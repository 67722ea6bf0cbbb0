package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.larkspur.protocol.link.AwakeClock;
import org.larkspur.protocol.link.Scheduler;

/** One node's time, which passes only when a test says so. */
final class ManualScheduler implements Scheduler {
    private final List<Runnable> tasks = new CopyOnWriteArrayList<>();
    private final Supplier<Duration> elapsed;
    private volatile Instant origin = Instant.EPOCH;
    private boolean paused;

    ManualScheduler(Supplier<Duration> elapsed) {
        this.elapsed = elapsed;
    }

    @Override
    public long nanos() {
        return elapsed.get().toNanos();
    }

    @Override
    public Instant now() {
        return origin.plus(elapsed.get());
    }

    @Override
    public Repetition every(Duration period, Runnable task) {
        assertThat(period).isEqualTo(AwakeClock.TICK);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    void moveWallClock(Duration by) {
        origin = Instant.EPOCH.plus(by);
    }

    void setPaused(boolean paused) {
        this.paused = paused;
    }

    boolean isPaused() {
        return paused;
    }

    void tick() {
        if (!paused) {
            tasks.forEach(Runnable::run);
        }
    }
}
