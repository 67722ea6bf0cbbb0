package org.larkspur.site.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillDiskTest {
    private static final long GIB = 1L << 30;
    private static final int PAGE_CELLS = 1 << 17;
    private static final long PAGE_BYTES = (long) PAGE_CELLS * Double.BYTES;

    private long free = 10 * GIB;

    @Test
    void sitesThatShareADiskStopShortOfItsReserveThoughEachSawItEmpty() {
        List<SpillDisk> sites =
                Stream.generate(() -> new SpillDisk(() -> free, 1)).limit(17).toList();

        for (int page = 0; page < 20_000; page++) {
            free -= sites.get(page % sites.size()).mayWrite(PAGE_BYTES) ? PAGE_BYTES : 0;
        }

        assertThat(free).isBetween(2 * GIB - 17 * 5 * PAGE_BYTES, 2 * GIB);
    }

    @Test
    void pagesAreDroppedWhileOthersFillTheDiskAndSpilledAgainAfterwards(@TempDir Path folder) {
        RowMemory memory = new RowMemory(1024, 100 * GIB, folder, new SpillDisk(() -> free, 0.25));
        KeptValue value = memory.newValue(2).orElseThrow();
        double[] page = new double[PAGE_CELLS];
        assertThat(memory.roomForValues()).isEqualTo(512 + 2 * GIB);

        free = GIB;
        value.write(0, page, PAGE_CELLS);
        assertThat(memory.roomForValues()).isNegative();
        free = 3 * GIB;
        value.write(1, page, PAGE_CELLS);

        assertThat(value.read(0, page)).isFalse();
        assertThat(value.read(1, page)).isTrue();
        value.free();
    }
}
