package org.larkspur.coordinator;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocket;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.api.ApiConfig;
import org.larkspur.coordinator.driver.Driver;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.federation.Consortium;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.planner.Explanation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the JVM to compile the planner and TLS before the first burst needs them, which otherwise waits seconds for the
 * interpreter (see {@code journal/0042}). It plans on a made-up catalog, and touches no site and no job.
 */
final class WarmUp {
    private static final int ROUNDS = 240;
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final byte[] REQUEST =
            "GET /health HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".getBytes(StandardCharsets.US_ASCII);

    private WarmUp() {}

    private interface Round {
        void run(int number) throws IOException;
    }

    static void start(ApiConfig api) {
        repeat("planner", WarmUp::plan);
        repeat("tls", _ -> shakeHands(api));
    }

    static Explanation plan(int round) throws IOException {
        try (InputStream script = WarmUp.class.getResourceAsStream("warm-up.dml")) {
            Submission submission = new Submission(
                    new AnalystId("nobody"),
                    new String(script.readAllBytes(), StandardCharsets.UTF_8),
                    new TreeMap<>(Map.of("round", (long) round)));
            return new Driver(new MadeUpConsortium()).explain(submission, RunOptions.DEFAULT);
        }
    }

    private static void shakeHands(ApiConfig api) throws IOException {
        InetSocketAddress address = api.address();
        try (SSLSocket socket =
                (SSLSocket) api.tls().getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write(REQUEST);
            socket.getInputStream().readAllBytes();
        }
        // A resumed session would skip the signatures, which are most of the work.
        SSLSessionContext sessions = api.tls().getClientSessionContext();
        Collections.list(sessions.getIds()).stream()
                .map(sessions::getSession)
                .filter(Objects::nonNull)
                .forEach(SSLSession::invalidate);
    }

    private static void repeat(String what, Round round) {
        Thread.ofPlatform().name("warm-up-" + what).daemon().start(() -> {
            try {
                for (int number = 0; number < ROUNDS; number++) {
                    round.run(number);
                }
                LOG.info("warmed up: {}", what);
            } catch (IOException | RuntimeException e) {
                LOG.warn("warming up stopped early, which costs only time: {}", e.toString());
            }
        });
    }

    private static final class MadeUpConsortium implements Consortium {
        @Override
        public Catalog catalog() {
            List<String> columns =
                    IntStream.range(0, 200).mapToObj(i -> "c" + i).toList();
            return new Catalog(IntStream.range(0, 12)
                    .mapToObj(i -> new Holding(
                            new SiteId("site-" + i), new DatasetName("made_up"), columns, 100_000, i, KeyDigest.EMPTY))
                    .toList());
        }

        @Override
        public SiteRates rates(SiteId site) {
            return SiteRates.ASSUMED;
        }

        @Override
        public boolean shares(Fragment.Moments moments) {
            return false;
        }

        @Override
        public Federation open(AttemptId attempt, Submission submission, Set<DatasetName> datasets) {
            throw new UnsupportedOperationException("made-up sites hold no rows");
        }
    }
}
