package org.larkspur.masked;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.joint.AdditiveShare;
import org.larkspur.kernels.ring.RingMatrix;
import org.larkspur.kernels.ring.RingProduct;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.masked.FixedPoint;
import org.larkspur.protocol.masked.MaskedProductShape;
import org.larkspur.protocol.masked.Masks;
import org.larkspur.site.boundary.Anchors;
import org.larkspur.site.boundary.Audit;

/** Two real sites over real TLS, under a coordinator that the test plays, and that does not always behave. */
@Timeout(120)
class ExchangeTest {
    private static final Authority AUTHORITY = Authority.create();
    private static final int ROWS = 20_000;
    private static final int FIRST_ROW = 1500;
    private static final double MARKER = 1.2345678901234567;
    private static final MaskedProductShape SHAPE = new MaskedProductShape(ROWS, 5, 4);

    /** A constant, a zero, a marker in every other row, and a mean that dwarfs the spread. */
    private static final Matrix X = table(ROWS, 1, _ -> 7, _ -> 0, _ -> MARKER, noise -> 1e9 + noise);

    private static final Matrix Z = table(FIRST_ROW + ROWS + 700, 2, _ -> -3, _ -> MARKER, noise -> Math.exp(noise));

    @TempDir
    Path root;

    private final AtomicBoolean wanted = new AtomicBoolean(true);
    private Party lender;
    private Party partner;
    private Tap tap;
    private InetSocketAddress port;
    private int tries;

    private record Try(
            Wire.Deal toLender,
            Wire.Deal toPartner,
            CompletableFuture<AdditiveShare> lenders,
            CompletableFuture<AdditiveShare> partners) {}

    @AfterEach
    void stop() throws IOException {
        wanted.set(false);
        lender.close();
        partner.close();
        tap.close();
    }

    @Test
    void theSharesAndTheMasksAddUpToTheProduct() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        Try done = begin(FIRST_ROW, Masks.freshSeed(), Masks.freshSeed());
        Wire.Share left = done.lenders.get().message();
        Wire.Share right = done.partners.get().message();

