package org.larkspur.ingest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds a part that has just the rows of another, or of several in a row, in whatever order and format. With keys, a copy would
 * repeat those.
 */
final class PartContents {
    /** Two parts of flags may well be equal, but not two with so many different rows. */
    private static final int MANY_DIFFERENT_ROWS = 50;

    private final List<Digest> parts = new ArrayList<>();

    /** The hashes of a part's rows are added, so that the digest of several parts is the sum of theirs. */
    static final class Digest {
        private final Path name;
        private final Set<Long> different = new HashSet<>();

        private long rows;
        private long sum;

        private Digest(Path name) {
            this.name = name;
        }

        void add(double[] cells, int from, int width) {
            long hash = 1;
            for (int at = from; at < from + width; at++) {
                // In 32 bits, since the program that saved a copy may have written fewer digits.
                hash = mix(hash, Float.floatToIntBits((float) cells[at]));
            }
            if (different.size() < MANY_DIFFERENT_ROWS) {
                different.add(hash);
            }
            sum += hash;
            rows++;
        }
    }

    Digest begin(Path name) {
        parts.add(new Digest(name));
        return parts.getLast();
    }

    private static long mix(long hash, long bits) {
        long mixed = (hash ^ bits ^ (bits >>> 32)) * 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ (mixed >>> 29)) * 0xbf58476d1ce4e5b9L;
        return mixed ^ (mixed >>> 32);
    }

    /** @param counted whether the number of rows is stated. A copy may still stand in the place of a part that is as long */
    void requireNoCopy(boolean counted) throws ImportException {
        parts.removeIf(part -> part.rows == 0);
        for (Digest part : parts) {
            boolean doubtful = part.different.size() < MANY_DIFFERENT_ROWS;
            // One row over and over, as in a month without defaults, shows that different borrowers have that row.
            if ((part.rows > 1 && part.different.size() == 1) || (doubtful && counted)) {
                continue;
            }
            List<Digest> others =
                    parts.stream().filter(other -> !other.equals(part)).toList();
            long rows = 0;
            long sum = 0;
            int first = 0;
            for (Digest last : others) {
                rows += last.rows;
                sum += last.sum;
                for (; rows > part.rows; first++) {
                    rows -= others.get(first).rows;
                    sum -= others.get(first).sum;
                }
                if (rows == part.rows && sum == part.sum) {
                    String originals = (last.rows == rows ? "" : others.get(first).name + " to ") + last.name;
                    throw new ImportException(
                            "%s has the same rows as %s. Move the copy away or, if these are other borrowers, %s"
                                    .formatted(
                                            part.name,
                                            originals,
                                            doubtful ? ControlTotal.ADVICE : "put them in one file"));
                }
            }
        }
    }
}
