package org.larkspur.masked;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.ScoreWaves;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.SharedSigmoid;
import org.larkspur.kernels.ring.SharedWaves;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.masked.CpuThrottle;
import org.larkspur.protocol.masked.DealerRandomness;
import org.larkspur.protocol.masked.FixedPoint;
import org.larkspur.protocol.masked.SecretCountShape;
import org.larkspur.protocol.masked.TicketMasks;
import org.larkspur.site.boundary.Anchors;
import org.larkspur.site.boundary.Audit;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.testing.KnownIssue;

/** A lender, a partner and a dealer over real TLS, under a coordinator that the test plays, and that does not always behave. */
@Timeout(120)
class JoinedSumTest {
    private static final Authority AUTHORITY = Authority.create();
    private static final AttemptId ATTEMPT = new AttemptId(new JobId("job"), 1);
    private static final CpuThrottle THROTTLE = new CpuThrottle(2, () -> false);
    private static final SiteId PARTNER = new SiteId("partner");

    /** Two blocks and a part of one. */
    private int rows = 9000;

    private static final int FIRST_ROW = 700;
    private static final double[] USUAL = {0.4, -0.7, -2, 0.5, -0.01};

    /** A number, a flag, the label, and the row's position. */
    private Matrix x = table(rows, 4, 1);

    /** A number, a bureau's score, a flag, and a number of which one row is far out. */
    private Matrix z = table(FIRST_ROW + rows + 300, 4, 2);

    private static final Wire.Joined STREAM = Wire.Joined.newBuilder()
            .setStream(Wire.Nothing.getDefaultInstance())
            .build();
    private static final RowExpr LOANS = RowExpr.source(Party.DATA, 4);

    @TempDir
    Path root;

    private final AtomicBoolean wanted = new AtomicBoolean(true);
    private Map<SiteId, InetSocketAddress> addresses;
    private Party lender;
    private Party partner;
    private Party dealer;
    private Cohort cohort = Cohort.allOf(Party.DATA);
    private final RowExpr lendersColumns = RowExpr.concat(List.of(LOANS.select(0, 1), RowExpr.ONE));
    private RowExpr partnersColumns = LOANS.select(0, 1);
    private RowExpr label = LOANS.select(2);
    private RowExpr weight = RowExpr.ONE;
    private int steps;
    private int counts;

    private record Try(CompletableFuture<AdditiveShare> lenders, CompletableFuture<AdditiveShare> partners) {
        /** Once both have ended: the lender's refusal and the partner's, where each has one. */
        List<Answer> refusals() {
            return List.of(lenders, partners).stream()
                    .flatMap(share -> share.handle((_, failure) -> Optional.ofNullable(failure)).join().stream())
                    .map(failure -> Declined.verdictOf(failure).answer())
                    .toList();
        }
    }

    @BeforeEach
    void start() throws IOException {
        addresses = Map.of(PARTNER, Tap.freeAddress(), Party.DEALER, Tap.freeAddress());
        dealer = party("dealer", x);
        partner = party("partner", z);
        lender = party("lender", x);
    }

    @AfterEach
    void stop() throws IOException {
        wanted.set(false);
        lender.close();
        partner.close();
        dealer.close();
    }

    @Test
    void eachPassAddsUpToTheGradientAndEveryLogIsClean() throws IOException {
        assertThat(stream().refusals()).isEmpty();

        assertIsTheGradient(pass(0, USUAL), USUAL);
        assertIsTheGradient(pass(1, new double[5]), new double[5]);
        assertIsTheGradient(pass(TicketMasks.TICKETS - 1, USUAL), USUAL);

        for (Party party : List.of(lender, partner, dealer)) {
            assertThat(Audit.of(party.logFolder(), Anchors.NONE).clean()).isTrue();
            assertThat(party.logText()).contains("\"kind\":\"masked\"");
        }
    }

    @Test
    void rowsOutsideTheLendersCohortAddNothing() {
        cohort = cohort.and(List.of(LOANS.select(0).zip(BinaryOp.GREATER, RowExpr.constant(-0.3))));
        assertThat(stream().refusals()).isEmpty();
        assertIsTheGradient(pass(0, USUAL), USUAL);

        cohort = cohort.and(List.of(LOANS.select(3).zip(BinaryOp.LESS, RowExpr.constant(-1))));
        assertThat(stream().refusals()).isEmpty();
        assertIsTheGradient(pass(0, USUAL), USUAL);
    }

