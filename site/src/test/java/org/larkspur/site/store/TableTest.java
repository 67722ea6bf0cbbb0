package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.store.Disks.LOANS;
import static org.larkspur.site.store.Disks.rows;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.catalog.CohortTerms;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.catalog.LinkTerms;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.ingest.RowSource;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.codec.PublicationState;

class TableTest {
    @TempDir
    Path root;

    @Test
    void rowsComeBackInKeyOrderInAlignedBlocks() throws Exception {
        try (SiteStore store =
                        new Disks(root).open(rows(LongStream.range(0, 2500).map(i -> i * 7 % 2500), key -> key));
                BlockBuffer buffer = new BlockBuffer()) {
            Table table = store.current().tables().get(LOANS);
            assertThat(table.blocks()).isEqualTo(3);
            assertThat(table.block(2).byteSize()).isEqualTo((2500 - 2048) * 16);
            for (int row = 0; row < 2500; row++) {
                MemorySegment block = table.read(row / 1024, buffer);
                assertThat(block.address() % 64).isZero();
                assertThat(block.getAtIndex(ValueLayout.JAVA_DOUBLE, row % 1024 * 2L))
                        .isEqualTo((double) row);
            }
        }
    }

    @Test
    void statisticsSkipMissingCellsAndSurviveALargeMean() throws Exception {
        RowSource source = rows(LongStream.range(0, 4010), key -> key < 10 ? Double.NaN : 1e12 + key % 2 * 2);
        try (SiteStore store = new Disks(root).open(source)) {
            Table table = store.current().tables().get(LOANS);
            ColumnStatistics a = table.statistics(0);
            assertThat(List.of(a.min(), a.max(), a.mean())).containsExactly(1e12, 1e12 + 2, 1e12 + 1);
            assertThat(a.deviation()).isCloseTo(1, within(1e-6));
            assertThat(a.nonFinite()).isEqualTo(10);
            assertThat(table.statistics(1)).isEqualTo(new ColumnStatistics(0, 0, 0, 0, 0, 0));
        }
    }

    @Test
    void lendersDigestsAddUpToThePartnersUnlessOneKeyDiffers() throws Exception {
        KeyDigest lenders = holding("one", LongStream.range(0, 1500))
                .keys()
                .plus(holding("two", LongStream.range(1500, 2000)).keys());
        assertThat(holding("partner", LongStream.range(0, 2000).map(i -> 1999 - i))
                        .keys())
                .isEqualTo(lenders);
        assertThat(holding("other", LongStream.range(0, 2000).map(i -> i == 7 ? 2007 : i))
                        .keys())
                .isNotEqualTo(lenders);
    }

    @Test
    void theMeanKeyDoesNotOverflow() throws Exception {
        assertThat(holding("high", LongStream.range(0, 3000).map(i -> Long.MAX_VALUE - i * (1L << 20)))
                        .meanKey())
                .isEqualTo(0x1p63 - 2048.0 * (1L << 20));
        assertThat(holding("low", LongStream.range(-100, 0)).meanKey()).isEqualTo(-64);
    }

    @Test
    void theMeanKeyDoesNotShowOneMoreKey() throws Exception {
        assertThat(holding("before", LongStream.range(1000, 1300)).meanKey())
                .isBetween(1000.0, 1299.0)
                .isEqualTo(holding("after", LongStream.concat(LongStream.range(1000, 1300), LongStream.of(1777)))
                        .meanKey());
    }

    /** Doubles are 1,024 apart here. The names alone would put the sites the other way round. */
    @Test
    void keysOfNineteenDigitsPutSitesInOrderOnBothSidesOfTheWire() throws Exception {
        for (long first : new long[] {9_000_000_000_000_000_000L, Long.MIN_VALUE, Long.MAX_VALUE - 400}) {
            List<Holding> heard = new ArrayList<>();
            for (String site : List.of("south", "north")) {
                long from = first + 200L * heard.size();
                Holding own = holding(site + first, LongStream.range(from, from + 200));
                Announcement told = new Announcement(
                        new DataVersion("v"),
                        List.of(own),
                        List.of(),
                        0,
                        Optional.empty(),
                        false,
                        CohortTerms.NONE,
                        PublicationState.UNSTATED,
                        LinkTerms.NONE);
                heard.addAll(
                        Announcement.decode(new SiteId(site), told.encode()).holdings());
            }

            assertThat(new FederationMap(LOANS, heard).sites())
                    .containsExactly(new SiteId("south"), new SiteId("north"));
        }
    }

