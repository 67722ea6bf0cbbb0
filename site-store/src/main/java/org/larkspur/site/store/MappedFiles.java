package org.larkspur.site.store;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;

/** Files as the kernels want to see them. */
public final class MappedFiles {
    private static final int BYTES_AT_ONCE = 64 << 10;

    private MappedFiles() {}

    /**
     * Whether that part of the file has that CRC-32C. It is not read through a mapping, where a page that the disk cannot
     * deliver would crash the JVM.
     */
    public static boolean matches(FileChannel file, long from, long length, int checksum) throws IOException {
        CRC32C crc = new CRC32C();
        ByteBuffer part = ByteBuffer.allocate((int) Math.min(length, BYTES_AT_ONCE));
        for (long done = 0; done < length; done += part.limit()) {
            part.clear().limit((int) Math.min(length - done, part.capacity()));
            if (file.read(part, from + done) < 0) {
                return false;
            }
            crc.update(part.flip());
        }
        return (int) crc.getValue() == checksum;
    }

    /**
     * The same bytes with the same lifetime, in the class of segment that the kernels use. All slicing shares one call
     * in the JDK, and a second class there would put a test of the class into every inner loop.
     */
    @SuppressWarnings("restricted")
    public static MemorySegment plain(MemorySegment mapped, Arena arena) {
        return MemorySegment.ofAddress(mapped.address())
                .reinterpret(mapped.byteSize(), arena, null)
                .asReadOnly();
    }
}
