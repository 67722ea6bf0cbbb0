package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;

/**
 * Ends a request that outlasts its token: a wait for a job, a slow submission or a download.
 *
 * @param tokenHolds whether its token would still be let in
 */
record OpenRequest(BooleanSupplier tokenHolds) {
    private static final String ATTRIBUTE = "open request";
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    static OpenRequest of(Context http) {
        return http.attribute(ATTRIBUTE);
    }

    void attachTo(Context http) {
        http.attribute(ATTRIBUTE, this);
    }

    /** Looks twice, since the file of tokens is empty for a moment while another is copied over it. */
    void requireToken() throws InterruptedException {
        if (!tokenHolds.getAsBoolean()) {
            Thread.sleep(BETWEEN_LOOKS);
            if (!tokenHolds.getAsBoolean()) {
                throw Rejection.unauthorized();
            }
        }
    }

    /** A wait that is given up runs out by itself. An interrupt could reach it while it reads the ledger. */
    <T> T await(Callable<T> wait) throws IOException, InterruptedException {
        FutureTask<T> outcome = new FutureTask<>(wait);
        Thread waiter = Thread.startVirtualThread(outcome);
        while (!waiter.join(BETWEEN_LOOKS)) {
            requireToken();
        }
        try {
            return outcome.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                default -> throw new IllegalStateException(e);
            }
        }
    }
}
