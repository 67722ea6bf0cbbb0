package org.larkspur.site.store;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The part of a {@link Footer} that says where each {@link EncodedBlock} lies in the file, and what its checksums are. */
final class BlockIndex {
    private static final int FIELDS = 4;

    /** For each block, its length and its three checksums. */
    private final int[] fields;

    private final long[] starts;

    /** For blocks that are written one after another from the file's first byte. */
    static final class Builder {
        private final IntStream.Builder fields = IntStream.builder();

        void add(EncodedBlock block) {
            fields.add(block.bytes().length)
                    .add(block.checksum())
                    .add(block.directoryChecksum())
                    .add(block.cellsChecksum());
        }

        BlockIndex build() {
            return new BlockIndex(fields.build().toArray());
        }
    }

    private BlockIndex(int[] fields) {
        this.fields = fields;
        this.starts = new long[fields.length / FIELDS + 1];
        for (int block = 0; block < count(); block++) {
            starts[block + 1] = starts[block] + length(block);
        }
    }

    static BlockIndex read(DataInputStream in, int blocks) throws IOException {
        int[] fields = new int[blocks * FIELDS];
        for (int i = 0; i < fields.length; i++) {
            fields[i] = in.readInt();
        }
        return new BlockIndex(fields);
    }

    void write(DataOutputStream out) throws IOException {
        for (int field : fields) {
            out.writeInt(field);
        }
    }

    int count() {
        return starts.length - 1;
    }

    /** Of all the blocks. */
    long bytes() {
        return starts[count()];
    }

    long start(int block) {
        return starts[block];
    }

    int length(int block) {
        return fields[block * FIELDS];
    }

    int checksum(int block) {
        return fields[block * FIELDS + 1];
    }

    int directoryChecksum(int block) {
        return fields[block * FIELDS + 2];
    }

    int cellsChecksum(int block) {
        return fields[block * FIELDS + 3];
    }

    /** How many of the first blocks have the same length and the same three checksums in both. */
    int firstInCommonWith(BlockIndex other) {
        int differing = Arrays.mismatch(fields, other.fields);
        return differing < 0 ? count() : differing / FIELDS;
    }
}