    /** The wider passes have so many blocks that all their stages are under way at once. */
    @ParameterizedTest
    @CsvSource({"true, 0, 0", "false, 0, 3", "false, 3, 2", "true, 1, 2", "true, 3, 2"})
    void aPassMayBeWeightedAndMayGiveColumnsOfTheHessian(boolean weighted, int first, int count) throws IOException {
        resize(count == 2 && first == 3 ? 70_000 : 9000);
        cohort = cohort.and(List.of(LOANS.select(0).zip(BinaryOp.GREATER, RowExpr.constant(-1))));
        weight = weighted ? LOANS.select(0).zip(BinaryOp.ADD, RowExpr.constant(1.5)) : RowExpr.ONE;
        Wire.Joined.Builder step = Wire.Joined.newBuilder()
                .setWeighted(weighted)
                .setFirstColumn(first)
                .setHessianColumns(count);
        assertThat(stream().refusals()).isEmpty();

        Try done = ask(
                step.setTicket(0), lenders(USUAL).fragment(), partners(USUAL).fragment());

        assertThat(done.refusals()).isEmpty();
        RingMatrix sums = sumOf(done, 5 * Math.max(1, count));
        List<Wire.Share> shares =
                List.of(done.lenders.join().message(), done.partners.join().message());
        for (int cell = 0; cell < sums.rows(); cell++) {
            int of = cell % 5;
            int col = cell / 5;
            double sum = 0;
            for (int row = 0; row < rows; row++) {
                double[] cells = cellsOf(row, z);
                double p = probabilityOf(cells, USUAL);
                double curve = count == 0 ? p - x.get(row, 2) : p * (1 - p) * cells[first + col];
                sum += x.get(row, 0) > -1 ? cells[of] * curve * (weighted ? x.get(row, 0) + 1.5 : 1) : 0;
            }
            int exponent = shares.get(of / 3).getExponents(of % 3)
                    - shares.stream()
                            .mapToInt(share -> share.getFactorExponents(col))
                            .sum();
            assertThat(FixedPoint.decode(sums.get(cell, 0), exponent, SharedSigmoid.BITS))
                    .isCloseTo(sum, withinPercentage(1e-7));
        }
        Try again = ask(
                step.setTicket(Math.max(0, count - 1)),
                lenders(USUAL).fragment(),
                partners(USUAL).fragment());
        assertThat(again.refusals()).as("its last ticket").containsExactly(Refusal.PEER_LOST, Refusal.PEER_LOST);
    }

    @ParameterizedTest
    @CsvSource({"1024", "3001", "10240"})
    void aGradientIsTheSameInBlocksOfAnySize(int blockRows) {
        assertThat(stream().refusals()).isEmpty();

        Try done = ask(
                Wire.Joined.newBuilder().setTicket(0).setBlockRows(blockRows),
                lenders(USUAL).fragment(),
                partners(USUAL).fragment());

        assertIsTheGradient(done, USUAL);
    }

    @ParameterizedTest
    @CsvSource({"-1", "1", "10241"})
    void aSiteTakesNoBlocksOfAnAbsurdSize(int blockRows) {
        assertThat(lender.joins.objectionTo(
                        deal(true, Wire.Joined.newBuilder().setTicket(0).setBlockRows(blockRows)),
                        new Purpose(Party.ADA, new Stamp(ATTEMPT, 1, 1), lender.version()),
                        new Work(List.of(lenders(USUAL).fragment()), Set.of())))
                .contains(Refusal.MALFORMED);
    }

    @ParameterizedTest
    @CsvSource({"0", "1e-9"})
    void weightsThatLeaveAFewRowsGetNoTicketsForAHessian(double ofTheRest) throws IOException {
        weight = LOANS.select(3).zip(BinaryOp.LESS, RowExpr.constant(5)).zip(BinaryOp.ADD, RowExpr.constant(ofTheRest));

        assertThat(stream().refusals()).isNotEmpty();
        assertThat(maskedLines()).isZero();
    }

