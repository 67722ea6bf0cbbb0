package org.larkspur.site.store;

import java.util.stream.IntStream;
import org.larkspur.algebra.Checksum;

/** The checksums of blocks that are put together as they are read. Only a site with workers asks, and then for every block. */
final class BlockChecksums {
    private final Table table;
    private int[] checksums;

    BlockChecksums(Table table) {
        this.table = table;
    }

    synchronized int of(int block) {
        if (checksums == null) {
            try (BlockBuffer buffer = new BlockBuffer()) {
                checksums = IntStream.range(0, table.blocks())
                        .map(index -> Checksum.of(table.read(index, buffer).asByteBuffer()))
                        .toArray();
            }
        }
        return checksums[block];
    }
}
