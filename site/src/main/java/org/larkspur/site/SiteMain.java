package org.larkspur.site;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.larkspur.ingest.ImportException;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.WarmUp;
import org.larkspur.protocol.disk.Durable;
import org.larkspur.protocol.link.PortWait;
import org.larkspur.site.boundary.LinesLostException;
import org.larkspur.site.store.StartChecks;
import org.larkspur.site.warmup.SiteWarmUp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a site until it is told to stop. */
public final class SiteMain {
    static {
        // Not logback.xml, which would also take over any program that merely has this module on its class path.
        System.getProperties().putIfAbsent("logback.configurationFile", "site-logback.xml");
    }

    private static final Logger LOG = LoggerFactory.getLogger(SiteMain.class);

    private SiteMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length != 1) {
            System.err.println("usage: SiteMain CONFIG.json");
            System.exit(2);
        }
        serve(Path.of(arguments[0]), Workers.NONE);
    }

    /** Ends the process if the site cannot go on. */
    public static void serve(Path configFile, Workers workers) throws InterruptedException {
        FatalErrors.install();
        try {
            run(SiteConfig.read(configFile), workers);
        } catch (IOException e) {
            boolean worded = e instanceof ImportException
                    || e instanceof LinesLostException
                    || e.getClass() == IOException.class;
            System.err.println(
                    "error: " + (worded ? e.getMessage() : e).toString().replaceAll("\\s*\\R\\s*", " "));
            System.exit(1);
        } catch (RuntimeException e) {
            LOG.error("The site has failed", e);
            System.exit(1);
        }
    }

    /** Whoever holds its lock may write the site's files. */
    static Path lockFileOf(SiteConfig config) throws IOException {
        return Durable.createFolder(config.markDir()).resolve("site.lock");
    }

    private static void run(SiteConfig config, Workers workers) throws IOException, InterruptedException {
        config.makeFoldersPrivate();
        Path lockFile = lockFileOf(config);
        try (FileChannel lock = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new IOException(config.name() + " is running already: another process holds " + lockFile);
            }
            PortWait.untilFree(
                    new InetSocketAddress(config.http().host(), config.http().port()), PortWait.PATIENCE, LOG::warn);
            try (SiteHttp http = new SiteHttp(config)) {
                BooleanSupplier busy = () ->
                        http.node().filter(node -> node.gateway().hasJobs()).isPresent();
                if (WarmUp.isWanted()) {
                    Thread.ofPlatform()
                            .daemon()
                            .name("warm-up")
                            .start(() -> SiteWarmUp.run(config.stateDir().resolve("warm-up"), busy));
                }
                Runtime.getRuntime()
                        .addShutdownHook(new Thread(() -> http.node().ifPresent(SiteNode::silence)));
                StartChecks checks = StartChecks.USUAL;
                while (true) {
                    checks = serveUntilRestart(config, workers, http, checks);
                    LogDiskWait.untilReadable(
                            List.of(config.boundaryLog(), config.boundaryLogCopy()), LogDiskWait.PATIENCE, LOG::warn);
                }
            }
        }
    }

    /** Starting anew rebuilds the store, forgets all that was computed from it, and ends every link and TLS session. To jobs it is only a restart. */
    private static StartChecks serveUntilRestart(SiteConfig config, Workers workers, SiteHttp http, StartChecks checks)
            throws IOException, InterruptedException {
        try (SiteNode node = SiteNode.start(config, workers, checks)) {
            http.show(Optional.of(node));
            if (node.store().behind().isEmpty()) {
                LOG.info("{} is ready", config.name());
            }
            node.keepUntilRestart();
            http.show(Optional.empty());
            if (node.store().intact()) {
                LOG.info("A certificate has been revoked, so the site starts again.");
                return checks;
            }
            LOG.error("The store is damaged. The site will rebuild it before it answers again.");
            return node.store().checksForNextStart();
        }
    }
}