    /** At coefficients of zero every slope is a quarter. */
    @Test
    @KnownIssue(value = "J7: a Hessian is judged only as its gradient", symptom = "one row's amount")
    void aHessianIsRefusedIfAFlagAndAnAmountShareOneRow() throws IOException {
        int shared = IntStream.range(0, rows)
                .filter(row -> x.get(row, 1) == 1)
                .findFirst()
                .orElseThrow();
        Matrix usual = z;
        z = Cellwise.tabulate(z.rows(), 4, (row, col) -> {
            int own = row - FIRST_ROW;
            return col == 0 && own >= 0 && own < rows && own != shared && x.get(own, 1) == 1 ? 0 : usual.get(row, col);
        });
        partner.close();
        root = Files.createDirectory(root.resolve("apart"));
        partner = party("partner", z);
        assertThat(stream().refusals()).isEmpty();

        Try done = ask(
                Wire.Joined.newBuilder().setTicket(0).setFirstColumn(1).setHessianColumns(1),
                lenders(new double[5]).fragment(),
                partners(new double[5]).fragment());

        assertThat(done.refusals().isEmpty() ? 4 * decoded(done)[3] : 0)
                .as("one row's amount, read from the Hessian")
                .isNotCloseTo(z.get(FIRST_ROW + shared, 0), within(1e-6));
    }

    /** With twelve blocks, the dealer's supplies for the waves come between those for later sigmoids. */
    @ParameterizedTest
    @CsvSource({"9000, 32", "46000, 16"})
    void aPassMayGiveEachClassesWavesInTheCohort(int size, int harmonics) throws IOException {
        resize(size);
        cohort = cohort.and(List.of(LOANS.select(0).zip(BinaryOp.GREATER, RowExpr.constant(-0.3))));
        assertThat(stream().refusals()).isEmpty();

        Try done = waves(0, harmonics, USUAL);

        assertThat(done.refusals()).isEmpty();
        RowExpr theirs =
                RowExpr.source(Party.DATA, 8).select(4, 5).times(partners(USUAL).coefficients());
        RowExpr own = RowExpr.source(Party.DATA, 8).select(0, 1, 2);
        RowExpr ours = RowExpr.concat(List.of(own.select(0, 1), RowExpr.ONE))
                .times(lenders(USUAL).coefficients());
        Matrix pooled =
                Cellwise.tabulate(rows, 8, (row, col) -> col < 4 ? x.get(row, col) : z.get(FIRST_ROW + row, col - 4));
        Fragment.Cross asked = new ScoreWaves(cohort, ours, theirs, own.select(2), harmonics).fragment();
        Matrix classes = PlainEvaluator.rows(asked.left(), Map.of(Party.DATA, pooled));
        Matrix terms = PlainEvaluator.rows(asked.right(), Map.of(Party.DATA, pooled));
        RingMatrix found = sumOf(done, 2 * terms.cols());
        for (int cell = 0; cell < found.rows(); cell++) {
            int of = cell / terms.cols();
            int col = cell % terms.cols();
            double sum = IntStream.range(0, rows)
                    .filter(row -> x.get(row, 0) > -0.3)
                    .mapToDouble(row -> classes.get(row, of) * terms.get(row, col))
                    .sum();
            double scale = col == 2 * harmonics ? ScoreWaves.highestPosition(harmonics) : 1;
            // The highest harmonic's cover has a deviation of 2^-26.5.
            assertThat(scale * FixedPoint.decode(found.get(cell, 0), 0, SharedWaves.SUM_BITS))
                    .isCloseTo(sum, within(0x1p-23));
        }
        for (Party party : List.of(lender, partner, dealer)) {
            assertThat(Audit.of(party.logFolder(), Anchors.NONE).clean()).isTrue();
        }
        assertIsTheGradient(pass(1, USUAL), USUAL);
    }

    @Test
    void wavesAreRefusedIfAFewRowsWouldStandOutBeforeAScoreIsMasked() throws IOException {
        label = LOANS.select(3).zip(BinaryOp.LESS, RowExpr.constant(60));
        partnersColumns = LOANS.select(0, 3);
        assertThat(stream().refusals()).isEmpty();
        long sent = maskedLines();

        assertThat(waves(0, 32, 0.4, -0.7, 0, 0.5, 0).refusals()).contains(Refusal.FEW_ROWS_IN_CELL);
        assertThat(waves(1, 16, 0.4, -0.7, -9, 0.5, 0).refusals()).contains(Refusal.UNCERTIFIED_SUM);
        assertThat(waves(2, 16, 0.4, -0.7, 0, 40, 0).refusals()).contains(Refusal.UNCERTIFIED_SUM);

        assertThat(maskedLines()).isEqualTo(sent);
        assertThat(waves(3, 16, 0.4, -0.7, 0, 0.5, 0).refusals()).isEmpty();
    }

