package org.larkspur.masked;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.algebra.rows.RowExpr.ONE;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.DealerRandomness;
import org.larkspur.protocol.masked.FixedPoint;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.protocol.masked.SecretCountShape;
import org.larkspur.protocol.masked.Triples;
import org.larkspur.site.boundary.Anchors;
import org.larkspur.site.boundary.Audit;
import org.larkspur.site.policy.SitePolicy;

/** Products that neither site can certify by itself, between two real sites. The test plays the dealer. */
@Timeout(120)
class SecretCountTest {
    private static final int ROWS = 3000;

    /** More than the outlines and the other messages that come before the first block. */
    private static final int PLAIN_BYTES = 4096;

    private static final CpuThrottle THROTTLE = new CpuThrottle(2, () -> false);

    /** Both sites have the row's number and a dense column, then amounts in the first 1,000 rows, and in those from 990. */
    private static final RowExpr NUMBER = RowExpr.source(Party.DATA, 4).select(0);

    private static final RowExpr DENSE = RowExpr.source(Party.DATA, 4).select(1);
    private static final RowExpr EARLY = RowExpr.source(Party.DATA, 4).select(2);
    private static final RowExpr LATE = RowExpr.source(Party.DATA, 4).select(3);

    private static Party lender;
    private static Party partner;
    private static Tap tap;
    private static int tries;

    /** Each site's reply is a {@link Wire.Share} or a {@link Refusal}. */
    private record Try(Wire.Deal toLender, Wire.Deal toPartner, Object lenders, Object partners) {
        boolean ordered() {
            return lenders instanceof Wire.Share share && share.hasOrder();
        }

        List<Object> replies() {
            return List.of(lenders, partners);
        }
    }

