package org.larkspur.coordinator.jobs;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;

/**
 * Makes a repeated submission wait for the first and share its refusal, so that a retry does not queue its script for
 * planning again.
 */
final class SubmissionsInFlight {
    private static final int MAX_WAITING = 4000;

    interface Acceptance {
        JobId run() throws IOException, InterruptedException;
    }

    private record Key(AnalystId analyst, String requestId) {}

    private static final class Turn {
        final JobRequest request;
        final CountDownLatch done = new CountDownLatch(1);
        volatile LarkspurException refusal;

        Turn(JobRequest request) {
            this.request = request;
        }
    }

    private final Map<Key, Turn> inFlight = new ConcurrentHashMap<>();
    private final Semaphore places = new Semaphore(MAX_WAITING);

    /**
     * Runs the acceptance once no other submission of that analyst with that id is under way.
     *
     * @param requestId may be null, and then nothing is awaited
     * @throws LarkspurException if the script is refused, or an equal request was while this one waited
     * @throws Overloaded if too many are waiting
     */
    JobId submit(JobRequest request, String requestId, Acceptance acceptance) throws IOException, InterruptedException {
        if (requestId == null) {
            return acceptance.run();
        }
        Key key = new Key(request.submission().analyst(), requestId);
        Turn mine = new Turn(request);
        Turn earlier;
        while ((earlier = inFlight.putIfAbsent(key, mine)) != null) {
            await(earlier.done);
            if (earlier.refusal != null && earlier.request.equals(request)) {
                throw earlier.refusal;
            }
        }
        try {
            return acceptance.run();
        } catch (LarkspurException refusal) {
            mine.refusal = refusal;
            throw refusal;
        } finally {
            inFlight.remove(key);
            mine.done.countDown();
        }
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
