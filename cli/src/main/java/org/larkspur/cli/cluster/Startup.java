package org.larkspur.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Folders;
import org.larkspur.cli.Json;
import org.larkspur.protocol.disk.PrivateFolder;
import org.larkspur.site.policy.SitePolicy;

/** {@code cluster up}: founds a cluster or brings one back, and waits until jobs can run. If it fails, it stops what it started. */
public final class Startup {
    /** An import takes as long as it takes, but a node that says nothing for this long is in trouble. */
    private static final Duration SILENCE_LIMIT = Duration.ofMinutes(5);

    private static final Duration IMPORT_LIMIT = Duration.ofDays(7);
    private static final Duration WORKERS_LIMIT = Duration.ofMinutes(10);
    private static final int PORT_TRIES = 3;

    /** A site takes far more memory while it imports than afterwards, so a large cluster starts in turns. */
    private static final int SITES_AT_ONCE = 20;

    private final RunFolder folder;
    private final PrintWriter progress;

    /** What must not be left behind, should this command fail or be interrupted. */
    private final Map<String, Process> started = new ConcurrentHashMap<>();

    public Startup(RunFolder folder, PrintWriter progress) {
        this.folder = folder;
        this.progress = progress;
    }

    /** Whether a cluster has been up in this folder before, even if the command that started it did not see that. */
    boolean exists() throws IOException {
        return Files.exists(folder.layout())
                && (!Files.exists(folder.unfinished())
                        || LocalCluster.in(folder).isAnythingRunning()
                        || SignsOfUse.in(folder));
    }

    public void create(Bootstrap bootstrap, ClusterSettings conditions) throws IOException, InterruptedException {
        Files.createDirectories(folder.root());
        try (FileChannel _ = folder.lock()) {
            clearFailedBootstrap();
            Files.createFile(folder.unfinished());
            PrivateFolder.forOwner(folder.nodes());
            progress.println("Preparing the sites' data and keys ...");
            ClusterLayout layout = bootstrap.prepare(folder, conditions, progress);
            launchOnFreePorts(layout);
            Files.delete(folder.unfinished());
        } catch (CommandFailure failure) {
            throw new CommandFailure(failure.exit(), withOriginalPaths(failure.getMessage(), bootstrap.origin()));
        }
    }

    void bringBack(ClusterSettings conditions) throws IOException, InterruptedException {
        try (FileChannel _ = folder.lock()) {
            LocalCluster cluster = LocalCluster.in(folder);
            ClusterLayout layout = cluster.layout().withCut(Set.of());
            if (!cluster.isAnythingRunning()) {
                if (conditions.maskedJoins() && !layout.conditions().maskedJoins()) {
                    optIn(layout.sites());
                }
                layout = layout.with(conditions, layout.firstPort());
                layout = layout.with(conditions, layout.ports().orFreeOnes().first());
            } else if (!conditions.equals(layout.conditions())) {
                throw new CommandFailure("the cluster is running with other settings; take it down first");
            }
            progress.println("Bringing the cluster back with the data that it had. 'cluster publish' changes that.");
            launch(layout);
            Files.deleteIfExists(folder.unfinished());
        }
    }

    private void optIn(List<String> sites) throws IOException {
        for (String site : sites) {
            Path policy = folder.node(site).policy();
            Bootstrap.optingIn(SitePolicy.read(policy)).write(policy);
        }
    }

    /** A site knows a file by its own link to it, but the one to put right is the original. */
    private String withOriginalPaths(String message, DataOrigin origin) {
        return origin instanceof DataOrigin.Folder(Path data)
                ? message.replaceAll(
                        Pattern.quote(folder.nodes().toString()) + "(/[^/]+)/source/",
                        Matcher.quoteReplacement(data.toString()) + "$1/")
                : message;
    }

    private void clearFailedBootstrap() throws IOException, InterruptedException {
        if (Files.exists(folder.unfinished())) {
            if (Files.exists(folder.layout())) {
                LocalCluster.in(folder).stopAll();
            }
            if (SignsOfUse.in(folder)) {
                throw new CommandFailure(
                        folder.root()
                                + " holds jobs or publications, or files that cannot be read. Choose another --dir, or delete it yourself");
            }
            for (Path ours : List.of(folder.nodes(), folder.shaper().root(), folder.layout(), folder.unfinished())) {
                Folders.delete(ours);
            }
        } else if (Files.exists(folder.nodes()) || Files.exists(folder.shaper().root())) {
            throw new CommandFailure(folder.root() + " is in use already; choose another --dir");
        }
    }