    private record Dealt(Wire.Supplies toLender, Wire.Supplies toPartner) {}

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        Authority authority = Authority.create();
        Matrix rows = table(ROWS, 4, (row, col) -> switch (col) {
            case 0 -> row;
            case 1 -> Math.sin(row + 0.5);
            case 2 -> row < 1000 ? 1.5 + row * 1e-4 : 0;
            default -> row >= 990 ? 1.5 + row * 1e-4 : 0;
        });
        SiteId host = new SiteId("partner");
        InetSocketAddress port = Tap.freeAddress();
        partner = new Party(root, authority.issueToSite("partner"), Map.of(host, port), rows, row -> row);
        tap = new Tap(authority.issueToSite("partner"), authority.issueToSite("lender"), port);
        lender = new Party(
                root,
                authority.issueToSite("lender"),
                Map.of(host, tap.address()),
                table(1000, 4, rows::get),
                row -> row);
        lender.publish(table(2000, 4, rows::get));
        lender.publish(rows);
    }

    @BeforeEach
    void shareTenRows() throws IOException {
        lender.exchangeWith("*");
        lender.bring(EARLY, ONE);
        partner.bring(LATE, ONE);
    }

    @AfterAll
    static void stop() throws IOException {
        lender.close();
        partner.close();
        tap.close();
        assertThat(Audit.of(lender.logFolder(), Anchors.NONE).clean()).isTrue();
        assertThat(Audit.of(partner.logFolder(), Anchors.NONE).clean()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "1500, 2000, 0",
        "1450, 2000, 50",
        "1050, 2000, 450",
        "1000, 1500, 500",
        "950, 1550, 500",
        "1100, 1150, 50"
    })
    void twoFlagsMeetIfEachPartOfTheirTableHasNoRowsOrEnough(int from, int to, double shared) throws Exception {
        lender.bring(between(1000, 1500), ONE);
        partner.bring(between(from, to), ONE);

        assertThat(cellOf(build(), 0, 0)).isEqualTo(shared);
    }

    @ParameterizedTest
    @CsvSource({"1499, 2000", "1451, 2000", "1001, 2000", "1049, 2000", "999, 1500", "1000, 1549"})
    void twoFlagsThatShareOrDifferInAFewRowsDoNot(int from, int to) throws Exception {
        lender.bring(between(1000, 1500), ONE);
        partner.bring(between(from, to), ONE);

        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    @Test
    void underApprovalsAPartnersFlagNeedsEnoughRowsOfTheLastBatch() throws Exception {
        lender.adopt(SitePolicy.OPEN.withMaskedJoins(Set.of("*"), Set.of()).withScripts(Set.of()));
        lender.bring(DENSE, ONE);
        partner.bring(between(1500, 2050), ONE);
        assertThat(build().replies()).hasOnlyElementsOfType(Wire.Share.class);

        partner.bring(between(1500, 2049), ONE);
        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    @Test
    void underApprovalsAPartnersFlagNeedsEnoughRowsSinceEachVersion() throws Exception {
        lender.adopt(SitePolicy.OPEN.withMaskedJoins(Set.of("*"), Set.of()).withScripts(Set.of()));
        lender.bring(DENSE, ONE);
        partner.bring(between(500, 1001), ONE);

        assertThat(build().replies()).as("the product left").contains(Refusal.FEW_SHARED_ROWS);
    }

    /** The cohort has two segments, and the product for the second alone would leave the rows of the first. */
    @Test
    void underApprovalsAPartnersFlagNeedsEnoughRowsInEachSegment() throws Exception {
        Set<String> all = Set.of("*");
        Map<String, Map<String, List<String>>> cuts = Map.of("data", Map.of("c0", List.of("2300", "2600")));
        lender.adopt(new SitePolicy(
                50, all, all, Set.of(), all, Set.of(), cuts, Set.of(), Map.of(), Map.of(), 0, 2, Map.of(), Map.of(),
                Map.of(), 8));
        lender.bring(DENSE, ONE, zip(NUMBER, BinaryOp.GREATER_OR_EQUAL, 2300));
        partner.bring(between(2550, 2800), ONE);
        assertThat(build().replies()).hasOnlyElementsOfType(Wire.Share.class);

        partner.bring(between(2551, 2800), ONE);
        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    /** The products before and after could be subtracted. */
    @Test
    void underApprovalsALendersFlagNeedsEnoughOfTheMissesThatHaveBecomeHits(@TempDir Path root) throws Exception {
        List<Party> usual = List.of(lender, partner);
        Authority authority = Authority.create();
        Map<SiteId, InetSocketAddress> host = Map.of(new SiteId("partner"), Tap.freeAddress());
        Matrix rows = table(ROWS, 4, (row, col) -> col == 0 ? row : Math.sin(row + col));
        try (Party bureau =
                        new Party(root, authority.issueToSite("partner"), host, table(2000, 4, rows::get), row -> row);
                Party north = new Party(root, authority.issueToSite("lender"), host, rows, row -> row)) {
            lender = north;
            partner = bureau;
            bureau.recordsChanges = true;
            bureau.adopt(SitePolicy.OPEN.withMaskedJoins(Set.of("*"), Set.of()).withScripts(Set.of()));
            bureau.linkWith(north);
            bureau.publish(table(2500, 4, rows::get));
            RowExpr score = RowExpr.source(Party.DATA, 5).select(1);
            bureau.bring(score.map(UnaryOp.IS_NAN).choose(RowExpr.constant(0.25), score), ONE);

            north.bring(between(1500, 2050), ONE);
            assertThat(build().replies()).hasOnlyElementsOfType(Wire.Share.class);

            north.bring(between(1500, 2001), ONE);
            assertThat(build().replies()).containsOnly(Refusal.FEW_SHARED_ROWS);
        } finally {
            lender = usual.getFirst();
            partner = usual.getLast();
        }
    }

    @Test
    void underApprovalsAPartnersFlagNeedsEnoughRowsInEachFold() throws Exception {
        Set<String> all = Set.of("*");
        lender.adopt(new SitePolicy(
                50,
                all,
                all,
                Set.of(),
                all,
                Set.of(),
                Map.of(),
                Set.of(7L),
                Map.of(),
                Map.of(),
                0,
                2,
                Map.of(),
                Map.of(),
                Map.of(),
                8));
        lender.bring(DENSE, ONE, zip(RowExpr.of(new RowOp.RandomFold(4, 7), List.of(NUMBER)), BinaryOp.NOT_EQUAL, 1));
        partner.bring(between(2500, 3000), ONE);
        assertThat(build().replies()).hasOnlyElementsOfType(Wire.Share.class);

        partner.bring(between(2801, 3000), ONE);
        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    /** Each way of leaving out the first rows of the other site's cohort is tried at both sites, with 49 and with 50. */
    @ParameterizedTest
    @ValueSource(strings = {"cohort", "weight", "flag", "two values", "factor", "choice", "code"})
    void aFilterMayNotLeaveOutAFewOfTheOtherSitesCohort(String spelling) throws Exception {
        for (List<Party> roles : List.of(List.of(lender, partner), List.of(partner, lender))) {
            roles.getFirst().bring(DENSE, ONE, between(1000, 2000));
            filter(roles.getLast(), spelling, between(1049, 2500));
            assertRefused(Refusal.FEW_SHARED_ROWS);

            filter(roles.getLast(), spelling, between(1050, 2500));
            assertThat(cellOf(build(), 1, 1)).isPositive();
        }
    }

    /** The lender's rows from 1,000 to 2,000 are not its cohort, but a factor in a dense column or all that it leaves out. */
    @Test
    void aCohortMayNotLeaveOutAFewOfAnyPartOfTheOtherSitesRows() throws Exception {
        RowExpr part = between(1000, 2000);
        partner.bring(DENSE, ONE, between(1001, 2500));

        lender.bring(zip(DENSE.zip(BinaryOp.MULTIPLY, part), BinaryOp.ADD, 0.5), ONE);
        assertRefused(Refusal.FEW_SHARED_ROWS);
        lender.bring(DENSE, ONE, part.map(UnaryOp.NOT));
        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    /** The flags have pivots of one, and the few rows are in neither the raw table's cell nor the pivoted one's. */
    @Test
    void twoFlagsThatAreMostlyOneMayNotDifferInOneRow() throws Exception {
        lender.bring(between(60, ROWS), ONE);
        partner.bring(between(61, ROWS), ONE);

        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    @Test
    void aCohortMeetsDenseColumnsWithoutACount() throws Exception {
        lender.bring(DENSE, ONE, between(1000, 2000));
        partner.bring(RowExpr.concat(List.of(DENSE, NUMBER)), ONE);

        assertThat(cellOf(attempt(Optional.empty()), 1, 2)).isEqualTo(1000);
    }

    /** In the worst order the cohort would have the tenth of the rows that are nearly 0. */
    @Test
    void aNarrowCohortMeetsALongTailIfItHasEnoughOfTheLargeValues() throws Exception {
        lender.bring(ONE, ONE, between(1000, 1300));
        RowExpr tail = zip(DENSE, BinaryOp.POWER, 8);
        partner.bring(tail, ONE);
        assertThat(cellOf(build(), 1, 1)).isEqualTo(300);

        RowExpr dust = zip(between(1002, 1300), BinaryOp.MULTIPLY, 1 - 1e-9);
        partner.bring(tail.zip(BinaryOp.MULTIPLY, ONE.zip(BinaryOp.SUBTRACT, dust)), ONE);
        assertRefused(Refusal.FEW_SHARED_ROWS);

        lender.bring(ONE, ONE, between(1002, 1300));
        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    /** Two hundred and more pairs, so several words of each bit. One category is then made to begin a row early. */
    @Test
    void twoOneHotBlocksMeetUnlessOnePairIsRare() throws Exception {
        lender.bring(categories(200, -1), ONE);
        partner.bring(categories(300, -1), ONE);
        Try built = build();
        assertThat(List.of(cellOf(built, 0, 0), cellOf(built, 1, 1), cellOf(built, 2, 0), cellOf(built, 14, 9)))
                .containsExactly(200.0, 100.0, 0.0, 200.0);

        partner.bring(categories(300, 8), ONE);
        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    /** The columns share 100 rows. In all but two of them the lender's is dust. */
    @Test
    void enoughSharedRowsDoNotExcuseADominatedCell() throws Exception {
        RowExpr dust = zip(DENSE, BinaryOp.MULTIPLY, 1e-9);
        lender.bring(between(0, 902).zip(BinaryOp.ADD, dust).zip(BinaryOp.MULTIPLY, between(0, 1000)), ONE);
        partner.bring(between(900, 2000), ONE);

        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    /** Shifted by a little, the columns look dense and get no pivot. The second shift cannot be undone exactly. */
    @ParameterizedTest
    @CsvSource({"0.5, 1, 0", "0.1, 3, 0.7", "0.3, 0.7, 0.1"})
    void aShiftDoesNotMakeSparseColumnsDense(double shift, double scale, double more) throws Exception {
        for (Party party : List.of(lender, partner)) {
            RowExpr shifted = zip(party.side.left(), BinaryOp.ADD, shift);
            party.bring(zip(zip(shifted, BinaryOp.MULTIPLY, scale), BinaryOp.ADD, more), ONE);
        }

        assertRefused(Refusal.FEW_SHARED_ROWS);
    }

    @Test
    void aDealerWhoAddsToACountIsCaught() throws Exception {
        Dealt honest = supply(attempt(Optional.empty()));
        MaskedProductShape shape =
                SecretCountShape.of(ROWS, honest.toPartner.getOrder()).shape();
        RingMatrix forged = shape.newProduct();
        forged.read(honest.toPartner.getProductCorrection().toByteArray());
        RingMatrix more = shape.newProduct();
        more.set(0, 0, 500);
        forged.add(more);
        Wire.Supplies toPartner = honest.toPartner.toBuilder()
                .setProductCorrection(ByteString.copyFrom(forged.toBytes()))
                .build();

        assertThat(attempt(Optional.of(new Dealt(honest.toLender, toPartner))).replies())
                .containsOnly(Refusal.MALFORMED);
    }

    /** The same bit is spoilt in the triple that is used, and in none, half or all of those that check it. */
    @ParameterizedTest
    @ValueSource(ints = {0, Triples.SACRIFICES / 2, Triples.SACRIFICES})
    void aDealerWhoSpoilsATripleIsCaught(int sacrifices) throws Exception {
        Dealt honest = supply(attempt(Optional.empty()));
        byte[] forged = honest.toPartner.getTripleCorrection().toByteArray();
        int copy = forged.length / (1 + Triples.SACRIFICES);
        for (int k = 0; k <= sacrifices; k++) {
            forged[(k + 1) * copy - Long.BYTES - 1] ^= 1;
        }
        Wire.Supplies toPartner = honest.toPartner.toBuilder()
                .setTripleCorrection(ByteString.copyFrom(forged))
                .build();

        assertThat(attempt(Optional.of(new Dealt(honest.toLender, toPartner))).replies())
                .containsOnly(Refusal.MALFORMED);
    }

    /** The same masks on a sum with other coefficients would show the partner the lender's sets. */
    @Test
    void suppliesServeOnlyOnce() throws Exception {
        Optional<Dealt> dealt = Optional.of(supply(attempt(Optional.empty())));
        assertThat(attempt(dealt).replies()).containsOnly(Refusal.FEW_SHARED_ROWS);
        long sent = lines("masked");

        assertThat(attempt(dealt).ordered()).isTrue();
        assertThat(lines("masked")).isEqualTo(sent);
    }

    /** The bound is some ten deviations out, which leaves room for the checksums. */
    @Test
    void whatEachSiteReceivesOfACountIsUniform() throws Exception {
        lender.bring(categories(200, -1), ONE);
        partner.bring(categories(300, 8), ONE);
        Optional<Dealt> dealt = Optional.of(supply(attempt(Optional.empty())));
        List<ByteArrayOutputStream> received = List.of(tap.toHost, tap.toCaller);
        received.forEach(ByteArrayOutputStream::reset);

        assertThat(attempt(dealt).replies()).containsOnly(Refusal.FEW_SHARED_ROWS);
        for (ByteArrayOutputStream stream : received) {
            byte[] bytes = stream.toByteArray();
            long[] counts = new long[256];
            IntStream.range(PLAIN_BYTES, bytes.length).forEach(at -> counts[bytes[at] & 0xFF]++);
            double expected = (bytes.length - PLAIN_BYTES) / 256.0;
            assertThat(expected).isGreaterThan(1000);
            assertThat(Arrays.stream(counts)
                            .mapToDouble(count -> Math.pow(count - expected, 2) / expected)
                            .sum())
                    .isLessThan(500);
        }
    }

    private static void filter(Party party, String spelling, RowExpr flag) {
        RowExpr weights = zip(DENSE, BinaryOp.ADD, 2);
        RowExpr seven = RowExpr.constant(7);
        switch (spelling) {
            case "cohort" -> party.bring(DENSE, weights, flag);
            case "weight" -> party.bring(DENSE, zip(flag, BinaryOp.ADD, 1));
            case "flag" -> party.bring(flag, weights);
            case "two values" -> party.bring(zip(flag, BinaryOp.ADD, 1).map(UnaryOp.SQRT), ONE);
            case "factor" -> party.bring(DENSE.zip(BinaryOp.MULTIPLY, flag), ONE);
            case "choice" -> party.bring(flag.choose(DENSE, seven), ONE);
            default ->
                party.bring(
                        flag.zip(BinaryOp.ADD, zip(between(2800, ROWS), BinaryOp.MULTIPLY, 2))
                                .zip(BinaryOp.ADD, seven),
                        ONE);
        }
    }

    private static RowExpr between(int from, int to) {
        return zip(NUMBER, BinaryOp.GREATER_OR_EQUAL, from).zip(BinaryOp.AND, zip(NUMBER, BinaryOp.LESS, to));
    }

    private static RowExpr categories(int rows, int early) {
        return RowExpr.concat(IntStream.range(0, ROWS / rows)
                .mapToObj(category -> between(category * rows - (category == early ? 1 : 0), (category + 1) * rows))
                .toList());
    }

    private static void assertRefused(Refusal refusal) throws Exception {
        long blocks = lines("block");
        assertThat(build().replies()).containsOnly(refusal);
        assertThat(lines("block")).isEqualTo(blocks);
    }

    private static long lines(String word) throws IOException {
        return (lender.logText() + partner.logText())
                .lines()
                .filter(line -> line.contains('"' + word + '"'))
                .count();
    }

    private static Try build() throws InterruptedException {
        Try first = attempt(Optional.empty());
        return first.ordered() ? attempt(Optional.of(supply(first))) : first;
    }

    private static Dealt supply(Try ordered) throws InterruptedException {
        Wire.Supplies toLender = DealerRandomness.seeded(((Wire.Share) ordered.lenders).getOrder());
        Wire.Supplies toPartner = DealerRandomness.seeded(((Wire.Share) ordered.partners).getOrder());
        return new Dealt(
                toLender,
                DealerRandomness.corrected(
                        SecretCountShape.of(ROWS, toLender.getOrder()), toLender, toPartner, THROTTLE));
    }

    private static Try attempt(Optional<Dealt> supplies) {
        Stamp stamp = new Stamp(new AttemptId(new JobId("build"), 1), 0, ++tries);
        Wire.Deal toLender = dealWith(partner, supplies.map(Dealt::toLender));
        Wire.Deal toPartner = dealWith(lender, supplies.map(Dealt::toPartner));
        CompletableFuture<AdditiveShare> lenders = lender.multiply(stamp, toLender, () -> true);
        CompletableFuture<AdditiveShare> partners = partner.multiply(stamp, toPartner, () -> true);
        return new Try(toLender, toPartner, replyOf(lenders), replyOf(partners));
    }

    private static Wire.Deal dealWith(Party peer, Optional<Wire.Supplies> supplies) {
        Wire.Deal.Builder deal = Wire.Deal.newBuilder()
                .setJob("job")
                .setRows(ROWS)
                .setPeer(peer.id.name())
                .setCalls(peer == partner)
                .setPeerCols(peer.side.resultRows())
                .setSeed(Masks.freshSeed());
        supplies.ifPresent(deal::setSupplies);
        return deal.build();
    }

    private static Object replyOf(CompletableFuture<AdditiveShare> reply) {
        return reply.<Object>handle((share, failure) -> failure == null
                        ? share.message()
                        : Declined.verdictOf(failure).answer())
                .join();
    }

    /** About the pivots, which none of the columns that are asked for has. */
    private static double cellOf(Try built, int row, int col) throws InterruptedException {
        assertThat(built.replies()).hasOnlyElementsOfType(Wire.Share.class);
        Wire.Share left = (Wire.Share) built.lenders;
        Wire.Share right = (Wire.Share) built.partners;
        MaskedProductShape shape = new MaskedProductShape(ROWS, lender.side.resultRows(), partner.side.resultRows());
        RingMatrix sum =
                Masks.product(shape, masksOf(lender, built.toLender), masksOf(partner, built.toPartner), THROTTLE);
        for (Wire.Share share : List.of(left, right)) {
            RingMatrix cells = shape.newProduct();
            cells.read(share.getCells().toByteArray());
            sum.add(cells);
        }
        return FixedPoint.decode(sum.get(row, col), left.getExponents(row), right.getExponents(col));
    }

    private static Masks masksOf(Party party, Wire.Deal deal) {
        return Masks.dealt(deal, party.id, party.version(), party.side.lineage());
    }

    private static RowExpr zip(RowExpr left, BinaryOp function, double right) {
        return left.zip(function, RowExpr.constant(right));
    }

    private static Matrix table(int rows, int cols, ToDoubleBiFunction<Integer, Integer> cell) {
        return new Matrix(
                rows,
                cols,
                IntStream.range(0, rows * cols)
                        .mapToDouble(at -> cell.applyAsDouble(at / cols, at % cols))
                        .toArray());
    }
}
