package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.gate.view.ColumnStatistics;

class TableFileTest {
    private static final double[] AWKWARD = {
        Double.NaN,
        Double.longBitsToDouble(0xFFF8_0000_0000_07A2L),
        -0.0,
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY
    };

    private final Random random = new Random(1716);

    @AutoClose
    private final BlockBuffer buffer = new BlockBuffer();

    @TempDir
    Path root;

    private int cols;
    private double[] cells;
    private long[] keys;

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void anyColumnsOfAnyRowsComeBackBitForBit(boolean compressible, boolean direct) throws IOException {
        for (int trial = 0; trial < 25; trial++) {
            Path path = write(1 + random.nextInt(3000), 1 + random.nextInt(70), compressible);
            try (TableFile file = TableFile.map(path).orElseThrow()) {
                for (int block = 0; block < file.footer().blocks().count(); block++) {
                    if (direct && random.nextBoolean()) {
                        file.readAhead(block, someColumns());
                    }
                    BlockReader reader = file.open(block, buffer, direct);
                    for (int stretch = 0; stretch < 4; stretch++) {
                        int first = random.nextInt(file.footer().rowsIn(block));
                        int count = 1 + random.nextInt(file.footer().rowsIn(block) - first);
                        assertRows(reader, block, someColumns(), first, count);
                        assertRows(reader, block, someColumns(), first, count);
                    }
                    assertKeys(file, block, direct);
                }
                int row = random.nextInt(keys.length);
                assertThat(file.uncheckedRow(row, IntStream.range(0, cols).toArray()))
                        .isEqualTo(Arrays.copyOfRange(cells, row * cols, (row + 1) * cols));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void aFlipInAnyByteGivesNoWrongCellAndIsFoundByTheScrub(boolean compressible, boolean direct) throws IOException {
        Path path = write(compressible ? 70 : 20, 8, compressible);
        for (int at = 0; at < Files.size(path); at++) {
            Disks.flip(path, at);
            assertThat(TableFile.failsItsChecks(path)).as("byte %d", at).isTrue();
            try (TableFile file = TableFile.map(path).orElse(null)) {
                if (file != null) {
                    BitSet one = ColumnSets.of(random.nextInt(cols));
                    rightOrCorrupt(file, () -> assertRows(file.open(0, buffer, direct), 0, one, 0, keys.length));
                    rightOrCorrupt(
                            file,
                            () -> assertRows(file.open(0, buffer, direct), 0, ColumnSets.all(cols), 0, keys.length));
                    rightOrCorrupt(file, () -> assertKeys(file, 0, direct));
                }
            }
            Disks.flip(path, at);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false, 33", "false, false, 33", "true, true, 1"})
    void twelveOfFourHundredColumnsAreUnderATwentiethOfTheBytes(boolean compressible, boolean direct, int apart)
            throws IOException {
        BitSet twelve =
                ColumnSets.of(IntStream.range(0, 12).map(k -> 7 + k * apart).toArray());
        try (TableFile file =
                TableFile.map(write(Table.BLOCK_ROWS, 400, compressible)).orElseThrow()) {
            file.readAhead(0, twelve);
            BlockReader reader = file.open(0, buffer, direct);
            for (int first = 0; first < Table.BLOCK_ROWS; first += 256) {
                assertRows(reader, 0, twelve, first, 256);
            }
            assertThat(reader.bytes()).isBetween(file.size() / 50, file.size() / 20);
        }
    }

    private static void rightOrCorrupt(TableFile file, Runnable check) {
        try {
            check.run();
        } catch (UncheckedIOException _) {
            assertThat(file.corrupt()).isTrue();
        }
    }

    private void assertRows(BlockReader reader, int block, BitSet columns, int first, int count) {
        long[] read = reader.rows(columns, first, count, MemorySegment.NULL).toArray(ValueLayout.JAVA_LONG);
        BitSet filled = reader.filled();
        int start = (block * Table.BLOCK_ROWS + first) * cols;
        assertThat(ColumnSets.without(columns, filled).stream()).isEmpty();
        assertThat(IntStream.range(0, count * cols)
                        .filter(i -> filled.get(i % cols) && read[i] != Double.doubleToRawLongBits(cells[start + i])))
                .isEmpty();
    }

    private void assertKeys(TableFile file, int block, boolean direct) {
        int first = block * Table.BLOCK_ROWS;
        assertThat(file.keys(block, buffer, direct))
                .isEqualTo(Arrays.copyOfRange(keys, first, first + file.footer().rowsIn(block)));
    }

    private BitSet someColumns() {
        return ColumnSets.of(random.ints(random.nextInt(4) == 0 ? cols : random.nextInt(3), 0, cols)
                .toArray());
    }

    private Path write(int rows, int width, boolean compressible) throws IOException {
        cols = width;
        keys = random.longs(rows).sorted().toArray();
        cells = new double[rows * cols];
        Arrays.setAll(cells, _ -> compressible ? random.nextInt(50_000) / 100.0 : random.nextGaussian());
        random.ints(cells.length / 100, 0, cells.length)
                .forEach(i -> cells[i] = AWKWARD[random.nextInt(AWKWARD.length)]);
        Path path = Files.createTempFile(root, "", ".table");
        BlockIndex.Builder index = new BlockIndex.Builder();
        try (OutputStream out = Files.newOutputStream(path)) {
            for (int first = 0; first < rows; first += Table.BLOCK_ROWS) {
                EncodedBlock block = EncodedBlock.of(
                        Arrays.copyOfRange(keys, first, rows),
                        Arrays.copyOfRange(cells, first * cols, cells.length),
                        Math.min(Table.BLOCK_ROWS, rows - first),
                        cols);
                index.add(block);
                out.write(block.bytes());
            }
            Schema schema = Schema.numeric(
                    IntStream.range(0, cols).mapToObj(col -> "c" + col).toList());
            var statistics = Collections.nCopies(cols, new ColumnStatistics(0, 0, 0, 0, 0, 0));
            out.write(new Footer(new SegmentId("t"), schema, rows, true, KeyDigest.EMPTY, 0, statistics, index.build())
                    .encode()
                    .array());
        }
        return path;
    }
}