    /** The class's scores are then two heaps and one row, which Prony's method reads off the waves. */
    @Test
    void wavesAreRefusedIfThePartnersPartIsOneNumberInAllButOneRowOfAClass() throws IOException {
        Random random = new Random(4);
        int odd = IntStream.range(0, rows)
                .filter(row -> x.get(row, 2) == 1)
                .findFirst()
                .orElseThrow();
        z = Cellwise.tabulate(FIRST_ROW + rows, 4, (row, _) -> {
            boolean defaulted = row >= FIRST_ROW && x.get(row - FIRST_ROW, 2) == 1;
            return defaulted && row != FIRST_ROW + odd ? 0.25 : random.nextDouble(0.6, 2);
        });
        partner.close();
        root = Files.createDirectory(root.resolve("heaped"));
        partner = party("partner", z);

        assertThat(stream().refusals()).isEmpty();

        assertThat(waves(0, 16, 0, -0.7, 0, 0, 0.5).refusals())
                .containsOnly(Refusal.UNCERTIFIED_SUM)
                .hasSize(2);
        assertThat(partner.logText()).doesNotContain("\"what\":\"scores\"");
    }

    /** The other scores vary, so nothing is a heap. But they leave most of the circle empty, where one row shows in exact waves. */
    @Test
    @KnownIssue(value = "J6: waves give a score that lies far from all others", symptom = "one default's own value")
    void wavesAreRefusedIfOneScoreOfAClassLiesFarFromAllOthers() throws IOException {
        Random random = new Random(4);
        int odd = IntStream.range(0, rows)
                .filter(row -> x.get(row, 2) == 1)
                .findFirst()
                .orElseThrow();
        z = Cellwise.tabulate(FIRST_ROW + rows, 4, (row, _) -> row == FIRST_ROW + odd ? 4.5 : random.nextDouble(-1, 0));
        partner.close();
        root = Files.createDirectory(root.resolve("outlying"));
        partner = party("partner", z);
        assertThat(stream().refusals()).isEmpty();

        Try done = waves(0, 16, 0.1, 0, 0, 0, 0.5);

        double position = ScoreWaves.highestPosition(16) / (1 + Math.exp(-0.1 * x.get(odd, 0) - 0.5 * 4.5));
        assertThat(done.refusals().isEmpty() ? positionFarFrom(0.38, sumOf(done, 2 * 33)) : 0)
                .as("one default's own value, read from the waves")
                .isNotCloseTo(position, within(1e-4));
    }

    /** Each difference of neighbouring harmonics weighs a row by its distance from the crowd, until only the farthest is left. */
    private static double positionFarFrom(double crowd, RingMatrix waves) {
        double[] cosines = new double[16];
        double[] sines = new double[16];
        Arrays.setAll(cosines, k -> FixedPoint.decode(waves.get(33 + k, 0), 0, SharedWaves.SUM_BITS));
        Arrays.setAll(sines, k -> FixedPoint.decode(waves.get(33 + 16 + k, 0), 0, SharedWaves.SUM_BITS));
        double cos = Math.cos(2 * Math.PI * crowd);
        double sin = Math.sin(2 * Math.PI * crowd);
        for (int left = 15; left >= 2; left--) {
            for (int k = 0; k < left; k++) {
                double cosine = cosines[k];
                cosines[k] = cosines[k + 1] - (cos * cosine - sin * sines[k]);
                sines[k] = sines[k + 1] - (sin * cosine + cos * sines[k]);
            }
        }
        double turns = (Math.atan2(sines[1], cosines[1]) - Math.atan2(sines[0], cosines[0])) / (2 * Math.PI);
        return turns - Math.floor(turns);
    }

    @Test
    void wavesOfAFewHeapsLeaveIfNoneOfThemIsRare() throws IOException {
        Matrix usual = x;
        x = Cellwise.tabulate(rows, 4, (row, col) -> row == 0 && col == 1 ? 3 : usual.get(row, col));
        lender.close();
        root = Files.createDirectory(root.resolve("rare"));
        lender = party("lender", x);
        partnersColumns =
                RowExpr.concat(List.of(LOANS.select(0), LOANS.select(1).zip(BinaryOp.GREATER, RowExpr.constant(20))));
        assertThat(stream().refusals()).isEmpty();

        assertThat(waves(0, 16, 0, 0, 0, 0, 0.5).refusals()).isEmpty();
        assertThat(waves(2, 16, 0, -0.7, 0, 0.5, 0.5).refusals())
                .as("the lender's rare value among varied scores")
                .isEmpty();
        assertThat(waves(4, 16, 0, -0.7, 0, 0, 0.5).refusals())
                .as("the same beside four heaps")
                .contains(Refusal.UNCERTIFIED_SUM);
    }

