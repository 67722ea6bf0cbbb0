package org.larkspur.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Folders;
import org.larkspur.cli.Json;
import org.larkspur.cli.migration.RunFolderFormat;
import org.larkspur.cli.node.JavaCommand;
import org.larkspur.cli.node.SparkProcess;
import org.larkspur.cli.shaper.ControlPort;
import org.larkspur.cli.shaper.LinkTraffic;
import org.larkspur.coordinator.ledger.LedgerConfig;
import org.larkspur.coordinator.ledger.LedgerFolder;
import org.larkspur.protocol.disk.PrivateFolder;
import org.larkspur.site.SiteConfig;

/** A cluster that has been laid out in a folder, whatever of it is running. */
public final class LocalCluster {
    /** A warm site takes half a gigabyte, and its warm-up most of a minute of one core. */
    private static final int MOST_SITES_AT_FULL_SIZE = 20;

    private static final Duration SHAPER_START = Duration.ofMinutes(1);
    private static final Duration ORDERLY_STOP = Duration.ofSeconds(3);
    private static final Duration SCANNER_START = Duration.ofSeconds(5);
    private static final Duration FORCED_STOP = Duration.ofSeconds(30);

    private final RunFolder folder;
    private ClusterLayout layout;

    private LocalCluster(RunFolder folder, ClusterLayout layout) {
        this.folder = folder;
        this.layout = layout;
    }

    public static LocalCluster in(RunFolder folder) throws IOException {
        if (!Files.exists(folder.layout())) {
            throw noneIn(folder);
        }
        return new LocalCluster(folder, Json.read(folder.layout(), ClusterLayout.class));
    }

    static CommandFailure noneIn(RunFolder folder) {
        return new CommandFailure(
                Exit.USAGE,
                "there is no cluster in " + folder.root()
                        + "; start one with 'larkspur cluster up', or name another with --dir");
    }

    /** Comes before any node is started, and before any file is published. */
    void migrate(PrintWriter notices) throws IOException {
        RunFolderFormat format = new RunFolderFormat(folder.root());
        if (format.isCurrent()) {
            return;
        }
        try (FileChannel _ = lockAndReload()) {
            for (String site : format.isCurrent() ? List.<String>of() : layout.sites()) {
                RunFolder.Node node = folder.node(site);
                boolean generated = layout.origin().startsWith(DataOrigin.Generated.OPTION)
                        && SignsOfUse.hasOnlyItsFirstVersion(node);
                RunFolderFormat.replaceOldDefault(node.policy(), generated, notices);
            }
            format.markCurrent();
            if (isAnythingRunning()) {
                notices.println(
                        "The running nodes are of an earlier release, and may refuse jobs until you run 'larkspur cluster down' and 'larkspur cluster up'.");
            }
        }
    }

    /** Returns false if the node is running already. */
    boolean start(String node) throws IOException, InterruptedException {
        checkNode(node);
        try (FileChannel _ = lockAndReload()) {
            // A node that was killed a moment ago may still be there, and gives up its ports last of all.
            if (!Polling.await(ORDERLY_STOP, () -> !isRunning(node))) {
                Manifest.write(folder, layout);
                return false;
            }
            // A coordinator waits for its ports by itself, and may be the only one that knows the latest results.
            if (layout.sitesAndDealers().contains(node) && !Polling.await(FORCED_STOP, () -> hasFreePorts(node))) {
                throw new CommandFailure("another program holds one of " + node + "'s ports, "
                        + layout.ports().ownedBy(node));
            }
            ensureShaper();
            spawn(node);
            if (layout.sparkClusterOf(node)
                    .filter(spark -> spark.workers().contains(node))
                    .isPresent()) {
                Polling.await(
                        SCANNER_START,
                        () -> new Daemon(folder.node(node)).scanner().isPresent());
            }
            Manifest.write(folder, layout);
            return true;
        }
    }

    void setCut(String node, boolean isCut) throws IOException, InterruptedException {
        checkNode(node);
        try (FileChannel _ = lockAndReload()) {
            Set<String> cut = new TreeSet<>(layout.cut());
            if (isCut) {
                cut.add(node);
            } else {
                cut.remove(node);
            }
            checkShaper();
            layout = layout.withCut(cut);
            shaper().cutOnly(layout.cutOnShaper());
            if (layout.sparkClusterOf(node).isPresent()) {
                new Daemon(folder.node(node)).setStopped(isCut);
            }
            Json.write(folder.layout(), layout);
        }
    }

    /** For each site, since the shaper started. */
    public SortedMap<String, LinkTraffic> traffic() throws IOException {
        checkShaper();
        SortedMap<String, LinkTraffic> traffic = shaper().traffic();
        traffic.keySet().retainAll(layout.sitesAndDealers());
        return traffic;
    }

    void down() throws IOException, InterruptedException {
        try (FileChannel _ = lockAndReload()) {
            stopAll();
        }
    }

    /** Stops whatever runs and deletes the folder. It takes no lock, since its caller may have been interrupted holding it. */
    public static void discard(RunFolder folder) throws IOException, InterruptedException {
        if (Files.exists(folder.layout())) {
            in(folder).stopAll();
        }
        Folders.delete(folder.root());
    }

