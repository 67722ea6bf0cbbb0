package org.larkspur.site.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.larkspur.ingest.BorrowerHash;

/** Searches a site's disks for erased people. Tables are compressed, so their rows are read. Any other file is searched byte by byte. */
public final class Traces {
    private Traces() {}

    /** The forms in which a file would hold a person's hash. */
    public static Set<Long> hashOf(long key) {
        BorrowerHash borrower = BorrowerHash.ofKey(key);
        double[] cells = new double[BorrowerHash.CELLS];
        borrower.writeTo(cells, 0);
        return Set.of(borrower.high(), Double.doubleToLongBits(cells[0]));
    }

    /** @param sought keys, and the bits of cells */
    public static List<Path> in(Collection<Path> folders, Set<Long> sought, Predicate<Path> isSearched)
            throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path folder : sought.isEmpty() ? List.<Path>of() : folders) {
            for (Path file : new Disks(folder).files(folder)) {
                if (isSearched.test(file)
                        && (file.toString().endsWith(".table") ? isInTable(file, sought) : isInBytes(file, sought))) {
                    found.add(file);
                }
            }
        }
        return found;
    }

    private static boolean isInTable(Path file, Set<Long> sought) throws IOException {
        boolean[] found = {false};
        try (TableFile table = TableFile.map(file).orElseThrow()) {
            int width = table.footer().schema().size();
            new StoredRows(List.of(table)).sendTo((key, cells, from) -> {
                found[0] |= sought.contains(key);
                for (int at = from; at < from + width; at++) {
                    found[0] |= sought.contains(Double.doubleToLongBits(cells[at]));
                }
            });
        }
        return found[0];
    }

    private static boolean isInBytes(Path file, Set<Long> sought) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        long[] sorted = sought.stream().mapToLong(own -> own).sorted().toArray();
        for (int at = 0; at + Long.BYTES <= bytes.limit(); at++) {
            if (Arrays.binarySearch(sorted, bytes.getLong(at)) >= 0) {
                return true;
            }
        }
        return false;
    }
}
