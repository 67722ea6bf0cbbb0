package org.larkspur.masked;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.link.Scheduler;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.site.boundary.Anchors;
import org.larkspur.site.boundary.Audit;
import org.larkspur.site.gateway.PeerLost;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.testing.KnownIssue;

/** Two sites have agreed on a product, and one is still busy with its gate's pass. */
@Timeout(120)
class SlowExchangeTest {
    private static final Authority AUTHORITY = Authority.create();
    private static final Set<String> ALL = Set.of("*");
    private static final int ROWS = 400;

    private final Random random = new Random(7);
    private final AtomicBoolean wanted = new AtomicBoolean(true);
    private final CompletableFuture<Void> pass = new CompletableFuture<>();
    private final ManualTime time = new ManualTime();
    private Party lender;
    private Party partner;
    private Tap tap;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        SiteId host = new SiteId("partner");
        InetSocketAddress port = Tap.freeAddress();
        partner = new Party(root, AUTHORITY.issueToSite("partner"), Map.of(host, port), column(), row -> row, time);
        tap = new Tap(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"), port);
        lender = new Party(
                root, AUTHORITY.issueToSite("lender"), Map.of(host, tap.address()), column(), row -> row, time);
        lender.busyUntil = pass;
    }

    @AfterEach
    void stop() throws IOException {
        wanted.set(false);
        pass.complete(null);
        lender.close();
        partner.close();
        tap.close();
    }

    @Test
    void nothingLeavesOnceTheDatasetIsWithdrawn() throws Exception {
        assertNothingLeavesUnder(new SitePolicy(50, ALL, Set.of("another"), ALL, ALL));
    }

    @Test
    void nothingLeavesOnceTheThresholdIsAboveTheRows() throws Exception {
        assertNothingLeavesUnder(new SitePolicy(2 * ROWS, ALL, ALL, ALL, ALL));
    }

    /** The product is filed under the deal's threshold, so it may not rest on the lower one of the moment. */
    @Test
    void theDealsThresholdBindsThoughThePolicysIsLower() throws Exception {
        pass.complete(null);
        Shares shares = begin(deal("lender").setThreshold(2 * ROWS));

        assertThat(failureOf(shares.partners)).isInstanceOf(Declined.class);
        assertThat(failureOf(shares.lenders)).isNotNull();
        assertThat(lender.logText() + partner.logText()).doesNotContain("\"masked\"");
    }

    @Test
    void aSiteMayBeBusyForLongerThanALinkMayBeSilent() throws Exception {
        Shares shares = agreed();

        for (int round = 0; round < 20; round++) {
            long byLender = keepAlivesOf(lender);
            long byPartner = keepAlivesOf(partner);
            time.advance(Duration.ofSeconds(5));
            while ((keepAlivesOf(lender) == byLender || keepAlivesOf(partner) == byPartner)
                    && !shares.partners.isDone()) {
                Thread.sleep(10);
            }
        }
        pass.complete(null);

        assertThat(failureOf(shares.lenders)).isNull();
        assertThat(failureOf(shares.partners)).isNull();
        assertThat(Audit.of(lender.logFolder(), Anchors.NONE).clean()).isTrue();
    }

    /** The partner must make its file of keys again, and waits for its store to do so, as it would for a slow disk. */
    @Test
    @KnownIssue(value = "HA3: a partner is silent while it reads the lender's keys", symptom = "the lender has hung up")
    void aPartnerMayReadKeysForLongerThanALinkMayBeSilent() throws Exception {
        pass.complete(null);
        ReentrantLock disks = partner.loseKeysAndLockStore();
        Shares shares;
        try {
            shares = begin(deal("lender"));
            while (!disks.hasQueuedThreads()) {
                Thread.sleep(10);
            }
            while (keepAlivesOf(partner) == 0 && !shares.lenders.isDone()) {
                time.advance(Duration.ofSeconds(1));
                Thread.sleep(20);
            }
        } finally {
            disks.unlock();
        }

        assertThat(failureOf(shares.lenders)).as("why the lender has hung up").isNull();
    }

    /** A plain time limit will not do, since a pass over a large table at a busy site may take longer than this. */
    @Test
    void aPeerThatSendsOnlyKeepAlivesIsGivenUp() throws Exception {
        Shares shares = agreed();

        for (int round = 0; round < 72 && !shares.partners.isDone(); round++) {
            long byLender = keepAlivesOf(lender);
            long byPartner = keepAlivesOf(partner);
            time.advance(Duration.ofSeconds(25));
            while ((keepAlivesOf(lender) == byLender || keepAlivesOf(partner) == byPartner)
                    && !shares.partners.isDone()) {
                Thread.sleep(10);
            }
        }

        assertThat(shares.partners)
                .as("after half an hour in which the lender read no row")
                .isDone();
    }

