package org.larkspur.cli.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.cli.Json;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.cli.client.Https;

/**
 * {@code cluster.json}: what other programs need to use a local cluster, and to break it.
 *
 * @param masters of the sites that have workers
 */
public record Manifest(
        List<URI> api,
        Path ca,
        Map<String, String> tokens,
        Map<String, Node> nodes,
        Map<String, Node> masters,
        long shaperPid) {
    /** Only a site has {@code boundaryLog}, and a coordinator has no {@code metrics}. A worker's {@code pid} is the process that scans. */
    public record Node(long pid, Path dir, Path output, Path boundaryLog, URI metrics) {
        private static Node in(RunFolder.Node folder, long pid, Path boundaryLog, URI metrics) {
            return new Node(pid, folder.state(), folder.output(), boundaryLog, metrics);
        }
    }

    public static Manifest read(RunFolder folder) throws IOException {
        if (!Files.exists(folder.manifest())) {
            throw LocalCluster.noneIn(folder);
        }
        return Json.read(folder.manifest(), Manifest.class);
    }

    /** Speaks as the first analyst. */
    public ApiClient client(Duration patience) throws IOException {
        return new ApiClient(Https.trusting(ca), api, () -> tokens.get(Collections.min(tokens.keySet())), patience);
    }

    static void write(RunFolder folder, ClusterLayout layout) throws IOException {
        Wiring wiring = new Wiring(folder, layout);
        Map<String, Node> nodes = new LinkedHashMap<>();
        Map<String, Node> masters = new LinkedHashMap<>();
        for (String name : layout.coordinators()) {
            nodes.put(name, Node.in(folder.node(name), new Daemon(folder.node(name)).pid(), null, null));
        }
        for (String name : layout.sitesAndDealers()) {
            RunFolder.Node site = folder.node(name);
            URI metrics = wiring.siteHttp(name).resolve("/metrics");
            nodes.put(name, Node.in(site, new Daemon(site).pid(), site.boundaryLog(), metrics));
        }
        for (SparkProcesses spark : layout.sparkClusters()) {
            RunFolder.Node master = folder.node(spark.master());
            masters.put(
                    spark.master(),
                    Node.in(master, new Daemon(master).pid(), null, spark.metrics(wiring, spark.master())));
            for (String name : spark.workers()) {
                RunFolder.Node worker = folder.node(name);
                nodes.put(name, Node.in(worker, new Daemon(worker).scannerPid(), null, spark.metrics(wiring, name)));
            }
        }
        List<URI> api = layout.coordinators().stream().map(wiring::api).toList();
        long shaperPid = new Daemon(folder.shaper()).pid();
        Json.write(
                folder.manifest(), new Manifest(api, folder.authority(), layout.tokens(), nodes, masters, shaperPid));
    }
}
