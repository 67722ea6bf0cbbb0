package org.larkspur.coordinator.jobs;

import java.time.Duration;

/**
 * How busy the leader is.
 *
 * @param waitingForMemory are among those that are {@code running}
 * @param oldestWaiting the age of the oldest job that is queued or waits for memory
 */
public record JobLoad(int running, int queued, int waitingForMemory, long memoryBytes, Duration oldestWaiting) {
    static final JobLoad NONE = new JobLoad(0, 0, 0, 0, Duration.ZERO);
}
