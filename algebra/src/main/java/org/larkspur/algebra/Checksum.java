package org.larkspur.algebra;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The one check against corruption and torn writes: CRC-32C. Against forgery there is {@link Sha256}. */
public final class Checksum {
    private Checksum() {}

    /** Of the remaining bytes, which it leaves remaining. */
    public static int of(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate());
        return (int) crc.getValue();
    }

    public static int of(byte[] bytes) {
        return of(ByteBuffer.wrap(bytes));
    }
}