    /** In the worst order, the cohort would have only the quarter of the rows in which the partner's column is nearly 0. */
    @Test
    void aNarrowCohortIsCertifiedByTheRowsThatItTrulyHas() {
        cohort = cohort.and(List.of(LOANS.select(0).zip(BinaryOp.GREATER, RowExpr.constant(1.3))));
        RowExpr hit = LOANS.select(1).zip(BinaryOp.GREATER, RowExpr.constant(-7));
        partnersColumns = RowExpr.concat(List.of(
                LOANS.select(0).zip(BinaryOp.MULTIPLY, hit).zip(BinaryOp.ADD, RowExpr.constant(1e-7)),
                LOANS.select(1)));
        assertThat(stream().refusals()).isEmpty();

        assertIsTheGradient(pass(0, USUAL), USUAL);
        assertThat(counts).isPositive();
    }

    /** The partner's part is far out in all but two of the cohort's rows, which then have nearly all of the residuals. */
    @Test
    void aCohortWhoseTrueRowsLeaveTwoResidualsIsRefused() throws IOException {
        cohort = cohort.and(List.of(LOANS.select(3).zip(BinaryOp.LESS, RowExpr.constant(900))));
        Matrix usual = z;
        z = Cellwise.tabulate(z.rows(), 4, (row, col) -> {
            boolean far = col == 0 && row >= FIRST_ROW + 2 && row < FIRST_ROW + 900;
            return far ? usual.get(row, 0) + (x.get(row - FIRST_ROW, 2) == 1 ? 20 : -20) : usual.get(row, col);
        });
        partner.close();
        root = Files.createDirectory(root.resolve("far"));
        partner = party("partner", z);
        assertThat(stream().refusals()).isEmpty();
        counts = 0;

        assertThat(pass(0, 0.4, -0.7, -2, 1, 0).refusals())
                .containsExactly(Refusal.UNCERTIFIED_SUM, Refusal.UNCERTIFIED_SUM);
        assertThat(counts).isOne();
        assertThat(partner.logText()).doesNotContain("\"what\":\"scores\"");
    }

    @Test
    void aFarRowOfThePartnersWidensTheReachUntilItIsRefused() {
        partnersColumns = LOANS.select(0, 3);
        double[] far = {0.4, -0.7, -2, 0.5, 0.5};
        assertThat(stream().refusals()).isEmpty();

        assertIsTheGradient(pass(0, far), far);
        assertThat(pass(1, 0.4, -0.7, -2, 0.5, 6).refusals())
                .containsExactly(Refusal.PEER_LOST, Refusal.SCORE_OUT_OF_RANGE);
    }

    /** Without the cover's last bits, a sum over whole multiples of a power of two would end in zeros. */
    @Test
    void theSameGradientHasOtherSharesAndOtherLastDigitsEachTime() {
        assertThat(stream().refusals()).isEmpty();

        List<Try> passes = IntStream.range(0, 12)
                .mapToObj(ticket -> pass(ticket, USUAL))
                .filter(done -> done.refusals().isEmpty())
                .toList();

        assertThat(passes.stream()
                        .map(done -> done.lenders.join().message().getCells())
                        .distinct())
                .hasSize(12);
        List<BigInteger> flags =
                passes.stream().map(done -> sumOf(done, 5).get(1, 0)).toList();
        assertThat(flags.stream().map(sum -> sum.intValue() & 0xFFFF).distinct())
                .hasSizeGreaterThan(6);
        double[] intercepts =
                passes.stream().mapToDouble(done -> decoded(done)[2]).toArray();
        double spread = Arrays.stream(intercepts).max().orElseThrow()
                - Arrays.stream(intercepts).min().orElseThrow();
        assertThat(spread).isBetween(0x1p-36, 0x1p-30);
    }

