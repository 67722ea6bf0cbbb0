package org.larkspur.protocol;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process when one of its threads dies. A node that has lost a thread still looks alive, and so is never
 * started again, while a crash is a fault that every other node knows how to handle.
 *
 * <p>An {@link Error} that escapes any platform thread is fatal, a library's thread included. An exception is fatal if
 * it ends an {@linkplain #essential essential} thread. Whatever else ends a thread is logged.
 */
public final class FatalErrors {
    /** {@code EX_SOFTWARE}, in the convention of sysexits.h. */
    public static final int EXIT_STATUS = 70;

    private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

    private static volatile boolean installed;
    private static volatile Duration lingering = Duration.ZERO;
    private static volatile Consumer<Throwable> beforeExit = _ -> {};

    public interface Work<E extends Exception> {
        void run() throws E;
    }

    private FatalErrors() {}

    /** For a node's {@code main}. Without it, as in a test, the death of a thread ends no process. */
    public static void install() {
        installed = true;
        Thread.UncaughtExceptionHandler earlier = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> {
            // A virtual thread serves one request, whose failure need not be the node's.
            died(thread, cause, cause instanceof Error && !thread.isVirtual());
            if (earlier != null) {
                earlier.uncaughtException(thread, cause);
            }
        });
    }

    /** For a thread that the node cannot work without, and that nothing would replace. */
    public static Thread.Builder essential(String name) {
        return Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((thread, cause) -> died(thread, cause, true));
    }

    /**
     * A full heap strikes any thread, and seldom first the one that filled it. This gives that one the time to meet the
     * error too and to record its job's failure, so that the job is not sent on to kill the next node.
     */
    public static void lingerOnAFullHeap(Duration time) {
        lingering = time;
    }

    /** Runs the work on this thread, and ends the process if it does not return in time. */
    public static <E extends Exception> void unlessDoneWithin(Duration patience, Work<E> work) throws E {
        unlessDoneWithin(patience, () -> {}, work);
    }

    /** @param eachSecond the time that this takes does not count */
    public static <E extends Exception> void unlessDoneWithin(Duration patience, Runnable eachSecond, Work<E> work)
            throws E {
        CountDownLatch done = new CountDownLatch(1);
        String waiter = Thread.currentThread().getName();
        Thread.startVirtualThread(() -> {
            try {
                // A second at a time, so that a pause of the whole process is not taken for a hang.
                for (long second = 0; second < patience.toSeconds(); second++) {
                    if (done.await(1, TimeUnit.SECONDS)) {
                        return;
                    }
                    eachSecond.run();
                }
                LOG.error("The thread {} is stuck, and the node cannot go on", waiter);
                halt();
            } catch (InterruptedException _) {
                // Nothing interrupts it.
            }
        });
        try {
            work.run();
        } finally {
            done.countDown();
        }
    }

    private static void halt() {
        if (installed) {
            // No shutdown hook is run, since it might wait for the dead thread.
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }

    /** For an error that a library would swallow if it were left to end the thread. */
    public static void cannotGoOn(Error cause) {
        died(Thread.currentThread(), cause, true);
    }

    /** Replaces what is done with the cause just before the process exits. */
    public static void beforeExit(Consumer<Throwable> action) {
        beforeExit = action;
    }

    private static void died(Thread thread, Throwable failure, boolean fatal) {
        // The JVM's spare OutOfMemoryError cannot suppress itself, so a try with resources wraps it.
        Throwable cause = failure.getCause() instanceof VirtualMachineError error ? error : failure;
        try {
            if (fatal && installed) {
                beforeExit.accept(cause);
            }
            // An exception's message might quote a site's data.
            LOG.error(
                    "The thread {} died of {}{}, at {}",
                    thread.getName(),
                    cause instanceof VirtualMachineError || cause instanceof LinkageError
                            ? cause.toString()
                            : cause.getClass().getName(),
                    fatal ? ", and the node cannot go on without it" : "",
                    List.of(cause.getStackTrace()));
        } finally {
            try {
                if (fatal && cause instanceof OutOfMemoryError) {
                    Thread.sleep(lingering);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                if (fatal) {
                    halt();
                }
            }
        }
    }
}