        RingMatrix sum = cellsOf(left);
        sum.add(cellsOf(right));
        sum.add(productOf(masksOf(lender, done.toLender), masksOf(partner, done.toPartner)));
        for (int i = 0; i < SHAPE.callerCols(); i++) {
            for (int j = 0; j < SHAPE.hostCols(); j++) {
                double[] x = pivoted(X, 0, i, left);
                double[] z = pivoted(Z, FIRST_ROW, j, right);
                assertThat(FixedPoint.decode(sum.get(i, j), left.getExponents(i), right.getExponents(j)))
                        .isCloseTo(dot(x, z), within(4e-16 * Math.sqrt(dot(x, x) * dot(z, z))));
            }
        }
        assertThat(left.getPivots(3)).isEqualTo(1e9);
        assertThat(Audit.of(lender.logFolder(), Anchors.NONE).clean()).isTrue();
        assertThat(Audit.of(partner.logFolder(), Anchors.NONE).clean()).isTrue();
    }

    @Test
    void whatEachSiteReceivesIsUniformAndHoldsNoMarker() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        Try done = begin(FIRST_ROW, seed(1), seed(2));
        int lendersScale = done.lenders.get().message().getExponents(2);
        int partnersScale = done.partners.get().message().getExponents(1);

        assertHides(tap.toHost.toByteArray(), SHAPE.callerCols(), lendersScale);
        assertHides(tap.toCaller.toByteArray(), SHAPE.hostCols(), partnersScale);
    }

    /** Without the pad the lender's share would be -t(R) (Z + S), from which the dealer could take t(R) Z. */
    @Test
    void aShareIsFreshlyPaddedEvenIfTheDealerRepeatsItsSeeds() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        byte[] first = begin(FIRST_ROW, seed(1), seed(2))
                .lenders
                .get()
                .message()
                .getCells()
                .toByteArray();
        byte[] second = begin(FIRST_ROW, seed(1), seed(2))
                .lenders
                .get()
                .message()
                .getCells()
                .toByteArray();

        assertThat(IntStream.range(0, first.length)
                        .filter(at -> first[at] == second[at])
                        .count())
                .isLessThan(first.length / 10);
    }

    @Test
    void aRangeThatIsOffByOneRowIsAMismatchOfKeys() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        Try shifted = begin(FIRST_ROW + 1, seed(1), seed(2));

        assertThat(refusalOf(shifted.partners)).isEqualTo(Refusal.KEYS_INTERLEAVE);
        assertThat(refusalOf(shifted.lenders)).isEqualTo(Refusal.PEER_LOST);
        assertThat(tap.toCaller.size()).isZero();
        assertNothingMasked();
    }

    /** The partner's total, less its sums over every lender's range, would be the sums of its last 20 rows. */
    @Test
    void aRangeMayNotLeaveOutAFewOfThePartnersRows() throws Exception {
        Matrix z = table(FIRST_ROW + ROWS + 20, 2, _ -> -3, _ -> MARKER, noise -> Math.exp(noise));
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"), z);
        Try narrow = begin(FIRST_ROW, seed(1), seed(2));

        assertThat(narrow.partners).failsWithin(Duration.ofMinutes(1));
        assertThat(refusalOf(narrow.partners)).isEqualTo(Refusal.NARROW_FILTER);
        assertNothingMasked();
    }

    @Test
    void aRangeThatCannotBeRecordedIsNotServedUntilItCan() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        Path records = root.resolve("partner/marks/served-ranges");
        Files.delete(records);
        Try failed = begin(FIRST_ROW, seed(1), seed(2));

        assertThat(refusalOf(failed.partners)).isEqualTo(Refusal.PEER_LOST);
        assertThat(refusalOf(failed.lenders)).isEqualTo(Refusal.PEER_LOST);
        assertNothingMasked();

        Files.createDirectory(records);
        assertThat(begin(FIRST_ROW, seed(1), seed(2)).lenders).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void aLenderThatHasNotOptedInSaysNothing() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        lender.exchangeWith("another-partner");

        assertThat(refusalOf(begin(FIRST_ROW, seed(1), seed(2)).lenders)).isEqualTo(Refusal.NOT_OPTED_IN);
        assertThat(tap.toHost.size()).isZero();
        assertNothingMasked();
    }

    @Test
    void aLenderThatNoLongerSharesItsBorrowersMeetsNoRangeThatWasMadeFromThem() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        Wire.Deal linked = Wire.Deal.newBuilder()
                .setJob("job")
                .setRows(ROWS)
                .setPeer("partner")
                .setCalls(true)
                .setPeerCols(SHAPE.hostCols())
                .setSeed(seed(1))
                .setLinked(true)
                .build();

        assertThat(refusalOf(
                        lender.multiply(new Stamp(new AttemptId(new JobId("build"), 1), 0, 1), linked, wanted::get)))
                .isEqualTo(Refusal.BORROWERS_NOT_SHARED);
        assertThat(tap.toHost.size()).isZero();
    }

    @Test
    void aPartnerThatHasNotOptedInGetsNoRow() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        partner.exchangeWith();

        assertThat(refusalOf(begin(FIRST_ROW, seed(1), seed(2)).lenders)).isEqualTo(Refusal.PEER_LOST);
        assertNothingMasked();
    }

    @Test
    void theDealerCannotAnswerForThePartner() throws Exception {
        start(AUTHORITY.issueToCoordinator("partner", List.of()), AUTHORITY.issueToSite("lender"));

        assertThat(refusalOf(begin(FIRST_ROW, seed(1), seed(2)).lenders)).isEqualTo(Refusal.PEER_LOST);
        assertThat(tap.toHost.size()).isZero();
    }

    @Test
    void theDealerCannotCallForTheLender() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToCoordinator("lender", List.of()));

        assertThat(refusalOf(begin(FIRST_ROW, seed(1), seed(2)).lenders)).isEqualTo(Refusal.PEER_LOST);
        assertThat(tap.toCaller.size()).isZero();
    }

    @Test
    void strangersWhoCrowdThePortKeepNoLenderOut() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        List<Socket> strangers = new ArrayList<>();
        try {
            for (int i = 0; i < 200; i++) {
                strangers.add(new Socket(port.getHostString(), port.getPort()));
            }
            assertThat(begin(FIRST_ROW, seed(1), seed(2)).lenders).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            strangers.forEach(PeerConnector::closeQuietly);
        }
    }

    @Test
    void aSiteThatCallsAndSendsOnlyKeepAlivesKeepsNoOtherLenderOut() throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        SocketFactory rival = AUTHORITY.issueToSite("rival").sslContext().getSocketFactory();
        List<Socket> calls = new ArrayList<>();
        try {
            for (int i = 0; i < 140; i++) {
                calls.add(rival.createSocket(port.getHostString(), port.getPort()));
                calls.forEach(ExchangeTest::keepAlive);
            }
            assertThat(begin(FIRST_ROW, seed(1), seed(2)).lenders).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            calls.forEach(PeerConnector::closeQuietly);
        }
    }

    private static void keepAlive(Socket call) {
        try {
            call.getOutputStream().write(new byte[Integer.BYTES]);
        } catch (IOException turnedAway) {
            PeerConnector.closeQuietly(call);
        }
    }

    /** Both sites are told the same, so that their opt-ins agree wherever they can. */
    @ParameterizedTest
    @CsvSource({
        "30, 1500, 0, 0",
        "19999, 1500, 0, 0",
        "19999, 1501, 0, 0",
        "20000, 9223372036854775807, 0, 0",
        "20000, 1500, 1, 0",
        "20000, 1500, -1, 0",
        "20000, 1500, 0, 20001"
    })
    void aForgedDealMovesNoMaskedByte(long rows, long firstRow, int moreCols, int threshold) throws Exception {
        start(AUTHORITY.issueToSite("partner"), AUTHORITY.issueToSite("lender"));
        Stamp stamp = new Stamp(new AttemptId(new JobId("build"), 1), 0, 1);
        Wire.Deal.Builder deal = Wire.Deal.newBuilder()
                .setJob("job")
                .setRows(rows)
                .setThreshold(threshold)
                .setSeed(seed(1));
        Wire.Deal toLender = deal.clone()
                .setPeer("partner")
                .setCalls(true)
                .setPeerCols(SHAPE.hostCols() + moreCols)
                .build();
        Wire.Deal toPartner = deal.setPeer("lender")
                .setFirstRow(firstRow)
                .setPeerCols(SHAPE.callerCols() + moreCols)
                .build();

        CompletableFuture<AdditiveShare> partners = partner.multiply(stamp, toPartner, wanted::get);
        assertThat(lender.multiply(stamp, toLender, wanted::get))
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableOfType(ExecutionException.class);
        wanted.set(false);

        assertThat(partners).failsWithin(Duration.ofMinutes(1)).withThrowableOfType(ExecutionException.class);
        assertThat(lender.logText() + partner.logText()).doesNotContain("\"masked\"");
    }

    private void start(Credentials tapAsHost, Credentials tapAsCaller) throws Exception {
        start(tapAsHost, tapAsCaller, Z);
    }

    private void start(Credentials tapAsHost, Credentials tapAsCaller, Matrix z) throws Exception {
        SiteId host = new SiteId("partner");
        port = Tap.freeAddress();
        partner = new Party(root, AUTHORITY.issueToSite("partner"), Map.of(host, port), z, row -> 3 * row);
        tap = new Tap(tapAsHost, tapAsCaller, port);
        lender = new Party(
                root, AUTHORITY.issueToSite("lender"), Map.of(host, tap.address()), X, row -> 3 * (FIRST_ROW + row));
    }

    private Try begin(long firstRow, ByteString lendersSeed, ByteString partnersSeed) {
        Stamp stamp = new Stamp(new AttemptId(new JobId("build"), 1), 0, ++tries);
        Wire.Deal both = Wire.Deal.newBuilder().setJob("job").setRows(ROWS).build();
        Wire.Deal toLender = both.toBuilder()
                .setPeer("partner")
                .setCalls(true)
                .setPeerCols(SHAPE.hostCols())
                .setSeed(lendersSeed)
                .build();
        Wire.Deal toPartner = both.toBuilder()
                .setPeer("lender")
                .setFirstRow(firstRow)
                .setPeerCols(SHAPE.callerCols())
                .setSeed(partnersSeed)
                .build();
        return new Try(
                toLender,
                toPartner,
                lender.multiply(stamp, toLender, wanted::get),
                partner.multiply(stamp, toPartner, wanted::get));
    }

    private void assertNothingMasked() throws IOException {
        assertThat(lender.logText() + partner.logText())
                .doesNotContain("\"masked\"")
                .doesNotContain("outline");
    }

    /** The seeds are fixed, so these bounds, of about six deviations, cannot fail by chance one day. */
    private static void assertHides(byte[] received, int cols, int markersExponent) {
        int end = received.length - Integer.BYTES;
        ByteBuffer blocks = ByteBuffer.wrap(
                received, end - ROWS * cols * RingMatrix.CELL_BYTES, ROWS * cols * RingMatrix.CELL_BYTES);
        long[][][] counts = new long[cols][RingMatrix.CELL_BYTES][256];
        for (long first = 0; first < ROWS; first += SHAPE.blockRowsFrom(first)) {
            int rows = SHAPE.blockRowsFrom(first);
            for (int word = 0; word < 2 * cols * rows; word++) {
                for (int place = 0; place < Long.BYTES; place++) {
                    counts[word / rows % cols][word / (rows * cols) * Long.BYTES + place][blocks.get() & 0xFF]++;
                }
            }
        }
        double expected = ROWS / 256.0;
        assertThat(Stream.of(counts)
                        .flatMap(Stream::of)
                        .map(byValue -> Arrays.stream(byValue)
                                .mapToDouble(count -> Math.pow(count - expected, 2) / expected)
                                .sum()))
                .as("chi-squared of each byte of each column")
                .allSatisfy(statistic -> assertThat(statistic).isBetween(130.0, 400.0));
        Set<Long> markers = new HashSet<>();
        for (long form : new long[] {
            Double.doubleToLongBits(MARKER), FixedPoint.encode(MARKER, Math.scalb(1.0, markersExponent), 0)
        }) {
            Collections.addAll(markers, form, Long.reverseBytes(form));
        }
        assertThat(IntStream.rangeClosed(0, received.length - Long.BYTES)
                        .filter(at -> markers.contains(ByteBuffer.wrap(received).getLong(at))))
                .isEmpty();
    }

    private static Answer refusalOf(CompletableFuture<AdditiveShare> share) {
        return Declined.verdictOf(share.handle((_, failure) -> failure).join()).answer();
    }

    private static Masks masksOf(Party party, Wire.Deal deal) {
        return Masks.dealt(deal, party.id, party.version(), party.side.lineage());
    }

    private static RingMatrix productOf(Masks left, Masks right) {
        RingMatrix sum = SHAPE.newProduct();
        for (long first = 0; first < ROWS; first += SHAPE.blockRowsFrom(first)) {
            RingMatrix r = new RingMatrix(SHAPE.blockRowsFrom(first), SHAPE.callerCols());
            RingMatrix s = new RingMatrix(r.rows(), SHAPE.hostCols());
            left.fill(r);
            right.fill(s);
            RingProduct.addCross(r, s, sum);
        }
        return sum;
    }

    private static RingMatrix cellsOf(Wire.Share share) {
        RingMatrix cells = SHAPE.newProduct();
        cells.read(share.getCells().toByteArray());
        return cells;
    }

    private static double[] pivoted(Matrix rows, int first, int col, Wire.Share share) {
        return IntStream.range(first, first + ROWS)
                .mapToDouble(row -> col == rows.cols() ? 1 : rows.get(row, col) - share.getPivots(col))
                .toArray();
    }

    private static double dot(double[] x, double[] z) {
        return IntStream.range(0, ROWS)
                .mapToObj(row -> new BigDecimal(x[row]).multiply(new BigDecimal(z[row])))
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .doubleValue();
    }

    private static ByteString seed(int value) {
        byte[] seed = new byte[Masks.SEED_BYTES];
        Arrays.fill(seed, (byte) value);
        return ByteString.copyFrom(seed);
    }

    /** Each column is a function of Gaussian noise. A marker gives way to the noise in every other row. */
    private static Matrix table(int rows, int seed, DoubleUnaryOperator... columns) {
        SplittableRandom random = new SplittableRandom(seed);
        double[] cells = new double[rows * columns.length];
        Arrays.setAll(cells, at -> {
            double noise = random.nextGaussian();
            double value = columns[at % columns.length].applyAsDouble(noise);
            return value == MARKER && at / columns.length % 2 == 0 ? noise : value;
        });
        return new Matrix(rows, columns.length, cells);
    }
}
