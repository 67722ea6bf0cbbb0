package org.larkspur.site.memory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import org.larkspur.algebra.Checksum;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A row-length value, as one page for each block, holding the cohort's rows only. Any page may be missing. */
public final class KeptValue {
    private static final Logger LOG = LoggerFactory.getLogger(KeptValue.class);
    private static final long NOT_SPILLED = -1;
    private static final int PAGE_HEADER_BYTES = 16;

    private final RowMemory memory;
    private final double[][] pages;
    private final long[] spilledAt;
    private final int[] lengths;
    private final int[] checksums;
    private FileChannel file;
    private long memoryBytes;
    private long spilledBytes;
    private boolean freed;

    KeptValue(RowMemory memory, int blocks) {
        this.memory = memory;
        pages = new double[blocks][];
        spilledAt = new long[blocks];
        lengths = new int[blocks];
        checksums = new int[blocks];
        Arrays.fill(spilledAt, NOT_SPILLED);
        memoryBytes = indexBytes(blocks);
    }

    static long indexBytes(int blocks) {
        return (long) blocks * (Long.BYTES + Long.BYTES + Integer.BYTES + Integer.BYTES);
    }

    /** Stores a block's page in memory, or else on disk, or else not at all. */
    public synchronized void write(int block, double[] cells, int length) {
        if (freed || lengths[block] > 0) {
            return;
        }
        long bytes = (long) length * Double.BYTES;
        if (memory.tryTakePage(bytes + PAGE_HEADER_BYTES)) {
            memoryBytes += bytes + PAGE_HEADER_BYTES;
            pages[block] = Arrays.copyOf(cells, length);
            lengths[block] = length;
        } else if (memory.tryTakeSpill(bytes)) {
            long at = spilledBytes;
            spilledBytes += bytes;
            spill(block, cells, length, at);
        }
    }

    private void spill(int block, double[] cells, int length, long at) {
        ByteBuffer bytes = memory.borrowBuffer(length * Double.BYTES);
        bytes.asDoubleBuffer().put(cells, 0, length);
        checksums[block] = Checksum.of(bytes);
        try (var _ = memory.diskWatch().begin()) {
            if (file == null) {
                file = memory.newSpillFile();
            }
            while (bytes.hasRemaining()) {
                file.write(bytes, at + bytes.position());
            }
            spilledAt[block] = at;
            lengths[block] = length;
        } catch (IOException e) {
            LOG.debug("A page could not be spilled, and will be recomputed", e);
        }
        memory.giveBack(bytes);
    }

    /** Copies a block's page out, and returns whether there was one. */
    public synchronized boolean read(int block, double[] into) {
        if (freed || lengths[block] == 0) {
            return false;
        }
        if (pages[block] != null) {
            System.arraycopy(pages[block], 0, into, 0, lengths[block]);
            return true;
        }
        ByteBuffer bytes = memory.borrowBuffer(lengths[block] * Double.BYTES);
        try {
            return readSpilled(block, bytes, into);
        } finally {
            memory.giveBack(bytes);
        }
    }

    private boolean readSpilled(int block, ByteBuffer bytes, double[] into) {
        try (var _ = memory.diskWatch().begin()) {
            while (bytes.hasRemaining()) {
                if (file.read(bytes, spilledAt[block] + bytes.position()) < 0) {
                    return false;
                }
            }
        } catch (IOException e) {
            LOG.warn("A spilled page could not be read, and will be recomputed", e);
            return false;
        }
        if (Checksum.of(bytes.flip()) != checksums[block]) {
            LOG.warn("A spilled page has changed on the disk, and will be recomputed");
            return false;
        }
        bytes.asDoubleBuffer().get(into, 0, lengths[block]);
        return true;
    }

    public synchronized boolean freed() {
        return freed;
    }

    public synchronized void free() {
        if (freed) {
            return;
        }
        freed = true;
        Arrays.fill(pages, null);
        try (var _ = memory.diskWatch().begin()) {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            LOG.warn("A spill file could not be closed", e);
        }
        memory.freed(memoryBytes, spilledBytes);
    }
}
