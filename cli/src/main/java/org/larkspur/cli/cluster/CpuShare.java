package org.larkspur.cli.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A site's part of a machine that it shares with the others. Sites that hold one dataset scan it at the same time, and a
 * job waits for the slowest, so their passes should take equally long. A site that runs ahead only makes more passes with
 * fewer consumers, on cores that the largest needs.
 *
 * @param niceness of the site's session, where the kernel shares the cores among sessions before it does among threads
 */
record CpuShare(int threads, int niceness) {
    /** More threads than cores, so that a site that lags can use the cores of those that are done. */
    private static final double THREADS_PER_CORE = 2;

    /** Messages, the log and the perturbed runs cost a site about as much as this share of the rows, however few it holds. */
    private static final double OVERHEAD = 0.015;

    /** A coordinator outweighs the largest site by this much, since every job waits for it between its passes. */
    private static final double COORDINATOR_WEIGHT = 3;

    /** Each step of niceness divides the kernel's weight by this. */
    private static final double NICE_STEP = 1.25;

    private static final int NICEST = 19;

    /** @param shares each site's part of the datasets that it holds */
    static CpuShare of(String site, Map<String, Double> shares, int cores) {
        double load = shares.get(site) + OVERHEAD;
        double largest = largestPart(shares) + OVERHEAD;
        return new CpuShare(
                Math.clamp((long) Math.ceil(THREADS_PER_CORE * load * cores), 1, cores),
                Math.clamp(Math.round(Math.log(COORDINATOR_WEIGHT * largest / load) / Math.log(NICE_STEP)), 0, NICEST));
    }

    /**
     * A partner has few columns but all the rows, and a short job's work goes by the rows. It has no other site to keep pace
     * with, so it gets no less than the largest of those that share a dataset.
     */
    static CpuShare ofPartner(String site, Map<String, Double> shares, int cores) {
        Map<String, Double> raised = new HashMap<>(shares);
        raised.merge(site, largestPart(shares), Math::max);
        return of(site, raised, cores);
    }

    private static double largestPart(Map<String, Double> shares) {
        return shares.values().stream().filter(share -> share < 1).reduce(0.0, Math::max);
    }

    /** The kernel takes one such change a tenth of a second from ordinary users, hence the tries. */
    List<String> applyTo(List<String> command) {
        String script = """
                for try in $(seq 50); do
                  { [ ! -w /proc/self/autogroup ] || echo %d > /proc/self/autogroup; } 2>/dev/null && break
                  sleep 0.1
                done
                exec "$@"
                """.formatted(niceness);
        return niceness == 0
                ? command
                : Stream.concat(Stream.of("sh", "-c", script, "sh"), command.stream())
                        .toList();
    }
}