    @Test
    void aTicketServesOnceAndNoneBeforeItServesAfterIt() throws IOException {
        assertThat(stream().refusals()).isEmpty();
        assertThat(pass(3, USUAL).refusals()).isEmpty();
        long sent = maskedLines();

        for (int ticket : new int[] {3, 2, -1, TicketMasks.TICKETS}) {
            assertThat(pass(ticket, new double[5]).refusals()).containsExactly(Refusal.PEER_LOST, Refusal.PEER_LOST);
        }

        assertThat(maskedLines()).isEqualTo(sent);
        assertIsTheGradient(pass(4, USUAL), USUAL);
    }

    @Test
    void aTicketIsSpentByAPassThatIsRefused() {
        assertThat(stream().refusals()).isEmpty();
        assertThat(pass(0, 0, 0, 0, 100, 0).refusals()).isNotEmpty();

        assertThat(pass(0, USUAL).refusals()).containsExactly(Refusal.PEER_LOST, Refusal.PEER_LOST);
    }

    @Test
    void ticketsServeOnlyTheColumnsAndRowsThatWereCertified() throws IOException {
        assertThat(stream().refusals()).isEmpty();
        long sent = maskedLines();
        cohort = cohort.and(List.of(LOANS.select(0).zip(BinaryOp.GREATER, RowExpr.constant(0))));

        assertThat(pass(0, USUAL).refusals()).containsExactly(Refusal.PEER_LOST, Refusal.PEER_LOST);
        assertThat(maskedLines()).isEqualTo(sent);
    }

    @Test
    void afterAnyPartysRestartOnlyANewStreamServes() throws IOException {
        for (String name : List.of("lender", "partner", "dealer")) {
            assertThat(stream().refusals()).isEmpty();
            restart(name);

            assertThat(pass(0, USUAL).refusals()).containsExactly(Refusal.PEER_LOST, Refusal.PEER_LOST);
            assertThat(stream().refusals()).isEmpty();
            assertIsTheGradient(pass(0, USUAL), USUAL);
        }
    }

    @Test
    void steepCoefficientsAreRefusedBeforeAScoreIsMasked() throws IOException {
        assertThat(stream().refusals()).isEmpty();
        long sent = maskedLines();

        assertThat(pass(0, 0, 0, 0, 100, 0).refusals()).contains(Refusal.UNCERTIFIED_SUM);

        assertThat(maskedLines()).isEqualTo(sent);
    }

    @Test
    void aLabelBetweenTheClassesIsRefused() {
        label = label.zip(BinaryOp.MULTIPLY, RowExpr.constant(0.5));
        assertThat(stream().refusals()).isEmpty();

        assertThat(pass(0, USUAL).refusals()).containsExactly(Refusal.LABEL_NOT_BINARY, Refusal.PEER_LOST);
    }

    /** The partner's own gate sees the flag in all its rows, and so passes it. */
    @Test
    void aPartnersColumnThatIsRareAmongTheLendersRowsIsRefused() throws IOException {
        partnersColumns = LOANS.select(0, 2);

        assertThat(stream().refusals()).containsExactly(Refusal.PEER_LOST, Refusal.FEW_ROWS_IN_CELL);
        assertThat(maskedLines()).isZero();
    }

    @Test
    void ticketsServeOnlyTheLabelThatWasCertified() {
        assertThat(stream().refusals()).isEmpty();
        label = LOANS.select(1);

        assertThat(pass(0, USUAL).refusals()).containsExactly(Refusal.PEER_LOST, Refusal.PEER_LOST);
    }

    /** The gradient at zero has the amount's sum over the label's rows, of which there might be one. */
    @Test
    void aSparseAmountIsNotStreamedUntilItsRowsWithTheLabelAreCounted() throws IOException {
        RowExpr flag = LOANS.select(0).zip(BinaryOp.GREATER, RowExpr.constant(1.5));
        partnersColumns = RowExpr.concat(List.of(LOANS.select(0), flag.zip(BinaryOp.MULTIPLY, LOANS.select(3))));

        assertThat(askOnce(
                                STREAM.toBuilder(),
                                lenders(USUAL).streamed(),
                                partners(USUAL).streamed(),
                                List.of())
                        .lenders
                        .join()
                        .message()
                        .hasOrder())
                .isTrue();
        assertThat(maskedLines()).isZero();
    }

