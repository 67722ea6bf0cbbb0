package org.larkspur.masked;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.gateway.MaskedExchange;
import org.larkspur.site.policy.PolicyFile;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.StoreSettings;

/** A real site short of its gateway, with one dataset of people who are known by their numbers. It can be stopped and started again. */
final class LinkingSite implements AutoCloseable {
    final SiteId id;
    SiteStore store;

    private final Path root;
    private final Credentials credentials;
    private final Map<SiteId, InetSocketAddress> partners;
    private final DatasetName dataset;
    private final int[] first;
    private Evaluator evaluator;
    private BoundaryLog log;
    private MaskedExchange joins;

    /** @param terms the policy's settings for linking */
    LinkingSite(
            Path parent,
            Credentials credentials,
            Map<SiteId, InetSocketAddress> partners,
            DatasetName dataset,
            int[] people,
            String terms)
            throws IOException {
        this.id = new SiteId(credentials.identity().name());
        this.root = Files.createDirectories(parent.resolve(id.name()));
        this.credentials = credentials;
        this.partners = partners;
        this.dataset = dataset;
        this.first = people;
        adopt(terms);
        start();
    }

    void adopt(String terms) throws IOException {
        Path draft = Files.writeString(root.resolve("draft.json"), """
                {"threshold": 50, "analysts": ["*"], "datasets": ["*"], "scripts": ["*"], "masked_joins_with": [], %s}
                """.formatted(terms));
        Files.move(draft, root.resolve("policy.json"), StandardCopyOption.ATOMIC_MOVE);
    }

    void start() throws IOException {
        Secret secret = new Secret(Files.writeString(root.resolve("secret"), "known only to " + root));
        store = SiteStore.open(
                new StoreSettings(
                        id, root.resolve("state"), root.resolve("marks"), secret, secret, () -> 50, Duration.ZERO),
                Map.of(dataset, rowsOf(first)));
        log = BoundaryLog.open(id, logFolder(), root.resolve("log-copy"));
        evaluator = new Evaluator(1, 1 << 24, root.resolve("spill"));
        PolicyFile policy = new PolicyFile(root.resolve("policy.json"));
        joins = new MaskedJoins(
                new MaskedExchange.Site(
                        credentials, partners, Set.of(), root.resolve("marks"), store, evaluator, policy, log, 2),
                Scheduler.system());
    }

    void publish(int[] people) throws IOException {
        store.publish(Map.of(dataset, rowsOf(people)));
    }

    void eraseAllBut(int[] people) throws IOException {
        store.erase(Map.of(dataset, rowsOf(people)));
    }

    /** Not among the cells of tables, which are compressed. */
    List<Path> filesWithTheHashOf(int person) throws IOException {
        byte[] hash = ByteBuffer.allocate(Long.BYTES)
                .putLong(BorrowerHash.ofKey(person).high())
                .array();
        List<Path> found = new ArrayList<>();
        for (String disk : List.of("state", "marks")) {
            try (Stream<Path> files = Files.walk(root.resolve(disk))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    if (Files.readString(file, ISO_8859_1).contains(new String(hash, ISO_8859_1))) {
                        found.add(file);
                    }
                }
            }
        }
        return found;
    }

    Path logFolder() {
        return root.resolve("log");
    }

    /** Its one column has the person's number. */
    private static RowSource rowsOf(int[] people) {
        return RowSource.of(BorrowerColumns.after(Schema.numeric(List.of("x"))), sink -> {
            double[] row = new double[1 + BorrowerColumns.COUNT];
            for (int key = 0; key < people.length; key++) {
                row[0] = people[key];
                BorrowerHash.ofKey(people[key]).writeTo(row, 1);
                row[row.length - 1] = people[key];
                sink.accept(key, row, 0);
            }
        });
    }

    @Override
    public void close() throws IOException {
        joins.close();
        log.close();
        evaluator.close();
        store.close();
    }
}
