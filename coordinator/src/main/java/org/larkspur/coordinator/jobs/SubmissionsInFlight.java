package org.larkspur.coordinator.jobs;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.larkspur.algebra.id.AnalystId;

/** Makes a repeated submission wait for the first, so that a retry does not queue its script for planning again. */
final class SubmissionsInFlight {
    private static final int MAX_WAITING = 4000;

    interface Claim extends AutoCloseable {
        @Override
        void close();
    }

    private record Request(AnalystId analyst, String id) {}

    private final Map<Request, CountDownLatch> inFlight = new ConcurrentHashMap<>();
    private final Semaphore places = new Semaphore(MAX_WAITING);

    /**
     * Waits until no other submission of that analyst with that id is under way.
     *
     * @param requestId may be null, and then nothing is awaited
     * @throws Overloaded if too many are waiting
     */
    Claim claim(AnalystId analyst, String requestId) throws InterruptedException {
        if (requestId == null) {
            return () -> {};
        }
        Request request = new Request(analyst, requestId);
        CountDownLatch done = new CountDownLatch(1);
        CountDownLatch earlier;
        while ((earlier = inFlight.putIfAbsent(request, done)) != null) {
            await(earlier);
        }
        return () -> {
            inFlight.remove(request);
            done.countDown();
        };
    }

    private void await(CountDownLatch earlier) throws InterruptedException {
        if (!places.tryAcquire()) {
            throw new Overloaded("too many repeated submissions are waiting for their first");
        }
        try {
            earlier.await();
        } finally {
            places.release();
        }
    }
}
