package org.larkspur.coordinator;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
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
import org.larkspur.coordinator.driver.Driver;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.federation.Consortium;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.planner.Explanation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the JVM to compile the planner before the first burst needs it, which otherwise waits seconds for the
 * interpreter (see {@code journal/0042}). It plans on a made-up catalog, and touches no site and no job.
 */
final class WarmUp {
    private static final int ROUNDS = 240;
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    private WarmUp() {}

    static void start() {
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            try {
                for (int round = 0; round < ROUNDS; round++) {
                    plan(round);
                }
                LOG.info("the planner is warm");
            } catch (IOException | RuntimeException e) {
                LOG.warn("warming up stopped early, which costs only time: {}", e.toString());
            }
        });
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
