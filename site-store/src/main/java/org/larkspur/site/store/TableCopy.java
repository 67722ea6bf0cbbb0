package org.larkspur.site.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;

/** A segment's file that is not being served, and can be checked without mapping it. */
record TableCopy(Path path, Footer footer) {
    static Optional<TableCopy> at(Path path, SegmentId segment) {
        return at(path).filter(copy -> copy.footer.id().equals(segment));
    }

    /** Empty unless the file ends in a sound footer. The blocks are not checked yet. */
    static Optional<TableCopy> at(Path path) {
        try (FileChannel file = FileChannel.open(path)) {
            return Footer.of(file).map(footer -> new TableCopy(path, footer));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    static boolean isSound(Path path, SegmentId segment) {
        return at(path, segment)
                .filter(copy -> copy.matches(0, copy.footer.blocks().count()))
                .isPresent();
    }

    /** Whether these blocks can be read, and pass their checksums. */
    boolean matches(int from, int to) {
        try (FileChannel file = FileChannel.open(path)) {
            for (int block = from; block < to; block++) {
                if (!footer.matches(file, block)) {
                    return false;
                }
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
