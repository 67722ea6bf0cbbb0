package org.larkspur.kernels.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both sites and the dealer, with every message cut to the bytes that travel, against the sigmoid in big numbers. */
class SharedSigmoidTest {
    private static final double LAST_PLACE = Math.scalb(1.0, -SharedSigmoid.BITS);
    private static final double MOST_ERROR = 2e-12;
    private static final MathContext DIGITS = new MathContext(30);

    private final Random random = new Random(5);

    private boolean slopes;

    /** All that the lender receives, from the partner and from the dealer, and all that the partner does. */
    private final List<byte[]> received = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {64, 128, 256, 512, 1024})
    void isRightOnBothSidesOfEveryCellsEdge(int size) {
        Reach reach = new Reach(size);
        double[] scores = IntStream.rangeClosed(2 - 2 * size, 2 * size - 2)
                .mapToObj(cell -> DoubleStream.of(-LAST_PLACE, 0, LAST_PLACE).map(off -> cell / 2.0 + off))
                .flatMapToDouble(three -> three)
                .filter(score -> Math.abs(score) <= size - 1)
                .toArray();
        double[] partners = Arrays.stream(scores)
                .map(score -> Math.clamp(Math.rint(score), -reach.partnersLimit(), reach.partnersLimit()))
                .toArray();
        double[] lenders = new double[scores.length];
        Arrays.setAll(lenders, row -> scores[row] - partners[row]);

        assertRight(lenders, partners, run(lenders, partners, reach, _ -> {}));
    }

    /** The mask decides the cell that is opened, the bit in which the strings differ, and the weights. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, -1, (1L << 43) - 1, 1L << 43, 1L << 50, (1L << 51) - 1, Long.MIN_VALUE, Long.MAX_VALUE})
    void isRightWhereTheMaskLiesOnAnEdge(long mask) {
        double[] lenders = random.doubles(500, -6, 6).toArray();
        double[] partners = new double[lenders.length];

        BigInteger[] sums = run(lenders, partners, new Reach(64), masks -> {
            for (int row = 0; row < lenders.length; row++) {
                masks.getFirst().scores().set(row, 0, mask);
                masks.getLast().scores().set(row, 0, 0);
            }
        });

        assertRight(lenders, partners, sums);
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 128, 1024})
    void theLendersPartMayLieAnywhere(int size) {
        Reach reach = new Reach(size);
        double limit = reach.lendersLimit();
        double[] lenders = DoubleStream.of(
                        limit - LAST_PLACE * size, limit, limit + 0.25, size, 1e9, Double.POSITIVE_INFINITY)
                .flatMap(far -> DoubleStream.of(far, far, -far, -far))
                .toArray();
        double[] partners = new double[lenders.length];
        Arrays.setAll(partners, row -> (row % 2 == 0 ? 1 : -1) * reach.partnersLimit());

        assertRight(lenders, partners, run(lenders, partners, reach, _ -> {}));
    }

    @Test
    void givesTheSlopeAsWell() {
        slopes = true;
        double[] lenders =
                random.doubles(20_000).map(at -> 200 * Math.pow(at - 0.5, 3)).toArray();

        BigInteger[] sums = run(lenders, new double[lenders.length], new Reach(256), _ -> {});

        for (int row = 0; row < sums.length; row++) {
            double p = sigmoid(lenders[row]).doubleValue();
            assertThat(sums[row].doubleValue() * LAST_PLACE).isCloseTo(p * (1 - p), within(3 * MOST_ERROR));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eitherSiteMayWeighTheSharesByFactorsOfItsOwn(boolean lenderOwns) {
        int rows = 3000;
        RingMatrix factors = new RingMatrix(rows, 1);
        RingMatrix owners = new RingMatrix(rows, 1);
        RingMatrix others = uniform(rows);
        long[] values = random.longs(rows, -(1L << 44), 1L << 44).toArray();
        long[] weights = random.longs(rows, -(1L << 41), 1L << 41).toArray();
        for (int row = 0; row < rows; row++) {
            values[row] = row < 9 ? (row % 3 - 1L) << 44 : values[row];
            weights[row] = row < 9 ? (row / 3 - 1L) << 41 : weights[row];
            owners.set(row, 0, values[row]);
            factors.set(row, 0, weights[row]);
        }
        owners.subtract(others);
        SharedWeighing.Masks own = new SharedWeighing.Masks(uniform(rows), uniform(rows));
        SharedWeighing.Masks theirs = new SharedWeighing.Masks(uniform(rows), uniform(rows));
        SharedRescaling drawn = SharedRescaling.read(ByteBuffer.wrap(bytes(SharedRescaling.bytes(rows))), rows);
        ByteBuffer dealt = ByteBuffer.allocate(SharedRescaling.bytes(rows));
        SharedWeighing.complete(drawn, own, theirs, dealt);
        SharedWeighing lender = new SharedWeighing(true, SharedRescaling.read(dealt.flip(), rows));
        SharedWeighing partner = new SharedWeighing(false, drawn);
        SharedWeighing owner = lenderOwns ? lender : partner;
        SharedWeighing other = lenderOwns ? partner : lender;

        RingMatrix first = carried(owner.maskedFactors(factors, owners, own.operands()), 11);
        RingMatrix second = carried(other.maskedShares(others, theirs.operands()), 11);
        RingMatrix third = carried(owner.maskedProducts(second, own.products()), 11);
        RingMatrix fourth = carried(other.maskedProducts(first, theirs.products()), 11);
        RingMatrix sums = owner.shares(fourth);
        sums.add(other.shares(third));

        for (int row = 0; row < rows; row++) {
            BigInteger exact = BigInteger.valueOf(values[row]).multiply(BigInteger.valueOf(weights[row]));
            assertThat(sums.get(row, 0).subtract(exact.shiftRight(41))).isIn(BigInteger.ZERO, BigInteger.ONE);
        }
    }

    @Test
    void thePartnersPartDecidesTheReach() {
        assertThat(Reach.holding(13.5)).contains(new Reach(64));
        assertThat(Reach.holding(Math.nextUp(13.5))).contains(new Reach(128));
        assertThat(Reach.holding(493.5)).contains(Reach.WIDEST);
        assertThat(Reach.holding(Math.nextUp(493.5))).isEmpty();
        assertThat(Reach.holding(Double.NaN)).isEmpty();
        assertThatThrownBy(() -> run(new double[1], new double[] {13.6}, new Reach(64), _ -> {}))
                .isInstanceOf(ArithmeticException.class);
        assertThatThrownBy(() -> run(new double[] {Double.NaN}, new double[1], new Reach(64), _ -> {}))
                .isInstanceOf(ArithmeticException.class);
    }

    /** Errors that leaned one way would grow with the rows, and not with their root. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.25, -1.3125, -2.75, -50})
    void hasNoBiasWhenAllRowsHaveOneScore(double score) {
        double[] lenders = DoubleStream.generate(() -> score).limit(40_000).toArray();

        BigInteger total = Arrays.stream(run(lenders, new double[lenders.length], new Reach(64), _ -> {}))
                .reduce(BigInteger.ZERO, BigInteger::add);

        BigDecimal mean = new BigDecimal(total)
                .multiply(new BigDecimal(LAST_PLACE))
                .divide(new BigDecimal(lenders.length), DIGITS);
        assertThat(mean.subtract(sigmoid(score)).doubleValue()).isCloseTo(0, within(1e-14));
    }

    @Test
    void everyBitThatASiteReceivesIsAFairCoinThoughAllRowsAreAlike() {
        double[] same = DoubleStream.generate(() -> -1.25).limit(8192).toArray();

        BigInteger[] _ = run(same, same, new Reach(64), _ -> {});

        assertThat(received).hasSize(7);
        for (byte[] message : received) {
            // Each stretch of so many bytes lies within one column, and one byte or word of its cells.
            for (int from = 0; from < message.length; from += same.length) {
                for (int bit = 0; bit < Byte.SIZE; bit++) {
                    int ones = 0;
                    for (int at = from; at < from + same.length; at++) {
                        ones += message[at] >> bit & 1;
                    }
                    assertThat(ones).isCloseTo(same.length / 2, within(250));
                }
            }
        }
    }

    @Test
    void rowProductsAndShortCellsAgreeWithBigIntegers() {
        RingMatrix left = new RingMatrix(50, 9);
        RingMatrix right = new RingMatrix(50, 9);
        randomize(left);
        randomize(right);
        left.set(0, 0, -1);
        right.set(0, 0, -1);

        RingMatrix products = left.rowProducts(right);
        RingMatrix cut = carried(left, 11);

        for (int row = 0; row < 50; row++) {
            BigInteger sum = BigInteger.ZERO;
            for (int col = 0; col < 9; col++) {
                sum = sum.add(left.get(row, col).multiply(right.get(row, col)));
                assertThat(cut.get(row, col)).isEqualTo(left.get(row, col).mod(BigInteger.TWO.pow(88)));
            }
            assertThat(products.get(row, 0).subtract(sum).mod(BigInteger.TWO.pow(128)))
                    .isZero();
        }
    }

    /** @param chosen may change the lender's and the partner's masks */
    private BigInteger[] run(double[] lenders, double[] partners, Reach reach, Consumer<List<SigmoidMasks>> chosen) {
        int rows = lenders.length;
        List<SigmoidMasks> masks = List.of(masks(rows), masks(rows));
        chosen.accept(masks);
        SigmoidSupplies drawn = SigmoidSupplies.of(bytes(SigmoidSupplies.bytes(rows, reach)), rows, reach);
        byte[] dealt = SigmoidSupplies.complete(drawn, masks.getFirst(), masks.getLast(), reach);
        received.add(dealt);
        SharedSigmoid lender = new SharedSigmoid(true, reach, slopes);
        SharedSigmoid partner = new SharedSigmoid(false, reach, slopes);

        RingMatrix lendersScores =
                carried(lender.maskedScores(lenders, masks.getFirst().scores()), SharedSigmoid.SCORE_BYTES);
        RingMatrix partnersScores =
                carried(partner.maskedScores(partners, masks.getLast().scores()), SharedSigmoid.SCORE_BYTES);
        RingMatrix lendersValues = carried(
                lender.maskedValues(
                        partnersScores,
                        SigmoidSupplies.of(dealt, rows, reach),
                        masks.getFirst().values()),
                SharedSigmoid.SUM_BYTES);
        RingMatrix partnersValues = carried(
                partner.maskedValues(lendersScores, drawn, masks.getLast().values()), SharedSigmoid.SUM_BYTES);
        RingMatrix lendersSums =
                carried(lender.maskedSums(partnersValues, masks.getFirst().sums()), SharedSigmoid.SUM_BYTES);
        RingMatrix partnersSums =
                carried(partner.maskedSums(lendersValues, masks.getLast().sums()), SharedSigmoid.SUM_BYTES);
        RingMatrix sums = lender.shares(partnersSums);
        sums.add(partner.shares(lendersSums));
        return IntStream.range(0, rows).mapToObj(row -> sums.get(row, 0)).toArray(BigInteger[]::new);
    }

    private RingMatrix uniform(int rows) {
        RingMatrix column = new RingMatrix(rows, 1);
        randomize(column);
        return column;
    }

    private RingMatrix carried(RingMatrix message, int cellBytes) {
        ByteBuffer wire = ByteBuffer.allocate(message.rows() * message.cols() * cellBytes);
        message.write(wire, cellBytes);
        received.add(wire.array());
        RingMatrix heard = new RingMatrix(message.rows(), message.cols());
        heard.read(wire.flip(), cellBytes);
        return heard;
    }

    private static void assertRight(double[] lenders, double[] partners, BigInteger[] sums) {
        for (int row = 0; row < sums.length; row++) {
            BigDecimal found = new BigDecimal(sums[row]).multiply(new BigDecimal(LAST_PLACE));
            assertThat(found.subtract(sigmoid(lenders[row] + partners[row])).doubleValue())
                    .as("%s + %s", lenders[row], partners[row])
                    .isCloseTo(0, within(MOST_ERROR));
        }
    }

    /** From the series of the exponential, whose terms are all positive. */
    private static BigDecimal sigmoid(double score) {
        if (Math.abs(score) > 60) {
            return score > 0 ? BigDecimal.ONE : BigDecimal.ZERO;
        }
        BigDecimal size = new BigDecimal(Math.abs(score));
        BigDecimal exp = BigDecimal.ONE;
        for (int term = 200; term > 0; term--) {
            exp = exp.multiply(size, DIGITS)
                    .divide(new BigDecimal(term), DIGITS)
                    .add(BigDecimal.ONE);
        }
        return (score > 0 ? exp : BigDecimal.ONE).divide(exp.add(BigDecimal.ONE), DIGITS);
    }

    private SigmoidMasks masks(int rows) {
        SigmoidMasks masks = new SigmoidMasks(
                new RingMatrix(rows, 1), new RingMatrix(rows, SharedSigmoid.POINTS), new RingMatrix(rows, 1));
        List.of(masks.scores(), masks.values(), masks.sums()).forEach(this::randomize);
        return masks;
    }

    private void randomize(RingMatrix matrix) {
        matrix.read(bytes(matrix.bytes()));
    }

    private byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
