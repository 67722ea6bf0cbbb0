package org.larkspur.site;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.FatalErrors;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Revocations;
import org.larkspur.protocol.identity.Role;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.LinkDialer;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.KeptSegments;
import org.larkspur.site.boundary.LogArchiver;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.gateway.Gateway;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.gateway.ProvisionalStore;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.memory.SpillDisk;
import org.larkspur.site.migration.ServedJobsFromLog;
import org.larkspur.site.migration.StoreMigration;
import org.larkspur.site.policy.LibraryConsent;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.store.ScrubPace;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StartChecks;
import org.larkspur.site.store.StoreSettings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A site's parts, put together: the store feeds the scan, whose verdicts the gateway logs and then sends. */
public record SiteNode(
        SiteStore store,
        Evaluator evaluator,
        BoundaryLog log,
        LogArchiver archiver,
        Scheduler.Repetition segmentChecks,
        Gateway gateway,
        ProtocolVersion protocol,
        Revocations revocations)
        implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SiteNode.class);

    /** Long enough for an election. */
    private static final Duration TIME_TO_CONFIRM = Duration.ofSeconds(30);

    private static final Duration SEGMENT_CHECK_PERIOD = Duration.ofSeconds(10);
    private static final Duration UPKEEP_PERIOD = Duration.ofSeconds(1);

    /** Returns once the site can serve, which may take an import. It does not wait for a coordinator. */
    public static SiteNode start(SiteConfig config, Workers workers) throws IOException {
        return start(config, workers, StartChecks.USUAL);
    }

    static SiteNode start(SiteConfig config, Workers workers, StartChecks checks) throws IOException {
        SiteConfig.Tls tls = config.tls();
        Revocations revocations = new Revocations(tls.authority(), config.markDir());
        Credentials credentials = Credentials.load(revocations.trust(), tls.certificate(), tls.privateKey());
        if (!credentials.identity().equals(new Identity(config.name(), Role.SITE))) {
            throw new IOException(tls.certificate() + " is not the certificate of the site " + config.name());
        }
        config.makeFoldersPrivate();
        PolicyFile policy = new PolicyFile(config.policyFile(), new LibraryConsent(Optional.of(config.markDir())));
        policy.warnIfOpen();
        StoreSettings settings = storeSettings(config, policy, List.of(config.boundaryLog(), config.boundaryLogCopy()));
        // The log may share the disk, and need room to be mended.
        SiteStore.deleteDrafts(settings);
        BoundaryLog log = BoundaryLog.open(config.site(), config.boundaryLog(), config.boundaryLogCopy());
        KeptSegments segments = config.keptSegments();
        log.check(segments);
        if (log.lostSegments().isPresent()) {
            log.close();
            throw log.lostSegments().get();
        }
        Path confirmation = settings.archiveFolder().resolve("confirmed");
        try {
            requireKnownData(config, settings.archiveFolder(), confirmation, log);
        } catch (IOException e) {
            log.close();
            throw e;
        }
        if (StoreMigration.isDue(settings)) {
            ServedJobsFromLog.run(config.boundaryLog(), config.markDir());
        }
        ServedJobsFromLog.readArchivesIfDue(config.boundaryLogArchives(), config.markDir());
        SiteStore store = config.isDealer()
                ? SiteStore.open(settings, Map.of())
                : StoreMigration.open(settings, config.sourceDir(), checks);
        Files.deleteIfExists(confirmation);
        store.ledger().requireWithin(TIME_TO_CONFIRM);
        Evaluator evaluator =
                new Evaluator(config.affordableScanThreads(), rowMemory(config), own -> workers.join(store, own));
        Optional<MaskedExchange> joins = load(new MaskedExchange.Site(
                credentials,
                partnersOf(config),
                config.partners().stream()
                        .filter(SiteConfig.Partner::deals)
                        .map(at -> new SiteId(at.name()))
                        .collect(Collectors.toSet()),
                config.markDir(),
                store,
                evaluator,
                policy,
                log,
                Math.max(2, config.scanThreads())));
        Gateway gateway = new Gateway(config.markDir(), store, policy, log, evaluator, joins, Scheduler.system());
        FatalErrors.beforeExit(gateway::dying);
        ProtocolVersion protocol = new ProtocolVersion();
        gateway.dial(
                new LinkDialer(credentials, protocol),
                config.coordinators().stream()
                        .map(at -> new Endpoint(at.name(), at.host(), at.port()))
                        .toList());
        LogArchiver archiver = new LogArchiver(
                config.boundaryLog(), config.boundaryLogCopy(), config.boundaryLogArchives(), config.markDir());
        archiver.start(Scheduler.system());
        Scheduler.Repetition segmentChecks = Scheduler.system().every(SEGMENT_CHECK_PERIOD, () -> log.check(segments));
        return new SiteNode(store, evaluator, log, archiver, segmentChecks, gateway, protocol, revocations);
    }

    /**
     * Without its list of versions a site would go back to its first data, and nobody would be told. The operator allows
     * that with an empty folder, which no loss of files leaves behind, since a store has a folder within it.
     *
     * @param confirmation stands for the empty folder until the import has succeeded
     */
    private static void requireKnownData(SiteConfig config, Path folder, Path confirmation, BoundaryLog log)
            throws IOException {
        ProvisionalStore provisional = new ProvisionalStore(config.markDir());
        if (isEmptyFolder(folder)) {
            Files.createFile(confirmation);
        }
        boolean known = SiteStore.hasPublished(folder) || Files.exists(confirmation);
        if (!known && log.head().seq() == 0) {
            provisional.begin();
        } else if (!known || !provisional.belongsWith(log)) {
            throw new IOException(
                    "%s has served before, but its mark_dir is lost%s. Mount its disk. If that is gone, confirm it by making the folder %s, empty, in place of any that is there. The site then takes its data from state_dir. If that is gone too, first set source_dir to the data that it last published and its schemas"
                            .formatted(config.name(), known ? ", and was begun anew without its log" : "", folder));
        }
    }

    private static boolean isEmptyFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.findAny().isEmpty();
        }
    }

    /** Takes the first version from a program, for data too large to hold twice. A site that has one keeps it. */
    public static void stock(SiteConfig config, Map<DatasetName, RowSource> datasets) throws IOException {
        config.makeFoldersPrivate();
        StoreSettings settings = storeSettings(config, new PolicyFile(config.policyFile()), List.of());
        StoreMigration.run(settings, config.sourceDir());
        SiteStore.open(settings, datasets).close();
    }

    private static Optional<MaskedExchange> load(MaskedExchange.Site site) throws IOException {
        if (site.partners().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(ServiceLoader.load(MaskedExchange.Provider.class)
                .findFirst()
                .orElseThrow(() -> new IOException("partners are configured, but larkspur-site-masked is missing"))
                .open(site));
    }

    private static Map<SiteId, InetSocketAddress> partnersOf(SiteConfig config) {
        return config.partners().stream()
                .collect(Collectors.toMap(
                        at -> new SiteId(at.name()), at -> InetSocketAddress.createUnresolved(at.host(), at.port())));
    }

    private static RowMemory rowMemory(SiteConfig config) {
        Path spill = config.stateDir().resolve("spill");
        long budget = config.memoryBytes();
        return new RowMemory(budget, RowMemory.spillFor(budget), spill, SpillDisk.of(spill, config.diskShare()));
    }

    private static StoreSettings storeSettings(SiteConfig config, PolicyFile policy, List<Path> logFolders)
            throws IOException {
        return new StoreSettings(
                config.site(),
                config.stateDir().resolve("store"),
                config.markDir().resolve("store"),
                new Secret(config.keyDigestSecret()),
                new Secret(config.siteSecret()),
                () -> policy.current().threshold(),
                Gateway.PINS_LAPSE,
                logFolders,
                () -> policy.current().needsApprovals(),
                config.currency(),
                config.trial(),
                dataset -> policy.current().follows().containsKey(dataset),
                policy::current);
    }

    /** Why the site can answer no job, if it cannot. */
    Optional<String> fault() {
        // The disks come first, since the other checks may themselves wait for one.
        return gateway.diskFault()
                .or(this::logFault)
                .or(() -> store.intact() ? Optional.empty() : Optional.of("store damaged"))
                .or(() -> store.behind().map(_ -> "lacks its last publication"))
                .or(gateway::fault);
    }

    private Optional<String> logFault() {
        if (gateway.logRolledBack()) {
            return Optional.of("boundary log rolled back");
        }
        if (log.lostSegments().isPresent()) {
            return Optional.of("boundary log lacks old segments");
        }
        return log.failing() ? Optional.of("boundary log unwritable") : Optional.empty();
    }

    /** Does the store's upkeep on the calling thread, until the store can no longer be trusted or another certificate is revoked. */
    void keepUntilRestart() throws InterruptedException {
        ScrubPace scrub = new ScrubPace();
        while (store.intact() && !revocations.haveGrown()) {
            Thread.sleep(UPKEEP_PERIOD);
            store.keepOldVersions(gateway.policy().keptVersions());
            store.upkeep(scrub.nextBytes(evaluator.gauges().consumers() > 0));
        }
    }

    /** All that must happen before the process ends: nothing more leaves, and the log is sealed. */
    void silence() {
        gateway.close();
        store.ledger().linksHaveClosed();
        try {
            log.close();
        } catch (IOException e) {
            LOG.warn("The boundary log is whole, but could not be sealed: {}", e.toString());
        }
    }

    @Override
    public void close() {
        silence();
        segmentChecks.cancel();
        archiver.close();
        evaluator.close();
        store.close();
    }
}