    /** A paused process never sees the first signal, and dies of the second. */
    void stopAll() throws IOException, InterruptedException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (Daemon daemon : daemons()) {
            processes.addAll(daemon.family());
        }
        processes.forEach(ProcessHandle::destroy);
        if (!Polling.await(
                ORDERLY_STOP, () -> !isAnythingRunning() && processes.stream().noneMatch(LocalCluster::runs))) {
            processes.forEach(ProcessHandle::destroyForcibly);
        }
        if (!Polling.await(FORCED_STOP, () -> !isAnythingRunning())) {
            throw new CommandFailure("some of the cluster's processes will not end; see 'larkspur cluster status'");
        }
        Polling.await(ORDERLY_STOP, () -> processes.stream().noneMatch(ProcessHandle::isAlive));
    }

    /** A zombie is alive, but has no command. */
    private static boolean runs(ProcessHandle process) {
        return process.isAlive() && process.info().command().isPresent();
    }

    /** Returns the manifest updater's process if it had to be started. */
    Optional<Process> ensureManifestUpdater() throws IOException {
        Daemon daemon = new Daemon(folder.manifestUpdater());
        if (layout.sparkClusters().isEmpty() || daemon.isRunning()) {
            return Optional.empty();
        }
        Files.createDirectories(folder.manifestUpdater().root());
        return Optional.of(daemon.start(JavaCommand.watcher(
                ManifestUpdater.class, folder.manifestUpdater().config())));
    }

    /** Returns the shaper's process if it had to be started. */
    Optional<Process> ensureShaper() throws IOException, InterruptedException {
        Daemon daemon = new Daemon(folder.shaper());
        if (daemon.isRunning()) {
            shaper().cutOnly(layout.cutOnShaper());
            return Optional.empty();
        }
        // A late shaper would look like a slow network. Where raising its priority is not allowed, nice carries on.
        List<String> command = new ArrayList<>(List.of("nice", "-n", "-10"));
        command.addAll(JavaCommand.shaper(folder.shaper().config()));
        Process process = daemon.start(command);
        if (!Polling.await(SHAPER_START, () -> !process.isAlive() || shaperTakesCuts()) || !process.isAlive()) {
            process.destroyForcibly();
            throw new CommandFailure("the shaper could not start: " + daemon.lastError());
        }
        return Optional.of(process);
    }

    private boolean shaperTakesCuts() {
        try {
            shaper().cutOnly(layout.cutOnShaper());
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    Process spawn(String name) throws IOException {
        RunFolder.Node node = folder.node(name);
        PrivateFolder.forOwner(folder.nodes());
        Files.createDirectories(node.state());
        if (layout.coordinators().contains(name)) {
            acceptLossIfEmptied(
                    node.state(),
                    layout.coordinators().stream()
                            .map(each -> folder.node(each).state())
                            .toList());
        }
        return new Daemon(node).start(commandOf(name));
    }

    /**
     * Here an emptied folder stands for a lost disk, and never for one that has yet to be mounted. Nothing is lost while another
     * coordinator has the ledger.
     */
    static void acceptLossIfEmptied(Path state, List<Path> ofAllCoordinators) throws IOException {
        for (Path each : ofAllCoordinators) {
            if (!LedgerFolder.list(LedgerFolder.in(each).log(), "log_").isEmpty()) {
                return;
            }
        }
        try (Stream<Path> files = Files.walk(state.toRealPath())) {
            if (files.allMatch(Files::isDirectory)) {
                Files.createFile(state.resolve(LedgerConfig.ACCEPT_LOSS));
            }
        }
    }

    private List<String> commandOf(String name) throws IOException {
        RunFolder.Node node = folder.node(name);
        Optional<SparkProcesses> spark = layout.sparkClusterOf(name);
        if (layout.coordinators().contains(name)) {
            return JavaCommand.coordinator(node.config());
        }
        CpuShare share = new Wiring(folder, layout)
                .cpuShare(spark.map(SparkProcesses::site).orElse(name));
        if (spark.isPresent()) {
            return share.applyTo(spark.get().command(folder, name));
        }
        SiteConfig site = SiteConfig.read(node.config());
        if (layout.conditions().workers().containsKey(name)) {
            return share.applyTo(SparkProcess.gateway(node.config(), site, node.workersConfig()));
        }
        return share.applyTo(
                layout.sites().size() > MOST_SITES_AT_FULL_SIZE
                        ? JavaCommand.crowdedSite(node.config(), site)
                        : JavaCommand.site(node.config(), site));
    }

    ClusterLayout layout() {
        return layout;
    }

    boolean isRunning(String node) throws IOException {
        return new Daemon(folder.node(node)).isRunning();
    }

    public boolean isAnythingRunning() throws IOException {
        for (Daemon daemon : daemons()) {
            if (daemon.isRunning()) {
                return true;
            }
        }
        return false;
    }

    private List<Daemon> daemons() {
        return Stream.concat(
                        layout.processes().stream().map(folder::node),
                        Stream.of(folder.shaper(), folder.manifestUpdater()))
                .map(Daemon::new)
                .toList();
    }

    private boolean hasFreePorts(String node) {
        return layout.ports().ownedBy(node).stream().allMatch(Ports::isFree);
    }

    private ControlPort shaper() {
        return new ControlPort(new Wiring(folder, layout).network());
    }

    private FileChannel lockAndReload() throws IOException {
        FileChannel lock = folder.lock();
        layout = Json.read(folder.layout(), ClusterLayout.class);
        return lock;
    }

    private void checkNode(String node) {
        if (!layout.processes().contains(node)) {
            throw new CommandFailure(Exit.USAGE, "there is no node " + node + "; the nodes are " + layout.processes());
        }
    }

    private void checkShaper() throws IOException {
        if (!new Daemon(folder.shaper()).isRunning()) {
            throw new CommandFailure(
                    Exit.UNAVAILABLE, "the cluster's network is down; 'larkspur cluster up' brings it back");
        }
    }
}
