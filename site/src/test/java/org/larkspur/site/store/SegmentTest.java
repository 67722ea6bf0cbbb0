package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.ingest.RowSource;

class SegmentTest {
    @Test
    void theLargestBookNeedsFewFilesAndAnAppendRewritesLittleOfIt() {
        int segments = 0;
        for (long row = 0; row < 504_000_000; row += Segment.capacity(row, 400)) {
            assertThat(Segment.capacity(row, 400) % Table.BLOCK_ROWS).isZero();
            assertThat(Segment.capacity(row, 400)).isLessThanOrEqualTo(Math.max(4096, row / 64));
            segments++;
        }
        assertThat(segments).isLessThan(900);
    }

    @Test
    void aTableHasTheStatisticsOfAllItsSegments(@TempDir Path root) throws IOException {
        int rows = 200_000;
        try (SiteStore store = new Disks(root)
                .open(Disks.rows(LongStream.range(0, rows), key -> key < 70_000 ? Double.NaN : 1e9 + key))) {
            Table table = store.current().tables().get(Disks.LOANS);
            ColumnStatistics found = table.statistics(0);
            assertThat(new double[] {found.min(), found.max(), (double) found.nonFinite()})
                    .containsExactly(1e9 + 70_000, 1e9 + rows - 1, 70_000);
            assertThat(found.mean()).isCloseTo(1e9 + 134_999.5, within(1e-5));
            assertThat(found.deviation()).isCloseTo(Math.sqrt((130_000.0 * 130_000 - 1) / 12), within(1e-5));
            assertThat(table.statistics(1)).isEqualTo(new ColumnStatistics(0, 0, 0, 0, 0, 0));
        }
    }

    @Test
    void theScrubComesToEverySegmentInTurn(@TempDir Path root) throws IOException {
        Disks disks = new Disks(root);
        try (SiteStore store = disks.open(Disks.rows(LongStream.range(0, 200_000), key -> Math.sin((double) key)))) {
            List<Path> segments = disks.files(disks.state().resolve("tables"));
            FileTime written = Files.getLastModifiedTime(segments.getLast());
            Disks.flip(segments.getLast(), (int) Files.size(segments.getLast()) / 2);
            Files.setLastModifiedTime(segments.getLast(), written);
            assertThat(store.intact()).isTrue();

            long bytes =
                    segments.stream().mapToLong(file -> file.toFile().length()).sum();
            for (long checked = 0; checked < bytes; checked += 50_000) {
                store.upkeep(50_000);
            }
            assertThat(segments).hasSizeGreaterThan(10);
            assertThat(store.intact()).isFalse();
        }
    }

    @Test
    void aKeyThatEndsOneSegmentAndBeginsTheNextIsADuplicate(@TempDir Path root) {
        long cut = Segment.capacity(0, 2);
        RowSource rows =
                Disks.rows(LongStream.concat(LongStream.range(0, cut), LongStream.range(cut - 1, cut + 99)), _ -> 1);
        assertThatThrownBy(() -> new Disks(root).open(rows)).hasMessageContaining("has a duplicate");
    }
}
