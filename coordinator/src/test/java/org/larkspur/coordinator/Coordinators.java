package org.larkspur.coordinator;

import static org.awaitility.Awaitility.await;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.api.ApiConfig;
import org.larkspur.coordinator.api.ApiServer;
import org.larkspur.coordinator.api.Sites;
import org.larkspur.coordinator.federation.Anchor;
import org.larkspur.coordinator.federation.SiteHealth;
import org.larkspur.coordinator.jobs.JobLimits;
import org.larkspur.coordinator.jobs.Jobs;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Leadership;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.LedgerConfig;
import org.larkspur.coordinator.ledger.ReplicaStatus;
import org.larkspur.coordinator.ledger.Retention;
import org.larkspur.coordinator.ledger.SiteReport;
import org.larkspur.coordinator.ledger.migration.InheritedJobs;
import org.larkspur.coordinator.ledger.migration.Migration;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;

/** Real ledgers, jobs and APIs on real sockets and disks, with a {@link ScriptedEngine} in place of the sites. */
public final class Coordinators implements AutoCloseable {
    public static final Duration PATIENCE = Duration.ofSeconds(60);
    public static final Authority AUTHORITY = Authority.create();

    private static final SiteId LENDER = new SiteId("lender-01");
    private static final Holding LOANS =
            new Holding(LENDER, new DatasetName("loans"), List.of("rate", "term"), 1000, 4242.5, new KeyDigest(77, 88));
    private static final SiteHealth LENDER_HEALTH = new SiteHealth(
            LENDER,
            true,
            Duration.ZERO,
            Optional.of(new DataVersion("v1")),
            SiteRates.ASSUMED,
            4,
            5,
            6,
            Optional.of(new Anchor(41, "ab".repeat(32))));

    private static final TestPorts PORTS = new TestPorts();

    static {
        // Its own 10 s are too few for a busy machine.
        Awaitility.setDefaultTimeout(PATIENCE);
    }

    public final ScriptedEngine engine = new ScriptedEngine();
    public final List<Node> nodes = new ArrayList<>();
    /** Of every leader term, in the order that they began. */
    public final List<Long> terms = new CopyOnWriteArrayList<>();

    /** What the sites say of the leaders that they have followed. */
    public volatile Map<SiteId, Optional<SiteReport>> reports = Map.of();

    public final AtomicInteger looksAtReports = new AtomicInteger();
    public volatile LeaderTerm lastTerm;

    private final Path folder;
    private final JobLimits limits;
    private final Retention retention;
    private final Map<List<Node>, Cable> cables = new HashMap<>();
    private final HttpClient http;
    private volatile SiteHealth lenderHealth = LENDER_HEALTH;

    public Coordinators(Path folder, int count) throws IOException {
        this(folder, count, JobLimits.STANDARD, Retention.STANDARD);
    }

    public Coordinators(Path folder, int count, JobLimits limits, Retention retention) throws IOException {
        this.folder = folder;
        this.limits = limits;
        this.retention = retention;
        admit("ada", "bob", "cy");
        for (int i = 1; i <= count; i++) {
            nodes.add(new Node("coordinator-" + i));
        }
        for (Node from : nodes) {
            for (Node to : others(from)) {
                cables.put(List.of(from, to), new Cable(to.ledgerAddress));
            }
        }
        http = HttpClient.newBuilder()
                .sslContext(AUTHORITY.issueToSite("client").sslContext())
                .build();
        for (Node node : nodes) {
            node.start();
        }
        leader();
        // A new coordinator counts only once it has heard from all its peers, so no fault may come before that.
        await().pollDelay(Duration.ZERO)
                .until(() ->
                        nodes.stream().allMatch(node -> node.ledger.status().role() != ReplicaStatus.Role.CATCHING_UP));
    }

    /** An analyst's token is their name with {@code -token} after it. Only {@code ada} is an operator. */
    public void admit(String... analysts) throws IOException {
        Files.write(
                folder.resolve("tokens"),
                Stream.of(analysts)
                        .map(name -> sha256(name + "-token") + " " + name)
                        .toList());
    }

    public void letTheLenderPublish() {
        lenderHealth = new SiteHealth(
                LENDER,
                true,
                Duration.ZERO,
                Optional.of(new DataVersion("v2")),
                SiteRates.ASSUMED,
                0,
                0,
                0,
                Optional.empty());
    }

    public void forgetTheLender() {
        lenderHealth = new SiteHealth(
                LENDER, false, Duration.ZERO, Optional.empty(), SiteRates.ASSUMED, 0, 0, 0, Optional.empty());
    }

    public Node leader() {
        return leaderAmong(nodes);
    }

