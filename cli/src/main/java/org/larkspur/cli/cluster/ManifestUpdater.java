package org.larkspur.cli.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/**
 * Keeps {@code cluster.json} current in a cluster that has workers. Spark starts the processes that scan when it sees fit,
 * so no command is there to write their ids down.
 */
public final class ManifestUpdater {
    private static final Duration LOOK = Duration.ofMillis(200);

    private ManifestUpdater() {}

    /** Takes the path by which it is known, in its own folder within the cluster's. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        RunFolder folder = new RunFolder(Path.of(arguments[0]).getParent().getParent());
        while (Files.exists(folder.layout())) {
            Thread.sleep(LOOK);
            if (isStale(folder)) {
                try (FileChannel _ = folder.lock()) {
                    Manifest.write(folder, LocalCluster.in(folder).layout());
                }
            }
        }
    }

    private static boolean isStale(RunFolder folder) throws IOException {
        Map<String, Manifest.Node> listed = Manifest.read(folder).nodes();
        for (SparkProcesses spark : LocalCluster.in(folder).layout().sparkClusters()) {
            for (String worker : spark.workers()) {
                long pid = listed.get(worker).pid();
                Daemon daemon = new Daemon(folder.node(worker));
                // Looking for a process's children reads all of /proc, so it waits until the last one has gone.
                if ((pid == daemon.pid() || ProcessHandle.of(pid).isEmpty()) && daemon.scannerPid() != pid) {
                    return true;
                }
            }
        }
        return false;
    }
}
