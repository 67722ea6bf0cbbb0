package org.larkspur.cli.simulation;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import org.larkspur.protocol.link.Scheduler;

/** One process, from its start to its death. Nothing happens to it while it is paused, or once it is dead. */
final class Life implements Scheduler {
    final String node;

    private final Timeline timeline;
    private long pausedUntil;
    private boolean over;

    Life(String node, Timeline timeline) {
        this.node = node;
        this.timeline = timeline;
    }

    void after(long nanos, Runnable action) {
        timeline.after(nanos, () -> {
            if (isPaused()) {
                after(pausedUntil - nanos(), action);
            } else if (!over) {
                action.run();
            }
        });
    }

    void pause(long nanos) {
        pausedUntil = Math.max(pausedUntil, nanos() + nanos);
    }

    void end() {
        over = true;
    }

    boolean isOver() {
        return over;
    }

    private boolean isPaused() {
        return nanos() < pausedUntil;
    }

    @Override
    public long nanos() {
        return timeline.now();
    }

    @Override
    public Instant now() {
        return Instant.EPOCH.plusNanos(nanos());
    }

    @Override
    public Repetition every(Duration period, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        repeat(period, task, cancelled);
        return () -> cancelled.set(true);
    }

    private void repeat(Duration period, Runnable task, AtomicBoolean cancelled) {
        after(period.toNanos(), () -> {
            if (!cancelled.get()) {
                task.run();
                repeat(period, task, cancelled);
            }
        });
    }
}
