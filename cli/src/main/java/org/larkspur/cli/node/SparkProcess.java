package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.cli.Installation;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.WorkersConfig;

/** The command lines of a site that scans on Spark. The process that scans is Spark's to start. */
public final class SparkProcess {
    /**
     * Heap for Spark's driver, and for the findings of the passes under way, which each worker sends in full. A gateway is
     * allowed 128 MiB more than this, which Spark's classes and threads take outside the heap.
     */
    private static final long DRIVER_BYTES = 256L << 20;

    private static final long DRIVER_BYTES_PER_WORKER = 128L << 20;

    private static final List<String> FLAGS = List.of(
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--add-opens=java.base/jdk.internal.ref=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "-Dlogback.configurationFile=spark-logback.xml");

    private static final List<String> DAEMON = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=2",
            "-XX:-UsePerfData",
            "-Xms32m",
            "-Xmx512m");

    private SparkProcess() {}

    public static List<String> gateway(Path siteFile, SiteConfig site, Path workersFile) throws IOException {
        long driver = DRIVER_BYTES
                + DRIVER_BYTES_PER_WORKER
                        * WorkersConfig.read(workersFile).workers().size();
        return command(List.of(), JavaCommand.siteFlags(site, driver, List.of()), "GatewayMain", siteFile, workersFile);
    }

    public static List<String> master(Path file) throws IOException {
        return command(List.of(), DAEMON, "MasterMain", file);
    }

    public static List<String> worker(Path file, String name) throws IOException {
        List<String> identity = List.of(
                WorkersConfig.FILE_VARIABLE + "=" + file.toAbsolutePath(), WorkersConfig.NAME_VARIABLE + "=" + name);
        return command(identity, DAEMON, "WorkerMain", file, name);
    }

    /** Spark's web pages ask for no secret, and listen only where {@code SPARK_LOCAL_IP} says. */
    private static List<String> command(List<String> variables, List<String> flags, String main, Object... arguments)
            throws IOException {
        Path spark = Installation.spark();
        List<String> command = new ArrayList<>(List.of(
                "env",
                "JAVA_HOME=" + System.getProperty("java.home"),
                "SPARK_HOME=" + spark,
                "SPARK_SCALA_VERSION=2.13",
                "SPARK_LOCAL_IP=127.0.0.1"));
        command.addAll(variables);
        command.add(Installation.java().toString());
        command.addAll(FLAGS);
        command.addAll(flags);
        command.addAll(List.of("-cp", spark.resolve("jars") + "/*", "org.larkspur.spark." + main));
        Stream.of(arguments).map(String::valueOf).forEach(command::add);
        return command;
    }
}