    public Node leaderAmong(List<Node> candidates) {
        return await().pollDelay(Duration.ZERO)
                .atMost(PATIENCE)
                .until(() -> candidates.stream().filter(Node::leads).findFirst(), Optional::isPresent)
                .orElseThrow();
    }

    public List<Node> others(Node node) {
        return nodes.stream().filter(other -> other != node).toList();
    }

    @Override
    public void close() throws IOException {
        http.shutdownNow();
        for (Node node : nodes) {
            node.stop();
        }
        for (Cable cable : cables.values()) {
            cable.close();
        }
    }

    private static String sha256(String text) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Below the range that the kernel hands out, so that no outgoing connection takes it while its node is down. */
    public static InetSocketAddress freeAddress() {
        return PORTS.next();
    }

    public final class Node implements Leadership {
        public final String name;
        public final InetSocketAddress ledgerAddress = freeAddress();
        public final InetSocketAddress apiAddress = freeAddress();
        public final Path stateDir;
        public final Path markDir;
        public volatile Ledger ledger;
        public ApiServer api;
        public LedgerConfig config;
        public volatile Runnable beforeLeading = () -> {};
        /** As its API is told at the next start. The certificate itself stays valid, so that tests can still connect. */
        public Instant certifiedUntil = Instant.MAX;

        private final Credentials credentials;
        public Jobs jobs;
        private InheritedJobs inherited;

        private Node(String name) {
            this.name = name;
            stateDir = folder.resolve(name).resolve("state");
            markDir = folder.resolve(name).resolve("mark");
            credentials = AUTHORITY.issueToCoordinator(name, List.of("127.0.0.1"));
        }

        public void start() throws IOException {
            Map<String, InetSocketAddress> peers = new HashMap<>();
            others(this)
                    .forEach(peer ->
                            peers.put(peer.name, cables.get(List.of(this, peer)).address()));
            config = new LedgerConfig(credentials, stateDir, markDir, ledgerAddress, peers, retention);
            Migration.run(config);
            ledger = new Ledger(config);
            inherited = new InheritedJobs(config, ledger.imports());
            jobs = new Jobs(ledger, markDir, engine, limits, _ -> Optional.empty());
            Map<String, URI> apis = nodes.stream().collect(Collectors.toMap(node -> node.name, Node::uri));
            api = new ApiServer(
                    new ApiConfig(
                            apiAddress,
                            credentials.sslContext(),
                            certifiedUntil,
                            folder.resolve("tokens"),
                            List.of(),
                            Set.of("ada"),
                            apis),
                    ledger,
                    jobs,
                    new Sites(
                            _ -> new Catalog(List.of(LOANS)),
                            () -> List.of(lenderHealth),
                            () -> lenderHealth.version().isEmpty() ? List.of(LENDER) : List.of(),
                            Map::of,
                            (_, _, _) -> Sites.Removal.DONE),
                    new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
            ledger.start(this);
        }

        /** As good as a crash: the ledger writes nothing on its way out. */
        public void stop() throws IOException {
            if (ledger != null) {
                inherited.close();
                ledger.close();
                ledger = null;
                api.close();
                jobs.close();
                TestPorts.awaitFree(apiAddress, PATIENCE);
            }
        }

        public void cut(boolean silent) {
            cables.forEach((ends, cable) -> {
                if (ends.contains(this)) {
                    cable.cut(silent);
                }
            });
        }

        /** Starts this node, and returns once the link from the other has carried that many bytes and gone silent. */
        public void startUntilCut(Node from, long bytes) throws IOException {
            Cable cable = cables.get(List.of(from, this));
            cable.cutAfter(bytes);
            start();
            await().atMost(PATIENCE).until(cable::isCut);
        }

        public void awaitRole(ReplicaStatus.Role role) {
            await().atMost(PATIENCE).until(() -> ledger.status().role() == role);
        }

        public Analyst as(String analyst) {
            return new Analyst(http, uri(), analyst == null ? null : analyst + "-token");
        }

        public Analyst ada() {
            return as("ada");
        }

        public URI uri() {
            return URI.create("https://127.0.0.1:" + apiAddress.getPort());
        }

        public boolean leads() {
            Ledger running = ledger;
            return running != null && running.status().role() == ReplicaStatus.Role.LEADER;
        }

        @Override
        public void lead(LeaderTerm leaderTerm) {
            beforeLeading.run();
            terms.add(leaderTerm.term());
            lastTerm = leaderTerm;
            jobs.lead(leaderTerm);
        }

        @Override
        public Map<SiteId, Optional<SiteReport>> reports() {
            looksAtReports.incrementAndGet();
            return reports;
        }

        @Override
        public void stepDown() {
            jobs.stepDown();
        }
    }
}
