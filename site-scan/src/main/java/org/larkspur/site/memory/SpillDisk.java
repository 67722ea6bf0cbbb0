package org.larkspur.site.memory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * The disk behind the spill space. The store, the boundary log and other programs may fill it at any time, so it is asked
 * again as the spill grows, and its last bytes are never taken.
 */
public final class SpillDisk {
    private static final long LEAST_RESERVE = 256L << 20;
    private static final long MOST_RESERVE = 2L << 30;
    private static final long BYTES_BETWEEN_LOOKS = 4L << 20;

    private final LongSupplier free;
    private final double share;
    private final long reserve;
    private long untilNextLook;

    /** @param share of the free space, that this site may count on: less than 1 if other sites spill there too */
    SpillDisk(LongSupplier free, double share) {
        this.free = free;
        this.share = share;
        this.reserve = Math.clamp(free.getAsLong() / 2, LEAST_RESERVE, MOST_RESERVE);
    }

    public static SpillDisk of(Path folder, double share) {
        try {
            return new SpillDisk(Files.createDirectories(folder).toFile()::getUsableSpace, share);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized boolean mayWrite(long bytes) {
        if (untilNextLook < bytes) {
            untilNextLook = Math.min(bytes + BYTES_BETWEEN_LOOKS, free.getAsLong() - reserve);
            if (untilNextLook < bytes) {
                return false;
            }
        }
        untilNextLook -= bytes;
        return true;
    }

    /** How much more this site may expect to write. Negative once others have eaten into the reserve. */
    long room() {
        return (long) (share * (free.getAsLong() - reserve));
    }
}
