package org.larkspur.spark.wire;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Both ends wait for laps that may cease to be wanted, and neither is told when they do. */
public final class Vigil {
    private static final long LOOK_MILLIS = 100;

    private Vigil() {}

    /** Returns whether the work was done while it was still wanted. */
    public static boolean keep(Future<?> work, BooleanSupplier wanted) throws InterruptedException, ExecutionException {
        while (wanted.getAsBoolean()) {
            if (endsSoon(work)) {
                return true;
            }
        }
        return false;
    }

    private static boolean endsSoon(Future<?> work) throws InterruptedException, ExecutionException {
        try {
            work.get(LOOK_MILLIS, TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException notYet) {
            return false;
        }
    }
}