    @Test
    void aSiteTakesOnlyADealerThatItsPolicyAndItsConfigurationName() throws IOException {
        Wire.Deal deal = deal(true, Wire.Joined.newBuilder().setStream(Wire.Nothing.getDefaultInstance()));
        assertThat(objectionTo(deal)).isEmpty();

        for (String other : List.of("partner", "lender", "stranger")) {
            Wire.Deal.Builder forged = deal.toBuilder();
            forged.getJoinedBuilder().setDealer(other);
            assertThat(objectionTo(forged.build())).contains(Refusal.DEALER_NOT_NAMED);
        }
        lender.adopt(SitePolicy.OPEN.withMaskedJoins(Set.of("*"), Set.of("another")));
        assertThat(objectionTo(deal)).contains(Refusal.DEALER_NOT_NAMED);
        assertThat(lender.joins.terms().orElseThrow().dealers()).isEmpty();
    }

    @Test
    void aWithdrawnDealerStopsTheNextPass() throws IOException {
        assertThat(stream().refusals()).isEmpty();
        long sent = maskedLines();
        partner.adopt(SitePolicy.OPEN.withMaskedJoins(Set.of("*"), Set.of()));

        assertThat(pass(0, USUAL).refusals()).containsExactly(Refusal.PEER_LOST, Refusal.DEALER_NOT_NAMED);
        assertThat(maskedLines()).isEqualTo(sent);
    }

    private Optional<Refusal> objectionTo(Wire.Deal deal) {
        return lender.joins.objectionTo(
                deal,
                new Purpose(Party.ADA, new Stamp(ATTEMPT, 1, 1), lender.version()),
                new Work(List.of(lenders(USUAL).streamed()), Set.of()));
    }

    private Try stream() {
        return ask(
                STREAM.toBuilder(), lenders(USUAL).streamed(), partners(USUAL).streamed());
    }

    private Try pass(int ticket, double... coefficients) {
        return ask(
                Wire.Joined.newBuilder().setTicket(ticket),
                lenders(coefficients).fragment(),
                partners(coefficients).fragment());
    }

    private Try waves(int ticket, int harmonics, double... coefficients) {
        return ask(
                Wire.Joined.newBuilder().setTicket(ticket).setHarmonics(harmonics),
                lenders(coefficients).fragment(),
                partners(coefficients).fragment());
    }

    private void resize(int size) throws IOException {
        stop();
        wanted.set(true);
        root = Files.createDirectory(root.resolve("resized"));
        rows = size;
        x = table(rows, 4, 1);
        z = table(FIRST_ROW + rows + 300, 4, 2);
        start();
    }

