package org.larkspur.spark.cluster;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.site.WorkersConfig;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.store.Secret;

/** What Spark is told. An operator may override the driver's tuning with {@code -Dspark...}, but not its security. */
public final class SparkSettings {
    /** What Spark takes for a worker's cores. A task only waits for the worker's scan, so these are slots and not threads. */
    public static final int SLOTS = 128;

    /** What a site's process needs besides its budget, and room for Spark and for the messages in hand. */
    private static final long HEAP_BEYOND_BUDGET = WorkMemory.BYTES + (740L << 20);

    /** The gateway's flags, but for those that size it for its own machine or name its files. */
    private static final Pattern INHERITED =
            Pattern.compile("(--|-Dlogback|-XX:(?!.*(GC$|Count=|MemorySize=|VectorSize=|Recording|AOT|Archive))).*");

    private final WorkersConfig config;
    private final String key;

    private SparkSettings(WorkersConfig config, String key) {
        this.config = config;
        this.key = key;
    }

    public static SparkSettings of(WorkersConfig config) throws IOException {
        return new SparkSettings(config, HexFormat.of().formatHex(new Secret(config.secret()).derive("spark")));
    }

    public int masterPort() {
        return config.firstPort();
    }

    public int workerPort() {
        return config.firstPort() + 3;
    }

    public String masterUrl() {
        return "spark://" + config.masterHost() + ":" + masterPort();
    }

    public int executorMebibytes() {
        return Math.toIntExact((config.workerMemoryBytes() + HEAP_BEYOND_BUDGET) >> 20);
    }

    /** For the master and the workers. */
    public SparkConf daemon() {
        Map<String, String> settings = security();
        settings.put("spark.master.rest.enabled", "false");
        settings.put("spark.ui.killEnabled", "false");
        settings.put("spark.deploy.maxExecutorRetries", "-1");
        settings.put("spark.worker.timeout", "20");
        settings.put("spark.port.maxRetries", "0");
        settings.put("spark.local.dir", config.scratchDir().toString());
        SparkConf conf = new SparkConf();
        settings.forEach(conf::set);
        return conf;
    }

    public SparkConf driver() {
        SparkConf conf = new SparkConf()
                .setAppName("larkspur")
                .setMaster(masterUrl())
                .set("spark.plugins", ScanPlugin.class.getName())
                .set("spark.ui.enabled", "false")
                .set("spark.executor.cores", String.valueOf(SLOTS))
                .set("spark.executor.memory", executorMebibytes() + "m")
                .set("spark.driver.host", config.gatewayHost())
                .set("spark.driver.port", String.valueOf(config.firstPort() + 1))
                .set("spark.driver.blockManager.port", String.valueOf(config.firstPort() + 2))
                .set("spark.blockManager.port", String.valueOf(config.firstPort() + 4))
                .set("spark.local.dir", config.scratchDir().toString());
        security().forEach(conf::set);
        scheduling().forEach(conf::setIfMissing);
        traffic().forEach(conf::setIfMissing);
        return conf.setIfMissing("spark.executor.defaultJavaOptions", executorFlags());
    }

    private Map<String, String> security() {
        return new HashMap<>(Map.of(
                "spark.authenticate", "true",
                "spark.authenticate.secret", key,
                "spark.network.crypto.enabled", "true",
                "spark.network.crypto.authEngineVersion", "2",
                "spark.network.crypto.cipher", "AES/GCM/NoPadding",
                "spark.network.crypto.saslFallback", "false"));
    }

    /**
     * A task prefers one executor and then one other host, so that is where a retry or a speculative copy goes. Without the
     * wait, any executor that has just finished a task is given all that are pending ({@code journal/0114}).
     */
    private static Map<String, String> scheduling() {
        return Map.of(
                "spark.locality.wait",
                "1s",
                "spark.task.maxFailures",
                "8",
                "spark.speculation",
                "true",
                "spark.speculation.quantile",
                "0.5",
                "spark.speculation.multiplier",
                "4",
                "spark.speculation.minTaskRuntime",
                "2s",
                "spark.speculation.efficiency.enabled",
                "false",
                "spark.excludeOnFailure.taskAndStage.enabled",
                "true",
                "spark.scheduler.excludeOnFailure.unschedulableTaskSetTimeout",
                "5s");
    }

    /** Findings come back in the task's own reply. The driver lives for months, so it remembers few jobs. */
    private static Map<String, String> traffic() {
        return Map.of(
                "spark.rpc.message.maxSize", "512",
                "spark.task.maxDirectResultSize", "512m",
                "spark.driver.maxResultSize", "0",
                "spark.cleaner.periodicGC.interval", "5min",
                "spark.ui.retainedJobs", "50",
                "spark.ui.retainedStages", "50",
                "spark.ui.retainedTasks", "500");
    }

    /** The kernels need this process's flags, and its vectors, to whose width the evidence is padded. */
    private String executorFlags() {
        Stream<String> inherited = ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(INHERITED.asMatchPredicate());
        Stream<String> own = Stream.of(
                "-XX:+UseParallelGC",
                "-Xms512m",
                "-XX:ActiveProcessorCount=" + Math.max(2, config.workerThreads()),
                "-XX:MaxVectorSize=" + Panel.LANES * Double.BYTES);
        return Stream.concat(inherited, own).collect(Collectors.joining(" "));
    }
}
