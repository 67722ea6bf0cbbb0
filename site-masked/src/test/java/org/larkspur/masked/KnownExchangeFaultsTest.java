package org.larkspur.masked;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.testing.KnownIssue;

/** Two sites have agreed on a product, and one is still busy with its gate's pass. */
@Timeout(120)
class KnownExchangeFaultsTest {
    private static final Authority AUTHORITY = Authority.create();
    private static final Set<String> ALL = Set.of("*");
    private static final int ROWS = 400;

    private final Random random = new Random(7);
    private final AtomicBoolean wanted = new AtomicBoolean(true);
    private final CompletableFuture<Void> pass = new CompletableFuture<>();
    private Party lender;
    private Party partner;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        Map<SiteId, InetSocketAddress> hosts = Map.of(new SiteId("partner"), Tap.freeAddress());
        partner = new Party(root, AUTHORITY.issueToSite("partner"), hosts, column(), row -> row);
        lender = new Party(root, AUTHORITY.issueToSite("lender"), hosts, column(), row -> row);
        lender.busyUntil = pass;
    }

    @AfterEach
    void stop() throws IOException {
        wanted.set(false);
        pass.complete(null);
        lender.close();
        partner.close();
    }

    @Test
    @KnownIssue("S6: a build under way does not look whether its dataset is still offered")
    void nothingLeavesOnceTheDatasetIsWithdrawn() throws Exception {
        assertNothingLeavesUnder(new SitePolicy(50, ALL, Set.of("another"), ALL, ALL));
    }

    @Test
    @KnownIssue("S6: a build under way keeps the threshold that it began with")
    void nothingLeavesOnceTheThresholdIsAboveTheRows() throws Exception {
        assertNothingLeavesUnder(new SitePolicy(2 * ROWS, ALL, ALL, ALL, ALL));
    }

    /** This waits out a site's real patience of a minute, since no clock is passed in. */
    @Test
    @KnownIssue("H15: the silence of a site that is working counts as a broken link")
    void aSiteMayBeBusyForMoreThanAMinute() throws Exception {
        CompletableFuture<AdditiveShare> share = begin();

        pass.completeOnTimeout(null, 65, TimeUnit.SECONDS);

        assertThat(share.handle((_, failure) -> failure).get()).isNull();
    }

    private void assertNothingLeavesUnder(SitePolicy stricter) throws Exception {
        CompletableFuture<AdditiveShare> share = begin();
        // Its opt-in and its acceptance.
        while (lender.logText().lines().count() < 2 && !share.isDone()) {
            Thread.sleep(10);
        }

        lender.adopt(stricter);
        pass.complete(null);
        share.handle((_, _) -> null).get();

        assertThat(lender.logText().lines()).noneMatch(line -> line.contains("\"masked\""));
        assertThat(share).isCompletedExceptionally();
    }

    /** Returns the lender's share. */
    private CompletableFuture<AdditiveShare> begin() {
        Stamp stamp = new Stamp(new AttemptId(new JobId("build"), 1), 0, 1);
        var _ = partner.multiply(stamp, deal("lender").build(), wanted::get);
        return lender.multiply(stamp, deal("partner").setCalls(true).build(), wanted::get);
    }

    /** Each side brings its column, and a column of ones. */
    private static Wire.Deal.Builder deal(String peer) {
        return Wire.Deal.newBuilder()
                .setJob("job")
                .setRows(ROWS)
                .setPeer(peer)
                .setPeerCols(2)
                .setSeed(Masks.freshSeed());
    }

    private Matrix column() {
        return Matrix.column(random.doubles(ROWS).toArray());
    }
}
