package org.larkspur.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A coordinator's heap and its collector. A pause of two seconds can cost it the leadership. Copying a burst's objects to
 * memory that the machine has yet to supply can take longer, so it must not happen in a pause ({@code journal/1270}).
 */
final class CoordinatorHeap {
    private static final long MIB = 1 << 20;

    /** What a job computes in a round lives for a second or so, and should not make the heap grow. */
    private static final long ALLOCATED_BETWEEN_COLLECTIONS = 768 * MIB;

    /** Each collection visits all that lives, and that grows with the jobs that compute at once ({@code journal/1807}). */
    private static final long ALLOCATED_BY_EACH_CORE = 64 * MIB;

    /** A deposed leader allocates next to nothing, and would otherwise never collect what its jobs left. */
    private static final int IDLE_MILLIS = 10_000;

    private static final Pattern LIMIT = Pattern.compile("-Xmx(\\d+)([kKmMgGtT]?)");

    private CoordinatorHeap() {}

    /** The operator's flags come last, and so prevail. */
    static List<String> flags(long machineBytes, int cores, List<String> operatorFlags) {
        long heap = Math.clamp(machineBytes / 4 / MIB, 1024, 16_384) * MIB;
        List<String> flags = new ArrayList<>(List.of("-Xms512m", "-Xmx" + heap / MIB + "m"));
        flags.addAll(hasShenandoah() ? shenandoah(limitIn(operatorFlags, heap), cores) : g1(heap));
        flags.addAll(operatorFlags);
        return flags;
    }

    /** Some vendors leave it out of their JDK. */
    static boolean hasShenandoah() {
        try {
            return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                            .getVMOption("ShenandoahGCHeuristics")
                    != null;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Its usual heuristic would fill the whole heap with garbage before it collects. */
    private static List<String> shenandoah(long heap, int cores) {
        long allocated = Math.max(ALLOCATED_BETWEEN_COLLECTIONS, cores * ALLOCATED_BY_EACH_CORE);
        return List.of(
                "-XX:+UseShenandoahGC",
                "-XX:ShenandoahGCHeuristics=compact",
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:ShenandoahAllocationThreshold=" + Math.clamp(100 * allocated / heap, 1, 25),
                "-XX:ShenandoahGuaranteedGCInterval=" + IDLE_MILLIS,
                "-XX:ShenandoahUncommitDelay=" + IDLE_MILLIS,
                // The compact heuristic would drop the announcements that are kept for as long as there is room.
                "-XX:-ShenandoahAlwaysClearSoftRefs");
    }

    /** {@code journal/0274} gives the reasons for the numbers. */
    private static List<String> g1(long heap) {
        return List.of(
                "-XX:+UseG1GC",
                "-XX:MaxNewSize=" + Math.max(384, heap / MIB / 8) + "m",
                "-XX:GCTimeRatio=3",
                "-XX:InitiatingHeapOccupancyPercent=25",
                "-XX:-G1UseAdaptiveIHOP",
                "-XX:G1PeriodicGCInterval=" + IDLE_MILLIS);
    }

    private static long limitIn(List<String> flags, long otherwise) {
        for (String flag : flags.reversed()) {
            Matcher limit = LIMIT.matcher(flag);
            if (limit.matches()) {
                int unit =
                        List.of("", "k", "m", "g", "t").indexOf(limit.group(2).toLowerCase(Locale.ROOT));
                return Math.max(1, Long.parseLong(limit.group(1)) << (10 * unit));
            }
        }
        return otherwise;
    }
}
