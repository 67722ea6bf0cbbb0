package org.larkspur.kernels.columns;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkTest {
    private static final int ROWS = ChunkEncoder.MOST_ROWS;

    private static final double[] AWKWARD = {
        Double.NaN,
        Double.longBitsToDouble(0xFFF8_0000_0000_0000L),
        Double.longBitsToDouble(0x7FF0_0000_0000_07A2L),
        Double.longBitsToDouble(0x7FFC_0000_0000_0000L),
        0.0,
        -0.0,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY,
        Double.MAX_VALUE,
        Double.MIN_VALUE,
        0x1p51,
        0x1p51 - 1,
        1 - 0x1p51,
        0x1p53,
        -0x1p63,
        0.1 + 0.2,
        -9999
    };

    private final Random random = new Random(1715);
    private final ChunkDecoder decoder = new ChunkDecoder();

    @Test
    void everyValueComesBackBitForBitFromAnyStretchAndByItself() {
        Set<Encoding> seen = EnumSet.noneOf(Encoding.class);
        double[] out = new double[ROWS];
        for (int trial = 0; trial < 6000; trial++) {
            int rows = random.nextBoolean() ? ROWS : 1 + random.nextInt(random.nextBoolean() ? ROWS : 70);
            long[] values = bits(rows, mixture());
            byte[] encoded = ChunkEncoder.encode(values);
            MemorySegment chunk = MemorySegment.ofArray(encoded);
            seen.add(Encoding.at(chunk, 0));
            assertThat(encoded.length).isLessThanOrEqualTo(1 + rows * Double.BYTES);

            int cut = random.nextInt(rows);
            for (int[] stretch : new int[][] {{0, rows}, {cut, random.nextInt(cut, rows) + 1}}) {
                Arrays.fill(out, 12345.678);
                decoder.decode(chunk, 0, rows, stretch[0], stretch[1], out);
                assertThat(bits(Arrays.stream(out, stretch[0], stretch[1])))
                        .isEqualTo(Arrays.copyOfRange(values, stretch[0], stretch[1]));
            }
            assertThat(bits(IntStream.range(0, rows).mapToDouble(row -> ChunkDecoder.valueAt(chunk, 0, rows, row))))
                    .isEqualTo(values);
        }
        assertThat(seen).containsExactly(Encoding.values());
    }

    @Test
    void aLoanBooksColumnsTakeFewBits() {
        DoubleSupplier cents = () -> random.nextInt(4_000_000) / 100.0;
        assertThat(bitsAValue(() -> 0.1 + 0.2)).isLessThan(0.2);
        assertThat(bitsAValue(() -> Double.NaN)).isLessThan(0.2);
        assertThat(bitsAValue(() -> random.nextInt(2))).isLessThan(1.2);
        assertThat(bitsAValue(() -> random.nextInt(4) / 3.0)).isLessThan(2.4);
        assertThat(bitsAValue(sometimes(0.2, () -> Double.NaN, () -> random.nextInt(7))))
                .isLessThan(3.2);
        assertThat(bitsAValue(sometimes(0.005, () -> 1e9 * random.nextDouble(), () -> random.nextInt(500))))
                .isLessThan(10);
        assertThat(bitsAValue(sometimes(0.9, () -> 0, cents))).isLessThan(4.5);
        assertThat(bitsAValue(cents)).isLessThan(22.2);
        assertThat(bitsAValue(random::nextFloat)).isLessThan(32.1);
    }

    @Test
    void keysComeBackHoweverFarApart() {
        for (int trial = 0; trial < 640; trial++) {
            int shift = trial % Long.SIZE;
            int rows = 1 + random.nextInt(trial % 3 == 0 ? 4 : ROWS);
            long[] keys = random.longs(rows).map(key -> key >> shift).sorted().toArray();
            assertThat(KeyChunk.decode(MemorySegment.ofArray(KeyChunk.encode(keys, rows)), 0, rows))
                    .isEqualTo(keys);
        }
    }

    @Test
    void rowsGetTheChosenColumnsAndKeepTheirOtherCells() {
        RowAssembler assembler = new RowAssembler();
        for (int trial = 0; trial < 300; trial++) {
            int cols = 1 + random.nextInt(30);
            int from = random.nextInt(ROWS);
            int to = Math.min(ROWS, from + 1 + random.nextInt(200));
            long[][] columns = new long[cols][];
            Arrays.setAll(columns, _ -> bits(ROWS, mixture()));
            BitSet chosen = new BitSet();
            random.ints(random.nextInt(3 * cols), 0, cols).forEach(chosen::set);
            long[] rows = random.longs((long) (to - from) * cols).toArray();
            long[] expected = rows.clone();
            Arrays.setAll(expected, i -> chosen.get(i % cols) ? columns[i % cols][from + i / cols] : rows[i]);

            RowAssembler.Source source =
                    (col, out) -> Arrays.setAll(out, row -> Double.longBitsToDouble(columns[col][row]));
            assembler.write(source, chosen, from, to, MemorySegment.ofArray(rows), cols);

            assertThat(rows).isEqualTo(expected);
        }
    }

    private DoubleSupplier mixture() {
        DoubleSupplier values = kind();
        for (int more = random.nextInt(4); more > 0; more--) {
            values = sometimes(Math.pow(random.nextDouble(), 4), kind(), values);
        }
        return values;
    }

    private DoubleSupplier kind() {
        long spread = 1L << random.nextInt(55);
        long base = random.nextLong() >> random.nextInt(10, 64);
        double power = Math.pow(10, random.nextInt(18));
        double[] few = random.doubles(1 + random.nextInt(300)).toArray();
        double one = AWKWARD[random.nextInt(AWKWARD.length)];
        return switch (random.nextInt(9)) {
            case 0 -> () -> (double) (base + random.nextLong(spread));
            case 1 -> () -> (double) (base + random.nextLong(spread)) / power;
            case 2 -> () -> Math.rint(100 * Math.exp(3 * random.nextGaussian())) / 100;
            case 3 -> () -> few[random.nextInt(few.length)];
            case 4 -> () -> AWKWARD[random.nextInt(AWKWARD.length)];
            case 5 -> () -> one;
            case 6 -> () -> Double.NaN;
            case 7 -> () -> Float.intBitsToFloat(random.nextInt());
            default -> () -> Double.longBitsToDouble(random.nextLong());
        };
    }

    private DoubleSupplier sometimes(double share, DoubleSupplier then, DoubleSupplier otherwise) {
        return () -> (random.nextDouble() < share ? then : otherwise).getAsDouble();
    }

    private double bitsAValue(DoubleSupplier values) {
        return ChunkEncoder.encode(bits(ROWS, values)).length * 8.0 / ROWS;
    }

    private static long[] bits(int rows, DoubleSupplier values) {
        return bits(DoubleStream.generate(values).limit(rows));
    }

    private static long[] bits(DoubleStream values) {
        return values.mapToLong(Double::doubleToRawLongBits).toArray();
    }
}
