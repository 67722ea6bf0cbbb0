package org.larkspur.cli.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.cli.PrivateFile;
import org.larkspur.cli.node.RandomSecrets;
import org.larkspur.cli.node.SparkProcess;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.WorkersConfig;

/** The Spark master and workers of one site in a local cluster. */
record SparkProcesses(String site, int size) {
    /** Each has a loopback address of its own, since Spark runs a speculative copy only on another host. */
    static final int MOST_WORKERS = 250;

    String master() {
        return site + "-master";
    }

    List<String> workers() {
        return IntStream.rangeClosed(1, size)
                .mapToObj(n -> site + "-worker-" + n)
                .toList();
    }

    List<String> members() {
        return Stream.concat(Stream.of(master()), workers().stream()).toList();
    }

    /** Each process gets its own copy of the configuration, by which it is known, and its own scratch folder. */
    void writeConfigs(Wiring wiring) throws IOException {
        RunFolder folder = wiring.folder();
        Path secret = folder.node(site).workersSecret();
        if (!Files.exists(secret)) {
            PrivateFile.replace(secret, RandomSecrets.fresh());
        }
        config(wiring, site).write(folder.node(site).workersConfig());
        for (String member : members()) {
            Files.createDirectories(folder.node(member).root());
            config(wiring, member).write(folder.node(member).config());
        }
    }

    List<String> command(RunFolder folder, String member) throws IOException {
        Path config = folder.node(member).config();
        return member.equals(master()) ? SparkProcess.master(config) : SparkProcess.worker(config, member);
    }

    URI metrics(Wiring wiring, String member) {
        WorkersConfig config = config(wiring, member);
        SiteConfig.Http http = member.equals(master()) ? config.masterHttp() : config.workerHttp();
        return URI.create("http://" + http.host() + ":" + http.port() + "/metrics");
    }

    private String hostOf(String node) {
        int index = workers().indexOf(node);
        return index < 0 ? Ports.HOST : "127.0.1." + (index + 1);
    }

    /** The workers share the threads that the site would have had. */
    private WorkersConfig config(Wiring wiring, String reader) {
        RunFolder folder = wiring.folder();
        return new WorkersConfig(
                folder.node(site).workersSecret(),
                Ports.HOST,
                Ports.HOST,
                wiring.layout().ports().spark(site),
                hostOf(reader),
                IntStream.range(0, size)
                        .mapToObj(i -> new WorkersConfig.Worker(
                                workers().get(i),
                                hostOf(workers().get(i)),
                                folder.node(workers().get(i)).state()))
                        .toList(),
                wiring.layout().conditions().siteMemoryBytes(),
                Math.ceilDiv(wiring.cpuShare(site).threads(), size),
                folder.node(reader).scratch());
    }
}
