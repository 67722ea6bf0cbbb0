package org.larkspur.coordinator.api;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * What the API's callers may hold together.
 *
 * @param connections up to half for open requests, up to a quarter for idle ones, and the rest for those with no token
 * @param bytes for the requests and replies that are too large to count as part of a connection
 * @param patience how long a request waits for its bytes
 */
record ApiLimits(int connections, long bytes, Duration patience) {
    private static final int FEWEST_CONNECTIONS = 2048;
    private static final int MOST_CONNECTIONS = 16_384;
    private static final int HEAP_FOR_A_CONNECTION = 256 << 10;

    static ApiLimits ofThisProcess() {
        long heap = Runtime.getRuntime().maxMemory();
        long connections = Math.clamp(heap / HEAP_FOR_A_CONNECTION, FEWEST_CONNECTIONS, MOST_CONNECTIONS);
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            // The ledger and the sites need files too.
            connections = Math.min(connections, system.getMaxFileDescriptorCount() / 3 * 2);
        }
        return new ApiLimits((int) connections, heap / 16, Duration.ofHours(1));
    }
}
