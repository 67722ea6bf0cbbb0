package org.larkspur.masked;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.site.boundary.Anchors;
import org.larkspur.site.boundary.Audit;
import org.larkspur.site.boundary.AuditFindings;
import org.larkspur.site.boundary.ReceiptTotals;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

@Timeout(120)
class LinkTest {
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final DatasetName BUREAU = new DatasetName("bureau");
    private static final SiteId CREDIT = new SiteId("credit");
    private static final Authority AUTHORITY = Authority.create();
    private static final Credentials AS_PARTNER = AUTHORITY.issueToSite("credit");
    private static final Credentials AS_LENDER = AUTHORITY.issueToSite("north");
    private static final IntPredicate KNOWN = person -> person % 5 > 0;
    private static final int[] BORROWERS = new Random(1).ints(300, 0, 500).toArray();

    @TempDir
    Path root;

    private Tap tap;
    private LinkingSite lender;
    private LinkingSite partner;

    @AfterEach
    void stop() throws IOException {
        lender.close();
        partner.close();
        tap.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"open", "private"})
    void theLinkFollowsEachSidesPublications(String mode) throws Exception {
        start(BORROWERS, mode, Integer.MAX_VALUE);
        awaitLinkOf(BORROWERS, KNOWN);

        int[] more = IntStream.concat(IntStream.of(BORROWERS), new Random(2).ints(200, 500, 900))
                .toArray();
        lender.publish(more);
        awaitLinkOf(more, KNOWN);

        IntPredicate others = person -> person % 3 > 0;
        partner.publish(IntStream.range(0, 1000).filter(others).toArray());
        awaitLinkOf(more, others);

        // No person's tag is made twice.
        assertThat(sent(lender, "blinded points"))
                .isEqualTo(
                        mode.equals("open") ? 0 : IntStream.of(more).distinct().count());
    }

    @ParameterizedTest
    @CsvSource({"open, true", "private, false"})
    void onlyAnOpenLinkShowsThePartnerWhomItLacks(String mode, boolean showsMisses) throws Exception {
        start(BORROWERS, mode, Integer.MAX_VALUE);
        awaitLinkOf(BORROWERS, KNOWN);

        String heard = tap.toHost.toString(StandardCharsets.ISO_8859_1);
        for (int person : BORROWERS) {
            BorrowerHash borrower = BorrowerHash.ofKey(person);
            byte[] hash =
                    ByteBuffer.allocate(Long.BYTES).putLong(borrower.high()).array();
            assertThat(heard.contains(new String(hash, StandardCharsets.ISO_8859_1)))
                    .isEqualTo(showsMisses || KNOWN.test(person));
            assertThat(heard).doesNotContain(new String(BlindTags.pointOf(borrower), StandardCharsets.ISO_8859_1));
        }
        assertThat(sent(lender, "borrowers")).isEqualTo(BORROWERS.length);
        assertThat(sent(partner, "tags")).isEqualTo(showsMisses ? 0 : 800);
    }

    @ParameterizedTest
    @ValueSource(strings = {"open", "private"})
    void aPersonKeepsOneFoldWhenOtherLoansLeaveEvenIfThePartnerLacksThatPerson(String mode) throws Exception {
        start(BORROWERS, mode, Integer.MAX_VALUE);
        awaitLinkOf(BORROWERS, KNOWN);
        Map<Integer, Double> before = foldsOf(BORROWERS);

        int[] later = IntStream.of(BORROWERS).skip(100).toArray();
        lender.publish(later);
        awaitLinkOf(later, KNOWN);

        assertThat(before).containsAllEntriesOf(foldsOf(later));
        assertThat(before.values()).doesNotHaveDuplicates();
    }

    /** The partner is down meanwhile, so no further match takes the person out of the lender's tags. */
    @Test
    void aLendersErasureTakesThePersonOutOfItsTagsAndKeepsTheOthers() throws Exception {
        start(BORROWERS, "private", Integer.MAX_VALUE);
        awaitLinkOf(BORROWERS, KNOWN);
        awaitIdle(lender);
        long points = sent(lender, "blinded points");
        int person = BORROWERS[0];
        int[] others = IntStream.of(BORROWERS).filter(other -> other != person).toArray();
        assertThat(lender.filesWithTheHashOf(person)).anyMatch(file -> file.endsWith("latest.tags"));
        partner.close();

        lender.eraseAllBut(others);
        assertThat(lender.filesWithTheHashOf(person)).isEmpty();

        partner.start();
        awaitLinkOf(others, KNOWN);
        assertThat(sent(lender, "blinded points")).isEqualTo(points);
    }

    /** The person has left the partner's rows before, and the lender is down, so the range still has the earlier rows. */
    @Test
    void aPartnersErasureReachesItsTagsAndARangeThatWaitsForAMatch() throws Exception {
        start(BORROWERS, "private", Integer.MAX_VALUE);
        awaitLinkOf(BORROWERS, KNOWN);
        awaitIdle(lender);
        lender.close();
        IntPredicate stay = KNOWN.and(person -> person >= 200);
        int[] known = IntStream.range(0, 1000).filter(stay).toArray();
        int person = IntStream.of(BORROWERS)
                .filter(KNOWN.and(stay.negate()))
                .findFirst()
                .orElseThrow();
        partner.publish(known);
        assertThat(partner.filesWithTheHashOf(person)).isNotEmpty();

        partner.eraseAllBut(known);
        assertThat(partner.filesWithTheHashOf(person)).isEmpty();

        lender.start();
        awaitLinkOf(BORROWERS, stay);
    }

    @Test
    void aLenderThatWithdrawsHasItsRangeDeletedOnceThePartnerIsBack() throws Exception {
        start(BORROWERS, "open", Integer.MAX_VALUE);
        awaitLinkOf(BORROWERS, KNOWN);
        int person = IntStream.of(BORROWERS).filter(KNOWN).findFirst().orElseThrow();
        awaitIdle(lender);
        assertThat(partner.filesWithTheHashOf(person)).isNotEmpty();
        partner.close();
        lender.close();
        lender.adopt("\"shares_borrowers_with\": {}");
        lender.start();
        partner.start();

        await(() -> !lender.store.linking().keepers().has(CREDIT));
        assertThat(partner.store.current().isLinked(BUREAU)).isFalse();
        assertThat(partner.filesWithTheHashOf(person)).isEmpty();

        lender.adopt(sharing("open"));
        awaitLinkOf(BORROWERS, KNOWN);
    }

    /** Both sites have then deleted the files of the last link. */
    private static void awaitIdle(LinkingSite site) throws IOException, InterruptedException {
        while (!new String(Files.readAllBytes(logOf(site)), StandardCharsets.UTF_8).contains("nothing to link")) {
            Thread.sleep(10);
        }
    }

    private static Path logOf(LinkingSite site) throws IOException {
        try (Stream<Path> files = Files.list(site.logFolder())) {
            return files.filter(file -> file.toString().endsWith(".jsonl"))
                    .findAny()
                    .orElseThrow();
        }
    }

    private Map<Integer, Double> foldsOf(int[] borrowers) {
        Snapshot linked = partner.store.current();
        Table hashes =
                linked.keyHashes().get(linked.tables().get(BUREAU).holding().keys());
        double[] cells = hashes.block(0).toArray(ValueLayout.JAVA_DOUBLE);
        Map<Integer, Double> folds = new HashMap<>();
        for (int row = 0; row < borrowers.length; row++) {
            double hash = cells[row];
            assertThat(folds.computeIfAbsent(borrowers[row], _ -> hash)).isEqualTo(hash);
        }
        return folds;
    }

    @Test
    void nothingLeavesUntilTheLenderNamesThatPartner() throws Exception {
        InetSocketAddress address = Tap.freeAddress();
        startPartner(address);
        lender = new LinkingSite(
                root,
                AS_LENDER,
                Map.of(CREDIT, tap.address()),
                LOANS,
                BORROWERS,
                "\"shares_borrowers_with\": {\"phones\": \"open\"}");
        // Another lender's link shows that there has been time for one.
        try (LinkingSite south = new LinkingSite(
                root, AUTHORITY.issueToSite("south"), Map.of(CREDIT, address), LOANS, BORROWERS, sharing("private"))) {
            await(() -> isLinkedWith(south));
        }
        assertThat(tap.messagesToHost).hasValue(0);
        assertThat(auditOf(lender).total().lines()).isZero();

        lender.adopt(sharing("open"));
        await(() -> isLinkedWith(lender));
    }

    @Test
    void aPrivateMatchIsRefusedIfTheRowsAreInTheOrderOfTheirBorrowers() throws Exception {
        int[] ordered = IntStream.of(BORROWERS).sorted().toArray();
        start(ordered, "private", Integer.MAX_VALUE);
        await(() -> !lender.store.linking().failures().isEmpty());
        assertThat(auditOf(lender).borrowers()).isEmpty();

        lender.adopt(sharing("open"));
        awaitLinkOf(ordered, KNOWN);
        assertThat(lender.store.linking().failures()).isEmpty();
    }

    @Test
    void aRefusedLinkIsMadeOnceThePartnerKnowsEnoughOfItsPeople() throws Exception {
        int[] strangers = IntStream.range(0, 200)
                .map(row -> row < 10 ? 5 * row + 1 : 5 * row)
                .toArray();
        start(strangers, "open", Integer.MAX_VALUE);
        await(() -> !partner.store.linking().failures().isEmpty());

        partner.publish(IntStream.range(0, 1000).toArray());
        awaitLinkOf(strangers, _ -> true);
        assertThat(partner.store.linking().failures()).isEmpty();
    }

    /** An open link has seven messages, and a private one twelve. */
    @ParameterizedTest
    @CsvSource({"open, 7", "private, 12"})
    void bothSitesMayStopAtEveryMessage(String mode, int messages) throws Exception {
        start(BORROWERS, mode, 0);
        for (int passing = 0; passing < messages && !isLinkedWith(lender); passing++) {
            tap.cutAfter(passing);
            await(() -> tap.hasCut() || isLinkedWith(lender));
            lender.close();
            partner.close();
            partner.start();
            lender.start();
        }
        tap.cutAfter(Integer.MAX_VALUE);

        awaitLinkOf(BORROWERS, KNOWN);
        assertThat(auditOf(partner).clean()).isTrue();
    }

    @Test
    void theBorrowersThatHaveArrivedAreNotSentAgain() throws Exception {
        int[] many = new Random(3).ints(60_000, 0, 20_000).toArray();
        start(many, "open", 5);
        await(tap::hasCut);
        long before = tap.toHost.size();
        tap.cutAfter(Integer.MAX_VALUE);

        awaitLinkOf(many, KNOWN.and(person -> person < 1000));
        assertThat(before).isGreaterThan(LinkSession.CHUNK_BYTES);
        assertThat(tap.toHost.size()).isLessThan(61_000 * LinkCalls.BORROWER_BYTES);
    }

    private void start(int[] borrowers, String mode, int messages) throws IOException {
        startPartner(Tap.freeAddress());
        tap.cutAfter(messages);
        lender = new LinkingSite(root, AS_LENDER, Map.of(CREDIT, tap.address()), LOANS, borrowers, sharing(mode));
    }

    private void startPartner(InetSocketAddress address) throws IOException {
        int[] known = IntStream.range(0, 1000).filter(KNOWN).toArray();
        partner = new LinkingSite(
                root, AS_PARTNER, Map.of(CREDIT, address), BUREAU, known, "\"links\": {\"bureau\": \"loans\"}");
        tap = new Tap(AS_PARTNER, AS_LENDER, address);
    }

    private static String sharing(String mode) {
        return "\"shares_borrowers_with\": {\"*\": \"" + mode + "\"}";
    }

    private boolean isLinkedWith(LinkingSite site) {
        return partner.store
                .current()
                .tables()
                .get(BUREAU)
                .holding()
                .follows(site.id, LOANS, site.store.current().version());
    }

    private void awaitLinkOf(int[] borrowers, IntPredicate known) throws InterruptedException {
        await(() -> isLinkedWith(lender));
        Table table = partner.store.current().tables().get(BUREAU);
        List<Double> cells = new ArrayList<>();
        for (int block = 0; block < table.blocks(); block++) {
            DoubleStream.of(table.block(block).toArray(ValueLayout.JAVA_DOUBLE)).forEach(cells::add);
        }
        assertThat(cells)
                .isEqualTo(IntStream.of(borrowers)
                        .boxed()
                        .flatMap(person -> (known.test(person)
                                        ? List.of((double) person, 1.0)
                                        : List.of(Double.NaN, 0.0))
                                .stream())
                        .toList());
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    private static AuditFindings auditOf(LinkingSite site) throws IOException {
        return Audit.of(site.logFolder(), Anchors.NONE);
    }

    private static long sent(LinkingSite site, String form) throws IOException {
        AuditFindings findings = auditOf(site);
        assertThat(findings.problems()).isEmpty();
        return findings.borrowers().values().stream()
                .flatMap(forms -> Optional.ofNullable(forms.get(form)).stream())
                .mapToLong(ReceiptTotals::cells)
                .sum();
    }
}