    /** A mapped page past the file's end raises the same signal as one that the disk cannot read. */
    @Test
    void aPageThatCannotBeReadMarksItsTableAndCrashesNothing() throws IOException {
        holding("north", LongStream.range(0, 3 * Table.BLOCK_ROWS));
        Path path = new Disks(root)
                .files(root).stream()
                        .filter(file -> file.toString().endsWith(".table"))
                        .findFirst()
                        .orElseThrow();
        try (TableFile scrubbed = TableFile.map(path).orElseThrow();
                TableFile checked = TableFile.map(path).orElseThrow();
                FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            file.truncate(0);

            scrubbed.scrub(Long.MAX_VALUE);
            assertThat(checked.isWhole()).isFalse();

            assertThat(scrubbed.corrupt()).isTrue();
            assertThat(checked.corrupt()).isTrue();
        }
    }

    @Test
    void duplicateKeysAndEmptyTablesAreRefused() {
        assertThatThrownBy(() -> holding("twice", LongStream.of(5, 1, 9, 5)))
                .hasMessageContaining("loans: column 'key' has a duplicate");
        assertThatThrownBy(() -> holding("none", LongStream.empty())).hasMessageContaining("loans: it has no rows");
    }

    /** The file is sparse, so its 48 GB cost no disk. */
    @Test
    void rowsAndOffsetsBeyondTheLargestInt() throws IOException {
        long rows = 3_000_000_001L;
        EncodedBlock hole = new EncodedBlock(new byte[16 * Table.BLOCK_ROWS], 0, 0, 0);
        int lastRows = (int) (rows % Table.BLOCK_ROWS);
        double[] lastCells = new double[lastRows];
        lastCells[lastRows - 1] = 42;
        EncodedBlock lastBlock = EncodedBlock.of(new long[lastRows], lastCells, lastRows, 1);
        BlockIndex.Builder index = new BlockIndex.Builder();
        LongStream.range(0, rows / Table.BLOCK_ROWS).forEach(_ -> index.add(hole));
        index.add(lastBlock);
        var statistics = List.of(new ColumnStatistics(0, 0, 0, 0, 0, 0));
        Footer footer = new Footer(
                new SegmentId("large"),
                Schema.numeric(List.of("a")),
                rows,
                true,
                KeyDigest.EMPTY,
                0,
                statistics,
                index.build());
        Path path = root.resolve("large");
        try (FileChannel file = FileChannel.open(
                path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE, StandardOpenOption.SPARSE)) {
            file.write(ByteBuffer.wrap(lastBlock.bytes()), footer.blocks().bytes() - lastBlock.bytes().length);
            file.write(footer.encode(), footer.blocks().bytes());
        }
        try (TableFile file = TableFile.map(path).orElseThrow()) {
            var list = new SegmentList(List.of(new Segment(footer.id(), rows, 0, 0, BigInteger.ZERO, 0)));
            Table table = new MappedTable(
                    new SiteId("s"), LOANS, new SegmentedTable(list, List.of(file)), Map.of(), List.of(), Map.of());
            int last = table.blocks() - 1;
            assertThat(table.rows()).isEqualTo(rows);
            assertThat(table.block(last).getAtIndex(ValueLayout.JAVA_DOUBLE, (table.rows() - 1) % Table.BLOCK_ROWS))
                    .isEqualTo(42);
        }
    }

    private Holding holding(String site, LongStream keys) throws IOException {
        try (SiteStore store = new Disks(root.resolve(site)).open(rows(keys, key -> 1))) {
            return store.current().tables().get(LOANS).holding();
        }
    }
}