    /** Ports that were free a moment ago may go to another cluster that is starting too. */
    private void launchOnFreePorts(ClusterLayout layout) throws IOException, InterruptedException {
        for (int tries = 1; ; tries++) {
            Ports ports = layout.ports().orFreeOnes();
            try {
                launch(layout.with(layout.conditions(), ports.first()));
                return;
            } catch (CommandFailure failure) {
                if (tries == PORT_TRIES || ports.areFree()) {
                    throw failure;
                }
            }
        }
    }

    private void launch(ClusterLayout layout) throws IOException, InterruptedException {
        Wiring wiring = new Wiring(folder, layout);
        Json.write(folder.layout(), layout);
        wiring.writeConfigs();
        LocalCluster cluster = LocalCluster.in(folder);
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopStarted));
        try {
            cluster.ensureShaper().ifPresent(shaper -> started.put("the shaper", shaper));
            progress.println("Waiting for " + layout.sites().size() + " sites to load their data and connect ...");
            HealthProbe health = new HealthProbe(wiring);
            List<String> sites = layout.sitesAndDealers();
            for (String node : layout.processes()) {
                int earlier = sites.indexOf(node) - SITES_AT_ONCE;
                if (earlier >= 0) {
                    awaitSite(layout, health, sites.get(earlier));
                }
                if (!cluster.isRunning(node)) {
                    started.put(node, cluster.spawn(node));
                }
            }
            Manifest.write(folder, layout);
            cluster.ensureManifestUpdater()
                    .ifPresent(manifestUpdater -> started.put("the manifest updater", manifestUpdater));
            awaitReady(layout, health);
            Manifest.write(folder, layout);
            started.clear();
        } finally {
            stopStarted();
        }
    }

    private void awaitReady(ClusterLayout layout, HealthProbe health) throws IOException, InterruptedException {
        for (String node : layout.coordinators()) {
            await(layout, SILENCE_LIMIT, node + " does not answer", () -> health.of(node) != HealthProbe.State.SILENT);
        }
        for (String site : layout.sitesAndDealers()) {
            awaitSite(layout, health, site);
        }
        for (SparkProcesses spark : layout.sparkClusters()) {
            await(
                    layout,
                    WORKERS_LIMIT,
                    spark.site() + " lacks some of its workers",
                    () -> health.readyWorkers(spark.site()) == spark.size());
        }
        await(layout, SILENCE_LIMIT, "no coordinator has heard from every site", () -> {
            for (String coordinator : layout.coordinators()) {
                if (health.of(coordinator) == HealthProbe.State.READY) {
                    return true;
                }
            }
            return false;
        });
    }

    private void awaitSite(ClusterLayout layout, HealthProbe health, String site)
            throws IOException, InterruptedException {
        await(layout, SILENCE_LIMIT, site + " does not answer", () -> health.of(site) != HealthProbe.State.SILENT);
        await(layout, IMPORT_LIMIT, site + " is still importing", () -> health.of(site) == HealthProbe.State.READY);
    }

    private void await(ClusterLayout layout, Duration limit, String complaint, Polling.Condition condition)
            throws IOException, InterruptedException {
        if (!Polling.await(limit, () -> allAlive(layout) && condition.holds())) {
            throw new CommandFailure(Exit.UNAVAILABLE, complaint + "; see output.log in " + folder.nodes() + "/*");
        }
    }

    private boolean allAlive(ClusterLayout layout) throws IOException {
        for (String name : layout.processes()) {
            if (started.containsKey(name) && !started.get(name).isAlive()) {
                throw new CommandFailure(name + " could not start: " + new Daemon(folder.node(name)).lastError());
            }
        }
        return true;
    }

    private void stopStarted() {
        List<ProcessHandle> offspring =
                started.values().stream().flatMap(Process::descendants).toList();
        started.values().forEach(Process::destroyForcibly);
        offspring.forEach(ProcessHandle::destroyForcibly);
        started.values().forEach(process -> process.onExit().join());
    }
}
