package org.larkspur.cli.node;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.larkspur.cli.Installation;
import org.larkspur.cli.shaper.ShaperMain;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.memory.WorkMemory;

/** The command lines of Larkspur's processes. {@code journal/0045} gives the reasons for the numbers. */
public final class JavaCommand {
    private static final long MIB = 1 << 20;

    /** A site may use 1 GiB beyond its budget. Its heap has room beside its work for the young generation and for what
     * never grows. What these two leave is for code, classes and stacks. */
    private static final long SITE_HEAP_BEYOND_BUDGET = WorkMemory.BYTES + 128 * MIB;

    private static final long SITE_DIRECT_MEMORY = 128 * MIB;

    /** Up to here one thread collects the heap in a few milliseconds, and needs no barriers or tables to do it. */
    private static final long SMALL_HEAP = 2048 * MIB;

    private static final List<String> NODE = List.of(
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+PerfDisableSharedMem",
            "-XX:TrimNativeHeapInterval=5000");

    /**
     * The kernels take slices and vectors from small methods, which is free only if those are inlined. Left to its profile, the
     * compiler often decides against that, and the site then stays slow for life ({@code journal/0073}).
     */
    private static final List<String> INLINE_SLICES = List.of(
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=inline,jdk.internal.foreign.AbstractMemorySegmentImpl::asSlice*",
            "-XX:CompileCommand=inline,jdk.internal.foreign.NativeMemorySegmentImpl::dup",
            "-XX:CompileCommand=inline,org.larkspur.kernels.path.BatchProducts::block",
            "-XX:CompileCommand=dontinline,org.larkspur.kernels.path.BatchProducts::addWhole",
            "-XX:CompileCommand=dontinline,org.larkspur.kernels.path.BatchProducts::addLow",
            "-XX:CompileCommand=dontinline,org.larkspur.kernels.path.BatchProducts::addTall",
            "-XX:CompileCommand=dontinline,org.larkspur.kernels.path.BatchProducts::set*",
            "-XX:CompileCommand=inline,org.larkspur.kernels.scan.Lanes::*",
            "-XX:CompileCommand=inline,org.larkspur.kernels.scan.*::at",
            "-XX:CompileCommand=inline,org.larkspur.kernels.scan.RowPanel::window",
            "-XX:CompileCommand=inline,org.larkspur.kernels.scan.RowPanel::packedWeights");

    /**
     * With its usual budget the compiler copies each kernel into all its callers, and spends seconds on one method while
     * the rest wait in the interpreter. These halve its work, and the code is as fast ({@code journal/0090}).
     */
    private static final List<String> INLINE_LESS = List.of("-XX:FreqInlineSize=70", "-XX:InlineSmallCode=1000");

    private static final List<String> SPARING = List.of(
            "-XX:-UseTransparentHugePages", "-Xms48m", "-Xmn24m", "-XX:MinHeapFreeRatio=10", "-XX:MaxHeapFreeRatio=30");

    private static final Path HUGE_PAGES = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

    private JavaCommand() {}

    public static List<String> site(Path file, SiteConfig config) throws IOException {
        return site(file, config, List.of());
    }

    /** For one of dozens on a machine. It gives up its warm-up, and the memory that only buys speed. */
    public static List<String> crowdedSite(Path file, SiteConfig config) throws IOException {
        List<String> command = new ArrayList<>(
                List.of("env", "LARKSPUR_WARM_UP=" + System.getenv().getOrDefault("LARKSPUR_WARM_UP", "off")));
        command.addAll(site(file, config, SPARING));
        return command;
    }

    private static List<String> site(Path file, SiteConfig config, List<String> overrides) throws IOException {
        String module = config.partners().isEmpty() ? "site" : "site-masked";
        return command(siteFlags(config, 0, overrides), module, "org.larkspur.site.SiteMain", file);
    }

    /** @param moreBytes of heap, and as many outside it */
    static List<String> siteFlags(SiteConfig config, long moreBytes, List<String> overrides) throws IOException {
        long heap = moreBytes + config.memoryBytes() + SITE_HEAP_BEYOND_BUDGET;
        List<String> flags = nodeFlags();
        flags.add("-Xmx" + heap / MIB + "m");
        flags.add("-XX:MaxDirectMemorySize=" + (SITE_DIRECT_MEMORY + moreBytes));
        flags.add("-XX:ActiveProcessorCount=" + Math.max(2, config.scanThreads()));
        flags.add("-XX:CICompilerCount=2");
        flags.addAll(heap <= SMALL_HEAP ? List.of("-XX:+UseSerialGC", "-Xms192m", "-Xmn64m") : List.of("-XX:+UseG1GC"));
        flags.addAll(INLINE_SLICES);
        // A scan empties the address cache, which all that runs beside it must then refill page by page.
        if (Files.isReadable(HUGE_PAGES) && !Files.readString(HUGE_PAGES).contains("[never]")) {
            flags.add("-XX:+UseTransparentHugePages");
        }
        flags.addAll(overrides);
        flags.addAll(operatorFlags("LARKSPUR_SITE_JAVA_OPTIONS"));
        return flags;
    }

    public static List<String> coordinator(Path file) throws IOException {
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        List<String> flags = nodeFlags();
        flags.addAll(CoordinatorHeap.flags(
                memory,
                Runtime.getRuntime().availableProcessors(),
                operatorFlags("LARKSPUR_COORDINATOR_JAVA_OPTIONS")));
        return command(flags, "coordinator", "org.larkspur.coordinator.CoordinatorMain", file);
    }

    public static List<String> shaper(Path file) throws IOException {
        List<String> flags = List.of(
                "-XX:+UseSerialGC", "-Xms256m", "-Xmn192m", "-Xmx3g", "-XX:CICompilerCount=2", "-XX:-UsePerfData");
        return command(flags, "cli", ShaperMain.class.getName(), file);
    }

    /** For a small process of the command's own, which only looks and waits. */
    public static List<String> watcher(Class<?> main, Path file) throws IOException {
        return command(
                List.of("-XX:+UseSerialGC", "-Xmx64m", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"),
                "cli",
                main.getName(),
                file);
    }

    private static List<String> nodeFlags() {
        List<String> flags = new ArrayList<>(NODE);
        flags.addAll(INLINE_LESS);
        return flags;
    }

    private static List<String> operatorFlags(String variable) {
        String flags = System.getenv().getOrDefault(variable, "").strip();
        return flags.isEmpty() ? List.of() : List.of(flags.split("\\s+"));
    }

    private static List<String> command(List<String> flags, String module, String mainClass, Path config)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(Installation.java().toString()));
        command.addAll(flags);
        command.addAll(List.of("-cp", Installation.jar(module).toString(), mainClass, config.toString()));
        return command;
    }
}
