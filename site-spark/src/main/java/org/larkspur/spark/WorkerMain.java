package org.larkspur.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SecurityManager;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.worker.Worker;
import org.apache.spark.rpc.RpcAddress;
import org.apache.spark.rpc.RpcEnv;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.site.OperatorPages;
import org.larkspur.site.WorkersConfig;
import org.larkspur.spark.cluster.ProcessHealth;
import org.larkspur.spark.cluster.SparkSettings;
import org.larkspur.spark.worker.CopyLease;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/** Runs Spark's standalone worker, which starts the process that scans, and starts it again when it ends. */
public final class WorkerMain {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerMain.class);

    private WorkerMain() {}

    /** Takes the workers' configuration, and then this one's name. */
    public static void main(String[] arguments) throws IOException {
        FatalErrors.install();
        WorkersConfig config = WorkersConfig.read(Path.of(arguments[0]));
        WorkersConfig.Worker own = config.worker(arguments[1]);
        WorkersConfig.privateFolder(own.stateDir());
        WorkersConfig.privateFolder(config.scratchDir());
        FatalErrors.essential("copy-lease").start(() -> enforceLease(own.stateDir()));
        Worker worker = start(config, own);
        try (OperatorPages _ = health(worker, config, own).serveAt(config.workerHttp())) {
            worker.rpcEnv().awaitTermination();
        }
    }

    private static void enforceLease(Path stateDir) {
        CopyLease lease = new CopyLease(stateDir, System.nanoTime());
        while (true) {
            try {
                lease.deleteIfExpired(System.nanoTime());
            } catch (IOException | UncheckedIOException e) {
                LOG.error(
                        "Rows that the gateway no longer confirms could not be deleted, which will be tried again", e);
            }
            LockSupport.parkNanos(CopyLease.BETWEEN_LOOKS.toNanos());
        }
    }

    /** Spark's own ways to start a worker do not hand it back, and it alone knows whether it has a master. */
    private static Worker start(WorkersConfig config, WorkersConfig.Worker own) throws IOException {
        SparkSettings settings = SparkSettings.of(config);
        SparkConf conf = settings.daemon();
        SecurityManager security =
                new SecurityManager(conf, Option.empty(), SecurityManager.$lessinit$greater$default$3());
        RpcEnv rpc = RpcEnv.create(Worker.SYSTEM_NAME(), own.host(), settings.workerPort(), conf, security, false);
        Worker worker = new Worker(
                rpc,
                0,
                SparkSettings.SLOTS,
                settings.executorMebibytes(),
                new RpcAddress[] {RpcAddress.fromSparkURL(settings.masterUrl())},
                Worker.ENDPOINT_NAME(),
                config.scratchDir().resolve("executors").toString(),
                conf,
                security,
                Option.empty(),
                null);
        rpc.setupEndpoint(Worker.ENDPOINT_NAME(), worker);
        return worker;
    }

    private static ProcessHealth health(Worker worker, WorkersConfig config, WorkersConfig.Worker own) {
        ProcessHealth health = new ProcessHealth("worker", () -> trouble(worker));
        health.gauge("registered", "1 while it is connected to the master", () -> isRegistered(worker) ? 1 : 0);
        health.gauge(
                "executors", "Processes that scan", () -> worker.executors().size());
        health.gauge("threads", "Threads with which an executor scans", config::workerThreads);
        health.gauge(
                "disk.free.bytes",
                "Room left for blocks and spill",
                () -> own.stateDir().toFile().getUsableSpace());
        return health;
    }

    private static Optional<String> trouble(Worker worker) {
        if (!isRegistered(worker)) {
            return Optional.of("no master");
        }
        return worker.executors().isEmpty() ? Optional.of("no executor") : Optional.empty();
    }

    /** That is Scala's name for the field {@code connected}. */
    private static boolean isRegistered(Worker worker) {
        return worker.org$apache$spark$deploy$worker$Worker$$connected();
    }
}
