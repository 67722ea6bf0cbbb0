package org.larkspur.spark.wire;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Both ends wait for passes that may cease to be wanted, and neither is told when they do. */
public final class CancellableWait {
    private static final long LOOK_MILLIS = 100;

    private CancellableWait() {}

    /** Returns whether the work ended, well or badly, while it was still wanted. An interrupted thread wants nothing. */
    public static boolean keep(Future<?> work, BooleanSupplier wanted) {
        while (wanted.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
            if (endsSoon(work)) {
                return true;
            }
        }
        return false;
    }

    private static boolean endsSoon(Future<?> work) {
        try {
            work.get(LOOK_MILLIS, TimeUnit.MILLISECONDS);
            return true;
        } catch (ExecutionException failed) {
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } catch (TimeoutException notYet) {
            return false;
        }
    }
}
