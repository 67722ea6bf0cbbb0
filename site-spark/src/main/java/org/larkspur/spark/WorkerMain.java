package org.larkspur.spark;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.spark.deploy.worker.Worker;
import org.larkspur.site.WorkersConfig;
import org.larkspur.spark.cluster.SparkSettings;

/** Runs Spark's standalone worker, which starts the process that scans, and starts it again when it ends. */
public final class WorkerMain {
    private WorkerMain() {}

    /** Takes the workers' configuration, and then this one's name. */
    public static void main(String[] arguments) throws IOException {
        WorkersConfig config = WorkersConfig.read(Path.of(arguments[0]));
        SparkSettings settings = SparkSettings.of(config);
        settings.daemon().forEach(System::setProperty);
        Worker.main(new String[] {
            "--host",
            config.worker(arguments[1]).host(),
            "--port",
            String.valueOf(settings.workerPort()),
            "--webui-port",
            "0",
            "--cores",
            String.valueOf(SparkSettings.SLOTS),
            "--memory",
            settings.executorMemory(),
            "--work-dir",
            config.scratchDir().resolve("executors").toString(),
            settings.masterUrl()
        });
    }
}
