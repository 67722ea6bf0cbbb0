package org.larkspur.cli.links;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.link.Dialer;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.gateway.Gateway;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.memory.SpillDisk;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.scan.PassResult;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.PublishRequest;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;

/** A real site, from store to gateway, with rows that a test can sum for itself. */
final class TestSite implements AutoCloseable {

    static final int ROWS = 200;
    static final int COLS = 3;

    final SiteId id;
    final Path root;
    SiteStore store;
    Evaluator evaluator;
    BoundaryLog log;

    /** No pass ends before this does. */
    volatile CompletableFuture<Void> scansUntil = CompletableFuture.completedFuture(null);

    /** How many consumers have been given the rows, in all its lives. */
    final AtomicInteger passes = new AtomicInteger();

    /** From its next start. Otherwise a real read might seem to last while the test runs the clock. */
    boolean timesItsDisk;

    /** Set it before the site starts. */
    Optional<MaskedExchange> joins = Optional.empty();

    private final DatasetName dataset;
    private Gateway gateway;

    TestSite(Path parent, String name, DatasetName dataset) throws IOException {
        this.id = new SiteId(name);
        this.root = Files.createDirectories(parent.resolve(name));
        this.dataset = dataset;
        Files.writeString(root.resolve("secret"), "sixteen bytes or more");
        SitePolicy.OPEN.write(policyFile());
    }

    /** Small integers, so that every sum is exact. */
    static double cell(int row, int col, int edition) {
        return 1 + edition + (row * (col + 3)) % 17;
    }

    static double sum(int col, int edition) {
        return IntStream.range(0, ROWS)
                .mapToDouble(row -> cell(row, col, edition))
                .sum();
    }

    void start(Dialer dialer, List<Endpoint> coordinators, Scheduler scheduler) throws IOException {
        Secret secret = new Secret(root.resolve("secret"));
        Path marks = root.resolve("marks");
        StoreSettings settings = new StoreSettings(
                id, root.resolve("state"), marks.resolve("store"), secret, secret, () -> 50, Duration.ZERO);
        store = Files.exists(sourceFolder())
                ? SiteStore.open(settings, sourceFolder())
                : SiteStore.open(settings, Map.of(dataset, rows(0)));
        log = BoundaryLog.open(id, logFolder(), root.resolve("log-copy"));
        Path spill = root.resolve("spill");
        DiskWatch disks = new DiskWatch(timesItsDisk ? scheduler::nanos : () -> 0);
        evaluator = new Evaluator(
                1,
                new RowMemory(16 << 20, RowMemory.spillFor(16 << 20), spill, SpillDisk.of(spill, 1), disks),
                HeldScan::new);
        PolicyFile policy = new PolicyFile(policyFile());
        gateway = new Gateway(marks, store, policy, log, evaluator, joins, scheduler);
        gateway.dial(dialer, coordinators);
    }

    /** Call it before the first start. The site can then rebuild its store, at the price of an import. */
    void takeRowsFromAFile() throws IOException {
        export(0);
    }

    void eraseAllBut(int edition) throws IOException {
        export(edition);
        store.publish(PublishRequest.of(sourceFolder(), PublishRequest.Mode.ERASE));
    }

    private void export(int edition) throws IOException {
        StringBuilder csv = new StringBuilder("key,a,b,c\n");
        rows(edition)
                .sendTo((key, cells, at) ->
                        csv.append("%d,%s,%s,%s\n".formatted(key, cells[at], cells[at + 1], cells[at + 2])));
        Files.writeString(Files.createDirectories(sourceFolder()).resolve(dataset.name() + ".csv"), csv);
    }

    DataVersion publish(DatasetName name, int edition) throws IOException {
        return store.publish(Map.of(name, rows(edition)));
    }

    void publishWithTheKeysOf(TestSite other, DatasetName name) throws IOException {
        store.publish(Map.of(name, other.rows(0)));
    }

    Optional<String> fault() {
        return gateway.diskFault().or(gateway::fault);
    }

    int versionsAfterUpkeep() {
        store.upkeep(0);
        return store.versionsHeld();
    }

    Path policyFile() {
        return root.resolve("policy.json");
    }

    Path logFolder() {
        return root.resolve("log");
    }

    /** Returns once all that was appended has been handed to the links. */
    void flushLog() {
        log.append(List.of()).exceptionally(closed -> null).join();
    }

    List<JsonNode> lines() throws IOException {
        List<JsonNode> lines = new ArrayList<>();
        ObjectMapper json = new ObjectMapper();
        try (Stream<Path> files = Files.list(logFolder())) {
            for (Path file : files.filter(path -> path.toString().endsWith(".jsonl"))
                    .sorted()
                    .toList()) {
                for (String line : Files.readAllLines(file)) {
                    lines.add(json.readTree(line));
                }
            }
        }
        return lines;
    }

    List<JsonNode> lines(String what) throws IOException {
        return lines().stream()
                .filter(line -> line.get("what").asText().equals(what))
                .toList();
    }

    @Override
    public void close() throws IOException {
        gateway.close();
        log.close();
        evaluator.close();
        store.close();
    }

    private final class HeldScan implements Scan {
        private final Scan own;

        HeldScan(Scan own) {
            this.own = own;
        }

        @Override
        public CompletableFuture<PassResult> submit(Request request, Cohort cohort, ScanConsumer consumer) {
            passes.incrementAndGet();
            CompletableFuture<Void> held = scansUntil;
            CompletableFuture<PassResult> pass = own.submit(request, cohort, consumer);
            return held.isDone() ? pass : pass.thenCombine(held, (result, _) -> result);
        }

        @Override
        public void close() {
            own.close();
        }
    }

    private Path sourceFolder() {
        return root.resolve("source");
    }

    RowSource rows(int edition) {
        long firstKey = 1000L * (id.name().charAt(id.name().length() - 1) - '0');
        return new RowSource() {
            @Override
            public List<String> columns() {
                return List.of("a", "b", "c");
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                for (int row = 0; row < ROWS; row++) {
                    double[] cells = {cell(row, 0, edition), cell(row, 1, edition), cell(row, 2, edition)};
                    sink.accept(firstKey + row, cells, 0);
                }
            }
        };
    }
}