    @Test
    void aSiteThatScansMayBeBusyForTwelveMinutes() throws Exception {
        lender.queuedUntil = pass;
        Shares shares = agreed();

        scanAtTheLenderForTwelveMinutes(shares);
        pass.complete(null);

        assertThat(failureOf(shares.lenders)).isNull();
        assertThat(failureOf(shares.partners)).isNull();
    }

    @Test
    void aStuckSiteGivesUpThoughItScansForOthers() throws Exception {
        Shares shares = agreed();

        scanAtTheLenderForTwelveMinutes(shares);

        assertThat(shares.partners).failsWithin(Duration.ofMinutes(1)).withThrowableOfType(ExecutionException.class);
    }

    private void scanAtTheLenderForTwelveMinutes(Shares shares) throws Exception {
        for (int round = 0; round < 48 && !shares.partners.isDone(); round++) {
            long byLender = keepAlivesOf(lender);
            long byPartner = keepAlivesOf(partner);
            lender.scanForAnotherJob(round);
            time.advance(Duration.ofSeconds(15));
            while ((keepAlivesOf(lender) == byLender || keepAlivesOf(partner) == byPartner)
                    && !shares.partners.isDone()) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void aSilentLinkIsGivenUpEvenByASiteThatIsStillBusy() throws Exception {
        Shares shares = agreed();

        tap.silent = true;
        while (!shares.lenders.isDone()) {
            time.advance(Duration.ofSeconds(10));
            Thread.sleep(10);
        }

        assertThat(failureOf(shares.lenders))
                .isInstanceOfSatisfying(
                        PeerLost.class, lost -> assertThat(lost.silence()).isPresent());
    }

    /** The lender speaks first, so its outline waits unread for as long as the partner is busy. */
    @Test
    void aMessageThatWaitsUnreadDoesNotHideASilentLink() throws Exception {
        lender.busyUntil = CompletableFuture.completedFuture(null);
        partner.busyUntil = pass;
        Shares shares = begin(deal("lender"));
        // Its opt-in, its acceptance and its outline.
        while (tap.messagesToHost.get() < 3) {
            Thread.sleep(10);
        }

        tap.silent = true;
        while (!shares.partners.isDone()) {
            time.advance(Duration.ofSeconds(10));
            Thread.sleep(10);
        }

        assertThat(failureOf(shares.partners)).isInstanceOf(PeerLost.class);
    }

    private void assertNothingLeavesUnder(SitePolicy stricter) throws Exception {
        CompletableFuture<AdditiveShare> share = agreed().lenders;

        lender.adopt(stricter);
        pass.complete(null);

        assertThat(Declined.verdictOf(failureOf(share)).answer()).isEqualTo(Refusal.NOT_ADMITTED);
        assertThat(lender.logText().lines()).noneMatch(line -> line.contains("\"masked\""));
    }

    private record Shares(CompletableFuture<AdditiveShare> lenders, CompletableFuture<AdditiveShare> partners) {}

    /** Returns once the partner has nothing more to say until it hears the lender's outline. */
    private Shares agreed() throws Exception {
        Shares shares = begin(deal("lender"));
        while (!partner.logText().contains("outline") && !shares.partners.isDone()) {
            Thread.sleep(10);
        }
        return shares;
    }

    private Shares begin(Wire.Deal.Builder toPartner) {
        Stamp stamp = new Stamp(new AttemptId(new JobId("build"), 1), 0, 1);
        return new Shares(
                lender.multiply(stamp, deal("partner").setCalls(true).build(), wanted::get),
                partner.multiply(stamp, toPartner.build(), wanted::get));
    }

    private static Throwable failureOf(CompletableFuture<AdditiveShare> share) throws Exception {
        return share.handle((_, failure) -> failure).get();
    }

    private static long keepAlivesOf(Party party) throws IOException {
        return party.logText()
                .lines()
                .filter(line -> line.contains("keep-alive"))
                .count();
    }

    private static final class ManualTime implements Scheduler {
        private final List<Runnable> tasks = new CopyOnWriteArrayList<>();
        private final AtomicLong nanos = new AtomicLong();

        void advance(Duration span) {
            for (long second = 0; second < span.toSeconds(); second++) {
                nanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
                tasks.forEach(Runnable::run);
            }
        }

        @Override
        public long nanos() {
            return nanos.get();
        }

        @Override
        public Instant now() {
            return Instant.EPOCH.plusNanos(nanos());
        }

        @Override
        public Repetition every(Duration period, Runnable task) {
            tasks.add(task);
            return () -> tasks.remove(task);
        }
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
