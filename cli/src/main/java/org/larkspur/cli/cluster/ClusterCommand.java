package org.larkspur.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.larkspur.cli.CommandBase;
import org.larkspur.cli.Json;
import org.larkspur.cli.Printing;
import org.larkspur.cli.PublishOptions;
import org.larkspur.cli.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Runs a whole consortium on this machine, over delayed and rate-limited links.",
        subcommands = UpCommand.class,
        footer = {
            "  larkspur cluster up --dir run --rows 100000",
            "  larkspur cluster cut --dir run lender-03",
            "  larkspur cluster down --dir run"
        })
public final class ClusterCommand extends CommandBase {
    record Status(String node, long pid, String state, boolean cut) {}

    @Command(description = "Starts a dead node on whatever its folder holds, without waiting for its peers.")
    void start(@Mixin FolderOption dir, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        dir.cluster().migrate(err());
        out().println(dir.cluster().start(node) ? "Started " + node + "." : node + " is running already.");
    }

    @Command(description = "Makes a node's links go silent.")
    void cut(@Mixin FolderOption dir, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        dir.cluster().setCut(node, true);
    }

    @Command(description = "Restores the links of a node that was cut off.")
    void heal(@Mixin FolderOption dir, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        dir.cluster().setCut(node, false);
    }

    @Command(description = "Publishes FOLDER/<dataset>.parquet or .csv as a site's new data version.")
    void publish(
            @Mixin FolderOption dir,
            @Mixin PublishOptions options,
            @Parameters(paramLabel = "SITE") String site,
            @Parameters(paramLabel = "FOLDER", arity = "0..1") Optional<Path> source)
            throws IOException, InterruptedException {
        PublishVersion publication =
                new PublishVersion(dir.folder(), dir.cluster().layout(), site);
        dir.cluster().migrate(err());
        options.report(site + " now serves", publication.publish(source, options));
        new AwaitLinks(dir.folder()).andReportTo(err());
    }

    @Command(description = "Prints the bytes that each site has sent and received, counted on its link, as JSON.")
    void links(@Mixin FolderOption dir) throws IOException {
        out().println(Json.pretty(dir.cluster().traffic()));
    }

    @Command(description = "Shows which nodes are running, and how they are.")
    void status(@Mixin FolderOption dir, @Mixin Printing printing) throws IOException, InterruptedException {
        LocalCluster cluster = dir.cluster();
        ClusterLayout layout = cluster.layout();
        HealthProbe health = new HealthProbe(new Wiring(dir.folder(), layout));
        List<Status> nodes = new ArrayList<>();
        for (String node : layout.nodes()) {
            String state = cluster.isRunning(node) ? health.of(node).name().toLowerCase(Locale.ROOT) : "dead";
            nodes.add(new Status(
                    node,
                    new Daemon(dir.folder().node(node)).pid(),
                    state,
                    layout.cut().contains(node)));
        }
        for (SparkProcesses spark : layout.sparkClusters()) {
            for (String member : spark.members()) {
                nodes.add(new Status(
                        member,
                        new Daemon(dir.folder().node(member)).scannerPid(),
                        cluster.isRunning(member) ? "running" : "dead",
                        layout.cut().contains(member)));
            }
        }
        TextTable table = new TextTable("NODE", "PID", "STATE", "LINKS");
        nodes.forEach(node -> table.add(node.node(), node.pid(), node.state(), node.cut() ? "cut" : "open"));
        printing.print(nodes, table);
    }

    @Command(description = "Stops every process. The folder stays, and 'up' brings the cluster back from it.")
    void down(@Mixin FolderOption dir) throws IOException, InterruptedException {
        dir.cluster().down();
    }
}