    /** It supplies a secret count if the sites order one. A pass then takes the next ticket. */
    private Try ask(Wire.Joined.Builder step, Fragment lenders, Fragment partners) {
        Try first = askOnce(step, lenders, partners, List.of());
        if (!first.refusals().isEmpty() || !first.lenders.join().message().hasOrder()) {
            return first;
        }
        counts++;
        Wire.Supplies toLender =
                DealerRandomness.seeded(first.lenders.join().message().getOrder());
        Wire.Supplies toPartner =
                DealerRandomness.seeded(first.partners.join().message().getOrder());
        try {
            toPartner = DealerRandomness.corrected(
                    SecretCountShape.of(rows, toLender.getOrder()), toLender, toPartner, THROTTLE);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        return askOnce(
                step.hasTicket() ? step.setTicket(step.getTicket() + 1) : step,
                lenders,
                partners,
                List.of(toLender, toPartner));
    }

    private Try askOnce(Wire.Joined.Builder step, Fragment lenders, Fragment partners, List<Wire.Supplies> supplies) {
        Stamp stamp = new Stamp(ATTEMPT, ++steps, 1);
        List<Wire.Deal.Builder> deals = List.of(deal(true, step).toBuilder(), deal(false, step).toBuilder());
        IntStream.range(0, supplies.size()).forEach(at -> deals.get(at).setSupplies(supplies.get(at)));
        return new Try(
                lender.take(stamp, deals.getFirst().build(), lenders, wanted::get),
                partner.take(stamp, deals.getLast().build(), partners, wanted::get));
    }

    private Wire.Deal deal(boolean calls, Wire.Joined.Builder step) {
        return Wire.Deal.newBuilder()
                .setJob("job")
                .setPeer(calls ? "partner" : "lender")
                .setCalls(calls)
                .setFirstRow(calls ? 0 : FIRST_ROW)
                .setRows(rows)
                .setPeerCols((calls ? partnersColumns : lendersColumns).cols() + 1)
                .setThreshold(50)
                .setJoined(step.setDealer(Party.DEALER.name()))
                .build();
    }

    private LogitGradient lenders(double[] all) {
        return new LogitGradient(cohort, lendersColumns, Matrix.column(Arrays.copyOf(all, 3)), label, weight);
    }

    private LogitGradient partners(double[] all) {
        return new LogitGradient(
                Cohort.allOf(Party.DATA),
                partnersColumns,
                Matrix.column(Arrays.copyOfRange(all, 3, 5)),
                RowExpr.constant(0));
    }

    private void assertIsTheGradient(Try done, double[] coefficients) {
        assertThat(done.refusals()).isEmpty();
        Matrix theirs = PlainEvaluator.rows(partnersColumns, Map.of(Party.DATA, z));
        Matrix inside = PlainEvaluator.rows(
                cohort.filters().stream()
                        .reduce(
                                LOANS.select(0).zip(BinaryOp.LESS, RowExpr.constant(99)),
                                (a, b) -> a.zip(BinaryOp.AND, b)),
                Map.of(Party.DATA, x));
        double[] found = decoded(done);
        for (int col = 0; col < found.length; col++) {
            double sum = 0;
            double peak = 0;
            for (int row = 0; row < rows; row++) {
                double[] cells = cellsOf(row, theirs);
                sum += inside.get(row, 0) * cells[col] * (probabilityOf(cells, coefficients) - x.get(row, 2));
                peak = Math.max(peak, Math.abs(cells[col]));
            }
            // The cover's deviation is at most 2^-33.5 of the peak.
            assertThat(found[col]).isCloseTo(sum, within(0x1p-30 * peak));
        }
    }

    private double[] cellsOf(int row, Matrix theirs) {
        return new double[] {
            x.get(row, 0), x.get(row, 1), 1, theirs.get(FIRST_ROW + row, 0), theirs.get(FIRST_ROW + row, 1)
        };
    }

    private static double probabilityOf(double[] cells, double[] coefficients) {
        return 1
                / (1
                        + Math.exp(-IntStream.range(0, 5)
                                .mapToDouble(i -> cells[i] * coefficients[i])
                                .sum()));
    }

    private static RingMatrix sumOf(Try done, int count) {
        RingMatrix sum = new RingMatrix(count, 1);
        for (CompletableFuture<AdditiveShare> share : List.of(done.lenders, done.partners)) {
            RingMatrix cells = new RingMatrix(count, 1);
            cells.read(share.join().message().getCells().toByteArray());
            sum.add(cells);
        }
        return sum;
    }

    private static double[] decoded(Try done) {
        RingMatrix sum = sumOf(done, 5);
        return IntStream.range(0, 5)
                .mapToDouble(col -> FixedPoint.decode(
                        sum.get(col, 0),
                        (col < 3 ? done.lenders : done.partners)
                                .join()
                                .message()
                                .getExponents(col % 3),
                        SharedSigmoid.BITS))
                .toArray();
    }

    private long maskedLines() throws IOException {
        return (lender.logText() + partner.logText() + dealer.logText())
                .lines()
                .filter(line -> line.contains("\"kind\":\"masked\""))
                .count();
    }

    private void restart(String name) throws IOException {
        switch (name) {
            case "lender" -> {
                lender.close();
                lender = party(name, x);
            }
            case "partner" -> {
                partner.close();
                partner = party(name, z);
            }
            default -> {
                dealer.close();
                dealer = party(name, x);
            }
        }
    }

    private Party party(String name, Matrix rows) throws IOException {
        long firstKey = name.equals("partner") ? 0 : FIRST_ROW;
        return new Party(root, AUTHORITY.issueToSite(name), addresses, rows, row -> firstKey + row);
    }

    private static Matrix table(int rows, int cols, int seed) {
        Random random = new Random(seed);
        return Cellwise.tabulate(rows, cols, (row, col) -> switch (seed * 10 + col) {
            case 11 -> random.nextInt(4) == 0 ? 1 : 0;
            case 12 -> random.nextInt(8) == 0 ? 1 : 0;
            case 13 -> row;
            case 21 -> Math.rint(20 + 40 * random.nextGaussian());
            case 22 -> row < FIRST_ROW + 20 ? 1 : 0;
            case 23 -> row == 5000 ? 100 : random.nextGaussian();
            default -> random.nextGaussian();
        });
    }
}
