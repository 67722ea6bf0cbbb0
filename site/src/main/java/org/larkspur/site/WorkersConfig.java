package org.larkspur.site;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.larkspur.protocol.disk.JsonFile;
import org.larkspur.protocol.disk.PrivateFolder;

/**
 * The Spark cluster of one site, as one JSON file that is the same on all of its machines.
 *
 * @param secret a file of random bytes, by which the site's machines know each other and encrypt what they say
 * @param firstPort the first of {@link #PORTS} in a row. Those machines must reach each other on all but the last two
 * @param httpHost where the master and each worker serve health and metrics, on those two; loopback if left out
 * @param workers in a fixed order, which decides who holds which blocks
 * @param workerMemoryBytes each worker's budget for all that grows with rows
 * @param scratchDir for Spark's own files and logs, on each machine
 */
public record WorkersConfig(
        Path secret,
        String gatewayHost,
        String masterHost,
        int firstPort,
        String httpHost,
        List<Worker> workers,
        long workerMemoryBytes,
        int workerThreads,
        Path scratchDir) {
    public static final int PORTS = 7;

    /** Tell the process that scans, which Spark starts, where this file is and which worker it is. */
    public static final String FILE_VARIABLE = "LARKSPUR_WORKERS_CONFIG";

    public static final String NAME_VARIABLE = "LARKSPUR_WORKER";

    /** @param stateDir its copies of blocks and its spill space, all of which may be lost */
    public record Worker(String name, String host, Path stateDir) {}

    public WorkersConfig {
        workers = List.copyOf(workers);
        if (workers.isEmpty() || workerMemoryBytes <= 0 || workerThreads <= 0) {
            throw new IllegalArgumentException("there must be a worker, and it needs memory and a thread");
        }
        if (workers.stream().map(Worker::name).distinct().count() < workers.size()
                || workers.stream().map(Worker::host).distinct().count() < workers.size()) {
            throw new IllegalArgumentException("each worker needs a name and a host of its own");
        }
    }

    public static WorkersConfig read(Path file) throws IOException {
        return JsonFile.read(file, WorkersConfig.class, Map.of("http_host", "127.0.0.1"));
    }

    public void write(Path file) throws IOException {
        JsonFile.write(file, this);
    }

    /** Makes a folder of one of Spark's processes if need be, and closes it to other users. */
    public static Path privateFolder(Path folder) throws IOException {
        return PrivateFolder.forOwner(folder);
    }

    public SiteConfig.Http masterHttp() {
        return new SiteConfig.Http(httpHost, firstPort + PORTS - 2);
    }

    public SiteConfig.Http workerHttp() {
        return new SiteConfig.Http(httpHost, firstPort + PORTS - 1);
    }

    public Worker worker(String name) throws IOException {
        return workers.stream()
                .filter(worker -> worker.name().equals(name))
                .findAny()
                .orElseThrow(() -> new IOException("the configuration has no worker named " + name));
    }
}
