package org.larkspur.masked;

import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.scan.PassResult;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.store.LenderVersions;
import org.larkspur.site.store.People;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;

/** A real site short of its gateway, with one dataset. The test plays the coordinator. */
final class Party implements AutoCloseable {
    static final DatasetName DATA = new DatasetName("data");
    static final AnalystId ADA = new AnalystId("ada");
    static final SiteId DEALER = new SiteId("dealer");
    private static final String OTHER_JOB = "other-";

    final SiteId id;
    Fragment.Moments side;
    final MaskedExchange joins;

    /** The gate's verdict does not reach the exchange before this ends. */
    CompletableFuture<?> busyUntil = CompletableFuture.completedFuture(null);

    /** A product's pass waits for its turn in the scan until then. Other jobs' passes do not. */
    volatile CompletableFuture<?> queuedUntil = CompletableFuture.completedFuture(null);

    /** As a site does that needs approvals. */
    volatile boolean recordsChanges;

    private final Path root;
    private final SiteStore store;
    private final Evaluator evaluator;
    private final BoundaryLog log;

    Party(
            Path parent,
            Credentials credentials,
            Map<SiteId, InetSocketAddress> partners,
            Matrix rows,
            LongUnaryOperator keys)
            throws IOException {
        this(parent, credentials, partners, rows, keys, Scheduler.system());
    }

    Party(
            Path parent,
            Credentials credentials,
            Map<SiteId, InetSocketAddress> partners,
            Matrix rows,
            LongUnaryOperator keys,
            Scheduler time)
            throws IOException {
        id = new SiteId(credentials.identity().name());
        root = Files.createDirectories(parent.resolve(id.name()));
        side = new Fragment.Moments(Cohort.allOf(DATA), RowExpr.source(DATA, rows.cols()), RowExpr.ONE, RowExpr.ONE);
        exchangeWith("*");
        Secret secret = new Secret(Files.writeString(root.resolve("secret"), "known to all the sites"));
        store = SiteStore.open(
                new StoreSettings(
                        id,
                        root.resolve("state"),
                        root.resolve("marks"),
                        secret,
                        secret,
                        () -> 50,
                        Duration.ZERO,
                        List.of(),
                        () -> recordsChanges,
                        "",
                        true),
                Map.of(DATA, sourceOf(rows, keys)));
        log = BoundaryLog.open(id, logFolder(), root.resolve("log-copy"));
        evaluator = new Evaluator(
                1, new RowMemory(16 << 20, RowMemory.spillFor(16 << 20), root.resolve("spill")), this::queueing);
        joins = new MaskedJoins(
                new MaskedExchange.Site(
                        credentials,
                        partners,
                        Set.of(DEALER),
                        root.resolve("marks"),
                        store,
                        evaluator,
                        new PolicyFile(root.resolve("policy.json")),
                        log,
                        2),
                time);
    }

    void exchangeWith(String... peers) throws IOException {
        adopt(SitePolicy.OPEN.withMaskedJoins(Set.of(peers), Set.of("*")));
    }

    void adopt(SitePolicy policy) throws IOException {
        policy.write(root.resolve("policy.json"));
    }

    void bring(RowExpr columns, RowExpr weight, RowExpr... filters) {
        side = new Fragment.Moments(new Cohort(DATA, List.of(filters)), columns, RowExpr.ONE, weight);
    }

    void publish(Matrix rows) throws IOException {
        store.publish(Map.of(DATA, sourceOf(rows, row -> row)));
    }

    /** With the keys for borrowers. */
    void linkWith(Party lender) throws IOException {
        try (Pin lent = lender.store.pinCurrent()) {
            KeyDigest keys = lent.snapshot().tables().get(DATA).holding().keys();
            store.linking()
                    .link(
                            DATA,
                            new People.Lent(lender.id, DATA, lender.version(), keys, ""),
                            lender.store.linking().borrowersOf(lent, DATA),
                            LenderVersions.only(lender.version()));
        }
    }

    DataVersion version() {
        return store.current().version();
    }

    CompletableFuture<AdditiveShare> multiply(Stamp stamp, Wire.Deal deal, BooleanSupplier wanted) {
        return take(stamp, deal, side, wanted);
    }

    CompletableFuture<AdditiveShare> take(Stamp stamp, Wire.Deal deal, Fragment fragment, BooleanSupplier wanted) {
        joins.keepWhile(stamp.attempt(), wanted);
        Work work = new Work(List.of(fragment), Set.of());
        return joins.multiply(
                deal,
                new Purpose(ADA, stamp, version()),
                work,
                evaluator
                        .evaluate(stamp.attempt(), ADA, store.current(), 50, work)
                        .thenCombine(busyUntil, (verdicts, _) -> verdicts.getFirst()),
                wanted);
    }

    void scanForAnotherJob(int number) {
        RowExpr shifted =
                side.left().zip(BinaryOp.ADD, RowExpr.constant(number + 1)).map(UnaryOp.LOG);
        Work work = new Work(List.of(new Fragment.Sums(Cohort.allOf(DATA), shifted)), Set.of());
        evaluator
                .evaluate(new AttemptId(new JobId(OTHER_JOB + number), 1), ADA, store.current(), 50, work)
                .join();
    }

    /** @return the store's lock, which the caller must release */
    ReentrantLock loseKeysAndLockStore() throws IOException, ReflectiveOperationException {
        Field field = SiteStore.class.getDeclaredField("disks");
        field.setAccessible(true);
        ReentrantLock disks = (ReentrantLock) field.get(store);
        disks.lock();
        try (Stream<Path> files = Files.walk(root.resolve("marks"))) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".rows")).toList()) {
                Files.delete(file);
            }
        }
        return disks;
    }

    Path logFolder() {
        return root.resolve("log");
    }

    String logText() throws IOException {
        StringBuilder text = new StringBuilder();
        try (Stream<Path> files = Files.list(logFolder())) {
            for (Path file : files.filter(path -> path.toString().endsWith(".jsonl"))
                    .sorted()
                    .toList()) {
                text.append(Files.readString(file));
            }
        }
        return text.toString();
    }

    @Override
    public void close() throws IOException {
        joins.close();
        log.close();
        evaluator.close();
        store.close();
    }

    private Scan queueing(Scan own) {
        return new Scan() {
            @Override
            public CompletableFuture<PassResult> submit(Request request, Cohort cohort, ScanConsumer consumer) {
                return request.attempt().job().name().startsWith(OTHER_JOB)
                        ? own.submit(request, cohort, consumer)
                        : queuedUntil.thenCompose(_ -> own.submit(request, cohort, consumer));
            }

            @Override
            public void close() {
                own.close();
            }
        };
    }

    private static RowSource sourceOf(Matrix rows, LongUnaryOperator keys) {
        return new RowSource() {
            @Override
            public List<String> columns() {
                return IntStream.range(0, rows.cols())
                        .mapToObj(col -> "c" + col)
                        .toList();
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                for (int row = 0; row < rows.rows(); row++) {
                    sink.accept(keys.applyAsLong(row), rows.values(), row * rows.cols());
                }
            }
        };
    }
}
