package org.larkspur.cli.simulation;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** Simulated time. Events happen one at a time, and the threads that each wakes run in turn, on the caller's thread. */
final class Timeline {
    private record Event(long at, long order, Runnable action) {}

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final Queue<Runnable> woken = new ConcurrentLinkedQueue<>();
    private final List<String> trace = new ArrayList<>();
    private long scheduled;
    private volatile long now;

    static long seconds(double seconds) {
        return (long) (seconds * 1e9);
    }

    long now() {
        return now;
    }

    void after(long nanos, Runnable action) {
        events.add(new Event(now + nanos, scheduled++, action));
    }

    /** Returns once the next event has happened, and every thread waits again. */
    void next() {
        Event event = events.remove();
        now = event.at();
        event.action().run();
        for (Runnable thread = woken.poll(); thread != null; thread = woken.poll()) {
            thread.run();
        }
    }

    /** A virtual thread that only {@link #next} runs. The JDK has no public way yet to give one a scheduler. */
    Thread spawn(String name, Runnable task) {
        try {
            Method create = Class.forName("java.lang.ThreadBuilders")
                    .getDeclaredMethod("newVirtualThread", Executor.class, String.class, int.class, Runnable.class);
            create.setAccessible(true);
            Thread thread = (Thread) create.invoke(null, (Executor) woken::add, name, 0, task);
            thread.start();
            return thread;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK makes virtual threads in another way", e);
        }
    }

    void note(String what) {
        trace.add(now / 1000 + " us: " + what);
    }

    List<String> trace() {
        return List.copyOf(trace);
    }
}
